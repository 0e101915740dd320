package dev.tallow.plugin.source;

import java.io.IOException;
import java.util.UUID;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.util.CommonFSUtils;

/** Reads the NameNode's clock from a new marker. It is outside the spool, which may be full. */
public final class NameNodeClock {
  private final RecordDirectory records;

  public NameNodeClock(Configuration configuration) throws IOException {
    Path root = new Path(CommonFSUtils.getRootDir(configuration), ".tallow/clock");
    this.records = new RecordDirectory(root, configuration);
  }

  public long readTime() throws IOException {
    String name = UUID.randomUUID().toString();
    records.createMarker(name);
    try {
      return records
          .findModificationTime(name)
          .orElseThrow(() -> new IOException("the clock's marker " + name + " was deleted"));
    } finally {
      records.delete(name);
    }
  }
}
