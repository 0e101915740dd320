package dev.tallow.tests.restore;

import static dev.tallow.tests.restore.ChainBuilder.createPut;
import static dev.tallow.tests.restore.ChainBuilder.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.FullManifest;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.hbase.SchemaConverter;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.RestorePlan;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.image.TenantImage;
import dev.tallow.remote.image.TenantImages;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TenantImageTest {
  private Storage storage;
  private ChainBuilder chain;

  @BeforeEach
  void createRepository(@TempDir Path directory) throws IOException {
    storage = Storages.open(new FileObjectStore(directory));
    chain = new ChainBuilder(storage, "acme");
  }

  @Test
  void skipsLogCellsThatTheSnapshotHolds() throws IOException {
    var cutoff = new FullManifest.Cutoff(KeyRange.ALL, toBytes("f"), 7);
    storeFull(1, 3, List.of(cutoff), createCell("snapshot", "f", 1, 0));
    chain.appendOperation(new Operation.TruncateTable("t"));
    chain.appendCells(
        "t", List.of(createCell("covered", "f", 1, 7), createCell("other", "g", 1, 7)));
    chain.appendCells("t", List.of(createCell("uncovered", "f", 1, 8)));

    assertThat(readLatest()).containsExactly("other/g/1", "snapshot/f/1", "uncovered/f/1");
  }

  @Test
  void familyThatIsAddedAgainStartsEmptyAndIgnoresCutoffs() throws IOException {
    var cutoff = new FullManifest.Cutoff(KeyRange.ALL, toBytes("g"), 9);
    storeFull(0, 4, List.of(cutoff), createCell("kept", "f", 1, 0), createCell("old", "g", 1, 0));
    chain.appendCells("t", List.of(createCell("logged", "g", 1, 1)));
    chain.appendOperation(new Operation.AlterTable(createSchema(1, "f")));
    chain.appendOperation(new Operation.AlterTable(createSchema(1, "f", "g")));
    chain.appendCells("t", List.of(createCell("new", "g", 1, 2)));

    assertThat(readLatest()).containsExactly("kept/f/1", "new/g/1");
  }

  @Test
  void raisingTheVersionLimitDoesNotBringBackDiscardedVersions() throws IOException {
    storeFull(0, 0, List.of(), createCell("a", "f", 1, 0));
    chain.appendCells("t", List.of(createCell("a", "f", 2, 1)));
    chain.appendOperation(new Operation.AlterTable(createSchema(3, "f", "g")));
    chain.appendCells("t", List.of(createCell("a", "f", 3, 2)));

    assertThat(readLatest()).containsExactly("a/f/3", "a/f/2");
  }

  @Test
  void compactionThatCommitsAfterAChangeOfRulesUnmasksAnEarlierPut() throws IOException {
    storeFull(0, 0, List.of(), createCell("a", "f", 1, 0));
    Cell tombstone =
        new Cell(
            toBytes("b"),
            toBytes("f"),
            Cell.EMPTY,
            9,
            CellType.DELETE_FAMILY,
            Cell.EMPTY,
            Cell.EMPTY,
            0,
            1);
    chain.appendCells("t", List.of(tombstone, createCell("b", "f", 2, 2)));
    chain.appendCells("t", List.of(createCell("b", "f", 3, 3)));
    chain.appendOperation(new Operation.AlterTable(createSchema(3, "f", "g")));
    chain.appendOperation(new Operation.PurgeTombstones("t", KeyRange.ALL, toBytes("f"), 2));

    assertThat(readLatest()).containsExactly("a/f/1", "b/f/3");
  }

  @Test
  void truncationRemovesEarlierCellsOnlyFromLaterCuts() throws IOException {
    storeFull(0, 0, List.of(), createCell("a", "f", 1, 0));
    chain.appendCells("t", List.of(createCell("b", "f", 1, 1)));
    long before = chain.getLogEnd();
    chain.appendOperation(new Operation.TruncateTable("t"));
    chain.appendCells("t", List.of(createCell("c", "f", 1, 1)));

    assertThat(read(before, Long.MAX_VALUE)).containsExactly("a/f/1", "b/f/1");
    assertThat(readLatest()).containsExactly("c/f/1");
  }

  @Test
  void mergesMoreOverlappingPartsThanItsFanInByKeyRange() throws IOException {
    storeFull(0, 0, List.of(), createCell("a", "f", 1, 0));
    List<String> expected = new ArrayList<>(List.of("a/f/100", "z/f/100"));
    for (int index = 1; index <= 100; index++) {
      String row = "m%03d".formatted(index);
      expected.add(index, row + "/f/1");
      chain.appendCells(
          "t",
          List.of(
              createCell(index % 2 == 0 ? "a" : "m", "f", index, index),
              createCell(row, "f", 1, index),
              createCell("z", "f", index, index)));
    }
    expected.add(1, "m/f/99");

    assertThat(read(chain.getLogEnd(), 1)).isEqualTo(expected);
  }

  @Test
  void spansOfOverlappingPartsTogetherHoldEachCellOnce() throws IOException {
    storeFull(0, 0, List.of(), createCell("a", "f", 1, 0));
    for (int index = 1; index <= 100; index++) {
      chain.appendCells(
          "t",
          List.of(
              createCell("b", "f", index, index),
              createCell("m%03d".formatted(index), "f", 1, index),
              createCell("y", "f", index, index)));
    }
    long cut = chain.getLogEnd();
    TenantCatalog catalog = chain.getCatalog();
    RestorePlan plan = Chains.planRestore(catalog.getTenant(), catalog.refresh(), cut);
    List<byte[]> bounds =
        Stream.of("", "b", "c", "d", "m050", "y", "z", "").map(ChainBuilder::toBytes).toList();
    try (TaskRunner tasks = new TaskRunner();
        TenantImage image =
            TenantImages.open(storage, catalog, plan, tasks.newExecutor("index", 4))) {
      TenantImage.TableImage table = image.findTable("t").orElseThrow();
      List<String> actual = new ArrayList<>();
      for (int index = 1; index < bounds.size(); index++) {
        KeyRange span = new KeyRange(bounds.get(index - 1), bounds.get(index));
        addCells(table.read(span, span, cut), actual);
      }
      assertThat(actual).hasSize(103).isEqualTo(readLatest());
    }
  }

  /** The parts have 80 MB of first blocks. With 1 TB declared for each, no block index is kept. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1_000_000_000_000L})
  void mergesPartsWhoseBlocksExceedTheMemoryOfACursor(long extraRawBytes) throws IOException {
    storeFull(0, 0, List.of(), createCell("a", "f", 1, 0));
    TreeSet<String> expected = new TreeSet<>(List.of("a/f/1"));
    for (int index = 0; index < 40; index++) {
      List<Cell> cells = new ArrayList<>();
      for (String prefix : List.of("b", "m", "y")) {
        String row = "%s%02d".formatted(prefix, index);
        cells.add(createPut(row, "f", "q", 1, new byte[1_000_000]));
        expected.add(row + "/f/1");
      }
      ObjectRef part = chain.storePart("t", cells, chain.getLogEnd() + 1);
      chain.appendPart(
          new ObjectRef(
              part.name(), part.size(), part.checksum(), part.rawBytes() + extraRawBytes));
    }
    assertThat(read(chain.getLogEnd(), 10_000_000)).containsExactlyElementsOf(expected);
  }

  @Test
  void missingPartIsReportedAndNarrowsTheWindow() throws IOException {
    storeFull(0, 0, List.of(), createCell("a", "f", 1, 0));
    ObjectRef part =
        chain.storePart("t", List.of(createCell("b", "f", 1, 1)), chain.getLogEnd() + 1);
    chain.appendPart(part);
    storage.objects().delete(chain.getCatalog().getDirectory() + "/" + part.name());

    assertThatThrownBy(this::readLatest)
        .isInstanceOf(CorruptObjectException.class)
        .hasMessageContaining(part.name());
    assertThat(Chains.findNewestWindow(chain.getCatalog().refresh()).orElseThrow().to())
        .isEqualTo(chain.getBaseTime());
  }

  /** The offsets are milliseconds after the manifest's {@code logFrom}. */
  private void storeFull(
      int logFromOffset, int cutOffset, List<FullManifest.Cutoff> cutoffs, Cell... cells)
      throws IOException {
    chain.addTable(
        new FullManifest.TableBaseline(
            createSchema(1, "f", "g"),
            true,
            chain.getBaseTime() + logFromOffset,
            chain.getBaseTime() + cutOffset,
            List.of(),
            cutoffs,
            List.of(chain.storeChunk("t", KeyRange.ALL, List.of(cells)))));
    chain.storeFull(NamespaceSettings.DEFAULT);
  }

  private static TableSchema createSchema(int maxVersions, String... families) {
    TableDescriptorBuilder table = TableDescriptorBuilder.newBuilder(TableName.valueOf("acme:t"));
    for (String family : families) {
      table.setColumnFamily(RandomHistory.createFamily(family, maxVersions).build());
    }
    return SchemaConverter.fromHBase(table.build());
  }

  private static Cell createCell(String row, String family, long timestamp, long sequenceId) {
    return createPut(row, family, "q", timestamp, Cell.EMPTY).withPosition(0, sequenceId);
  }

  private List<String> readLatest() throws IOException {
    return read(chain.getLogEnd(), Long.MAX_VALUE);
  }

  private List<String> read(long cut, long rangeBytes) throws IOException {
    TenantCatalog catalog = chain.getCatalog();
    RestorePlan plan = Chains.planRestore(catalog.getTenant(), catalog.refresh(), cut);
    List<String> cells = new ArrayList<>();
    try (TenantImage image = TenantImages.open(storage, catalog, plan)) {
      TenantImage.TableImage table = image.findTable("t").orElseThrow();
      for (KeyRange range : table.divide(rangeBytes)) {
        addCells(table.read(range, cut), cells);
      }
    }
    return cells;
  }

  private static void addCells(CellCursor cursor, List<String> cells) throws IOException {
    try (cursor) {
      for (Cell cell = cursor.next(); cell != null; cell = cursor.next()) {
        cells.add(
            "%s/%c/%d"
                .formatted(
                    new String(cell.row(), StandardCharsets.UTF_8),
                    cell.family()[0],
                    cell.timestamp()));
      }
    }
  }
}
