package dev.tallow.workload.history;

import com.google.common.collect.Iterables;
import dev.tallow.workload.history.RequestEffect.PutCell;
import dev.tallow.workload.history.RequestEffect.Tombstone;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Append;
import org.apache.hadoop.hbase.client.CheckAndMutate;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Durability;
import org.apache.hadoop.hbase.client.Increment;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.RowMutations;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/** Builds one random request for a row, aimed at the cells that the row has. */
final class RandomMutation {
  static final byte[] SINGLE_VERSION_FAMILY = Bytes.toBytes("a");
  static final byte[] MULTI_VERSION_FAMILY = Bytes.toBytes("b");
  private static final byte[] COUNTER_QUALIFIER = Bytes.toBytes("n");
  private static final byte[] APPEND_QUALIFIER = Bytes.toBytes("s");
  private static final int QUALIFIER_COUNT = 3;
  private static final int MULTI_VERSION_LIMIT = 3;
  private static final List<Durability> DURABILITIES =
      List.of(
          Durability.USE_DEFAULT,
          Durability.USE_DEFAULT,
          Durability.SKIP_WAL,
          Durability.ASYNC_WAL);

  private final MutationKind kind;
  private final byte[] row;
  private final SplittableRandom random;
  private final Durability durability;
  private final byte[] family;
  private final byte[] qualifier;
  private final long timestamp;
  private final byte @Nullable [] currentValue;
  private final long latestTimestamp;
  private final List<Mutation> mutations = new ArrayList<>();
  private long deleteTimestamp = HConstants.LATEST_TIMESTAMP;

  RandomMutation(MutationKind kind, byte[] row, Result current, SplittableRandom random) {
    this.kind = kind;
    this.row = row;
    this.random = random;
    durability = DURABILITIES.get(random.nextInt(DURABILITIES.size()));
    // Counters are left out as targets: a value of another length would make increments fail.
    List<Cell> cells =
        current.isEmpty()
            ? List.of()
            : current.listCells().stream()
                .filter(cell -> !CellUtil.matchingQualifier(cell, COUNTER_QUALIFIER))
                .toList();
    Cell target = cells.isEmpty() ? null : cells.get(random.nextInt(cells.size()));
    family = target == null ? drawFamily() : CellUtil.cloneFamily(target);
    qualifier = target == null ? drawQualifier() : CellUtil.cloneQualifier(target);
    timestamp = target == null ? System.currentTimeMillis() : target.getTimestamp();
    currentValue = current.getValue(family, qualifier);
    latestTimestamp =
        target == null ? timestamp : current.getColumnLatestCell(family, qualifier).getTimestamp();
  }

  static TableDescriptor createDescriptor(TableName name) {
    return TableDescriptorBuilder.newBuilder(name)
        .setColumnFamily(ColumnFamilyDescriptorBuilder.of(SINGLE_VERSION_FAMILY))
        .setColumnFamily(
            ColumnFamilyDescriptorBuilder.newBuilder(MULTI_VERSION_FAMILY)
                .setMaxVersions(MULTI_VERSION_LIMIT)
                .build())
        .build();
  }

  static int getMaxVersions(String column) {
    return column.startsWith(Bytes.toString(MULTI_VERSION_FAMILY) + ":") ? MULTI_VERSION_LIMIT : 1;
  }

  void send(Table table) throws IOException {
    switch (kind) {
      case PUT -> table.put(createMultiColumnPut());
      case SAME_TIMESTAMP_PUT ->
          table.put(createPut().addColumn(family, qualifier, timestamp, drawValue()));
      case BACKDATED_PUT ->
          table.put(
              createPut()
                  .addColumn(family, qualifier, timestamp - random.nextLong(1, 5000), drawValue()));
      case DELETE_ROW -> table.delete(createDelete());
      case DELETE_FAMILY -> table.delete(createDelete().addFamily(family, drawDeleteTimestamp()));
      case DELETE_FAMILY_VERSION ->
          table.delete(createDelete().addFamilyVersion(family, timestamp));
      case DELETE_COLUMN ->
          table.delete(createDelete().addColumns(family, qualifier, drawDeleteTimestamp()));
      case DELETE_VERSION -> table.delete(createDelete().addColumn(family, qualifier, timestamp));
      case DELETE_LATEST_VERSION -> table.delete(createDelete().addColumn(family, qualifier));
      case INCREMENT ->
          table.increment(
              registerMutation(new Increment(row))
                  .addColumn(drawFamily(), COUNTER_QUALIFIER, random.nextLong(1, 100)));
      case APPEND ->
          table.append(
              registerMutation(new Append(row))
                  .addColumn(drawFamily(), APPEND_QUALIFIER, drawValue()));
      case CHECK_AND_PUT -> sendConditional(table, drawCondition().build(createMultiColumnPut()));
      case CHECK_AND_DELETE ->
          sendConditional(
              table, drawCondition().build(createDelete().addColumns(family, qualifier)));
      case ROW_MUTATIONS ->
          table.mutateRow(
              RowMutations.of(
                  List.of(createDelete().addColumns(family, qualifier), createMultiColumnPut())));
      default ->
          throw new IllegalArgumentException(
              "kind " + kind + " does not apply to a row with one writer");
    }
  }

