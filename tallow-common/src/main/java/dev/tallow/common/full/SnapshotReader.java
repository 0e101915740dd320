package dev.tallow.common.full;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellCursors;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.resolve.CellResolver;
import dev.tallow.common.resolve.MaskedCells;
import java.io.IOException;
import java.util.Iterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the canonical cells of any key range of a table's snapshot, across its regions. */
public final class SnapshotReader implements CellCursor {
  private final RangeOpener opener;
  private final Iterator<KeyRange> ranges;
  private CellCursor current = () -> null;

  /** Opens a key range that lies inside one region. */
  @FunctionalInterface
  public interface RangeOpener {
    CellCursor openRange(KeyRange keys) throws IOException;
  }

  public SnapshotReader(
      SnapshotSource source, TableSnapshot snapshot, KeyRange keys, long ttlTime) {
    this(range -> source.readSnapshot(snapshot.name(), range, ttlTime), snapshot, keys);
  }

  public SnapshotReader(RangeOpener opener, TableSnapshot snapshot, KeyRange keys) {
    this.opener = opener;
    this.ranges =
        snapshot.ranges().stream()
            .map(TableSnapshot.Range::keys)
            .filter(keys::overlaps)
            .map(keys::intersect)
            .iterator();
  }

  /** Deletes every snapshot of {@code tenant} that {@code source} recognizes. */
  public static void deleteSnapshots(SnapshotSource source, String tenant) throws IOException {
    for (Map.Entry<String, String> snapshot : source.listSnapshots().entrySet()) {
      if (snapshot.getValue().equals(tenant)) {
        source.deleteSnapshot(snapshot.getKey());
      }
    }
  }

  @Override
  public @Nullable Cell next() throws IOException {
    Cell cell = current.next();
    while (cell == null && ranges.hasNext()) {
      current.close();
      current =
          CellCursors.filter(opener.openRange(ranges.next()), next -> !MaskedCells.isMarked(next));
      cell = current.next();
    }
    return cell == null ? null : CellResolver.clearPosition(cell);
  }

  @Override
  public void close() throws IOException {
    current.close();
  }
}
