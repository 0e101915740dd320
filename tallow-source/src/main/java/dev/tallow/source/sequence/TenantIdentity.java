package dev.tallow.source.sequence;

import dev.tallow.common.model.Gap;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.Site;
import dev.tallow.source.capture.CaptureClock;
import dev.tallow.source.capture.Shards;
import dev.tallow.source.capture.WalSource;
import dev.tallow.source.spool.SpoolState;
import dev.tallow.source.spool.TenantSpool;
import java.io.IOException;
import java.time.InstantSource;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one namespace's tenant id outside the spool, so that its backups keep their tenant if the
 * spool is lost. Not thread-safe.
 *
 * <p>The queue's id may belong to a dropped namespace of the same name. So it is recorded only once
 * capture has passed the moment at which the namespace id was read, with no drop left to seal. If
 * the namespace has a later id by then, the spool has lost the drop, and the queue gets one.
 */
final class TenantIdentity {
  /** Other tenants' seals usually relieve a shard within this many polls. */
  private static final int MAX_PRESSURE_POLL_COUNT = 10;

  private final String name;
  private final WalSource source;
  private final Shards shards;
  private final CaptureClock captureClock;
  private final InstantSource clock;
  private final RejoinedIdentity rejoinedIdentity;
  private @Nullable TenantId recordedTenant;
  private @Nullable Candidate candidate;

  /** Started when the queue was found to lack a recorded id. */
  private CaptureClock.@Nullable Barrier lostIdBarrier;

  /** The consecutive polls of {@link #lostIdBarrier} that found a shard under pressure. */
  private int pressurePollCount;

  /** A {@link SpoolState#lastIncarnation} that no recorded one exceeded; -1 if there is none. */
  private long verifiedIncarnation = -1;

  /** The incarnation whose shipped drop this process recorded last. */
  private long droppedIncarnation;

  private record Candidate(TenantId tenant, long namespaceId, CaptureClock.Barrier barrier) {}

  TenantIdentity(
      String name,
      WalSource source,
      Shards shards,
      CaptureClock captureClock,
      InstantSource clock) {
    this.clock = clock;
    this.name = name;
    this.source = source;
    this.shards = shards;
    this.captureClock = captureClock;
    this.rejoinedIdentity = new RejoinedIdentity(name, source, shards, captureClock);
  }

  /**
   * Gives {@code queue}, which has no id, one if the namespace exists or has a drop to seal, and
   * returns whether it has one then.
   *
   * @param listed whether a recent listing of the namespaces had this one
   * @param sealableTime the time up to which {@code timeline} is final
   */
  boolean registerTenant(TenantSpool queue, Timeline timeline, boolean listed, long sealableTime)
      throws IOException {
    long sealedTo = queue.getState().sealedTo();
    OptionalLong lostIncarnation = findLostIncarnation(queue.getState());
    if (lostIncarnation.isPresent()
        && !prepareLostId(queue, lostIncarnation.getAsLong(), sealableTime)) {
      return queue.refresh().tenant() != null;
    }
    boolean droppedLater =
        timeline.hasContentAfter(sealedTo)
            && timeline.findDropTime(sealedTo, Long.MAX_VALUE).isPresent();
    boolean mayExist = listed || !timeline.listSlices().isEmpty();
    // A listing from before the drop was sealed would bring the namespace back.
    if (!(droppedLater || (mayExist && source.hasTenant(name)))
        || queue.refresh().sealedTo() != sealedTo) {
      return false;
    }
    // A new id is this process's time, and a promoted copy's log begins with a gap up to it.
    source.verifyTime(clock.millis());
    if (droppedLater) {
      queue.register();
    } else if (!rejoinedIdentity.tryRestoreId(queue)) {
      queue.register(findIncarnation());
    }
    return queue.getState().tenant() != null;
  }

  /** Returns the last recorded incarnation, if the queue of {@code state} never had it. */
  private OptionalLong findLostIncarnation(SpoolState state) throws IOException {
    if (state.lastIncarnation() != verifiedIncarnation) {
      OptionalLong recorded = source.findLastIncarnation(name);
      if (recorded.orElse(0) > state.lastIncarnation()) {
        return recorded;
      }
      verifiedIncarnation = state.lastIncarnation();
      lostIdBarrier = null;
    }
    return OptionalLong.empty();
  }

