package dev.tallow.tests.restore;

import static org.awaitility.Awaitility.await;

import dev.tallow.common.model.CellCursor;
import dev.tallow.hbase.CellConverter;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.restore.TableLoader;
import dev.tallow.tests.plugin.RandomRequests;
import dev.tallow.tests.plugin.RecordedAnswers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.UnaryOperator;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.KeepDeletedCells;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.CheckAndMutate;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Row;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.regionserver.compactions.CompactionConfiguration;
import org.apache.hadoop.hbase.util.Bytes;
import org.assertj.core.api.SoftAssertions;

/**
 * The seeded history that a user gives one copy of a table, and that copy's answers. It compacts
 * last, because the first compaction ends most differences between the copies.
 */
final class LaterHistory {
  static final int ROW_COUNT = 100;
  static final List<byte[]> FAMILIES = List.of(Bytes.toBytes("one"), Bytes.toBytes("two"));

  private final HBaseSite site;
  private final TableName original;
  private final TableName duplicate;
  private final RandomRequests requests;
  private final Map<String, RecordedAnswers> answersByStage = new LinkedHashMap<>();

  LaterHistory(HBaseSite site, TableName table, long seed) {
    this.site = site;
    this.original = table;
    this.duplicate = TableName.valueOf(table.getNamespaceAsString(), "duplicate");
    this.requests = new RandomRequests(seed, ROW_COUNT, FAMILIES);
  }

  /** Returns a descriptor under which only requested compactions run, and those after a split. */
  static TableDescriptor createDescriptor(
      TableName name, UnaryOperator<ColumnFamilyDescriptorBuilder> change) {
    return TableDescriptorBuilder.newBuilder(name)
        .setValue(CompactionConfiguration.HBASE_HSTORE_COMPACTION_MIN_KEY, "100")
        .setValue(CompactionConfiguration.HBASE_HSTORE_COMPACTION_MAX_KEY, "100")
        .setColumnFamily(change.apply(RandomHistory.createFamily("one", 1)).build())
        .setColumnFamily(
            change.apply(RandomHistory.createFamily("two", 2).setBlocksize(1024)).build())
        .build();
  }

  /** Writes, loads, alters and snapshots the table. */
  void changeRows() throws IOException, InterruptedException {
    readTable(original, "as restored");
    loadRows();
    readTable(original, "after a bulk load");
    writeRows(original, "first writes");
    try (Admin admin = site.getConnection().getAdmin()) {
      admin.modifyTable(
          createDescriptor(
              original,
              family -> family.setMaxVersions(5).setKeepDeletedCells(KeepDeletedCells.TRUE)));
      readTable(original, "after raised limits");
      writeRows(original, "writes under raised limits");
      admin.modifyTable(createDescriptor(original, family -> family.setMaxVersions(3)));
      readTable(original, "after lowered limits");

      String snapshot = original.getNamespaceAsString() + "_user";
      admin.snapshot(snapshot, original);
      admin.cloneSnapshot(snapshot, duplicate);
      writeRows(duplicate, "writes to a snapshot's clone");
      writeRows(original, "writes after a snapshot");
      admin.disableTable(original);
      admin.restoreSnapshot(snapshot, /* takeFailSafeSnapshot= */ false);
      admin.enableTable(original);
      readTable(original, "after the snapshot's restore");
    }
  }

  /** Splits and merges regions. Compactions must be off, so that the references stay. */
  void changeRegions() throws IOException, InterruptedException, ExecutionException {
    try (Admin admin = site.getConnection().getAdmin()) {
      admin
          .splitRegionAsync(
              listRegions(admin, original).get(0).getRegionName(),
              RandomRequests.formatRow(ROW_COUNT / 4))
          .get();
      readTable(original, "after a split");
      admin
          .mergeRegionsAsync(
              listRegions(admin, duplicate).stream()
                  .map(RegionInfo::getEncodedNameAsBytes)
                  .toArray(byte[][]::new),
              /* forcible= */ false)
          .get();
      readTable(duplicate, "after a merge");
    }
  }

  private static List<RegionInfo> listRegions(Admin admin, TableName name) throws IOException {
    return admin.getRegions(name).stream().sorted(RegionInfo.COMPARATOR).toList();
  }

  /** Runs major compactions, and writes again. */
  void compactRegions() throws IOException, InterruptedException {
    try (Admin admin = site.getConnection().getAdmin()) {
      for (TableName name : List.of(original, duplicate)) {
        admin.flush(name);
        // HBase skips a requested major compaction of a store that is compacting.
        await()
            .atMost(RestoreClient.TIMEOUT)
            .until(
                () -> {
                  admin.majorCompact(name);
                  return scanRawCells(name).stream().noneMatch(CellUtil::isDelete);
                });
        readTable(name, "after a major compaction");
        writeRows(name, "writes after a major compaction");
      }
    }
  }

