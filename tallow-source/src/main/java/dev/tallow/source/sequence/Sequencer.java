package dev.tallow.source.sequence;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import dev.tallow.common.config.CaptureSettings;
import dev.tallow.common.config.SelectionSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SpoolSettings;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Notifications;
import dev.tallow.common.work.Ownership;
import dev.tallow.source.capture.CaptureClock;
import dev.tallow.source.capture.CaptureView;
import dev.tallow.source.capture.Shards;
import dev.tallow.source.capture.Slice;
import dev.tallow.source.capture.WalSource;
import dev.tallow.source.spool.CapBudget;
import dev.tallow.source.spool.Evictions;
import dev.tallow.source.spool.Spool;
import dev.tallow.source.spool.SpoolState;
import dev.tallow.source.spool.TenantSpool;
import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Seals tenants' captured changes into segments. A segment's content depends only on its range and
 * the committed batches, so any number of agents may seal one tenant. Calls for different tenants
 * may run concurrently.
 */
public final class Sequencer implements CaptureClock {
  /** Asks the owners of all shards for the two passes that a region's opening waits for. */
  public static final String PASS_REQUEST_TOPIC = "pass-request";

  private static final Logger LOG = LoggerFactory.getLogger(Sequencer.class);
  private static final int MIN_PARTS_FOR_EARLY_SEAL = 2;
  private static final Gap OUTDATED_QUEUE =
      new Gap(
          Gap.Cause.CAPTURE_LOSS,
          "the tenant's queue in the spool was emptied or replaced by an older copy");

  /**
   * A segment of this size compresses nearly as well as a larger one, and reaches the standby
   * sooner.
   */
  private static final long BUSY_SEGMENT_BYTES = 4 << 20;

  private static final int BUSY_SEALS_PER_INTERVAL = 4;

  private static final int MIN_TASKS_PER_JOB = 4;

  private final Shards shards;
  private final Notifications notifications;
  private final Spool spool;
  private final WalSource source;
  private final Supplier<Settings> settings;
  private final Ownership ownership;
  private final InstantSource clock;
  private final SegmentBuilder builder;
  private final PartExchange exchange;
  private final Map<String, SealJob> jobs = new ConcurrentHashMap<>();
  private final Map<String, TenantState> states = new ConcurrentHashMap<>();
  private final Map<String, Barrier> requests = new ConcurrentHashMap<>();
  private volatile NamespaceListing listing = NamespaceListing.EMPTY;

  /** What this process remembers about a tenant. Losing it only delays the next segment. */
  private static final class TenantState {
    final OpeningBarriers barriers;
    final TenantIdentity identity;
    final ModeRecord modeRecord;
    final SealSchedule schedule;
    volatile long resolvedTime;
    volatile long orderedTime = Long.MAX_VALUE;
    long clockTick;
    int ticksWithLoss;
    boolean lossReported;

    TenantState(
        OpeningBarriers barriers,
        TenantIdentity identity,
        ModeRecord modeRecord,
        SealSchedule schedule) {
      this.barriers = barriers;
      this.identity = identity;
      this.modeRecord = modeRecord;
      this.schedule = schedule;
    }
  }

  public Sequencer(
      Storage storage,
      Shards shards,
      Spool spool,
      WalSource source,
      Supplier<Settings> settings,
      Ownership ownership,
      InstantSource clock,
      SealExecutors executors) {
    this.shards = shards;
    this.notifications = storage.notifications();
    this.spool = spool;
    this.source = source;
    this.settings = settings;
    this.ownership = ownership;
    this.clock = clock;
    this.builder = new SegmentBuilder(storage, shards, source, executors, clock);
    this.exchange =
        new PartExchange(
            storage,
            new PartWorker(spool, builder, executors),
            settings,
            ownership,
            clock,
            executors.readers());
  }

