package dev.tallow.hbase.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.github.luben.zstd.ZstdDictTrainer;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.hbase.CodecOptions;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.util.EnumSet;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.io.compress.Compression;
import org.apache.hadoop.hbase.io.hfile.HFile;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.util.Progressable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HFileSetWriterTest {
  private static final byte[] FAMILY = Bytes.toBytes("d");
  private static final TableDescriptor TABLE =
      TableDescriptorBuilder.newBuilder(TableName.valueOf("acme:orders"))
          .setColumnFamily(ColumnFamilyDescriptorBuilder.of(FAMILY))
          .build();

  @TempDir File directory;

  /** Like HDFS after a pipeline failure, a stream throws one exception instance from every call. */
  static final class FullFileSystem extends RawLocalFileSystem {
    @Override
    public FSDataOutputStream create(
        Path path,
        FsPermission permission,
        EnumSet<CreateFlag> flags,
        int bufferSize,
        short replication,
        long blockSize,
        Progressable progress) {
      IOException failure = new IOException("no space left on device");
      return new FSDataOutputStream(
          new OutputStream() {
            @Override
            public void write(int value) throws IOException {
              throw failure;
            }
          },
          null);
    }
  }

  @Test
  void writeFailureIsReportedWhenCloseThrowsTheSameException() {
    assertThatIOException().isThrownBy(this::writeRows).withMessage("no space left on device");
  }

  @Test
  void fileOfAFamilyWithADictionaryOpensWithTheSiteConfiguration() throws IOException {
    ZstdDictTrainer trainer = new ZstdDictTrainer(1 << 20, 1024);
    IntStream.range(0, 2000).forEach(index -> trainer.addSample(Bytes.toBytes("the row " + index)));
    File dictionary = new File(directory, "dictionary");
    Files.write(dictionary.toPath(), trainer.trainSamples());
    TableDescriptor table =
        TableDescriptorBuilder.newBuilder(TABLE)
            .modifyColumnFamily(
                ColumnFamilyDescriptorBuilder.newBuilder(FAMILY)
                    .setCompressionType(Compression.Algorithm.ZSTD)
                    .setConfiguration(CodecOptions.DICTIONARY_KEY, dictionary.getPath())
                    .build())
            .build();
    Configuration site = new Configuration();
    site.set("hbase.io.compress.zstd.codec", "org.apache.hadoop.hbase.io.compress.zstd.ZstdCodec");
    Compression.Algorithm.ZSTD.reload(site);
    HFileSetWriter writer =
        new HFileSetWriter(
            site, new Path(directory.toURI()), table, new byte[][] {Cell.EMPTY}, Cell.EMPTY, null);
    try (writer) {
      writer.append(new Cell(FAMILY, FAMILY, FAMILY, 1, CellType.PUT, FAMILY, Cell.EMPTY, 1, 1));
    }
    Path file = writer.getFiles().get(FAMILY).get(0);

    try (HFile.Reader reader = HFile.createReader(file.getFileSystem(site), file, site)) {
      assertThat(reader.getFirstRowKey()).contains(FAMILY);
    }
  }

  private void writeRows() throws IOException {
    Configuration configuration = new Configuration();
    configuration.set("fs.file.impl", FullFileSystem.class.getName());
    try (HFileSetWriter writer =
        new HFileSetWriter(
            configuration,
            new Path(directory.toURI()),
            TABLE,
            new byte[][] {Cell.EMPTY},
            Cell.EMPTY,
            null)) {
      for (int index = 0; index < 10; index++) {
        writer.append(
            new Cell(
                Bytes.toBytes(index),
                FAMILY,
                FAMILY,
                1,
                CellType.PUT,
                new byte[100_000],
                Cell.EMPTY,
                1,
                1));
      }
    }
  }
}
