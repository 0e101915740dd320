package dev.tallow.source.capture;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One round's read of a stream: its entries without duplicates, with provisional times, by tenant.
 * The cursor, marks, losses and WAL bytes include the earlier rounds of the pass.
 */
final class StreamRead {
  /** The low bits of a marker's order, which count the markers of one read. */
  static final int ORDER_BITS = 28;

  private static final long NO_SEQUENCE_ID = Long.MIN_VALUE;

  /** The key of a mark that says that the server has recently lost entries. */
  private static final String LOSS_MARK = "loss";

  private final ShardState base;
  private final long latestTime;
  private final long clockOffsetMillis;
  private final Set<String> lostTenants;

  private final Map<String, ShardState.Mark> previousMarks;
  private final Map<String, ShardState.Mark> marks = new HashMap<>();
  private final List<WalSource.Loss> losses = new ArrayList<>();
  private final List<Long> clockStepsMillis = new ArrayList<>();
  private final Map<@Nullable RegionEpoch, EpochKeys> keysByEpoch = new IdentityHashMap<>();
  private Map<String, TenantEntries> tenants = new TreeMap<>();
  private WalPosition position;
  private @Nullable Lookahead lookahead;
  private boolean reachedEnd;
  private long walBytes;
  private long lastTime;
  private long order;

  /** The start of a read that may be held; it ends where it starts. */
  private HeldBatch.@Nullable ReadRange heldStart;

  /** The time that a replay, which sees only the entries with cells, has reached. */
  private long replayedTime;

  private boolean differsFromReplay;

  /** The names of an epoch in a slice and among the marks, which are costly to build per entry. */
  private record EpochKeys(String tenant, String table, String sliceKey, String markKey) {}

  /** What the read holds for one tenant. */
  static final class TenantEntries {
    private final Map<String, Slice.Span> spans = new LinkedHashMap<>();
    private final List<Slice.Marker> markers = new ArrayList<>();
    private final SliceCodec cells;

    TenantEntries(boolean compresses) {
      cells = new SliceCodec(compresses);
    }

    Slice toSlice(String id, String tenant) {
      return new Slice(id, tenant, List.copyOf(spans.values()), markers, null, null);
    }

    List<Slice.Marker> listMarkers() {
      return markers;
    }

    OptionalLong findLastCellTime() {
      return spans.values().stream().mapToLong(Slice.Span::lastTime).max();
    }

    SliceCodec getCells() {
      return cells;
    }
  }

  /**
   * Starts at the stream's cursor. It subtracts {@code clockOffsetMillis} from write times, and
   * clamps them from the cursor's time to {@code latestTime}.
   *
   * @param lostTenants the pass records a loss of these up to {@code latestTime}, so their cells
   *     could never be sealed, and are skipped
   */
  StreamRead(
      ShardState base,
      StreamId stream,
      long latestTime,
      long clockOffsetMillis,
      Set<String> lostTenants) {
    ServerCursor.StreamCursor cursor = base.getCursor(stream);
    this.base = base;
    this.latestTime = latestTime;
    this.clockOffsetMillis = clockOffsetMillis;
    this.lostTenants = lostTenants;

    this.previousMarks = base.marks().getOrDefault(stream.server(), Map.of());
    this.position = cursor.position();
    this.lookahead = cursor.lookahead();
    this.lastTime = cursor.nextTime();
    this.order = base.pass() << ORDER_BITS;
  }

  /** Continues {@code previous}, which stays valid if this read is discarded. */
  StreamRead(StreamRead previous) {
    this.base = previous.base;
    this.latestTime = previous.latestTime;
    this.clockOffsetMillis = previous.clockOffsetMillis;
    this.lostTenants = previous.lostTenants;

    this.previousMarks = previous.previousMarks;
    this.position = previous.position;
    this.lookahead = previous.lookahead;
    this.lastTime = previous.lastTime;
    this.order = previous.order;
    this.walBytes = previous.walBytes;
    marks.putAll(previous.marks);
    losses.addAll(previous.losses);
    clockStepsMillis.addAll(previous.clockStepsMillis);
  }

  /** Leaves the cells uncompressed, so that the read can be held. Call it before any entry. */
  void prepareHolding(StreamId stream) {
    if (!position.equals(WalPosition.START)) {
      heldStart =
          new HeldBatch.ReadRange(
              stream.server(),
              stream.stream(),
              position,
              position,
              lastTime,
              latestTime,
              clockOffsetMillis);
      replayedTime = lastTime;
    }
  }

  /** Returns the range from which {@link BatchReplay} computes the same cells, if there is one. */
  Optional<HeldBatch.ReadRange> findReplayRange() {
    return Optional.ofNullable(heldStart)
        .filter(start -> !differsFromReplay && losses.isEmpty())
        .map(
            start ->
                new HeldBatch.ReadRange(
                    start.server(),
                    start.stream(),
                    start.from(),
                    position,
                    start.firstTime(),
                    latestTime,
                    clockOffsetMillis));
  }

  boolean hasCells() {
    return tenants.values().stream().anyMatch(entries -> !entries.spans.isEmpty());
  }

  /** Returns a stream's time at {@code entry}, given that at the entry before it. */
  static long advanceTime(long time, WalEntry entry, long clockOffsetMillis, long latestTime) {
    return Math.max(time, Math.min(entry.writeTime() - clockOffsetMillis, latestTime));
  }

