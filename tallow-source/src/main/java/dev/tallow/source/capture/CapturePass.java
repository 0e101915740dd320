package dev.tallow.source.capture;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.tallow.common.model.Gap;
import dev.tallow.common.work.LogStage;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;

/** Derives a shard's next state from one round of samples and reads. */
final class CapturePass {
  private static final Duration SAMPLE_TIMEOUT = Duration.ofSeconds(5);

  private static final Gap EXCLUSION =
      new Gap(Gap.Cause.OPERATOR, "a RegionServer still treats the namespace as excluded");
  private static final Gap ROLLBACK =
      new Gap(Gap.Cause.CAPTURE_LOSS, "the spool was emptied or replaced by an older copy");
  private static final long SCAN_READ_BYTES = 1 << 20;
  private static final int SCAN_READ_COUNT = 256;

  private final ShardState base;
  private final WalSource source;
  private final ServerCalls calls;

  private final PassClock passClock;
  private final long sampleTime;
  private final long minLossEndTime;
  private final long takeoverTime;
  private final BatchBuilder batch;
  private Map<StreamId, StreamRead> reads = Map.of();
  private Map<String, PassClock.TimedSample> timedSamples = Map.of();
  private Map<String, WalSource.Sample> samples = Map.of();
  private Map<StreamId, Lookahead> lookaheads = Map.of();
  private ListMultimap<String, Long> clockStepsMillis = ImmutableListMultimap.of();
  private long latestTime;
  private boolean outOfSpace;

  CapturePass(
      ShardState base,
      WalSource source,
      ServerCalls calls,
      BatchBuilder batch,
      PassClock passClock,
      long minLossEndTime,
      long ownedMillis) {
    this.base = base;
    this.source = source;
    this.calls = calls;
    this.batch = batch;
    this.passClock = passClock;
    this.sampleTime = passClock.getSampleTime();
    this.minLossEndTime = minLossEndTime;
    this.takeoverTime = sampleTime - ownedMillis;
  }

  /** Samples {@code servers}, which were listed after the sample time was taken. */
  void sampleServers(List<String> servers) throws IOException, InterruptedException {
    List<String> unfinished =
        servers.stream().filter(server -> !base.getServer(server).finished()).toList();
    timedSamples =
        calls.callEach(
            "sample",
            unfinished,
            SAMPLE_TIMEOUT,
            server -> passClock.takeSample(server, this::sampleServer));
    samples = Maps.transformValues(timedSamples, PassClock.TimedSample::sample);
    long now = passClock.readVerifiedTime(source);
    latestTime = Math.max(sampleTime, now);
  }

