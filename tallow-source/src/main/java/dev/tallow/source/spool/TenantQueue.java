package dev.tallow.source.spool;

import com.google.common.primitives.Longs;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.FactAdvancedLog;
import dev.tallow.common.store.FactStore;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.RunFormat;
import dev.tallow.common.store.SegmentMerger;
import dev.tallow.common.store.Storage;
import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One namespace's directory in the spool: its commit log and its parts. */
public final class TenantQueue implements TenantSpool {
  private static final int MAX_RECORDED_FULL_COUNT = 64;

  private final String name;
  private final FactStore<String, Watermark> watermarks;
  private final FactAdvancedLog<String, SpoolState, SpoolChange> log;
  private final PartFiles files;
  private final CapEnforcer cap;
  private final InstantSource clock;
  private final BooleanSupplier isStandby;
  private volatile boolean measured;
  private volatile @Nullable Segment idleRange;
  private volatile long shippingTo;

  TenantQueue(
      String name,
      Storage storage,
      FactStore<String, Watermark> watermarks,
      CapEnforcer cap,
      InstantSource clock,
      BooleanSupplier isStandby) {
    String directory = CappedSpool.TENANTS + "/" + name;
    this.name = name;
    this.watermarks = watermarks;
    this.log =
        new FactAdvancedLog<>(
            storage.logs().open(directory + "/queue", SpoolMachine.INSTANCE),
            SpoolMachine.INSTANCE,
            watermarks,
            name);
    this.files = new PartFiles(storage.objects(), directory + "/parts");
    this.cap = cap;
    this.clock = clock;
    this.isStandby = isStandby;
  }

  @Override
  public SpoolState getState() throws IOException {
    return log.getCached().state();
  }

  @Override
  public SpoolState refresh() throws IOException {
    return log.refresh().state();
  }

  @Override
  public SpoolState getRecent() throws IOException {
    return log.getRecent().state();
  }

  @Override
  public long getSealedTime() throws IOException {
    Watermark watermark = watermarks.findRecent(name);
    SpoolState state = getState();
    return watermark != null && watermark.tenant().equals(state.tenant())
        ? Math.max(state.sealedTo(), watermark.sealedTo())
        : state.sealedTo();
  }

  PartFiles getFiles() {
    return files;
  }

  SpoolState commit(Function<SpoolState, List<SpoolChange>> decision) throws IOException {
    watermarks.refresh();
    return log.commit(state -> Evictions.omitStandbyLosses(decision.apply(state), isStandby))
        .state();
  }

  @Override
  public SpoolState register(OptionalLong recordedIncarnation) throws IOException {
    return commit(
        state -> {
          if (state.tenant() != null) {
            return List.of();
          }
          long incarnation =
              recordedIncarnation.orElse(0) > state.lastIncarnation()
                  ? recordedIncarnation.getAsLong()
                  : Longs.max(clock.millis(), state.sealedTo(), state.lastIncarnation() + 1);
          return Registrations.listChanges(state, new TenantId(name, incarnation), clock.millis());
        });
  }

  @Override
  public SpoolState registerAgain(TenantId tenant) throws IOException {
    return commit(
        state ->
            state.tenant() == null && state.queue().isEmpty()
                ? Registrations.listChanges(state, tenant, clock.millis())
                : List.of());
  }

  @Override
  public void registerWithGap(long incarnation, Gap gap, long time, boolean namespaceDropped)
      throws IOException {
    TenantId tenant = new TenantId(name, incarnation);
    commit(
        state -> {
          List<SpoolChange> changes = new ArrayList<>();
          long from = state.sealedTo();
          if (state.tenant() == null && state.lastIncarnation() < incarnation && from < time) {
            changes.addAll(Registrations.listChanges(state, tenant, clock.millis()));
            Evictions.listGapSegments(
                    from, time, gap.assignId(clock.millis(), from), namespaceDropped)
                .forEach(
                    segment ->
                        changes.addAll(
                            Evictions.listAppendChanges(tenant, segment, clock.millis())));
          }
          return changes;
        });
  }

  @Override
  public boolean storePart(RunFormat.Encoded part) throws IOException {
    return store(part, cap::reserve);
  }

  /** Obtains a quota of {@code requiredBytes} in all. */
  @FunctionalInterface
  interface Reservation {
    boolean reserve(String tenant, long requiredBytes) throws IOException;
  }

  boolean store(RunFormat.Encoded part, Reservation reservation) throws IOException {
    maybeMeasureUsedBytes();
    SpoolState state = refresh();
    if (state.isDiscarding()) {
      return false;
    }
    files.addPending(part.object(), state.partEpoch());
    boolean reserved = false;
    try {
      reserved = reservation.reserve(name, getUsedBytes());
    } finally {
      if (!reserved) {
        files.cancelPending(part.object());
      }
    }
    if (reserved) {
      files.write(part);
    }
    return reserved;
  }

  /** Reads the unreferenced bytes first, so a part that is committed meanwhile is not missed. */
  long getUsedBytes() throws IOException {
    return files.getUnreferencedBytes() + getState().getRetainedBytes();
  }

