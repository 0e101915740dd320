package dev.tallow.hbase.revert;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.TableSchema;
import dev.tallow.hbase.CellConverter;
import dev.tallow.plugin.ExpiredCellFilter;
import dev.tallow.plugin.source.RevertCondition;
import dev.tallow.remote.revert.RevertTarget.CurrentRow;
import dev.tallow.remote.revert.RowHistory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.hadoop.hbase.CompareOperator;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.filter.BinaryComparator;
import org.apache.hadoop.hbase.filter.FilterList;
import org.apache.hadoop.hbase.filter.KeyOnlyFilter;
import org.apache.hadoop.hbase.filter.MultiRowRangeFilter;
import org.apache.hadoop.hbase.filter.MultipleColumnPrefixFilter;
import org.apache.hadoop.hbase.filter.QualifierFilter;
import org.apache.hadoop.hbase.util.Bytes;

/** Reads what the source has in the columns that a revert plans. */
final class CurrentRows {
  private CurrentRows() {}

  static List<CurrentRow> readRows(Table table, List<RowHistory> rows, TableSchema currentSchema)
      throws IOException {
    Map<byte[], CurrentRow> current = new TreeMap<>(Bytes.BYTES_COMPARATOR);
    Map<byte[], Get> gets = new TreeMap<>(Bytes.BYTES_COMPARATOR);
    List<MultiRowRangeFilter.RowRange> ranges = new ArrayList<>();
    Scan scan =
        new Scan()
            .setRaw(true)
            .setAttribute(ExpiredCellFilter.ATTRIBUTE, Cell.EMPTY)
            .readAllVersions()
            .setAllowPartialResults(true)
            .setReadType(Scan.ReadType.PREAD);
    for (RowHistory row : rows) {
      current.put(row.row(), new CurrentRow(new ArrayList<>(), new ArrayList<>()));
      if (!row.isWritable()) {
        continue;
      }
      Get get = new Get(row.row()).readAllVersions();
      for (RowHistory.Column column : row.columns()) {
        if (currentSchema.findFamily(column.family()).isPresent() && !column.isOversized()) {
          get.addColumn(column.family(), column.qualifier());
          scan.addFamily(column.family());
        }
      }
      if (get.hasFamilies()) {
        RevertCondition.requestReadPoint(get);
        gets.put(row.row(), get);
        ranges.add(new MultiRowRangeFilter.RowRange(row.row(), true, row.row(), true));
      }
    }
    if (!gets.isEmpty()) {
      scan.withStartRow(ranges.get(0).getStartRow())
          .withStopRow(ranges.get(ranges.size() - 1).getStopRow(), true)
          .setFilter(new FilterList(new MultiRowRangeFilter(ranges), new KeyOnlyFilter()));
      Set<Cell> earlierKeys = new TreeSet<>(Cell::compareKeys);
      if (currentSchema.families().stream().anyMatch(TableSchema.Family::newVersionBehavior)) {
        scanCells(table, scan, gets, earlierKeys::add);
      }
      Predicate<byte[]> hasNewVersionBehavior =
          family -> currentSchema.findFamily(family).orElseThrow().newVersionBehavior();
      List<Get> requests =
          gets.values().stream().map(get -> createRequest(get, hasNewVersionBehavior)).toList();
      List<Result> results = Arrays.asList(table.get(requests));
      for (Result result : results) {
        RevertCondition.findReadPoint(result)
            .ifPresent(
                readPoint ->
                    current.put(
                        result.getRow(),
                        new CurrentRow(new ArrayList<>(), new ArrayList<>(), readPoint)));
      }
      readCells(
          results,
          gets,
          cell -> Objects.requireNonNull(current.get(cell.row())).visible().add(cell));
      scanCells(
          table,
          scan,
          gets,
          cell -> {
            if (!isConcurrentPut(cell, earlierKeys, currentSchema)) {
              Objects.requireNonNull(current.get(cell.row())).stored().add(cell);
            }
          });
    }
    return List.copyOf(current.values());
  }

  /**
   * Returns a read of at least the columns of {@code get}. HBase loops for ever on a read that
   * names several columns of a NEW_VERSION_BEHAVIOR family, if a file's ROWCOL Bloom filter lacks
   * one; a file keeps that filter after the family's setting changes. So a filter selects those
   * columns.
   */
  static Get createRequest(Get get, Predicate<byte[]> hasNewVersionBehavior) {
    List<byte[]> families =
        get.getFamilyMap().entrySet().stream()
            .filter(entry -> entry.getValue().size() > 1)
            .map(Map.Entry::getKey)
            .filter(hasNewVersionBehavior)
            .toList();
    if (families.isEmpty()) {
      return get;
    }
    Set<byte[]> qualifiers = new TreeSet<>(Bytes.BYTES_COMPARATOR);
    get.getFamilyMap().values().forEach(qualifiers::addAll);
    // As a prefix it would match every column.
    qualifiers.remove(Cell.EMPTY);
    Get request = new Get(get);
    families.forEach(request::addFamily);
    // A seek from a put with the empty qualifier would pass the family's older tombstones.
    return request.setFilter(
        new FilterList(
            FilterList.Operator.MUST_PASS_ONE,
            new QualifierFilter(CompareOperator.EQUAL, new BinaryComparator(Cell.EMPTY)),
            new MultipleColumnPrefixFilter(qualifiers.toArray(byte[][]::new))));
  }

  /**
   * Under NEW_VERSION_BEHAVIOR a version is restored above every stored put, which must not include
   * one that arrived after the visible cells were read.
   */
  private static boolean isConcurrentPut(Cell cell, Set<Cell> earlierKeys, TableSchema schema) {
    return cell.type() == CellType.PUT
        && schema.findFamily(cell.family()).orElseThrow().newVersionBehavior()
        && !earlierKeys.contains(cell);
  }

  private static void scanCells(
      Table table, Scan scan, Map<byte[], Get> gets, Consumer<Cell> consumer) throws IOException {
    // A scanner changes its scan.
    try (ResultScanner scanner = table.getScanner(new Scan(scan))) {
      readCells(scanner, gets, consumer);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** Leaves out the columns that {@code gets} lack, of which a row may have millions. */
  private static void readCells(
      Iterable<Result> results, Map<byte[], Get> gets, Consumer<Cell> consumer) {
    for (Result result : results) {
      if (!result.isEmpty()) {
        var columns = Objects.requireNonNull(gets.get(result.getRow())).getFamilyMap();
        for (org.apache.hadoop.hbase.Cell stored : result.rawCells()) {
          Cell cell = CellConverter.fromHBase(stored, 0);
          Set<byte[]> qualifiers = columns.get(cell.family());
          if (qualifiers != null
              && (cell.type().isFamilyTombstone() || qualifiers.contains(cell.qualifier()))) {
            consumer.accept(cell);
          }
        }
      }
    }
  }
}
