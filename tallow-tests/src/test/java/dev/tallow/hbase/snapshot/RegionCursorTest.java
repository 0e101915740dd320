package dev.tallow.hbase.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.ZstdDictTrainer;
import com.google.common.io.Closer;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellType;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.plugin.discard.DiscardMarkers;
import dev.tallow.plugin.discard.DiscardScope;
import dev.tallow.tests.plugin.LocalFiles;
import dev.tallow.tests.plugin.LocalRegions;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.io.Reference;
import org.apache.hadoop.hbase.io.compress.Compression;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.FSTableDescriptors;
import org.apache.hadoop.hbase.util.Pair;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads the snapshot of a closed region, as a full of a disabled table does. */
class RegionCursorTest {
  private static final byte[] FAMILY = Bytes.toBytes("f");

  @TempDir File directory;
  private final Closer resources = Closer.create();
  private HRegion region;

  @BeforeEach
  void createRegion() throws IOException {
    region =
        LocalRegions.createRegion(
            directory.toPath(), ColumnFamilyDescriptorBuilder.newBuilder(FAMILY), resources);
  }

  @AfterEach
  void closeRegion() throws IOException {
    resources.close();
  }

  @Test
  void compactedFileThatAScannerKeptInTheDirectoryIsIgnored() throws IOException {
    for (byte[] row : Bytes.toByteArrays(new String[] {"deleted", "live"})) {
      region.put(new Put(row).addColumn(FAMILY, FAMILY, 1, row));
    }
    region.flush(true);
    region.delete(new Delete(Bytes.toBytes("deleted")));
    region.flush(true);
    resources.register(region.getScanner(new Scan().withStartRow(Bytes.toBytes("live"))));
    region.compact(true);
    assertThat(readSnapshot()).containsExactly("live/f:f/1=live");
  }

  @Test
  void equalKeysOfOneLoadResolveAsInHBase() throws IOException {
    List<Pair<byte[], String>> request = new ArrayList<>();
    for (int fileIndex = 0; fileIndex < 8; fileIndex++) {
      List<KeyValue> cells = new ArrayList<>();
      for (byte row = 0; row < 8 - fileIndex / 2; row++) {
        cells.add(new KeyValue(new byte[] {row}, FAMILY, FAMILY, 1, Bytes.toBytes(fileIndex)));
      }
      request.add(writeFile("file" + fileIndex, cells));
    }
    region.bulkLoadHFiles(request, true, null);
    List<String> expected = LocalFiles.scanCells(region, new Scan());
    assertThat(readSnapshot()).hasSize(8).isEqualTo(expected);
  }

  @Test
  void topReferenceToAFileWithoutASequenceIdKeepsItsOrder() throws IOException {
    List<Pair<byte[], String>> request = new ArrayList<>();
    for (String value : List.of("the larger file loses", "wins")) {
      KeyValue cell = new KeyValue(FAMILY, FAMILY, FAMILY, 1, Bytes.toBytes(value));
      request.add(writeFile("file" + request.size(), List.of(cell)));
    }
    Path larger = region.bulkLoadHFiles(request, false, null).get(FAMILY).get(0);
    region.close();
    // A split gives a daughter references to some files, and links to the others.
    String parent = "a".repeat(32);
    Path store = new Path(region.getRegionFileSystem().getTableDir(), parent + "/f");
    region.getFilesystem().mkdirs(store);
    region.getFilesystem().rename(larger, new Path(store, larger.getName()));
    Reference.createTopReference(Bytes.toBytes("a"))
        .write(region.getFilesystem(), larger.suffix("." + parent));
    region = HRegion.openHRegion(region, null);

    assertThat(region.getStore(FAMILY).hasReferences()).isTrue();
    List<String> expected = LocalFiles.scanCells(region, new Scan());
    assertThat(readSnapshot()).containsExactly("f/f:f/1=wins").isEqualTo(expected);
  }

  @Test
  void cellsOfAnotherFamilyAreKeptInTheFamilyOfTheirStore() throws IOException {
    KeyValue cell = new KeyValue(FAMILY, Bytes.toBytes("data"), FAMILY, 1, FAMILY);
    region.bulkLoadHFiles(List.of(writeFile("file", List.of(cell))), true, null);
    assertThat(readSnapshot()).containsExactly("f/f:f/1=f");
  }

