package dev.tallow.plugin;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.hbase.ArrayBackedTag;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.PrivateCellUtil;
import org.apache.hadoop.hbase.Tag;
import org.apache.hadoop.hbase.TagType;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.coprocessor.ObserverContext;
import org.apache.hadoop.hbase.coprocessor.RegionCoprocessorEnvironment;
import org.apache.hadoop.hbase.coprocessor.RegionObserver;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.Pair;
import org.slf4j.LoggerFactory;

/**
 * Gives an increment or append of a reverted cell the TTL that the cell had before the revert.
 *
 * <p>A revert that moves a cell to a later timestamp shortens its TTL to keep its expiry time, and
 * stores the former TTL in a second tag. HBase copies both tags to the result of an increment.
 */
public interface OriginalTtlObserver extends RegionObserver {
  byte ORIGINAL_TTL_TAG_TYPE = 84;

  @Override
  default List<Pair<Cell, Cell>> postIncrementBeforeWAL(
      ObserverContext<RegionCoprocessorEnvironment> context,
      Mutation mutation,
      List<Pair<Cell, Cell>> cellPairs)
      throws IOException {
    return restoreTtls(mutation, cellPairs);
  }

  @Override
  default List<Pair<Cell, Cell>> postAppendBeforeWAL(
      ObserverContext<RegionCoprocessorEnvironment> context,
      Mutation mutation,
      List<Pair<Cell, Cell>> cellPairs)
      throws IOException {
    return restoreTtls(mutation, cellPairs);
  }

  private static List<Pair<Cell, Cell>> restoreTtls(
      Mutation mutation, List<Pair<Cell, Cell>> cellPairs) {
    try {
      for (Pair<Cell, Cell> pair : cellPairs) {
        if (pair.getSecond().getTagsLength() > 0) {
          pair.setSecond(restoreTtl(mutation, pair.getSecond()));
        }
      }
    } catch (RuntimeException | Error e) {
      LoggerFactory.getLogger(OriginalTtlObserver.class)
          .error("Tallow cannot restore the TTL of a reverted cell", e);
    }
    return cellPairs;
  }

  private static Cell restoreTtl(Mutation mutation, Cell cell) {
    Tag original = PrivateCellUtil.getTag(cell, ORIGINAL_TTL_TAG_TYPE).orElse(null);
    if (original == null || original.getValueLength() != Long.BYTES) {
      return cell;
    }
    long ttl =
        mutation.getTTL() == Long.MAX_VALUE ? Tag.getValueAsLong(original) : mutation.getTTL();
    List<Tag> tags = new ArrayList<>(PrivateCellUtil.getTags(cell));
    tags.removeIf(
        tag -> tag.getType() == ORIGINAL_TTL_TAG_TYPE || tag.getType() == TagType.TTL_TAG_TYPE);
    if (ttl != Long.MAX_VALUE) {
      tags.add(new ArrayBackedTag(TagType.TTL_TAG_TYPE, Bytes.toBytes(ttl)));
    }
    // A cell from PrivateCellUtil.createCell has a wrong size if tags is empty.
    return new KeyValue(
        CellUtil.cloneRow(cell),
        CellUtil.cloneFamily(cell),
        CellUtil.cloneQualifier(cell),
        cell.getTimestamp(),
        KeyValue.Type.Put,
        CellUtil.cloneValue(cell),
        tags);
  }
}