  void readStreams(
      InstantSource clock,
      ShardBudget budget,
      long usedBytes,
      PassReader.Window window,
      SlowReads slowReads)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Map<StreamId, WalPosition> ends = Maps.toMap(listUnreadStreams(), this::getEnd);
    if (ends.keySet().stream().allMatch(stream -> isReplayable(stream.server()))) {
      batch.enableHolding();
    }
    Set<String> excluded = listExcludedTenants();
    PassReader reader =
        new PassReader(
            base,
            source,
            calls,
            slowReads,
            batch,
            ends,
            sampleTime,
            stream ->
                new StreamRead(
                    base, stream, latestTime, getUnreadOffset(stream.server()).millis(), excluded),
            startReadTimer(clock));
    reads = reader.readStreams(budget, usedBytes, window);
    clockStepsMillis =
        reads.entrySet().stream()
            .collect(
                ImmutableListMultimap.flatteningToImmutableListMultimap(
                    read -> read.getKey().server(),
                    read -> read.getValue().listClockStepsMillis().stream()));
    outOfSpace = reader.isOutOfSpace();
    if (!ends.isEmpty()) {
      LogStage.WAL_READ.recordSince(startNanos);
    }
  }

  /**
   * Only a position that a live server has reported is certain to be the end of a lasting entry.
   */
  private boolean isReplayable(String server) {
    WalSource.Sample sample = Objects.requireNonNull(samples.get(server));
    return !sample.finished() && !sample.stored();
  }

  /**
   * A server that has seen a later base proves that the spool has lost passes, whose commit times
   * may have been shipped. A stale agent's pass gets this loss too, but cannot commit.
   */
  private WalSource.Sample sampleServer(String server) throws IOException {
    long committedCount = base.getServer(server).sampleCount();
    WalSource.Sample sample =
        StoredSamples.admitSample(
            server,
            source.sampleForPass(server, committedCount),
            base.getServer(server),
            takeoverTime,
            source.isJournal(server));
    if (sample.greatestCount() <= committedCount) {
      return sample;
    }
    String id = server + "/samples/" + sample.greatestCount();
    return sample.withLoss(new WalSource.Loss(id, source.listTenantsOn(server), ROLLBACK));
  }

  /**
   * Records a loss wherever a rollback has raised the times of unread entries. A server that the
   * lost passes did not reach has seen no later base, and reports none.
   */
  void addRollbackLosses(List<String> servers) throws IOException {
    Set<String> tenants = new TreeSet<>();
    for (String server : servers) {
      ServerCursor cursor = base.getServer(server);
      if (!cursor.finished() && !cursor.streams().isEmpty()) {
        tenants.addAll(source.listTenantsOn(server));
      }
    }
    batch.addLoss(
        new WalSource.Loss("rollback", tenants, ROLLBACK), 0, Math.max(latestTime, minLossEndTime));
  }

  /** Returns a condition that holds for the next {@link PassReader#MAX_READ_TIME}. */
  private static BooleanSupplier startReadTimer(InstantSource clock) {
    long deadline = clock.millis() + PassReader.MAX_READ_TIME.toMillis();
    return () -> clock.millis() < deadline;
  }

  /** Scans the backlog that {@link #readStreams} left, without storing it. */
  void scanBacklog(InstantSource clock) throws InterruptedException {
    Map<StreamId, ServerCursor.StreamCursor> backlogs = new LinkedHashMap<>();
    for (StreamId stream : listUnreadStreams()) {
      StreamRead read = reads.get(stream);
      ServerCursor.StreamCursor cursor =
          read == null ? base.getCursor(stream) : read.getCursor(sampleTime);
      if (read == null || cursor.backlogged()) {
        backlogs.put(stream, cursor);
      }
    }
    BooleanSupplier hasTimeLeft = startReadTimer(clock);
    lookaheads =
        calls.callEach(
            "scan",
            backlogs.keySet(),
            PassReader.READ_TIMEOUT,
            stream ->
                scanStream(stream, Objects.requireNonNull(backlogs.get(stream)), hasTimeLeft));
  }

  private Lookahead scanStream(
      StreamId stream, ServerCursor.StreamCursor cursor, BooleanSupplier hasTimeLeft)
      throws IOException {
    Lookahead lookahead =
        Objects.requireNonNullElse(cursor.lookahead(), Lookahead.startAt(cursor.position()));
    for (int i = 0; i < SCAN_READ_COUNT && lookahead.pass() <= base.pass(); i++) {
      WalSource.Read read;
      boolean refused;
      try (LargeEntryBudget.Lease lease = batch.openLease()) {
        read =
            source.read(
                stream.server(),
                stream.stream(),
                lookahead.position(),
                getEnd(stream),
                SCAN_READ_BYTES,
                lease);
        refused = lease.isRefused();
      }
      if (!read.losses().isEmpty()) {
        // Any epoch may have had entries there, so only capturing the loss can pass it.
        break;
      }
      lookahead = lookahead.extend(read, base.pass() + 1);
      if (refused || !hasTimeLeft.getAsBoolean()) {
        break;
      }
    }
    return lookahead;
  }

  /** Whether the sampled servers answer again, and report no loss since their samples. */
  boolean confirmSamples() {
    try {
      Map<String, WalSource.Sample> current =
          calls.callEach("sample", samples.keySet(), SAMPLE_TIMEOUT, this::sampleServer);
      return listLossIds(current).equals(listLossIds(samples));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  private static Map<String, Set<String>> listLossIds(Map<String, WalSource.Sample> samples) {
    return Maps.transformValues(
        samples, sample -> Set.copyOf(Lists.transform(sample.losses(), WalSource.Loss::id)));
  }

  /** Whether the read of the most delayed stream did not fit. */
  boolean isOutOfSpace() {
    return outOfSpace;
  }

  private List<StreamId> listUnreadStreams() {
    List<StreamId> streams = new ArrayList<>();
    samples.forEach(
        (server, sample) ->
            new TreeSet<>(sample.ends().keySet())
                .stream()
                    .map(stream -> new StreamId(server, stream))
                    .filter(stream -> !isAtEnd(stream))
                    .forEach(streams::add));
    return streams;
  }

  /** Stores the last batch and returns the change that commits the pass. */
  ShardChange.Capture finish(List<String> servers, PendingSamples pending)
      throws IOException, InterruptedException {
    Map<String, ServerCursor> cursors = new TreeMap<>(base.servers());
    cursors.entrySet().removeIf(entry -> entry.getValue().finished());
    for (String server : servers) {
      WalSource.Sample sample = samples.get(server);
      cursors.put(
          server, sample == null ? base.getServer(server) : advanceServer(server, sample, pending));
    }
    Map<String, Map<String, ShardState.Mark>> marks = new TreeMap<>();
    long walBytes = 0;
    for (Map.Entry<StreamId, StreamRead> read : reads.entrySet()) {
      marks
          .computeIfAbsent(read.getKey().server(), server -> new HashMap<>())
          .putAll(read.getValue().getMarks());
      walBytes += read.getValue().getWalBytes();
    }
    batch.addLoss(new WalSource.Loss("excluded", listExcludedTenants(), EXCLUSION), 0, latestTime);
    Map<String, Progress> delays = new TreeMap<>();
    Progress progress = resolve(servers, cursors, delays);
    List<Slice> slices = batch.finish();
    ClockError clockError =
        passClock.computeError(
            Lists.transform(listUnreadStreams(), stream -> getUnreadOffset(stream.server())),
            latestTime);
    return new ShardChange.Capture(
        sampleTime,
        progress,
        delays,
        cursors,
        marks,
        slices,
        walBytes,
        clockError,
        batch.listHeldBatches());
  }

  /** Lists the tenants that get a loss of every time that this pass can give their entries. */
  private Set<String> listExcludedTenants() {
    Set<String> excluded = new HashSet<>();
    samples.values().forEach(sample -> excluded.addAll(sample.excludedTenants()));
    return excluded;
  }

  private ServerCursor advanceServer(
      String server, WalSource.Sample sample, PendingSamples pending) {
    ServerCursor previous = base.getServer(server);
    Map<String, ServerCursor.StreamCursor> streams = new TreeMap<>(previous.streams());
    long lossEndTime = Math.max(latestTime, minLossEndTime);
    Set<String> lossIds = new TreeSet<>(previous.lossIds());
    sample.losses().stream()
        .filter(loss -> lossIds.add(loss.id()))
        .forEach(loss -> batch.addLoss(loss, 0, lossEndTime));
    Progress progress = getCompleteProgress();
    for (String name : new TreeSet<>(sample.ends().keySet())) {
      StreamId stream = new StreamId(server, name);
      ServerCursor.StreamCursor cursor = base.getCursor(stream);
      StreamRead read = reads.get(stream);
      if (read != null) {
        cursor = read.getCursor(sampleTime);
        for (WalSource.Loss loss : read.listLosses()) {
          batch.addLoss(loss, loss.followsEntries() ? read.getLastTime() + 1 : 0, lossEndTime);
        }
      } else if (isAtEnd(stream)) {
        long nextTime = Math.max(cursor.nextTime(), sampleTime + 1);
        cursor = new ServerCursor.StreamCursor(cursor.position(), nextTime, false, null);
      } else {
        cursor = cursor.withBacklog(cursor.lookahead());
      }
      if (lookaheads.containsKey(stream)) {
        cursor = cursor.withBacklog(lookaheads.get(stream));
      }
      streams.put(name, cursor);
      if (cursor.backlogged()) {
        long scannedPass = cursor.lookahead() == null ? 0 : cursor.lookahead().pass();
        progress = progress.limitTo(new Progress(cursor.nextTime() - 1, 0, scannedPass, server));
      }
    }
    // A backlogged stream whose entries are newer than sampleTime does not limit the progress time.
    boolean backlogged =
        sample.ends().keySet().stream()
            .map(streams::get)
            .anyMatch(cursor -> cursor != null && cursor.backlogged());
    boolean finished = sample.finished() && !backlogged && sample.heldTenants().isEmpty();
    Set<String> heldTenants = new TreeSet<>(sample.heldTenants());
    PendingSamples.Captured captured =
        pending
            .advanceServer(server, base.pass() + 1, sample, ends -> hasReached(streams, ends))
            .orElse(new PendingSamples.Captured(0, previous.heldTenants()));
    if (backlogged) {
      // The entry that ends a hold may still be unread.
      heldTenants.addAll(captured.heldTenants());
      progress = progress.raiseTo(new Progress(0, captured.pass(), 0, null));
    }
    ClockOffset measured = getTimedSample(server).offset();
    return new ServerCursor(
        streams,
        progress.raiseTo(previous.progress()),
        heldTenants,
        lossIds,
        finished,
        backlogged || measured == null ? getUnreadOffset(server) : measured,
        Math.max(previous.sampleCount(), sample.greatestCount()) + (sample.stored() ? 0 : 1));
  }

  private ClockOffset getUnreadOffset(String server) {
    return passClock.getUnreadOffset(server, getTimedSample(server), clockStepsMillis.get(server));
  }

  private PassClock.TimedSample getTimedSample(String server) {
    return Objects.requireNonNull(timedSamples.get(server));
  }

  private boolean hasReached(
      Map<String, ServerCursor.StreamCursor> streams, Map<String, WalPosition> ends) {
    return ends.entrySet().stream()
        .allMatch(
            end ->
                source.hasReached(
                    streams.getOrDefault(end.getKey(), ServerCursor.StreamCursor.NEW).position(),
                    end.getValue()));
  }

  /** Fills {@code delays} and returns the progress of all other tenants. */
  private Progress resolve(
      List<String> servers, Map<String, ServerCursor> cursors, Map<String, Progress> delays)
      throws InterruptedException {
    Map<String, Progress> lagging = new TreeMap<>();
    Map<String, Progress> limits = new HashMap<>();
    for (String server : servers) {
      ServerCursor cursor = Objects.requireNonNull(cursors.get(server));
      if (!cursor.finished() && cursor.progress().pass() <= base.pass()) {
        lagging.put(server, cursor.progress().withBlockingServer(server));
      }
      for (String tenant : cursor.heldTenants()) {
        limits.merge(tenant, getHoldLimit(server, cursor, tenant), Progress::limitTo);
      }
    }
    Map<String, Set<String>> tenantsByServer =
        calls.callEach("list tenants on", lagging.keySet(), SAMPLE_TIMEOUT, source::listTenantsOn);
    Progress common = getCompleteProgress();
    for (Map.Entry<String, Progress> server : lagging.entrySet()) {
      Set<String> tenants = tenantsByServer.get(server.getKey());
      if (tenants == null) {
        common = common.limitTo(server.getValue());
      } else {
        tenants.forEach(tenant -> limits.merge(tenant, server.getValue(), Progress::limitTo));
      }
    }
    Progress result = common.raiseTo(base.progress());
    for (String tenant : Sets.union(limits.keySet(), base.delays().keySet())) {
      Progress progress =
          common.limitTo(limits.getOrDefault(tenant, common)).raiseTo(base.getProgress(tenant));
      if (!progress.equals(result)) {
        delays.put(tenant, progress);
      }
    }
    return result;
  }

  /**
   * Returns the limit of a tenant in {@code cursor.heldTenants()}. Once a RegionServer's hold has
   * ended, only barriers wait for its unread marker, whose time will exceed the server's progress.
   * The resolved time must advance, because the backlog before the marker may not fit in the shard.
   */
  private Progress getHoldLimit(String server, ServerCursor cursor, String tenant) {
    WalSource.Sample sample = samples.get(server);
    return sample == null || sample.heldTenants().contains(tenant) || source.isJournal(server)
        ? Progress.NONE.withBlockingServer(server)
        : new Progress(cursor.progress().time(), 0, cursor.progress().scannedPass(), server);
  }

  private Progress getCompleteProgress() {
    return new Progress(sampleTime, base.pass() + 1, base.pass() + 1, null);
  }

  private WalPosition getEnd(StreamId stream) {
    WalSource.Sample sample = Objects.requireNonNull(samples.get(stream.server()));
    return Objects.requireNonNull(sample.ends().get(stream.stream()));
  }

  private boolean isAtEnd(StreamId stream) {
    return base.getCursor(stream).position().equals(getEnd(stream));
  }
}
