package dev.tallow.common.resolve;

import static dev.tallow.common.model.CellType.COLUMN_RESET;
import static dev.tallow.common.model.CellType.DELETE_COLUMN;
import static dev.tallow.common.model.CellType.DELETE_FAMILY;
import static dev.tallow.common.model.CellType.DELETE_FAMILY_VERSION;
import static dev.tallow.common.model.CellType.DELETE_VERSION;
import static dev.tallow.common.model.CellType.PUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.full.Rows;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.ColumnResets;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.model.TableSchema.KeepDeleted;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class CellResolverTest {
  private static final byte[] NAME = {'f'};
  private static final int FOREVER = Integer.MAX_VALUE;

  private final List<Cell> history = new ArrayList<>();

  @Test
  void lastCommitWinsAndExcessVersionsAreDropped() throws IOException {
    add(PUT, 1).add(PUT, 2).add(PUT, 3).add(PUT, 2);
    assertThat(resolve(createSchema(2, false))).containsExactly("PUT@3#3", "PUT@2#4");
  }

  @Test
  void tombstoneMasksLaterPutsAndCoveredTombstonesAreDropped() throws IOException {
    add(DELETE_VERSION, 40).add(DELETE_COLUMN, 50).add(DELETE_FAMILY, 100).add(PUT, 50);
    add(PUT, 101).add(PUT, 102).add(DELETE_FAMILY_VERSION, 102);
    assertThat(resolve(createSchema(1, false)))
        .containsExactlyInAnyOrder(
            "DELETE_FAMILY@100#3", "DELETE_FAMILY_VERSION@102#7", "PUT@101#5");
  }

  @Test
  void standbyGetsACoveredTombstoneThatALaterPurgeCanLeave() throws IOException {
    add(DELETE_COLUMN, 40).add(DELETE_FAMILY, 100).add(DELETE_COLUMN, 60).add(PUT, 70);
    assertThat(
            describe(
                CellResolver.resolveWithOutlivingVersions(
                    sort(history), createSchema(1, false), List.of(), 0)))
        .containsExactly("DELETE_FAMILY@100#2", "DELETE_COLUMN@60#3");
  }

  @Test
  void purgedTombstoneMasksOnlyTheCellsOfItsCompaction() throws IOException {
    add(DELETE_COLUMN, 100).add(PUT, 60).add(PUT, 50);
    var purge = new Operation.PurgeTombstones("t", KeyRange.ALL, NAME, 2);
    assertThat(
            describe(
                CellResolver.resolve(
                    sort(history), createSchema(3, false), List.of(new Purge(3, purge)), 0)))
        .containsExactly("PUT@50#3");
  }

  @Test
  void purgeSparesLaterCellsThatReuseItsSequenceIds() throws IOException {
    add(DELETE_COLUMN, 100).add(PUT, 60).add(PUT, 50).add(DELETE_VERSION, 40);
    var purge = new Purge(2, new Operation.PurgeTombstones("t", KeyRange.ALL, NAME, 4));
    assertThat(
            describe(
                CellResolver.resolve(sort(history), createSchema(3, false), List.of(purge), 0)))
        .containsExactly("PUT@50#3", "DELETE_VERSION@40#4");
  }

  @Test
  void purgeUnmasksAPutThatAResetWithTheSameCommitTimeOmits() throws IOException {
    add(DELETE_COLUMN, 100).add(PUT, 50).add(COLUMN_RESET, Long.MAX_VALUE);
    var purge = new Purge(3, new Operation.PurgeTombstones("t", KeyRange.ALL, NAME, 1));
    assertThat(
            describe(
                CellResolver.resolve(sort(history), createSchema(3, false), List.of(purge), 0)))
        .containsExactly("PUT@50#2");
  }

  @Test
  void tombstonesThatACompactionRetainedStillMask() throws IOException {
    add(DELETE_VERSION, 10).add(DELETE_VERSION, 30).add(DELETE_VERSION, 20);
    add(PUT, 10).add(PUT, 20).add(PUT, 30);
    var purge =
        new Operation.PurgeTombstones(
            "t", KeyRange.ALL, NAME, 3, new Operation.RetainedTombstones(3, 30), null);
    assertThat(
            describe(
                CellResolver.resolve(
                    sort(history), createSchema(3, false), List.of(new Purge(3, purge)), 0)))
        .containsExactly("DELETE_VERSION@30#2", "DELETE_VERSION@20#3", "PUT@10#4");
  }

  @Test
  void columnResetKeepsADiscardedVersionFromReturning() throws IOException {
    add(PUT, 1).add(PUT, 2).add(PUT, 3).add(DELETE_VERSION, 3).add(COLUMN_RESET, Long.MAX_VALUE);
    history.add(history.get(1).withPosition(5, 5));
    assertThat(resolve(createSchema(2, false))).containsExactly("DELETE_VERSION@3#4", "PUT@2#2");
  }

  @Test
  void columnResetRemovesATombstoneThatAFlushLost() throws IOException {
    add(PUT, 1).add(DELETE_COLUMN, 2).add(PUT, 3).add(PUT, 4).add(DELETE_VERSION, 4);
    byte[] survivors = ColumnResets.encodeSurvivors(new long[] {4, 1});
    history.add(
        new Cell(NAME, NAME, NAME, Long.MAX_VALUE, COLUMN_RESET, survivors, Cell.EMPTY, 5, 5));
    history.add(history.get(3).withPosition(5, 5));
    history.add(history.get(0).withPosition(5, 5));
    assertThat(resolve(createSchema(1, false))).containsExactly("DELETE_VERSION@4#5", "PUT@1#1");
  }

  @Test
  void columnResetLeavesDeletedPutsThatTheFamilyKeeps() throws IOException {
    add(PUT, 3).add(DELETE_COLUMN, 10).add(COLUMN_RESET, Long.MAX_VALUE);
    assertThat(
            resolve(
                createSchema(new TableSchema.Family(NAME, 2, 0, FOREVER, KeepDeleted.TRUE, false))))
        .containsExactly("DELETE_COLUMN@10#2", "PUT@3#1");
  }

  @Test
  void minVersionsOutliveTheTtl() throws IOException {
    add(PUT, 1000).add(PUT, 2000).add(PUT, 9000);
    for (int minVersions : List.of(0, 2)) {
      TableSchema schema =
          createSchema(new TableSchema.Family(NAME, 3, minVersions, 1, KeepDeleted.FALSE, false));
      assertThat(describe(CellResolver.resolve(sort(history), schema, 10_000)))
          .isEqualTo(
              minVersions == 0 ? List.of("PUT@9000#3") : List.of("PUT@9000#3", "PUT@2000#2"));
    }
  }

  @Test
  void keepDeletedCellsRetainsMaskedPutsAndCoveredTombstones() throws IOException {
    add(PUT, 10).add(DELETE_COLUMN, 15).add(PUT, 20).add(DELETE_COLUMN, 25);
    assertThat(
            resolve(
                createSchema(new TableSchema.Family(NAME, 2, 0, FOREVER, KeepDeleted.TRUE, false))))
        .containsExactly("DELETE_COLUMN@25#4", "PUT@20#3", "DELETE_COLUMN@15#2", "PUT@10#1");
  }

  @Test
  void deletedPutsUnderNewVersionBehaviorPrecedeThePutsThatFollowedTheirTombstone()
      throws IOException {
    add(PUT, 3).add(DELETE_FAMILY, 10).add(PUT, 4).add(PUT, 12).add(DELETE_COLUMN, 2);
    List<Cell> cells = drain(CellResolver.resolve(sort(history), createLayeredSchema(3), 0));
    assertThat(
            cells.stream()
                .map(
                    cell ->
                        cell.type() + "@" + cell.timestamp() + " " + LayeredHistory.getLayer(cell)))
        .containsExactly("PUT@12 0", "DELETE_COLUMN@10 -1", "PUT@4 0", "PUT@3 -1");
  }

  @Test
  void putThatFollowsATombstoneUnderNewVersionBehaviorLeavesItsDeletedPuts() throws IOException {
    add(PUT, 6).add(DELETE_COLUMN, 10).add(PUT, 4);
    byte[] survivors = ColumnResets.encodeSurvivors(new long[] {4});
    history.add(
        new Cell(NAME, NAME, NAME, Long.MAX_VALUE, COLUMN_RESET, survivors, Cell.EMPTY, 3, 3));
    assertThat(drain(CellResolver.resolve(sort(history), createLayeredSchema(3), 0)))
        .extracting(Cell::timestamp)
        .containsExactly(10L, 6L, 4L);
  }

  @Property(tries = 3000)
  void layeredCellsContinueLikeTheLogThatTheyReplace(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    List<Cell> cells = generateHistory(random);
    TableSchema schema = createLayeredSchema(100);
    int cut = random.nextInt(cells.size());
    List<Cell> chain = new ArrayList<>(cells.subList(cut, cells.size()));
    chain.addAll(drain(CellResolver.resolve(sort(cells.subList(0, cut)), schema, 0)));
    assertThat(drain(CellResolver.resolve(sort(chain), schema, 0)))
        .isEqualTo(drain(CellResolver.resolve(sort(cells), schema, 0)));
  }

  private static TableSchema createLayeredSchema(int maxVersions) {
    return createSchema(
        new TableSchema.Family(NAME, maxVersions, 0, FOREVER, KeepDeleted.TRUE, true));
  }

  @Property(tries = 3000)
  void newVersionBehaviorEqualsApplyingCellsInCommitOrder(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 3) int maxVersions) throws IOException {
    List<Cell> cells = generateHistory(new Random(seed));
    TreeMap<Long, Cell> live = new TreeMap<>();
    for (Cell cell : cells) {
      switch (cell.type()) {
        case PUT -> live.put(cell.timestamp(), cell);
        case DELETE_FAMILY, DELETE_COLUMN -> live.headMap(cell.timestamp(), true).clear();
        default -> live.remove(cell.timestamp());
      }
      if (live.size() > maxVersions) {
        live.pollFirstEntry();
      }
    }
    assertThat(describe(CellResolver.resolve(sort(cells), createSchema(maxVersions, true), 0)))
        .isEqualTo(describe(CellCursor.of(live.descendingMap().values())));
  }

  @Property(tries = 1000)
  void canonicalCellsContinueLikeTheLogThatTheyReplace(
      @ForAll long seed, @ForAll boolean newVersionBehavior) throws IOException {
    Random random = new Random(seed);
    List<Cell> cells = generateHistory(random);
    // Under the default rules, the plugin logs a reset where a discarded version would matter.
    TableSchema schema = createSchema(newVersionBehavior ? 2 : 100, newVersionBehavior);
    int cut = random.nextInt(cells.size());
    List<Cell> chain = new ArrayList<>(cells.subList(cut, cells.size()));
    chain.addAll(drain(CellResolver.resolve(sort(cells.subList(0, cut)), schema, 0)));
    assertThat(drain(CellResolver.resolve(sort(chain), schema, 0)))
        .isEqualTo(drain(CellResolver.resolve(sort(cells), schema, 0)));
  }

  @Property(tries = 5000)
  void snapshotContinuesLikeItsLogAfterAPurgeThatWasSelectedEarlier(@ForAll long seed)
      throws IOException {
    Random random = new Random(seed);
    List<Cell> cells = generateHistory(random);
    TableSchema schema = createSchema(100, false);
    int cut = random.nextInt(cells.size());
    var purge = new Operation.PurgeTombstones("t", KeyRange.ALL, NAME, random.nextInt(cut + 1));
    List<Purge> purges = List.of(new Purge(cells.size(), purge));
    List<Cell> files =
        cells.stream().limit(cut).map(cell -> cell.withPosition(0, cell.sequenceId())).toList();
    List<Cell> chain = new ArrayList<>(cells.subList(cut, cells.size()));
    chain.addAll(drain(CellResolver.resolveKeepingPositions(sort(files), schema, 0, null)));
    assertThat(describe(CellResolver.resolve(sort(chain), schema, purges, 0)))
        .isEqualTo(describe(CellResolver.resolve(sort(cells), schema, purges, 0)));
  }

  @Property(tries = 3000)
  void copyOfAChainHasItsCanonicalCells(
      @ForAll long seed, @ForAll boolean newVersionBehavior, @ForAll KeepDeleted keepDeleted)
      throws IOException {
    Random random = new Random(seed);
    List<Cell> cells = generateHistory(random);
    TableSchema schema =
        createSchema(new TableSchema.Family(NAME, 2, 0, FOREVER, keepDeleted, newVersionBehavior));
    int cut = random.nextInt(cells.size());
    List<Cell> chain = new ArrayList<>(cells.subList(cut, cells.size()));
    chain.addAll(copyChain(cells.subList(0, cut), schema, List.of()));
    assertThat(copyChain(chain, schema, List.of()))
        .filteredOn(cell -> !MaskedCells.isMarked(cell))
        .isEqualTo(drain(CellResolver.resolve(sort(chain), schema, 0)));
  }

  @Property(tries = 5000)
  void copyOfAChainContinuesLikeItsLogBetweenTwoPurges(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    List<Cell> cells = generateHistory(random);
    TableSchema schema = createSchema(100, false);
    int cut = random.nextInt(cells.size());
    int firstId = random.nextInt(cut + 1);
    Purge first = new Purge(cut, new Operation.PurgeTombstones("t", KeyRange.ALL, NAME, firstId));
    int secondId = random.nextInt(firstId, cut + 1);
    Purge second =
        new Purge(cells.size(), new Operation.PurgeTombstones("t", KeyRange.ALL, NAME, secondId));
    List<Cell> chain = new ArrayList<>(cells.subList(cut, cells.size()));
    chain.addAll(copyChain(cells.subList(0, cut), schema, List.of(first)));
    assertThat(describe(CellResolver.resolve(sort(chain), schema, List.of(second), 0)))
        .isEqualTo(describe(CellResolver.resolve(sort(cells), schema, List.of(first, second), 0)));
  }

  private static List<Cell> copyChain(List<Cell> cells, TableSchema schema, List<Purge> purges)
      throws IOException {
    return drain(CellResolver.resolveAsSnapshot(sort(cells), schema, purges, 0)).stream()
        .map(Rows::toStoredCell)
        .toList();
  }

  @Test
  void snapshotOmitsTheMaskedCellsThatPrecedeTheirTombstone() throws IOException {
    add(PUT, 1).add(DELETE_VERSION, 2).add(DELETE_COLUMN, 9).add(PUT, 3).add(PUT, 3);
    assertThat(
            describe(
                CellResolver.resolveKeepingPositions(
                    sort(history), createSchema(3, false), 0, null)))
        .containsExactly("DELETE_COLUMN@9#3", "PUT@3#5");
  }

  @Property(tries = 1000)
  void snapshotResolvesEachRowAndFamilySeparately(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    var ordered = new TableSchema.Family(new byte[] {'o'}, 2, 0, FOREVER, KeepDeleted.FALSE, true);
    TableSchema schema =
        new TableSchema(
            "t", Cell.EMPTY, List.of(createSchema(2, false).families().get(0), ordered));
    List<Cell> files = new ArrayList<>();
    List<Cell> expected = new ArrayList<>();
    for (byte[] row : List.of(new byte[] {1}, new byte[] {2})) {
      for (TableSchema.Family family : schema.families()) {
        List<Cell> store =
            generateHistory(random).stream()
                .map(cell -> moveCell(cell, row, family.name(), cell.qualifier()))
                .toList();
        files.addAll(store);
        expected.addAll(drain(CellResolver.resolveKeepingPositions(sort(store), schema, 0, null)));
      }
    }
    assertThat(drain(CellResolver.resolveKeepingPositions(sort(files), schema, 0, null)))
        .isEqualTo(expected);
  }

  @Test
  void snapshotOmitsExpiredMaskedPutsAndTheExcessVersionsOfOtherColumns() throws IOException {
    add(DELETE_COLUMN, 9).add(PUT, 1);
    history.add(moveCell(createCell(PUT, 5, 3), NAME, NAME, new byte[] {'g'}));
    history.add(moveCell(createCell(PUT, 6, 4), NAME, NAME, new byte[] {'g'}));
    TableSchema schema =
        createSchema(new TableSchema.Family(NAME, 1, 0, 1, KeepDeleted.FALSE, false));
    assertThat(describe(CellResolver.resolveKeepingPositions(sort(history), schema, 1002, null)))
        .containsExactly("DELETE_COLUMN@9#1", "PUT@6#4");
  }

  private static Cell moveCell(Cell cell, byte[] row, byte[] family, byte[] qualifier) {
    return new Cell(
        row,
        family,
        qualifier,
        cell.timestamp(),
        cell.type(),
        cell.value(),
        cell.tags(),
        0,
        cell.sequenceId());
  }

  private static List<Cell> generateHistory(Random random) {
    List<CellType> types =
        List.of(
            PUT,
            PUT,
            PUT,
            PUT,
            PUT,
            PUT,
            DELETE_VERSION,
            DELETE_VERSION,
            DELETE_FAMILY_VERSION,
            DELETE_COLUMN,
            DELETE_FAMILY);
    return IntStream.rangeClosed(1, 1 + random.nextInt(25))
        .mapToObj(id -> createCell(types.get(random.nextInt(types.size())), random.nextInt(7), id))
        .toList();
  }

  private CellResolverTest add(CellType type, long timestamp) {
    history.add(createCell(type, timestamp, history.size() + 1));
    return this;
  }

  /** The value is the cell's index in its history. */
  private static Cell createCell(CellType type, long timestamp, int id) {
    byte[] qualifier = type == DELETE_FAMILY || type == DELETE_FAMILY_VERSION ? Cell.EMPTY : NAME;
    return new Cell(
        NAME, NAME, qualifier, timestamp, type, new byte[] {(byte) id}, Cell.EMPTY, id, id);
  }

  private static TableSchema createSchema(int maxVersions, boolean newVersionBehavior) {
    return createSchema(
        new TableSchema.Family(
            NAME, maxVersions, 0, FOREVER, KeepDeleted.FALSE, newVersionBehavior));
  }

  private static TableSchema createSchema(TableSchema.Family family) {
    return new TableSchema("t", Cell.EMPTY, List.of(family));
  }

  private List<String> resolve(TableSchema schema) throws IOException {
    return describe(CellResolver.resolve(sort(history), schema, 0));
  }

  private static CellCursor sort(List<Cell> cells) {
    return CellCursor.of(cells.stream().sorted(Cell.ORDER).toList());
  }

  private static List<Cell> drain(CellCursor cursor) throws IOException {
    List<Cell> cells = new ArrayList<>();
    for (Cell cell = cursor.next(); cell != null; cell = cursor.next()) {
      cells.add(cell);
    }
    return cells;
  }

  private static List<String> describe(CellCursor cursor) throws IOException {
    return drain(cursor).stream()
        .map(cell -> cell.type() + "@" + cell.timestamp() + "#" + cell.value()[0])
        .toList();
  }
}