  /** Adds the entries after {@link #getPosition}; returns whether another call may yield more. */
  boolean append(WalSource.Read read) {
    boolean advanced = !read.next().equals(position);
    lookahead =
        lookahead == null || !read.losses().isEmpty()
            ? null
            : lookahead.skipEntries(read.entries().size());
    position = read.next();
    reachedEnd = read.reachedEnd();
    walBytes += read.walBytes();
    clockStepsMillis.addAll(read.clockStepsMillis());
    read.losses().stream().filter(loss -> !losses.contains(loss)).forEach(losses::add);
    if (!read.losses().isEmpty()) {
      marks.put(LOSS_MARK, new ShardState.Mark(NO_SEQUENCE_ID, latestTime));
    }
    read.entries().forEach(this::add);
    return advanced && !reachedEnd;
  }

  /** Ends the read; {@link #getStoredBytes} is final afterwards. */
  void compress() {
    tenants.values().forEach(entries -> entries.cells.closeFrame());
  }

  private EpochKeys getKeys(WalEntry entry) {
    EpochKeys keys = keysByEpoch.get(entry.epoch());
    if (keys == null
        || !keys.tenant().equals(entry.tenant())
        || !keys.table().equals(entry.table())) {
      String sliceKey = Slice.formatEpochKey(entry.table(), entry.epoch());
      keys =
          new EpochKeys(entry.tenant(), entry.table(), sliceKey, entry.tenant() + ":" + sliceKey);
      keysByEpoch.put(entry.epoch(), keys);
    }
    return keys;
  }

  private void add(WalEntry entry) {
    EpochKeys keys = getKeys(entry);
    String epochKey = keys.sliceKey();
    if (followsOpening(entry) && hasMark(LOSS_MARK) && !hasMark(keys.markKey())) {
      // The opening may be among the lost entries, and without one no predecessor is ordered first.
      add(
          new WalEntry(
              entry.tenant(),
              entry.table(),
              entry.epoch(),
              entry.sequenceId(),
              entry.writeTime(),
              new WalEntry.RegionOpen()));
    }
    if (markRewritten(entry, keys.markKey())) {
      differsFromReplay |= entry.payload() instanceof WalEntry.Cells;
      return;
    }
    lastTime = advanceTime(lastTime, entry, clockOffsetMillis, latestTime);
    if (entry.payload() instanceof WalEntry.Cells) {
      replayedTime = advanceTime(replayedTime, entry, clockOffsetMillis, latestTime);
      if (lostTenants.contains(entry.tenant())) {
        return;
      }
    }
    // A tenant that was not on this server may be resolved beyond the stream.
    long time = Math.max(lastTime, base.getProgress(entry.tenant()).time() + 1);
    TenantEntries target =
        tenants.computeIfAbsent(entry.tenant(), tenant -> new TenantEntries(heldStart == null));
    if (entry.payload() instanceof WalEntry.Cells cells) {
      differsFromReplay |= replayedTime != time;
      target.cells.append(epochKey, time, entry.sequenceId(), cells.cells());
      target.spans.merge(
          epochKey, new Slice.Span(entry.table(), entry.epoch(), time, time), Slice.Span::extend);
    } else if (entry.payload() instanceof WalEntry.StoreFiles files) {
      target.markers.add(
          new Slice.Marker(
              entry.table(), entry.epoch(), time, order++, files.operation(), files.reference()));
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

  /** Whether a region wrote {@code entry} after it opened. The master's epochs have no opening. */
  private static boolean followsOpening(WalEntry entry) {
    RegionEpoch epoch = entry.epoch();
    if (epoch == null || entry.payload() instanceof WalEntry.RegionOpen) {
      return false;
    }
    return entry.payload() instanceof WalEntry.Cells || epoch.openSequenceId() > 0;
  }

  /**
   * Records the entry and returns whether it was seen before. Operations are idempotent, and an
   * opening is synced before its epoch has other entries, so both may repeat.
   */
  private boolean markRewritten(WalEntry entry, String key) {
    if (entry.payload() instanceof WalEntry.BulkLoad load) {
      return !advanceMark(load.reference(), 0);
    }
    if (entry.payload() instanceof WalEntry.StoreFiles files) {
      return !advanceMark(files.reference(), 0);
    }
    if (entry.epoch() == null || entry.payload() instanceof WalEntry.Change) {
      return false;
    }

    if (entry.payload() instanceof WalEntry.Cells) {
      return !advanceMark(key, entry.sequenceId());
    }
    // Truncating a region restarts its sequence ids under the same name.
    marks.put(key, new ShardState.Mark(NO_SEQUENCE_ID, latestTime));
    return false;
  }

  private boolean hasMark(String key) {
    return marks.containsKey(key) || previousMarks.containsKey(key);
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
    return reachedEnd
        ? new ServerCursor.StreamCursor(position, Math.max(lastTime, sampleTime + 1), false, null)
        : new ServerCursor.StreamCursor(position, lastTime, true, lookahead);
  }

  WalPosition getPosition() {
    return position;
  }

  long getLastTime() {
    return lastTime;
  }

  long getRawBytes() {
    return tenants.values().stream().mapToLong(entries -> entries.cells.getRawBytes()).sum();
  }

  long getStoredBytes() {
    return tenants.values().stream().mapToLong(entries -> entries.cells.getStoredBytes()).sum();
  }

  long getWalBytes() {
    return walBytes;
  }

  List<Long> listClockStepsMillis() {
    return clockStepsMillis;
  }

  List<WalSource.Loss> listLosses() {
    return losses;
  }

  Map<String, ShardState.Mark> getMarks() {
    return marks;
  }

  Map<String, TenantEntries> removeTenants() {
    Map<String, TenantEntries> removed = tenants;
    tenants = new TreeMap<>();
    return removed;
  }
}