  /** As {@link #getUsedBytes}, with what other processes stored. */
  long measureUsedBytes() throws IOException {
    files.findOrphans(files.list(), refresh());
    measured = true;
    return getUsedBytes();
  }

  void maybeMeasureUsedBytes() throws IOException {
    if (!measured) {
      measureUsedBytes();
    }
  }

  void invalidateUsedBytes() {
    measured = false;
  }

  @Override
  public PartReservations getReservations() {
    return new PartReservations(this, cap);
  }

  @Override
  public void deleteParts(List<ObjectRef> parts) throws IOException {
    commitParts(parts, state -> List.of());
  }

  @Override
  public boolean append(Segment segment) throws IOException {
    getReservations().reserveOperations(segment);
    return commitParts(
        segment.parts(),
        state ->
            state.tenant() == null || state.isDiscarding() || state.sealedTo() != segment.from()
                ? List.of()
                : Evictions.listAppendChanges(
                    state.tenant(),
                    Evictions.assignGapId(state, segment, clock.millis()),
                    clock.millis()));
  }

  /**
   * Commits changes that refer to pending parts. If there are none to commit, deletes the parts.
   */
  boolean commitParts(List<ObjectRef> parts, Function<SpoolState, List<SpoolChange>> decision)
      throws IOException {
    AtomicBoolean committed = new AtomicBoolean();
    try {
      commit(
          state -> {
            List<SpoolChange> changes =
                files.canCommit(parts, state) ? decision.apply(state) : List.of();
            committed.set(!changes.isEmpty());
            return changes;
          });
    } catch (IOException e) {
      files.abandon(parts);
      throw e;
    }
    if (committed.get()) {
      files.markCommitted(parts);
    } else {
      // A create that the store retried may report a conflict with itself.
      Set<String> referenced = PartFiles.listNames(getState());
      files.markCommitted(parts);
      files.delete(parts.stream().filter(part -> !referenced.contains(part.name())).toList());
    }
    return committed.get();
  }

  /** Returns a sink that adds to {@code storedParts}, or throws {@link QuotaExceededException}. */
  SegmentMerger.PartSink newPartSink(List<ObjectRef> storedParts, Reservation reservation) {
    return part -> {
      if (!store(part, reservation)) {
        throw new QuotaExceededException();
      }
      storedParts.add(part.object());
      return part.object();
    };
  }

  /**
   * Commits {@code changes}, which replace {@code inputs} by {@code storedParts}, if the inputs are
   * still queued, and returns whether it did. Deletes the parts that are unused afterwards.
   */
  boolean replaceSegments(
      List<Segment> inputs, List<ObjectRef> storedParts, List<SpoolChange> changes)
      throws IOException {
    boolean replaced =
        commitParts(
            storedParts,
            state -> isQueued(state, inputs) && !isShipping(inputs.get(0)) ? changes : List.of());
    if (replaced) {
      files.delete(inputs.stream().flatMap(segment -> segment.parts().stream()).toList());
    }
    return replaced;
  }

  /** Whether {@code state} has all of the consecutive {@code segments}, and their backfill. */
  static boolean isQueued(SpoolState state, List<Segment> segments) {
    Set<String> names = PartFiles.listNames(state);
    return state.releasedTo() <= segments.get(0).from()
        && segments.stream()
            .flatMap(
                segment ->
                    Stream.concat(
                        segment.parts().stream(),
                        segment.superseded() == null
                            ? Stream.empty()
                            : segment.superseded().parts().stream()))
            .allMatch(part -> names.contains(part.name()));
  }

  @Override
  public void discard(long time, boolean namespaceDropped) throws IOException {
    commit(
        state -> {
          List<SpoolChange> changes = new ArrayList<>();
          if (state.tenant() != null
              && state.eviction() != null
              && (namespaceDropped || time > state.sealedTo())) {
            long to = Math.max(time, state.sealedTo() + 1);
            for (Segment segment :
                Evictions.listGapSegments(
                    state.sealedTo(), to, state.eviction(), namespaceDropped)) {
              changes.addAll(Evictions.listAppendChanges(state.tenant(), segment, clock.millis()));
            }
          }
          return changes;
        });
  }

  @Override
  public synchronized void reportIdle(Segment idle) {
    Segment known = idleRange;
    if (known == null || known.from() != idle.from() || known.to() < idle.to()) {
      idleRange = idle;
    }
  }

  @Override
  public Optional<Segment> findIdleRange() throws IOException {
    return findIdleRange(getState());
  }

  Optional<Segment> findIdleRange(SpoolState state) {
    return Optional.ofNullable(idleRange)
        .filter(
            idle ->
                idle.from() == state.sealedTo() && state.tenant() != null && !state.isDiscarding());
  }

  @Override
  public byte[] readPart(ObjectRef part, int offset, int maxLength) throws IOException {
    return files.read(part, offset, maxLength);
  }

  @Override
  public void reportShipping(long time) {
    shippingTo = time;
  }

  boolean isShipping(Segment segment) {
    return segment.from() < shippingTo;
  }