  /** Returns the exchange, which must run for this agent to share tenants' sealing with others. */
  public PartExchange getExchange() {
    return exchange;
  }

  /** Finds namespaces that have no captured change. Sealing does not wait for this call. */
  public void refreshNamespaces() throws IOException {
    listing = NamespaceListing.readListing(source);
  }

  /** Refreshes the view of the shards, and lists the tenants to pass to {@link #runOnce}. */
  public List<String> listTenantsToSeal() throws IOException {
    Set<String> tenants = new TreeSet<>(shards.getRecent().listTenants());
    tenants.addAll(listing.namespaces());
    tenants.addAll(listing.recordedTenants());
    tenants.addAll(spool.listTenants());
    requests.keySet().retainAll(tenants);
    tenants.removeIf(tenant -> !requests.containsKey(tenant) && !ownership.owns(tenant));
    tenants.addAll(jobs.keySet());
    states.keySet().retainAll(tenants);
    return List.copyOf(tenants);
  }

  /** Lists the tenants that the view resolves by a pass, or that await any. */
  public List<String> listAdvancedTenants() {
    CaptureView view = shards.getView();
    long minMillis = CaptureSettings.computePassSpreadMillis(settings.get());
    List<String> tenants = new ArrayList<>();
    states.forEach(
        (tenant, state) -> {
          boolean waits = state.orderedTime != Long.MAX_VALUE || requests.containsKey(tenant);
          if (view.getProgress(tenant).time() - state.resolvedTime > (waits ? 0 : minMillis)) {
            tenants.add(tenant);
          }
        });
    return tenants;
  }

  /**
   * Seals the changes that were durable before this call as soon as they are captured, pass by
   * pass, because a client usually waits for an earlier time than the barrier proves. Does nothing
   * while an earlier request is pending, so that repeated calls cannot postpone the seal.
   */
  public void requestSeal(String tenant) throws IOException {
    if (!requests.containsKey(tenant)) {
      requests.put(tenant, startBarrier(tenant));
    }
  }

  /** Seals the tenant's segments that are due, and reports the idle range that follows them. */
  public void runOnce(String tenant) throws IOException {
    TenantState memory = states.computeIfAbsent(tenant, this::createState);
    long interval =
        SealTiming.getIntervalMillis(settings.get(), shards.getView(), shards.getBudget());
    long now = clock.millis();
    long tick = memory.schedule.computeTick(now, interval);
    boolean newTick = tick != memory.clockTick;
    Barrier request = requests.get(tenant);
    long requestedTime = request == null ? 0 : request.poll().orElse(0);

    TenantSpool queue = spool.open(tenant);
    memory.resolvedTime = shards.getView().getProgress(tenant).time();
    if (!applySelection(tenant, queue, newTick)) {
      memory.clockTick = tick;
      requests.remove(tenant);
      cancelJob(tenant);
      return;
    }
    CaptureView view = shards.getView();
    Timeline timeline = new Timeline(view.listSlices(tenant));
    long orderedTime = memory.barriers.findOrderedTime(view, timeline);
    if (orderedTime != Long.MAX_VALUE && orderedTime != memory.orderedTime) {
      notifications.publish(PASS_REQUEST_TOPIC);
    }
    memory.orderedTime = orderedTime;
    long limit = Math.min(view.getProgress(tenant).time(), orderedTime);
    // Slices that another agent sealed may be missing from the view.
    if (queue.getState().sealedTo() < view.getCollectedTo(tenant)) {
      queue.refresh();
    }
    boolean dueByAge = memory.schedule.isDue(limit, now, interval);
    boolean due =
        dueByAge
            || request != null
            || queue.isFrameDue(limit)
            || queue.getState().sealedTo() < view.getEarlySealTime(tenant, shards.getBudget());
    for (boolean sealed = true; sealed && register(tenant, queue, timeline, limit, memory); ) {
      memory.modeRecord.restoreMode(queue, listing.modeVersions());
      sealed = sealNext(tenant, queue, timeline, view.getCollectedTo(tenant), limit, due, interval);
    }
    if (queue.getState().tenant() == null || queue.getState().sealedTo() >= limit) {
      cancelJob(tenant);
    }
    memory.identity.reconcileId(queue, listing.siteRecordVersions().get(tenant), limit);
    if (dueByAge) {
      memory.schedule.recordSeal(limit, now, interval);
    }
    if (newTick) {
      reportDelayedLoss(queue, timeline, limit, memory);
      memory.modeRecord.maybeEndDiscarding(queue);
      memory.clockTick = tick;
    }
    if (requestedTime > 0 && limit >= requestedTime) {
      requests.remove(tenant, request);
    }
  }

