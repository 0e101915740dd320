package dev.tallow.plugin.source;

import java.io.IOException;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.util.CommonFSUtils;

/** Markers under HBase's root directory, which stay usable while the spool is not. */
public final class ClusterFlags {
  private static final String DISABLED = "disabled";

  private final RecordDirectory records;

  public ClusterFlags(Configuration configuration) throws IOException {
    Path root = new Path(CommonFSUtils.getRootDir(configuration), ".tallow");
    this.records = new RecordDirectory(root, configuration);
  }

  /** Whether the kill switch is set. */
  public boolean isDisabled() throws IOException {
    return records.exists(DISABLED);
  }

  public void setDisabled(boolean disabled) throws IOException {
    if (disabled) {
      records.createMarker(DISABLED);
    } else {
      records.delete(DISABLED);
    }
  }

  /** Lists the processes that let a change proceed before its record reached the spool. */
  public Set<String> listBacklogged() throws IOException {
    return records.listNames("backlogged");
  }

  void markBacklogged(String process) throws IOException {
    records.createMarker("backlogged/" + process);
  }

  public void clearBacklogged(String process) throws IOException {
    records.delete("backlogged/" + process);
  }
}