  @Test
  void fileWithAZstdDictionaryIsReadByFullsAndBulkLoads() throws Exception {
    ZstdDictTrainer trainer = new ZstdDictTrainer(1 << 20, 1024);
    for (int index = 0; index < 2000; index++) {
      trainer.addSample(Bytes.toBytes("the value of the row with the index " + index));
    }
    File dictionary = new File(directory, "dictionary");
    Files.write(dictionary.toPath(), trainer.trainSamples());
    region =
        LocalRegions.createRegion(
            directory.toPath().resolve("compressed"),
            ColumnFamilyDescriptorBuilder.newBuilder(FAMILY)
                .setValue("COMPRESSION", "ZSTD")
                .setConfiguration("hbase.io.compress.zstd.dictionary", dictionary.getPath()),
            resources);
    Configuration site = new Configuration();
    site.set("hbase.rootdir", region.getReadOnlyConfiguration().get("hbase.rootdir"));
    site.set("hbase.io.compress.zstd.codec", "org.apache.hadoop.hbase.io.compress.zstd.ZstdCodec");
    Compression.Algorithm.ZSTD.reload(site);
    new FSTableDescriptors(site).createTableDescriptor(region.getTableDescriptor());
    region.put(new Put(FAMILY).addColumn(FAMILY, FAMILY, 1, FAMILY));
    region.flush(true);
    String path =
        "f/" + region.getStore(FAMILY).getStorefiles().iterator().next().getPath().getName();

    assertThat(readSnapshot()).containsExactly("f/f:f/1=f");
    Callable<List<String>> readLoad =
        () ->
            LocalFiles.readPuts(
                LoadedCells.openCursor(
                    site,
                    region.getFilesystem(),
                    region.getRegionInfo().getTable(),
                    region.getRegionInfo().getEncodedName(),
                    List.of(path)));
    assertThat(readLoad.call()).containsExactly("f/f:f/1=f");

    // After a drop, no retry can find the dictionary.
    Path tableDirectory = region.getRegionFileSystem().getTableDir();
    region.getFilesystem().delete(new Path(tableDirectory, ".tabledesc"), true);
    assertThatThrownBy(readLoad::call).isInstanceOf(CorruptObjectException.class);
  }

  /** A file that was flushed under FIFO compaction has a marker at the timestamp of a live put. */
  @Test
  void loadOmitsAMarkerThatNamesAnotherSequenceId() throws IOException {
    byte[] value =
        Bytes.add(
            DiscardMarkers.encodeScopes(List.of(new DiscardScope(DiscardScope.Kind.OLDER, 2))),
            new byte[] {Byte.MAX_VALUE},
            Bytes.toBytes(1_000L));
    List<KeyValue> cells =
        List.of(
            new KeyValue(FAMILY, FAMILY, FAMILY, 1, KeyValue.Type.Delete, value),
            new KeyValue(FAMILY, FAMILY, FAMILY, 1, FAMILY));

    assertThat(listLoggedTypes(cells)).containsExactly(CellType.PUT);
  }

  /** As an ordinary tombstone, it would mask the put that was repeated after the revert. */
  @Test
  void loadLogsAVersionMarkerAsADiscard() throws IOException {
    byte[] value = DiscardMarkers.encodeVersionScope(1);
    List<KeyValue> cells =
        List.of(
            new KeyValue(FAMILY, FAMILY, FAMILY, 1, KeyValue.Type.Delete, value),
            new KeyValue(FAMILY, FAMILY, FAMILY, 1, FAMILY));

    assertThat(listLoggedTypes(cells)).containsExactly(CellType.DISCARD_VERSION, CellType.PUT);
  }

  private List<CellType> listLoggedTypes(List<KeyValue> cells) throws IOException {
    Path file =
        region.bulkLoadHFiles(List.of(writeFile("copy", cells)), true, null).get(FAMILY).get(0);

    try (CellCursor load =
        LoadedCells.openCursor(
            region.getReadOnlyConfiguration(),
            region.getFilesystem(),
            region.getRegionInfo().getTable(),
            region.getRegionInfo().getEncodedName(),
            List.of("f/" + file.getName()))) {
      List<CellType> types = new ArrayList<>();
      for (var cell = load.next(); cell != null; cell = load.next()) {
        types.add(cell.type());
      }
      return types;
    }
  }

  private Pair<byte[], String> writeFile(String name, List<KeyValue> cells) throws IOException {
    Path path = new Path(new Path(directory.toURI()), name);
    return new Pair<>(
        FAMILY, LocalFiles.writeFile(region.getReadOnlyConfiguration(), path, cells).toString());
  }

  private List<String> readSnapshot() throws IOException {
    region.close();
    return LocalFiles.readPuts(LocalSnapshots.readSnapshot(region));
  }
}