  private TenantState createState(String tenant) {
    // An agent's tenants are due together and share batch reads; agents are due at different times.
    int offset = Hashing.murmur3_32_fixed().hashUnencodedChars(ownership.getSelf()).asInt();
    return new TenantState(
        new OpeningBarriers(tenant, shards),
        new TenantIdentity(tenant, source, shards, this, clock),
        new ModeRecord(source),
        new SealSchedule(offset));
  }

  /**
   * Returns whether the namespace has log to seal or discard. Excluding a registered tenant is a
   * commit that leaves a gap, so agents whose configurations differ cannot hide a loss.
   */
  private boolean applySelection(String tenant, TenantSpool queue, boolean newTick)
      throws IOException {
    boolean included = SelectionSettings.isIncluded(settings.get(), tenant);
    SpoolState state = newTick && !included ? queue.refresh() : queue.getState();
    if (state.tenant() == null) {
      return included;
    }
    if (ownership.owns(tenant)) {
      if (!included && state.mode().isProtected()) {
        queue.setMode(SpoolState.Mode.EXCLUDED);
      } else if (included && state.mode() == SpoolState.Mode.EXCLUDED) {
        queue.setMode(SpoolState.Mode.ACTIVE);
      }
    }
    return true;
  }

  /**
   * Gives a namespace a tenant id if it exists, or has a drop to seal; returns whether it has one.
   */
  private boolean register(
      String tenant, TenantSpool queue, Timeline timeline, long limit, TenantState memory)
      throws IOException {
    memory.modeRecord.observeState(queue.getState());
    return queue.getState().tenant() != null
        || (SelectionSettings.isIncluded(settings.get(), tenant)
            && memory.identity.registerTenant(
                queue, timeline, listing.namespaces().contains(tenant), limit));
  }

