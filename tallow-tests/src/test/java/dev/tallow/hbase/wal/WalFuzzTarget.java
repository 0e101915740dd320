package dev.tallow.hbase.wal;

import dev.tallow.plugin.source.WalFileName;
import dev.tallow.tests.fuzz.FuzzTarget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.RawLocalFileSystem;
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

/** A WAL file, plain or compressed. Capture turns damage into a reported gap. */
public final class WalFuzzTarget implements FuzzTarget {
  private static final WalFileName NAME = WalFileName.parse("host%2C1%2C2.3");

  private final Configuration configuration = HBaseConfiguration.create();
  private final WalDirectories directories;
  private final Path file;

  public WalFuzzTarget() throws IOException {
    Path root = Files.createTempDirectory("wal");
    file = Files.createDirectory(root.resolve("oldWALs")).resolve(NAME.toString());
    List.of(root, file.getParent(), file).forEach(path -> path.toFile().deleteOnExit());
    configuration.set(HConstants.HBASE_DIR, root.toUri().toString());
    configuration.set("fs.file.impl", RawLocalFileSystem.class.getName());
    configuration.setBoolean("fs.file.impl.disable.cache", true);
    configuration.setBoolean(CommonFSUtils.UNSAFE_STREAM_CAPABILITY_ENFORCE, false);
    directories = new WalDirectories(configuration);
  }

  @Override
  public List<byte[]> createSeeds() throws IOException {
    return List.of(writeWal(false, false), writeWal(true, false), writeWal(true, true));
  }

  private byte[] writeWal(boolean compressKeys, boolean compressValues) throws IOException {
    Configuration writing = new Configuration(configuration);
    writing.setBoolean(HConstants.ENABLE_WAL_COMPRESSION, compressKeys);
    writing.setBoolean("hbase.regionserver.wal.value.enablecompression", compressValues);
    byte[] name = Bytes.toBytes("name");
    try (WALProvider.Writer writer =
        FSHLogProvider.createWriter(
            writing,
            directories.getFileSystem(),
            new org.apache.hadoop.fs.Path(file.toUri()),
            true)) {
      for (int sequenceId = 1; sequenceId <= 2; sequenceId++) {
        WALEdit edit = new WALEdit();
        edit.add(new KeyValue(name, name, name, 1, KeyValue.Type.Put, name, new byte[] {0, 1, 8}));
        edit.add(new KeyValue(name, name, name, 1, KeyValue.Type.DeleteColumn));
        TableName table = TableName.valueOf("a:t");
        writer.append(
            new WAL.Entry(
                new WALKeyImpl(new byte[32], table, sequenceId, 1, HConstants.DEFAULT_CLUSTER_ID),
                edit));
      }
    }
    return Files.readAllBytes(file);
  }

  @Override
  public void parse(byte[] input) throws IOException {
    Files.write(file, input);
    try (WalFileReader reader = new WalFileReader(directories, NAME, 0, configuration)) {
      for (WAL.Entry entry = reader.readEntry(input.length);
          entry != null;
          entry = reader.readEntry(input.length)) {
        EditConverter.convertCells(entry.getKey(), entry.getEdit());
      }
    }
  }

  /** A compressed cell may have 256 MiB, which its decoder allocates at once. */
  @Override
  public int getHeapMebibytes() {
    return 480;
  }

  @Override
  public boolean isRefusal(Exception error) {
    return error instanceof WalFileReader.DamagedWalException
        || error instanceof WalFileReader.UnsupportedWalException;
  }
}
