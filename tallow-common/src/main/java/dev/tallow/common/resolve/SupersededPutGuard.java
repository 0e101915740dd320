package dev.tallow.common.resolve;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.Superseded;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Passes a table's raw cells through, and refuses the read if a put that a net segment omits may be
 * visible.
 *
 * <p>{@link SupersededPuts} sees only its own range. A tombstone from before that range that is
 * dated into it can expose an excess version in two ways: it masks exactly the newer version, or it
 * hides the excess version from a column reset and is then purged without it.
 */
public final class SupersededPutGuard implements CellCursor {
  private final CellCursor input;
  private final List<Purge> purges;
  private final Listener listener;
  private final TreeMap<Long, Segment> netSegmentsByEnd = new TreeMap<>();

  /** The future-dated tombstones of the current column and of its family. */
  private final List<Cell> tombstones = new ArrayList<>();

  /** The purges that began before a reset of the current column and ended after it. */
  private final Set<Purge> concurrentPurges = new HashSet<>();

  private @Nullable Cell previous;

  /** Learns which net segment cannot be read without its superseded puts. */
  @FunctionalInterface
  public interface Listener {
    void onBackfillRequired(Segment segment) throws IOException;
  }

  public SupersededPutGuard(
      CellCursor input, List<Segment> netSegments, List<Purge> purges, Listener listener) {
    this.input = input;
    this.purges = purges;
    this.listener = listener;
    netSegments.forEach(segment -> netSegmentsByEnd.put(segment.to(), segment));
  }

  @Override
  public @Nullable Cell next() throws IOException {
    Cell cell = input.next();
    Cell last = previous;
    boolean sameStore =
        last != null
            && cell != null
            && Arrays.equals(last.row(), cell.row())
            && Arrays.equals(last.family(), cell.family());
    if (last != null
        && (cell == null || !sameStore || !Arrays.equals(last.qualifier(), cell.qualifier()))) {
      checkPurgedTombstones();
      concurrentPurges.clear();
      tombstones.removeIf(tombstone -> !sameStore || !tombstone.type().isFamilyTombstone());
    }
    previous = cell;
    if (cell != null) {
      trackCell(cell);
    }
    return cell;
  }

  private void trackCell(Cell cell) throws IOException {
    if (cell.type() == CellType.PUT) {
      checkPut(cell);
    } else if (cell.type() == CellType.COLUMN_RESET) {
      purges.stream()
          .filter(purge -> purge.commitTime() > cell.commitTime() && !purge.covers(cell))
          .filter(purge -> Arrays.equals(purge.operation().family(), cell.family()))
          .forEach(concurrentPurges::add);
    } else if (cell.timestamp()
        > Math.max(cell.commitTime(), getOrigin(netSegmentsByEnd.firstEntry().getValue()))) {
      tombstones.add(cell);
    }
  }

  private void checkPut(Cell put) throws IOException {
    for (Cell tombstone : tombstones) {
      if ((tombstone.type() == CellType.DELETE_VERSION
              || tombstone.type() == CellType.DELETE_FAMILY_VERSION)
          && tombstone.timestamp() == put.timestamp()
          && tombstone.commitTime() < put.commitTime()) {
        for (Segment segment : netSegmentsByEnd.tailMap(put.commitTime()).values()) {
          long origin = getOrigin(segment);
          if (put.commitTime() > origin && Superseded.hasCurrentTimestamp(put, origin)) {
            throw refuseRead(segment, tombstone);
          }
        }
      }
    }
  }

  private void checkPurgedTombstones() throws IOException {
    for (Cell tombstone : tombstones) {
      Map.Entry<Long, Segment> next = netSegmentsByEnd.higherEntry(tombstone.commitTime());
      if (next != null
          && tombstone.timestamp() > getOrigin(next.getValue())
          && concurrentPurges.stream().anyMatch(purge -> purge.drops(tombstone))) {
        throw refuseRead(next.getValue(), tombstone);
      }
    }
  }

  private static long getOrigin(Segment netSegment) {
    return Objects.requireNonNull(netSegment.superseded()).origin();
  }

  private RefusedException refuseRead(Segment segment, Cell tombstone) throws IOException {
    listener.onBackfillRequired(segment);
    return new RefusedException(
        "the future-dated tombstone %s may expose a put that awaits backfill; wait for the backfill, or choose a cut up to %s"
            .formatted(tombstone, Instant.ofEpochMilli(segment.from())));
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
