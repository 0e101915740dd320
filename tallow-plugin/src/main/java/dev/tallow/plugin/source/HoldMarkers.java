package dev.tallow.plugin.source;

import java.io.IOException;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.util.CommonFSUtils;

/** The markers of holds, releases, fulls or retentions under the remote HBase's root directory. */
public class HoldMarkers {
  private final RecordDirectory records;
  private final String directory;

  public HoldMarkers(Configuration configuration, String directory) throws IOException {
    Path root = new Path(CommonFSUtils.getRootDir(configuration), ".tallow");
    this.directory = directory;
    this.records = new RecordDirectory(root, configuration);
  }

  public Set<String> listNames() throws IOException {
    return records.listNames(directory);
  }

  public void setMarker(String name, boolean present) throws IOException {
    if (present) {
      records.createMarker(directory + "/" + name);
    } else {
      records.delete(directory + "/" + name);
    }
  }
}
