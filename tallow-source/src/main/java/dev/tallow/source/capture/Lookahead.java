package dev.tallow.source.capture;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The epochs that have entries in a stream's backlog. An opening inside a backlog that does not fit
 * in the shard could never be sealed if it had to wait for the whole backlog; with a lookahead it
 * waits only for its own predecessors.
 *
 * @param position the end of the scanned entries, which start at the stream's cursor
 * @param pass the last pass whose sample was scanned to its end, or zero
 * @param entryCount the number of scanned entries
 */
public record Lookahead(
    WalPosition position, long pass, long entryCount, Map<String, UnreadEpoch> epochs) {

  /** An epoch whose last scanned entry is number {@code lastEntry} after the cursor. */
  public record UnreadEpoch(String tenant, String table, RegionEpoch epoch, long lastEntry) {}

  static Lookahead startAt(WalPosition position) {
    return new Lookahead(position, 0, 0, Map.of());
  }

  Lookahead extend(WalSource.Read read, long currentPass) {
    Map<String, UnreadEpoch> extended = new HashMap<>(epochs);
    long count = entryCount;
    for (WalEntry entry : read.entries()) {
      count++;
      if (entry.epoch() != null) {
        extended.put(
            entry.tenant() + ":" + Slice.formatEpochKey(entry.table(), entry.epoch()),
            new UnreadEpoch(entry.tenant(), entry.table(), entry.epoch(), count));
      }
    }
    return new Lookahead(read.next(), read.reachedEnd() ? currentPass : pass, count, extended);
  }

  /** Follows the cursor; returns null once it has overtaken the scan. */
  @Nullable Lookahead skipEntries(int count) {
    if (count >= entryCount) {
      return null;
    }
    Map<String, UnreadEpoch> remaining = new HashMap<>();
    epochs.forEach(
        (key, unread) -> {
          if (unread.lastEntry() > count) {
            long lastEntry = unread.lastEntry() - count;
            remaining.put(
                key, new UnreadEpoch(unread.tenant(), unread.table(), unread.epoch(), lastEntry));
          }
        });
    return new Lookahead(position, pass, entryCount - count, remaining);
  }

  boolean hasPredecessor(String tenant, Slice.Marker opening) {
    RegionEpoch epoch = Objects.requireNonNull(opening.epoch());
    return epochs.values().stream()
        .anyMatch(
            unread ->
                unread.tenant().equals(tenant)
                    && unread.table().equals(opening.table())
                    && unread.epoch().precedes(epoch));
  }
}