  void assertEqualTo(LaterHistory expected) {
    SoftAssertions.assertSoftly(
        softly ->
            expected.answersByStage.forEach(
                (stage, answers) ->
                    softly.check(() -> answersByStage.get(stage).assertEqualTo(answers, stage))));
  }

  private RecordedAnswers beginStage(TableName name, String stage) {
    RecordedAnswers answers = new RecordedAnswers();
    answersByStage.put(name.getQualifierAsString() + " " + stage, answers);
    return answers;
  }

  private void loadRows() throws IOException {
    List<dev.tallow.common.model.Cell> cells = new ArrayList<>();
    for (int index = 0; index < ROW_COUNT; index += 3) {
      cells.add(
          CellConverter.fromHBase(
              requests
                  .createPut(RandomRequests.formatRow(index))
                  .getFamilyCellMap()
                  .firstEntry()
                  .getValue()
                  .get(0),
              0));
    }
    new TableLoader(site).load(original, CellCursor.of(cells));
  }

  /** Each batch has one request for a row, so that its order does not matter. */
  private void writeRows(TableName name, String stage) throws IOException, InterruptedException {
    List<Row> updates = new ArrayList<>();
    List<CheckAndMutate> conditionalPuts = new ArrayList<>();
    List<Row> writes = new ArrayList<>();
    for (int index = 0; index < ROW_COUNT; index++) {
      byte[] row = RandomRequests.formatRow(index);
      if (index % 4 == 0) {
        updates.add(index % 8 == 0 ? requests.createAppend(row) : requests.createIncrement(row));
      }
      conditionalPuts.add(requests.createConditionalPut(row));
      writes.add(
          index % 2 == 0 ? requests.createWrite(row) : requests.createNewestVersionDelete(row));
    }
    RecordedAnswers answers = beginStage(name, stage);
    try (Table table = site.getConnection().getTable(name)) {
      Object[] results = new Object[updates.size()];
      table.batch(updates, results);
      Arrays.stream(results)
          .forEach(result -> answers.addCells("update", ((Result) result).listCells()));
      table
          .checkAndMutate(conditionalPuts)
          .forEach(result -> answers.addResult("conditional put", result.isSuccess()));
      table.batch(writes, new Object[writes.size()]);
    }
    readTable(name, "after " + stage);
  }

  private void readTable(TableName name, String stage) throws IOException {
    RecordedAnswers answers = beginStage(name, stage);
    List<Get> gets = new ArrayList<>();
    for (int index = 0; index < ROW_COUNT; index++) {
      gets.add(requests.createGet(RandomRequests.formatRow(index)));
    }
    try (Table table = site.getConnection().getTable(name)) {
      Result[] rows = table.get(gets);
      for (int index = 0; index < rows.length; index++) {
        answers.addCells(gets.get(index), listCells(rows[index]));
      }
    }
    answers.addCells("all versions", scanCells(name, new Scan().readAllVersions()));
    for (int index = 0; index < 12; index++) {
      Scan scan = requests.createScan();
      answers.addCells(scan.toString(), scanCells(name, scan));
    }
    answers.addCells("raw scan", scanRawCells(name));
  }

  /** Omits each tombstone that masks only what another does, since a flush may drop it. */
  private List<Cell> scanRawCells(TableName name) throws IOException {
    List<Cell> cells = scanCells(name, new Scan().setRaw(true).readAllVersions());
    List<Cell> tombstones = cells.stream().filter(CellUtil::isDelete).toList();
    return cells.stream()
        .filter(
            cell ->
                !CellUtil.isDelete(cell)
                    || tombstones.stream().noneMatch(other -> coversTombstone(other, cell)))
        .toList();
  }

  private static boolean coversTombstone(Cell other, Cell tombstone) {
    if (!CellUtil.matchingRows(other, tombstone)
        || !CellUtil.matchingFamily(other, tombstone)
        || (CellUtil.equals(other, tombstone) && other.getType() == tombstone.getType())) {
      return false;
    }
    boolean isOfColumn =
        tombstone.getType() == Cell.Type.Delete || tombstone.getType() == Cell.Type.DeleteColumn;
    return switch (other.getType()) {
      case DeleteFamily -> other.getTimestamp() >= tombstone.getTimestamp();
      case DeleteColumn ->
          isOfColumn
              && CellUtil.matchingQualifier(other, tombstone)
              && other.getTimestamp() >= tombstone.getTimestamp();
      case DeleteFamilyVersion ->
          tombstone.getType() == Cell.Type.Delete
              && other.getTimestamp() == tombstone.getTimestamp();
      default -> false;
    };
  }

  private List<Cell> scanCells(TableName name, Scan scan) throws IOException {
    List<Cell> cells = new ArrayList<>();
    try (Table table = site.getConnection().getTable(name);
        ResultScanner rows = table.getScanner(scan)) {
      for (Result row = rows.next(); row != null; row = rows.next()) {
        cells.addAll(listCells(row));
      }
    }
    return cells;
  }

  private static List<Cell> listCells(Result row) {
    return row.isEmpty() ? List.of() : row.listCells();
  }
}
