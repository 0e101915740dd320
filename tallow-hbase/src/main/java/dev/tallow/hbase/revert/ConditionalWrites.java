package dev.tallow.hbase.revert;

import com.google.common.collect.Iterables;
import dev.tallow.common.model.Cell;
import dev.tallow.hbase.CellConverter;
import dev.tallow.remote.revert.ColumnRevert;
import dev.tallow.remote.revert.RowRevert;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.CompareOperator;
import org.apache.hadoop.hbase.client.CheckAndMutate;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Row;
import org.apache.hadoop.hbase.client.RowMutations;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.filter.BinaryComparator;
import org.apache.hadoop.hbase.filter.FilterList;
import org.apache.hadoop.hbase.filter.QualifierFilter;
import org.apache.hadoop.hbase.filter.SingleColumnValueFilter;
import org.apache.hadoop.hbase.util.Bytes;

/** Expresses a row's revert as one conditional, atomic HBase write. */
final class ConditionalWrites {
  /** HBase evaluates every condition for every cell of the row, under the row's lock. */
  private static final int MAX_CONDITION_COUNT = 1000;

  private ConditionalWrites() {}

  static Row createWrite(RowRevert row, TableDescriptor table) throws IOException {
    List<ColumnRevert> columns = row.columns().stream().filter(ColumnRevert::hasWrites).toList();
    Put put = new Put(row.row());
    Delete delete = new Delete(row.row());
    for (ColumnRevert column : columns) {
      for (Cell cell : column.puts()) {
        put.add(CellConverter.toHBase(cell));
      }
    }
    for (Cell tombstone : row.tombstones()) {
      delete.add(CellConverter.toHBase(tombstone));
    }
    RowMutations mutations =
        RowMutations.of(
            Stream.<Mutation>of(delete, put).filter(mutation -> !mutation.isEmpty()).toList());
    // Deleting versions below a later write is right whatever the newest value has become.
    List<ColumnRevert> conditional =
        columns.stream().filter(column -> !column.outcome().isConflict()).toList();
    return conditional.isEmpty()
        ? mutations
        : createCondition(row.row(), conditional, table).build(mutations);
  }

  /** Returns the mutations of a result of {@link #createWrite}. */
  static List<Mutation> listMutations(Row write) {
    Row action = write instanceof CheckAndMutate conditional ? conditional.getAction() : write;
    return ((RowMutations) action).getMutations();
  }

  /**
   * A filter matches only a row that has a cell, and sees a MOB cell's reference instead of its
   * value. A row without another value to compare is therefore checked by one column.
   */
  private static CheckAndMutate.Builder createCondition(
      byte[] row, List<ColumnRevert> written, TableDescriptor table) {
    CheckAndMutate.Builder builder = CheckAndMutate.newBuilder(row);
    List<ColumnRevert> columns =
        written.stream()
            .filter(
                column ->
                    table.hasColumnFamily(column.family())
                        && !table.getColumnFamily(column.family()).isMobEnabled())
            .limit(MAX_CONDITION_COUNT)
            .toList();
    if (columns.stream().allMatch(column -> column.currentValue() == null)) {
      ColumnRevert first = written.get(0);
      return builder.ifEquals(first.family(), first.qualifier(), first.currentValue());
    }
    List<byte[]> qualifiers =
        columns.stream().map(ColumnRevert::qualifier).sorted(Bytes.BYTES_COMPARATOR).toList();
    // The other cells of a wide row reach neither the conditions nor the RegionServer's result.
    FilterList conditions =
        new FilterList(
            new QualifierFilter(
                CompareOperator.GREATER_OR_EQUAL, new BinaryComparator(qualifiers.get(0))),
            new QualifierFilter(
                CompareOperator.LESS_OR_EQUAL,
                new BinaryComparator(Iterables.getLast(qualifiers))));
    for (ColumnRevert column : columns) {
      byte[] value = column.currentValue();
      // No value is less than the empty one, so only a missing column passes that filter.
      var condition =
          value == null
              ? new SingleColumnValueFilter(
                  column.family(), column.qualifier(), CompareOperator.LESS, Cell.EMPTY)
              : new SingleColumnValueFilter(
                  column.family(), column.qualifier(), CompareOperator.EQUAL, value);
      condition.setFilterIfMissing(value != null);
      conditions.addFilter(condition);
    }
    return builder.ifMatches(conditions);
  }
}
