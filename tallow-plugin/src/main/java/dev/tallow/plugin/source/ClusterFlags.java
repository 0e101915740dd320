package dev.tallow.plugin.source;

import java.io.IOException;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.util.CommonFSUtils;

/** Markers under HBase's root directory, which stay usable while the spool is not. */
public final class ClusterFlags {
  /** A connection with this attribute may drop only the tables of replaceable namespaces. */
  public static final String REPLACER_ATTRIBUTE = "tallow.failback";

  private static final String DISABLED = "disabled";
  private static final String BORROWED = "borrowed";
  private static final String FENCES = "fences";
  private static final String REPLACEABLE = "replaceable/";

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
    setMarker(DISABLED, disabled);
  }

  /** Lists the fences, each named NAMESPACE@NUMBER. The plugin refuses those namespaces' writes. */
  public Set<String> listFences() throws IOException {
    return records.listNames(FENCES);
  }

  public void setFence(String fence, boolean present) throws IOException {
    setMarker(FENCES + "/" + fence, present);
  }

  public boolean isReplaceable(String namespace) throws IOException {
    return records.exists(REPLACEABLE + namespace);
  }

  /** Allows or forbids a failback to drop the namespace's tables. */
  public void setReplaceable(String namespace, boolean replaceable) throws IOException {
    setMarker(REPLACEABLE + namespace, replaceable);
  }

  private void setMarker(String name, boolean present) throws IOException {
    if (!present) {
      records.delete(name);
    } else if (!records.exists(name)) {
      records.createMarker(name);
    }
  }

  /** Returns an upper bound of the bytes that the cleaners hold above their budget. */
  public long readBorrowedBytes() throws IOException {
    return records.readNumber(BORROWED);
  }

  void publishBorrowedBytes(long borrowedBytes) throws IOException {
    if (readBorrowedBytes() != borrowedBytes) {
      records.writeNumber(BORROWED, borrowedBytes);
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