  @Override
  public void release(TenantId tenant, long time) throws IOException {
    List<SpoolState.Queued> released = new ArrayList<>();
    commit(
        state -> {
          released.clear();
          state.queue().stream()
              .takeWhile(queued -> queued.tenant().equals(tenant) && queued.segment().to() <= time)
              .forEach(released::add);
          return released.isEmpty()
              ? List.of()
              : List.of(new SpoolChange.Release(released.get(released.size() - 1).segment().to()));
        });
    if (!released.isEmpty()) {
      files.delete(released.stream().flatMap(queued -> queued.segment().parts().stream()).toList());
      cap.maybeLowerQuota(name, getUsedBytes());
    }
  }

  @Override
  public void evict(Gap gap) throws IOException {
    commitAndDeleteOrphans(
        state ->
            state.mode().isProtected()
                ? Evictions.listEvictionChanges(state, gap, clock.millis())
                : Evictions.listUnprotectedEvictionChanges(state, gap, clock.millis()));
  }

  @Override
  public void endTenant(TenantId tenant) throws IOException {
    commitAndDeleteOrphans(state -> Evictions.listLostDropChanges(state, tenant, clock.millis()));
  }

  /**
   * Commits changes that advance the part epoch, then deletes the earlier parts that are unused.
   */
  void commitAndDeleteOrphans(Function<SpoolState, List<SpoolChange>> decision) throws IOException {
    List<ObjectStore.Entry> listing = files.list();
    files.deleteOrphans(files.findOrphans(listing, commit(decision)));
  }

  /**
   * Reports the loss of the oldest backfill that has parts and that {@code selection} accepts, then
   * deletes those parts. Returns false if there is no such backfill.
   */
  boolean evictBackfill(Predicate<Backfill> selection, Gap gap) throws IOException {
    List<ObjectRef> parts = new ArrayList<>();
    commit(
        state -> {
          Optional<Backfill> oldest =
              state.backfills().stream()
                  .filter(backfill -> !backfill.parts().isEmpty())
                  .filter(selection)
                  .findFirst();
          parts.clear();
          oldest.ifPresent(backfill -> parts.addAll(backfill.parts()));
          return oldest
              .map(backfill -> backfill.listLossChanges(gap, clock.millis()))
              .orElse(List.of());
        });
    files.delete(parts);
    return !parts.isEmpty();
  }

  @Override
  public SpoolState admitBaseline() throws IOException {
    return commit(
        state ->
            (state.isDiscarding() || Evictions.endsWithOpenGap(state)) && state.mode().isProtected()
                ? Evictions.listAdmissionChanges(state, clock.millis())
                : List.of());
  }

  @Override
  public void setMode(SpoolState.Mode mode) throws IOException {
    if (!mode.isProtected()) {
      String cause =
          mode == SpoolState.Mode.EXCLUDED
              ? "the configuration excludes the namespace"
              : "an operator removed the tenant";
      Gap gap = new Gap(Gap.Cause.TENANT_REMOVED, cause + "; its log is not kept");
      commitAndDeleteOrphans(
          state -> {
            List<SpoolChange> changes =
                new ArrayList<>(Evictions.listEvictionChanges(state, gap, clock.millis()));
            changes.add(new SpoolChange.SetMode(mode, state.keepsPauseIn(mode)));
            return changes;
          });
      return;
    }
    commit(
        state -> {
          List<SpoolChange> changes = new ArrayList<>();
          if (state.pauseSuspended() && state.mode() == SpoolState.Mode.EXCLUDED) {
            // The end of an exclusion is no operator's request, and restores the pause.
            changes.add(new SpoolChange.SetMode(SpoolState.Mode.PAUSED, false));
          } else if (state.mode() != mode) {
            changes.add(new SpoolChange.SetMode(mode, false));
            String type = mode == SpoolState.Mode.PAUSED ? "paused" : "resumed";
            changes.add(
                new SpoolChange.AddEvent(
                    Event.of(
                        clock.millis(),
                        mode == SpoolState.Mode.PAUSED
                            ? Event.Type.TENANT_PAUSED
                            : Event.Type.TENANT_RESUMED,
                        name,
                        "an operator " + type + " the tenant")));
          }
          if (!state.mode().isProtected()) {
            changes.add(
                new SpoolChange.SetEviction(
                    new Gap(
                        Gap.Cause.OPERATOR, "the tenant is protected again and needs a baseline")));
          }
          return changes;
        });
  }

  @Override
  public void recordAnsweredGenerations(Map<String, Integer> generations) throws IOException {
    commit(
        state -> {
          TreeMap<String, Integer> merged = new TreeMap<>(state.answeredGenerations());
          generations.forEach((id, generation) -> merged.merge(id, generation, Math::max));
          // The ids of a namespace's fulls sort by their start times.
          while (merged.size() > MAX_RECORDED_FULL_COUNT) {
            merged.pollFirstEntry();
          }
          return merged.equals(state.answeredGenerations())
              ? List.of()
              : List.of(new SpoolChange.SetAnsweredGenerations(merged));
        });
  }
}
