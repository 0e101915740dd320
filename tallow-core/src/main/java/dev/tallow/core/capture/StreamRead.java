package dev.tallow.core.capture;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One read of a stream: its entries without duplicates, with provisional times, by tenant. */
final class StreamRead {
  private static final long NO_SEQUENCE_ID = Long.MIN_VALUE;

  private final ShardState base;
  private final long latestTime;
  private final Map<String, ShardState.Mark> previousMarks;
  private final Map<String, ShardState.Mark> marks = new HashMap<>();
  private final Map<String, TenantEntries> tenants = new TreeMap<>();
  private final WalSource.Read read;
  private final @Nullable Lookahead lookahead;
  private long lastTime;
  private long order;

  /** What the read holds for one tenant. */
  static final class TenantEntries {
    private final Map<String, Slice.Span> spans = new LinkedHashMap<>();
    private final List<Slice.Marker> markers = new ArrayList<>();
    private final SliceCodec cells = new SliceCodec();

    Slice toSlice(String id, String tenant) {
      return new Slice(id, tenant, List.copyOf(spans.values()), markers, null, null);
    }

    SliceCodec getCells() {
      return cells;
    }
  }

  /** Clamps write times to {@code [cursor.nextTime, latestTime]}. */
  StreamRead(
      ShardState base,
      String server,
      ServerCursor.StreamCursor cursor,
      long latestTime,
      WalSource.Read read) {
    this.base = base;
    this.latestTime = latestTime;
    this.previousMarks = base.marks().getOrDefault(server, Map.of());
    this.lastTime = cursor.nextTime();
    this.lookahead =
        cursor.lookahead() == null || !read.losses().isEmpty()
            ? null
            : cursor.lookahead().skipEntries(read.entries().size());
    this.order = base.pass() << 28;
    this.read =
        new WalSource.Read(
            List.of(), read.next(), read.reachedEnd(), read.walBytes(), read.losses());
    read.entries().forEach(this::add);
  }

  private void add(WalEntry entry) {
    String epochKey = Slice.formatEpochKey(entry.table(), entry.epoch());
    if (markRewritten(entry, epochKey)) {
      return;
    }
    lastTime = Math.max(lastTime, Math.min(entry.writeTime(), latestTime));
    // A tenant that was not on this server may be resolved beyond the stream.
    long time = Math.max(lastTime, base.getProgress(entry.tenant()).time() + 1);
    TenantEntries target = tenants.computeIfAbsent(entry.tenant(), tenant -> new TenantEntries());
    if (entry.payload() instanceof WalEntry.Cells cells) {
      target.cells.append(epochKey, time, entry.sequenceId(), cells.cells());
      target.spans.merge(
          epochKey, new Slice.Span(entry.table(), entry.epoch(), time, time), Slice.Span::extend);
    } else {
      target.markers.add(
          new Slice.Marker(
              entry.table(),
              entry.epoch(),
              time,
              order++,
              entry.payload() instanceof WalEntry.Change change ? change.operation() : null,
              entry.payload() instanceof WalEntry.BulkLoad load ? load.reference() : null));
    }
  }

  /**
   * Records the entry and returns whether it was seen before. Operations are idempotent, and an
   * opening is synced before its epoch has other entries, so both may repeat.
   */
  private boolean markRewritten(WalEntry entry, String epochKey) {
    if (entry.payload() instanceof WalEntry.BulkLoad load) {
      return !advanceMark(load.reference(), 0);
    }
    if (entry.epoch() == null || entry.payload() instanceof WalEntry.Change) {
      return false;
    }
    String key = entry.tenant() + ":" + epochKey;
    if (entry.payload() instanceof WalEntry.Cells) {
      return !advanceMark(key, entry.sequenceId());
    }
    // Truncating a region restarts its sequence ids under the same name.
    marks.put(key, new ShardState.Mark(NO_SEQUENCE_ID, latestTime));
    return false;
  }

  private boolean advanceMark(String key, long sequenceId) {
    ShardState.Mark mark = marks.getOrDefault(key, previousMarks.get(key));
    if (mark != null && sequenceId <= mark.sequenceId()) {
      return false;
    }
    marks.put(key, new ShardState.Mark(sequenceId, latestTime));
    return true;
  }

  /** Returns the cursor after this read, whose sample began after {@code sampleTime}. */
  ServerCursor.StreamCursor getCursor(long sampleTime) {
    return read.reachedEnd()
        ? new ServerCursor.StreamCursor(
            read.next(), Math.max(lastTime, sampleTime + 1), false, null)
        : new ServerCursor.StreamCursor(read.next(), lastTime, true, lookahead);
  }

  long getEncodedBytes() {
    return tenants.values().stream().mapToLong(entries -> entries.cells.getSize()).sum();
  }

  long getWalBytes() {
    return read.walBytes();
  }

  List<WalSource.Loss> listLosses() {
    return read.losses();
  }

  Map<String, ShardState.Mark> getMarks() {
    return marks;
  }

  Map<String, TenantEntries> getTenants() {
    return tenants;
  }
}
