package dev.tallow.remote.image;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.FullManifest;
import dev.tallow.common.model.Operation;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/** Says which log cells a table's snapshot already holds. */
final class CutoffIndex {
  private final FullManifest.TableBaseline snapshot;
  private final Map<byte[], TreeMap<byte[], FullManifest.Cutoff>> cutoffs =
      new TreeMap<>(Arrays::compareUnsigned);

  private final TreeMap<byte[], FullManifest.Renewal> renewals =
      new TreeMap<>(Arrays::compareUnsigned);

  CutoffIndex(FullManifest.TableBaseline snapshot) {
    this.snapshot = snapshot;
    snapshot.renewals().forEach(renewal -> renewals.put(renewal.range().start(), renewal));
    for (FullManifest.Cutoff cutoff : snapshot.cutoffs()) {
      cutoffs
          .computeIfAbsent(cutoff.family(), family -> new TreeMap<>(Arrays::compareUnsigned))
          .put(cutoff.range().start(), cutoff);
    }
  }

  /** Whether the snapshot may hold cells of the store that the compaction did not read. */
  boolean exceedsPurge(Operation.PurgeTombstones purge) {
    return snapshot.cutoffs().stream()
        .anyMatch(
            cutoff ->
                cutoff.maxSequenceId() > purge.maxSequenceId()
                    && Arrays.equals(cutoff.family(), purge.family())
                    && cutoff.range().overlaps(purge.range()));
  }

  boolean covers(Cell cell) {
    var renewal = renewals.floorEntry(cell.row());
    return renewal != null && renewal.getValue().range().contains(cell.row())
        ? covers(cell, renewal.getValue().logFrom(), renewal.getValue().cut())
        : covers(cell, snapshot.logFrom(), snapshot.cut());
  }

  private boolean covers(Cell cell, long logFrom, long cut) {
    if (cell.commitTime() <= logFrom) {
      return true;
    }
    if (cell.commitTime() > cut) {
      return false;
    }
    var stores = cutoffs.get(cell.family());
    var store = stores == null ? null : stores.floorEntry(cell.row());
    return store != null
        && store.getValue().range().contains(cell.row())
        && cell.sequenceId() <= store.getValue().maxSequenceId();
  }
}
