package dev.tallow.hbase.wal;

import dev.tallow.plugin.source.WalFileName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.apache.hadoop.hbase.wal.FSHLogProvider;
import org.apache.hadoop.hbase.wal.WAL;
import org.apache.hadoop.hbase.wal.WALEdit;
import org.apache.hadoop.hbase.wal.WALKeyImpl;
import org.apache.hadoop.hbase.wal.WALProvider;

/** A WAL file on the local filesystem, written by HBase's own writer. */
final class LocalWal {
  private static final WalFileName FILE = WalFileName.parse("host%2C1%2C2.3");

  private final Configuration configuration = HBaseConfiguration.create();
  private final Path path;

  LocalWal(java.nio.file.Path directory, boolean compressed) {
    configuration.set(HConstants.HBASE_DIR, directory.toUri().toString());
    configuration.set("fs.file.impl", org.apache.hadoop.fs.RawLocalFileSystem.class.getName());
    configuration.setBoolean("fs.file.impl.disable.cache", true);
    configuration.setBoolean(CommonFSUtils.UNSAFE_STREAM_CAPABILITY_ENFORCE, false);
    configuration.setBoolean(HConstants.ENABLE_WAL_COMPRESSION, compressed);
    path = new Path(directory.resolve("oldWALs/" + FILE).toUri());
  }

  /** Writes entries with sequence ids from 1 and returns their end offsets. */
  List<Long> writeEntries(int entryCount, int cellCount, int valueBytes) throws IOException {
    FileSystem fileSystem = path.getFileSystem(configuration);
    fileSystem.mkdirs(path.getParent());
    List<Long> ends = new ArrayList<>();
    try (WALProvider.Writer writer =
        FSHLogProvider.createWriter(configuration, fileSystem, path, false)) {
      for (int sequenceId = 1; sequenceId <= entryCount; sequenceId++) {
        WALEdit edit = new WALEdit();
        for (int column = 0; column < cellCount; column++) {
          edit.add(
              new KeyValue(
                  Bytes.toBytes("row-" + sequenceId),
                  Bytes.toBytes("f"),
                  Bytes.toBytes(column),
                  1,
                  new byte[valueBytes]));
        }
        WALKeyImpl key =
            new WALKeyImpl(
                new byte[32],
                TableName.valueOf("a:t"),
                sequenceId,
                1,
                HConstants.DEFAULT_CLUSTER_ID);
        writer.append(new WAL.Entry(key, edit));
        ends.add(writer.getLength());
      }
    }
    return ends;
  }

  java.nio.file.Path getFile() {
    return java.nio.file.Path.of(path.toUri());
  }

  WalFileReader openReader(long offset) throws IOException {
    return new WalFileReader(new WalDirectories(configuration), FILE, offset, configuration);
  }
}