  /**
   * Returns whether the namespace may be registered as usual. Capture must first read the drops of
   * its predecessors again, which would otherwise end the id; a gap then covers them. If the
   * namespace is gone, the id ends, unless its drop was shipped before.
   */
  private boolean prepareLostId(TenantSpool queue, long incarnation, long sealableTime)
      throws IOException {
    if (lostIdBarrier == null) {
      lostIdBarrier = captureClock.startBarrier(name);
      pressurePollCount = 0;
    }
    OptionalLong barrierTime = lostIdBarrier.poll();
    boolean caughtUp = barrierTime.isPresent();
    // A gap beyond sealableTime frees openings that must still order their unread predecessors.
    boolean isFinal = caughtUp && barrierTime.getAsLong() <= sealableTime;
    // Capture cannot pass the barrier if unsealed slices fill its shards.
    boolean hasPressure =
        shards.getView().getLargestShardBytes() > shards.getBudget().getSealPressureBytes();
    pressurePollCount = hasPressure ? pressurePollCount + 1 : 0;
    if (!isFinal && pressurePollCount < MAX_PRESSURE_POLL_COUNT) {
      return false;
    }
    long time = shards.getView().getProgress(name).time();
    // The view is read first, so that its drops precede the namespace that exists afterwards.
    Timeline timeline = new Timeline(shards.getView().listSlices(name));
    boolean exists = source.hasTenant(name);
    boolean hasDrop =
        timeline.findDropTime(queue.getState().sealedTo(), Long.MAX_VALUE).isPresent();
    if (!exists
        && caughtUp
        && !timeline.hasContentAfter(queue.getState().sealedTo())
        && source.isDropShipped(new TenantId(name, incarnation))) {
      verifiedIncarnation = queue.getState().lastIncarnation();
      lostIdBarrier = null;
      return false;
    }
    // Without the plugin's counters, nothing else reports that the spool was emptied.
    boolean wasEmptied = queue.getState().lastIncarnation() == 0;
    // An older spool can have sealed the id's first log as its predecessor's.
    boolean sealedAsPredecessor = queue.getState().sealedTo() > incarnation;
    boolean lostLog = hasDrop || sealedAsPredecessor || (caughtUp && wasEmptied);
    boolean needsGap = exists ? lostLog && findIncarnation().orElse(0) == incarnation : caughtUp;
    if (!needsGap) {
      return true;
    }
    long gapEnd =
        isFinal && exists && timeline.findDropTime(sealableTime, Long.MAX_VALUE).isEmpty()
            ? sealableTime
            : Math.max(time, timeline.getLastTime());
    queue.registerWithGap(incarnation, Gap.LOST_ID, gapEnd, !exists);
    return false;
  }

  /** Returns the incarnation that was recorded for the namespace that exists now. */
  private OptionalLong findIncarnation() throws IOException {
    return findIncarnation(source, name);
  }

  static OptionalLong findIncarnation(WalSource source, String name) throws IOException {
    OptionalLong namespaceId = source.findNamespaceId(name);
    return namespaceId.isEmpty()
        ? namespaceId
        : findIncarnation(source, name, namespaceId.getAsLong());
  }

  /**
   * Servers fence a rebuilt source for a tenant that has an id, before an applier creates the
   * namespace. The namespace {@code default} exists at once.
   */
  private static OptionalLong findIncarnation(WalSource source, String name, long namespaceId)
      throws IOException {
    OptionalLong recorded = source.findIncarnation(name, namespaceId);
    return recorded.isPresent()
        ? recorded
        : source.getSiteRecords().findRecord(name).stream()
            .filter(
                record -> record.site() == Site.SOURCE && record.term().primary() == Site.REMOTE)
            .mapToLong(record -> record.tenant().incarnation())
            .findAny();
  }

  /**
   * Takes the next step of making the id of {@code queue} agree with the site's records.
   *
   * @param siteRecordVersion from a recent listing; null if the namespace has never had a record
   * @param sealableTime no idle range of this process ends after it
   */
  void reconcileId(TenantSpool queue, @Nullable Long siteRecordVersion, long sealableTime)
      throws IOException {
    if (siteRecordVersion != null) {
      rejoinedIdentity.maybeEndOtherId(queue, siteRecordVersion, sealableTime);
    }
    maybeRecordId(queue);
  }

  /** Takes the next step of recording the id of {@code queue}, unless it is recorded. */
  private void maybeRecordId(TenantSpool queue) throws IOException {
    TenantId tenant = queue.getState().tenant();
    if (tenant != null) {
      verifiedIncarnation = -1;
      lostIdBarrier = null;
      droppedIncarnation = 0;
    } else {
      maybeRecordShippedDrop(queue.getState());
    }
    if (tenant == null || tenant.equals(recordedTenant)) {
      return;
    }
    if (candidate == null || !candidate.tenant().equals(tenant)) {
      OptionalLong namespaceId = source.findNamespaceId(name);
      if (namespaceId.isEmpty()
          || source.findIncarnation(name, namespaceId.getAsLong()).orElse(0)
              == tenant.incarnation()) {
        recordedTenant = tenant;
      } else {
        candidate = new Candidate(tenant, namespaceId.getAsLong(), captureClock.startBarrier(name));
      }
    } else if (candidate.barrier().poll().isPresent()) {
      // The view is read first, because a drop leaves it once it is sealed.
      Timeline timeline = new Timeline(shards.getView().listSlices(name));
      SpoolState state = queue.refresh();
      if (tenant.equals(state.tenant())
          && timeline.findDropTime(state.sealedTo(), Long.MAX_VALUE).isEmpty()) {
        long namespaceId = candidate.namespaceId();
        candidate = null;
        if (findIncarnation(source, name, namespaceId).orElse(0) > tenant.incarnation()) {
          queue.endTenant(tenant);
        } else {
          source.recordTenantId(tenant, namespaceId);
          recordedTenant = tenant;
        }
      }
    }
  }

  /** After that, a loss of the spool loses nothing of the queue's last id. */
  private void maybeRecordShippedDrop(SpoolState state) throws IOException {
    if (state.tenant() == null
        && state.lastIncarnation() > droppedIncarnation
        && state.queue().isEmpty()
        && state.backfills().isEmpty()) {
      source.recordShippedDrop(new TenantId(name, state.lastIncarnation()));
      droppedIncarnation = state.lastIncarnation();
    }
  }
}
