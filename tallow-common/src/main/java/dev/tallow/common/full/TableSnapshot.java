package dev.tallow.common.full;

import dev.tallow.common.model.FullManifest;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.TableSchema;
import java.util.List;

/**
 * One table's snapshot at the source.
 *
 * @param name HBase's name of the snapshot, which is never reused
 * @param ranges ordered units of work that cover every row
 */
public record TableSnapshot(
    String name,
    TableSchema schema,
    boolean enabled,
    List<byte[]> splitKeys,
    List<FullManifest.Cutoff> cutoffs,
    List<Range> ranges) {
  /** Part of one region, with its estimated share of the snapshot's store files. */
  public record Range(KeyRange keys, long sourceBytes) {}
}