  /** Returns whether it sealed a segment. */
  private boolean sealNext(
      String tenant,
      TenantSpool queue,
      Timeline timeline,
      long collectedTo,
      long limit,
      boolean due,
      long interval)
      throws IOException {
    SpoolState state = queue.getState();
    long from = state.sealedTo();
    if (state.tenant() == null || limit <= from) {
      return false;
    }
    if (from < collectedTo && !state.isDiscarding()) {
      // Slices are deleted only once they are sealed, so the queue has gone back.
      long to = Math.min(limit, collectedTo);
      OptionalLong dropTime = timeline.findDropTime(from, to);
      appendGap(
          queue,
          from,
          new SealPlan(dropTime.orElse(to), OUTDATED_QUEUE, dropTime.isPresent()),
          OUTDATED_QUEUE);
      return queue.getState().sealedTo() > from;
    }
    Optional<SealJob.EncodedSegment> encoded = advanceJob(tenant, queue, state, timeline, limit);
    if (encoded.isPresent()) {
      CellSelection noCells = new CellSelection(from, encoded.get().to(), List.of(), Map.of());
      appendSegment(queue, state.tenant(), timeline, noCells, encoded.get().parts());
      return queue.getState().sealedTo() > from;
    }
    if (jobs.containsKey(tenant)) {
      return false;
    }
    long firstTime = timeline.getFirstTimeAfter(from);
    long partBytes = getCapBudget().getMaxObjectBytes();
    long segmentBytes = SealPlan.PARTS_PER_SEGMENT * partBytes;
    long earlySealBytes = MIN_PARTS_FOR_EARLY_SEAL * partBytes;
    if (limit - firstTime >= interval / BUSY_SEALS_PER_INTERVAL) {
      earlySealBytes = Math.min(earlySealBytes, BUSY_SEGMENT_BYTES);
    }
    boolean ready =
        (due && (firstTime <= limit || state.isDiscarding()))
            || limit - firstTime >= 2 * interval
            || SealPlan.findSizeLimit(timeline, from, earlySealBytes) <= limit;
    if (!ready) {
      if (firstTime > from + 1) {
        queue.reportIdle(
            addClockError(Segment.ofIdle(from, Math.min(limit, firstTime - 1)), firstTime));
      }
      return false;
    }
    SealPlan plan = SealPlan.of(timeline, from, limit, segmentBytes);
    if (state.isDiscarding()) {
      queue.discard(plan.to(), plan.dropsNamespace());
    } else if (plan.gap() != null) {
      appendGap(queue, from, plan, plan.gap());
    } else {
      appendSegment(
          queue,
          state.tenant(),
          timeline,
          CellSelection.ofRange(timeline, from, plan.to()),
          List.of());
    }
    return queue.getState().sealedTo() > from;
  }

  /**
   * Starts or continues the job of a tenant with much log, and returns the segment after {@code
   * state} once it is stored. After a job has failed, the caller seals one segment alone.
   */
  private Optional<SealJob.EncodedSegment> advanceJob(
      String tenant, TenantSpool queue, SpoolState state, Timeline timeline, long limit)
      throws IOException {
    long thresholdBytes = settings.get().get(CaptureSettings.JOB_THRESHOLD);
    boolean mayPlan =
        ownership.getMembers().size() > 1 && ownership.owns(tenant) && !state.isDiscarding();
    SealJob job = jobs.get(tenant);
    if (job == null) {
      if (!mayPlan || timeline.estimateRawBytes(state.sealedTo(), limit) < thresholdBytes) {
        return Optional.empty();
      }
      job = new SealJob(queue, state, exchange, getCapBudget());
      jobs.put(tenant, job);
    }
    job.collectResults(state, timeline, limit);
    if (mayPlan) {
      job.planSegments(
          timeline,
          limit,
          Longs.constrainToRange(
              thresholdBytes / MIN_TASKS_PER_JOB, 1, getCapBudget().getMaxObjectBytes()));
    }
    job.startTasks();
    job.collectResults(state, timeline, limit);
    if (job.isFinished()) {
      jobs.remove(tenant);
    }
    return job.pollSegment();
  }

  /** Ends the job of a tenant that has nothing to seal, once its tasks have ended. */
  private void cancelJob(String tenant) throws IOException {
    SealJob job = jobs.get(tenant);
    if (job != null) {
      job.cancel();
      if (job.isFinished()) {
        jobs.remove(tenant);
      }
    }
  }

  /** Appends a segment of {@code cells}, {@code storedParts} and the markers of their range. */
  private void appendSegment(
      TenantSpool queue,
      TenantId tenant,
      Timeline timeline,
      CellSelection cells,
      List<ObjectRef> storedParts)
      throws IOException {
    Optional<Segment> segment = Optional.empty();
    try {
      segment = builder.build(queue, tenant, timeline, cells, getCapBudget().getMaxObjectBytes());
    } catch (SegmentBuilder.LostInputException e) {
      LOG.warn("tenant {} cannot seal ({}, {}]", tenant, cells.from(), cells.to(), e);
      Gap gap = new Gap(Gap.Cause.CAPTURE_LOSS, Objects.requireNonNull(e.getMessage()));
      boolean dropsNamespace = timeline.findDropTime(cells.from(), cells.to()).isPresent();
      appendGap(queue, cells.from(), new SealPlan(cells.to(), gap, dropsNamespace), gap);
    } finally {
      if (segment.isEmpty() && !storedParts.isEmpty()) {
        queue.deleteParts(storedParts);
      }
    }
    if (segment.isPresent()) {
      queue.append(
          addClockError(segment.get(), timeline.getFirstTimeAfter(cells.from()))
              .withParts(
                  Stream.concat(storedParts.stream(), segment.get().parts().stream()).toList()));
    }
  }

