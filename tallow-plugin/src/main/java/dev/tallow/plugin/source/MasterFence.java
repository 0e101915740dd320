package dev.tallow.plugin.source;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.master.region.MasterRegionFactory;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.apache.hadoop.hbase.wal.AbstractFSWALProvider;

/**
 * Tells whether a master has a successor. HBase fences a master by renaming the WAL directory of
 * its procedure store, before the successor starts its coprocessors. The former master can then
 * complete no step of a procedure, and the successor runs that step's hooks again. Thread-safe.
 */
final class MasterFence {
  private final FileSystem fileSystem;
  private final Path walDirectory;
  private final ServerName master;
  private volatile boolean fenced;

  MasterFence(Configuration configuration, ServerName master) throws IOException {
    Path store =
        new Path(CommonFSUtils.getWALRootDir(configuration), MasterRegionFactory.MASTER_STORE_DIR);
    this.fileSystem = store.getFileSystem(configuration);
    this.walDirectory =
        new Path(store, AbstractFSWALProvider.getWALDirectoryName(master.getServerName()));
    this.master = master;
  }

  void checkActive() throws IOException {
    if (fenced || !fileSystem.exists(walDirectory)) {
      fenced = true;
      throw new IOException(
          "master %s is no longer active: %s is gone".formatted(master, walDirectory));
    }
  }

  /** Whether {@link #checkActive} has found a successor. */
  boolean isFenced() {
    return fenced;
  }

  /** Returns the name of the directory through which this master's changes of the spool pass. */
  String getStagingName() {
    return master.getServerName();
  }
}
