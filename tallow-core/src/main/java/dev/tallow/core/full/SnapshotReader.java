package dev.tallow.core.full;

import dev.tallow.core.image.CellResolver;
import dev.tallow.core.model.Cell;
import dev.tallow.core.model.CellCursor;
import dev.tallow.core.model.KeyRange;
import java.io.IOException;
import java.util.Iterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads any key range of a table's snapshot, across its regions. */
public final class SnapshotReader implements CellCursor {
  private final SnapshotSource source;
  private final String snapshotName;
  private final long ttlTime;
  private final Iterator<KeyRange> ranges;
  private CellCursor current = () -> null;

  public SnapshotReader(
      SnapshotSource source, TableSnapshot snapshot, KeyRange keys, long ttlTime) {
    this.source = source;
    this.snapshotName = snapshot.name();
    this.ttlTime = ttlTime;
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
      current = source.readSnapshot(snapshotName, ranges.next(), ttlTime);
      cell = current.next();
    }
    return cell == null ? null : CellResolver.clearPosition(cell);
  }

  @Override
  public void close() throws IOException {
    current.close();
  }
}