  private void sendConditional(Table table, CheckAndMutate request) throws IOException {
    if (!table.checkAndMutate(request).isSuccess()) {
      mutations.clear();
    }
  }

  private <T extends Mutation> T registerMutation(T mutation) {
    mutations.add(mutation.setDurability(durability));
    return mutation;
  }

  /** Describes the sent request. */
  RequestEffect getEffect() {
    List<PutCell> puts = new ArrayList<>();
    List<Tombstone> tombstones = new ArrayList<>();
    if (kind == MutationKind.DELETE_ROW) {
      tombstones.add(new Tombstone("", HConstants.LATEST_TIMESTAMP, false));
    }
    for (Mutation mutation : mutations) {
      for (Cell cell : Iterables.concat(mutation.getFamilyCellMap().values())) {
        String familyPrefix = Bytes.toString(CellUtil.cloneFamily(cell)) + ":";
        String column = familyPrefix + Bytes.toString(CellUtil.cloneQualifier(cell)) + "@";
        if (mutation instanceof Delete) {
          tombstones.add(
              new Tombstone(
                  cell.getQualifierLength() == 0 ? familyPrefix : column,
                  kind == MutationKind.DELETE_LATEST_VERSION
                      ? latestTimestamp
                      : cell.getTimestamp(),
                  cell.getType() == Cell.Type.Delete
                      || cell.getType() == Cell.Type.DeleteFamilyVersion));
        } else {
          puts.add(
              new PutCell(
                  column,
                  cell.getTimestamp() == HConstants.LATEST_TIMESTAMP ? null : cell.getTimestamp(),
                  mutation instanceof Put
                      ? Bytes.toStringBinary(CellUtil.cloneValue(cell))
                      : null));
        }
      }
    }
    return new RequestEffect(puts, tombstones, this::settlesCell);
  }

  /**
   * Whether the sent request decides if {@code cell}, as {@code family:qualifier@timestamp=value},
   * exists, whatever a flush did to it. A version delete does so for its whole column.
   */
  private boolean settlesCell(String cell) {
    boolean sameFamily = cell.startsWith(Bytes.toString(family) + ":");
    boolean sameColumn =
        cell.startsWith(Bytes.toString(family) + ":" + Bytes.toString(qualifier) + "@");
    long cellTimestamp = Long.parseLong(cell.substring(cell.indexOf('@') + 1, cell.indexOf('=')));
    return switch (kind) {
      case DELETE_ROW -> true;
      case DELETE_FAMILY -> sameFamily && cellTimestamp <= deleteTimestamp;
      case DELETE_COLUMN, ROW_MUTATIONS -> sameColumn && cellTimestamp <= deleteTimestamp;
      case DELETE_VERSION, DELETE_LATEST_VERSION, DELETE_FAMILY_VERSION -> sameColumn;
      default -> false;
    };
  }

  @Override
  public String toString() {
    return kind
        + "("
        + Bytes.toString(family)
        + ":"
        + Bytes.toString(qualifier)
        + "@"
        + timestamp
        + ", "
        + durability
        + ")";
  }

  /** Returns a condition that holds three times out of four. */
  private CheckAndMutate.Builder drawCondition() {
    CheckAndMutate.Builder builder = CheckAndMutate.newBuilder(row);
    if (random.nextInt(4) == 0) {
      return builder.ifEquals(family, qualifier, drawValue());
    }
    return currentValue == null
        ? builder.ifNotExists(family, qualifier)
        : builder.ifEquals(family, qualifier, currentValue);
  }

  private Put createMultiColumnPut() {
    Put put = createPut();
    for (int remaining = random.nextInt(1, 5); remaining > 0; remaining--) {
      put.addColumn(drawFamily(), drawQualifier(), drawValue());
    }
    return put;
  }

  private Put createPut() {
    return registerMutation(new Put(row));
  }

  private Delete createDelete() {
    return registerMutation(new Delete(row));
  }

  private long drawDeleteTimestamp() {
    deleteTimestamp = random.nextBoolean() ? timestamp : HConstants.LATEST_TIMESTAMP;
    return deleteTimestamp;
  }

  private byte[] drawFamily() {
    return random.nextBoolean() ? SINGLE_VERSION_FAMILY : MULTI_VERSION_FAMILY;
  }

  private byte[] drawQualifier() {
    return Bytes.toBytes("q" + random.nextInt(QUALIFIER_COUNT));
  }

  private byte[] drawValue() {
    return Bytes.toBytes(Integer.toString(random.nextInt(Integer.MAX_VALUE), Character.MAX_RADIX));
  }
}
