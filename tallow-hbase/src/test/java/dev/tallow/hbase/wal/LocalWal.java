package dev.tallow.hbase.wal;

import dev.tallow.plugin.source.WalFileName;
import java.io.IOException;
import java.security.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import javax.crypto.spec.SecretKeySpec;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.io.compress.Compression;
import org.apache.hadoop.hbase.io.compress.Compression.Algorithm;
import org.apache.hadoop.hbase.io.compress.zstd.ZstdCodec;
import org.apache.hadoop.hbase.io.crypto.KeyProvider;
import org.apache.hadoop.hbase.regionserver.wal.CompressionContext;
import org.apache.hadoop.hbase.regionserver.wal.IndexedWALEditCodec;
import org.apache.hadoop.hbase.regionserver.wal.WALCellCodec;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.apache.hadoop.hbase.wal.FSHLogProvider;
import org.apache.hadoop.hbase.wal.WAL;
import org.apache.hadoop.hbase.wal.WALEdit;
import org.apache.hadoop.hbase.wal.WALKeyImpl;
import org.apache.hadoop.hbase.wal.WALProvider;
import org.apache.phoenix.hbase.index.wal.IndexedKeyValue;

/** A WAL file on the local filesystem, written by HBase's own writer. */
final class LocalWal {
  static final WalFileName FILE = WalFileName.parse("host%2C1%2C2.3");
  static final String REGION = "0".repeat(32);

  private final Configuration configuration = HBaseConfiguration.create();
  private final Path path;
  private final boolean hasIndexCells;
  private List<TableName> tables = List.of(TableName.valueOf("a:t"));

  enum Encoding {
    PLAIN,
    COMPRESSED,
    ENCRYPTED,
    /** Each edit starts with an index cell. */
    PHOENIX,
    PHOENIX_COMPRESSED
  }

  /** Gives every alias the provider's parameter as its key. */
  public static final class FixedKeyProvider implements KeyProvider {
    private Key key;

    @Override
    public void init(String parameter) {
      key = new SecretKeySpec(Arrays.copyOf(Bytes.toBytes(parameter), 16), HConstants.CIPHER_AES);
    }

    @Override
    public Key getKey(String alias) {
      return key;
    }

    @Override
    public Key[] getKeys(String[] aliases) {
      return Arrays.stream(aliases).map(this::getKey).toArray(Key[]::new);
    }
  }

  LocalWal(java.nio.file.Path directory, Encoding encoding) {
    configuration.set(HConstants.HBASE_DIR, directory.toUri().toString());
    configuration.set("fs.file.impl", org.apache.hadoop.fs.RawLocalFileSystem.class.getName());
    configuration.setBoolean("fs.file.impl.disable.cache", true);
    configuration.setBoolean(CommonFSUtils.UNSAFE_STREAM_CAPABILITY_ENFORCE, false);
    configuration.setBoolean(
        HConstants.ENABLE_WAL_COMPRESSION,
        encoding == Encoding.COMPRESSED || encoding == Encoding.PHOENIX_COMPRESSED);
    hasIndexCells = encoding == Encoding.PHOENIX || encoding == Encoding.PHOENIX_COMPRESSED;
    if (hasIndexCells) {
      configuration.set(WALCellCodec.WAL_CELL_CODEC_CLASS_KEY, IndexedWALEditCodec.class.getName());
    }
    configuration.setBoolean(HConstants.ENABLE_WAL_ENCRYPTION, encoding == Encoding.ENCRYPTED);
    configuration.set(HConstants.CRYPTO_KEYPROVIDER_CONF_KEY, FixedKeyProvider.class.getName());
    setMasterKey("first");
    path = new Path(directory.resolve("oldWALs/" + FILE).toUri());
  }

  void compressValues(Algorithm algorithm) {
    configuration.setBoolean(CompressionContext.ENABLE_WAL_VALUE_COMPRESSION, true);
    configuration.set(CompressionContext.WAL_VALUE_COMPRESSION_TYPE, algorithm.getName());
    configuration.set(Compression.ZSTD_CODEC_CLASS_KEY, ZstdCodec.class.getName());
    algorithm.reload(configuration);
  }

  void setTableCount(int tableCount) {
    tables =
        IntStream.range(0, tableCount)
            .mapToObj(index -> TableName.valueOf("tenant" + index + ":t"))
            .toList();
  }

  void setMasterKey(String passphrase) {
    configuration.set(HConstants.CRYPTO_KEYPROVIDER_PARAMETERS_KEY, passphrase);
  }

  /** Writes entries with sequence ids from 1 and returns their end offsets. */
  List<Long> writeEntries(int entryCount, int cellCount, int valueBytes) throws IOException {
    byte[] value = new byte[valueBytes];
    new Random(1).nextBytes(value);
    List<Long> ends = new ArrayList<>();
    try (WALProvider.Writer writer = createWriter()) {
      for (int sequenceId = 1; sequenceId <= entryCount; sequenceId++) {
        WALEdit edit = new WALEdit();
        if (hasIndexCells) {
          byte[] name = Bytes.toBytes("index");
          edit.add(
              IndexedKeyValue.newIndexedKeyValue(
                  name, new Put(name).addColumn(name, name, new byte[200])));
        }
        for (int column = 0; column < cellCount; column++) {
          edit.add(
              new KeyValue(
                  Bytes.toBytes("row-" + sequenceId),
                  Bytes.toBytes("f"),
                  Bytes.toBytes(column),
                  1,
                  value));
        }
        WALKeyImpl key =
            new WALKeyImpl(
                Bytes.toBytes(REGION),
                tables.get(sequenceId % tables.size()),
                sequenceId,
                1,
                HConstants.DEFAULT_CLUSTER_ID);
        key.addExtendedAttribute("name", Bytes.toBytes("value"));
        writer.append(new WAL.Entry(key, edit));
        ends.add(writer.getLength());
      }
    }
    return ends;
  }

  WALProvider.Writer createWriter() throws IOException {
    FileSystem fileSystem = path.getFileSystem(configuration);
    fileSystem.mkdirs(path.getParent());
    return FSHLogProvider.createWriter(configuration, fileSystem, path, false);
  }

  SourceCluster openCluster() throws IOException {
    return SourceCluster.open(configuration, CommonFSUtils.getRootDir(configuration).toUri());
  }

  java.nio.file.Path getFile() {
    return java.nio.file.Path.of(path.toUri());
  }

  WalFileReader openReader(long offset) throws IOException {
    return new WalFileReader(new WalDirectories(configuration), FILE, offset, configuration);
  }
}