  /**
   * Errors before {@code firstTime}, that of the first change, moved none of the segment's changes.
   * The sample just before it counts, because it is the lower limit of that change's time.
   */
  private Segment addClockError(Segment segment, long firstTime) {
    long time = Longs.constrainToRange(firstTime - 1, segment.from(), segment.to());
    return segment.withClockError(shards.getView().findClockErrorMillis(time));
  }

  private CapBudget getCapBudget() {
    return new CapBudget(settings.get().get(SpoolSettings.CAP));
  }

  private static void appendGap(TenantSpool queue, long from, SealPlan plan, Gap gap)
      throws IOException {
    for (Segment segment : Evictions.listGapSegments(from, plan.to(), gap, plan.dropsNamespace())) {
      if (!queue.append(segment)) {
        return;
      }
    }
  }

  /** Reports a loss that a stalled tenant cannot reach yet, by a gap just after its sealed log. */
  private static void reportDelayedLoss(
      TenantSpool queue, Timeline timeline, long limit, TenantState memory) throws IOException {
    SpoolState state = queue.getState();
    // An early gap would end the chain before the entries that survived a lost WAL tail.
    boolean hasOnlyLostTails =
        timeline.listSlices().stream()
            .flatMap(slice -> Stream.ofNullable(slice.lostRange()))
            .allMatch(Slice.LostRange::followsEntries);
    Optional<Slice.LostRange> loss =
        hasOnlyLostTails ? Optional.empty() : SealPlan.findLoss(timeline, state.sealedTo());
    memory.ticksWithLoss = loss.isEmpty() ? 0 : memory.ticksWithLoss + 1;
    memory.lossReported &= loss.isPresent();
    boolean caughtUp =
        timeline.listSlices().stream()
            .allMatch(slice -> timeline.getFirstTimeAfter(slice, state.sealedTo()) > limit);
    boolean dropFollows = timeline.findDropTime(limit, limit + 1).isPresent();
    if (memory.ticksWithLoss > 1
        && !memory.lossReported
        && state.sealedTo() <= limit
        && caughtUp
        && !dropFollows) {
      memory.lossReported =
          queue.append(Segment.ofGap(state.sealedTo(), limit + 1, loss.orElseThrow().gap()));
    }
  }

  @Override
  public OptionalLong getResolvedTime(String tenant) throws IOException {
    long time = shards.refresh().getProgress(tenant).time();
    return time == 0 ? OptionalLong.empty() : OptionalLong.of(time);
  }

  @Override
  public Barrier startBarrier(String tenant) throws IOException {
    AtomicReference<long[]> passes = new AtomicReference<>(shards.refresh().getPasses());
    AtomicLong result = new AtomicLong();
    return () -> {
      CaptureView view = shards.getView();
      long[] start = passes.updateAndGet(old -> view.precedes(old) ? view.getPasses() : old);
      if (result.get() == 0 && view.hasCapturedBeyond(start, tenant)) {
        long lastTime = new Timeline(view.listSlices(tenant)).getLastTime();
        long passedTime = Math.max(view.getProgress(tenant).time(), view.getCollectedTo(tenant));
        result.compareAndSet(0, Math.max(lastTime, passedTime));
      }
      return result.get() == 0 ? OptionalLong.empty() : OptionalLong.of(result.get());
    };
  }
}
