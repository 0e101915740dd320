package dev.tallow.bench;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.wal.AbstractFSWALProvider;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.client.HdfsDataInputStream;

/** Copies the source's WALs to the remote site as they grow. HBase's cleaner must be off. */
final class WalCopier {
  static final Path REMOTE_DIRECTORY = new Path("/copied-wals");

  private final FileSystem source;
  private final Path root;
  private final FileTunnel tunnel;
  private final Map<String, Long> copiedLengths = new ConcurrentHashMap<>();

  WalCopier(FileSystem source, Path root, FileTunnel tunnel) {
    this.source = source;
    this.root = root;
    this.tunnel = tunnel;
  }

  /** Sends everything that was acknowledged by now, and marks it with that time. */
  synchronized void copyNewBytes() throws IOException {
    long time = System.currentTimeMillis();
    for (FileStatus wal : listWals()) {
      String name = wal.getPath().getName();
      long offset = copiedLengths.getOrDefault(name, 0L);
      try (HdfsDataInputStream input = openWal(wal)) {
        long length = input.getVisibleLength();
        input.seek(offset);
        tunnel.sendBytes(new Path(REMOTE_DIRECTORY, name), input, length - offset);
        copiedLengths.put(name, length);
      }
    }
    tunnel.sendMark(time);
  }

  /** Rolls every WAL, and returns the names of the files that a later snapshot makes obsolete. */
  synchronized Set<String> rollWals(Admin admin) throws IOException, InterruptedException {
    Set<String> names = new HashSet<>();
    listWals().forEach(wal -> names.add(wal.getPath().getName()));
    for (ServerName server : admin.getRegionServers()) {
      admin.rollWALWriter(server);
    }
    for (FileStatus wal : listWals()) {
      while (names.contains(wal.getPath().getName()) && !isClosed(wal)) {
        Thread.sleep(20);
      }
    }
    return names;
  }

  private boolean isClosed(FileStatus wal) throws IOException {
    return !source.exists(wal.getPath())
        || ((DistributedFileSystem) source).isFileClosed(wal.getPath());
  }

  /** Returns the WAL bytes that are not sent yet. */
  long countPendingBytes() throws IOException {
    long byteCount = 0;
    for (FileStatus wal : listWals()) {
      try (HdfsDataInputStream input = openWal(wal)) {
        byteCount +=
            Math.max(
                0,
                input.getVisibleLength() - copiedLengths.getOrDefault(wal.getPath().getName(), 0L));
      }
    }
    return byteCount;
  }

  /** Lists the archive last, so a file that moves there meanwhile is not missed. */
  private Collection<FileStatus> listWals() throws IOException {
    Map<String, FileStatus> wals = new TreeMap<>();
    for (String pattern :
        List.of(
            HConstants.HREGION_LOGDIR_NAME + "/*/*", HConstants.HREGION_OLDLOGDIR_NAME + "/*")) {
      for (FileStatus wal : source.globStatus(new Path(root, pattern))) {
        // The master's own store archives its WALs under names with a dollar sign.
        if (!AbstractFSWALProvider.isMetaFile(wal.getPath())
            && !wal.getPath().getName().contains("$")) {
          wals.put(wal.getPath().getName(), wal);
        }
      }
    }
    return wals.values();
  }

  private HdfsDataInputStream openWal(FileStatus wal) throws IOException {
    try {
      return (HdfsDataInputStream) source.open(wal.getPath());
    } catch (FileNotFoundException e) {
      return (HdfsDataInputStream)
          source.open(
              new Path(root, HConstants.HREGION_OLDLOGDIR_NAME + "/" + wal.getPath().getName()));
    }
  }
}
