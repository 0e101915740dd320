package dev.tallow.operations.status;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.Site;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.Disproof;
import dev.tallow.remote.catalog.Fencing;
import dev.tallow.remote.catalog.PendingBackfill;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.catalog.Window;
import dev.tallow.remote.full.FullProgress;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A tenant's catalog at the remote site.
 *
 * @param key the tenant id
 * @param window the newest range of restorable cuts
 * @param live whether a chain reaches {@code logEnd}
 * @param standby null if the tenant's policy has no standby
 * @param usage rates over the last hour of log
 * @param backfill null unless cuts await backfill
 * @param baseline null unless the recovery point awaits a running full
 * @param backfillLost whether the live chain has lost backfill, and awaits a baseline for that
 * @param unreadableTables the tables with rows that the source cannot read
 * @param suspicion null unless the repository holds a disproved chain
 */
public record RemoteTenant(
    String key,
    long reportedAt,
    long newestEventTime,
    boolean dropped,
    boolean removed,
    @Nullable Window window,
    boolean live,
    @Nullable String runningFull,
    Position logEnd,
    @Nullable Standby standby,
    Usage usage,
    @Nullable Suspicion suspicion,
    Controls controls,
    @Nullable PendingBackfill backfill,
    @Nullable FullProgress baseline,
    boolean backfillLost,
    Set<String> unreadableTables)
    implements TenantReport {

  /** A stored report may lack {@code controls} and {@code unreadableTables}. */
  public RemoteTenant {
    controls = Objects.requireNonNullElse(controls, Controls.NONE);
    unreadableTables = Objects.requireNonNullElse(unreadableTables, Set.of());
  }

  /**
   * A time in a tenant's log that only advances.
   *
   * @param advancedAt when it was last seen to advance; zero if never
   */
  public record Position(long time, long advancedAt) {
    static Position of(long time, @Nullable Position previous, long now) {
      return new Position(
          time, previous == null ? 0 : time > previous.time() ? now : previous.advancedAt());
    }
  }

  /**
   * The standby consumer.
   *
   * @param retainedBytes the log after its watermark
   * @param progress of its pending step or load
   * @param progressedAt when it was last seen to make any progress, or to have no work
   * @param undrained whether it is promoted, and nothing proves that the source's writes have ended
   */
  public record Standby(
      StandbyState.Phase phase,
      Position watermark,
      long retainedBytes,
      @Nullable String error,
      StandbyState.@Nullable Progress progress,
      long progressedAt,
      boolean undrained) {

    public Standby(
        StandbyState.Phase phase,
        Position watermark,
        long retainedBytes,
        @Nullable String error,
        StandbyState.@Nullable Progress progress,
        long progressedAt) {
      this(phase, watermark, retainedBytes, error, progress, progressedAt, false);
    }

    /** The report of an earlier release lacks {@code progressedAt}. */
    long getProgressTime() {
      return Math.max(progressedAt, watermark.advancedAt());
    }
  }

  /** The newest disproof, whether a full has completed since, and the number of suspect backups. */
  public record Suspicion(Disproof disproof, boolean repaired, long backupCount) {}

  /**
   * The input of capacity planning and billing.
   *
   * @param fullBytes the size of the newest full
   * @param fulls null until it is measured
   */
  public record Usage(
      double rawBytesPerSecond,
      double storedBytesPerSecond,
      long fullBytes,
      long logBytes,
      @Nullable FullsSize fulls) {
    public Usage(double rawBytesPerSecond, double storedBytesPerSecond, long fullBytes) {
      this(rawBytesPerSecond, storedBytesPerSecond, fullBytes, 0, null);
    }

    /** Returns the size of the log and the fulls, with each byte counted once. */
    public @Nullable Long findStoredBytes() {
      return fulls == null ? null : logBytes + fulls.byteCount();
    }
  }

  /**
   * The size of all fulls' objects.
   *
   * @param fingerprint of the fulls that the catalog had then
   * @param stable whether the previous measurement had the same fingerprint, and no full was
   *     running
   */
  public record FullsSize(long byteCount, int fingerprint, long measuredAt, boolean stable) {}

  /** Returns the newest restorable cut, or the time of registration if there is none. */
  @JsonIgnore
  public long getRecoveryPoint() {
    return window != null ? window.to() : getId().incarnation();
  }

  public TenantId getId() {
    return TenantId.parse(key);
  }

  /**
   * Returns the received log that the standby lacks, or null if no standby should follow it.
   * Without a copy, it lacks everything since the tenant became restorable.
   */
  public @Nullable Duration findStandbyLag() {
    if (standby == null || controls.failover() != null) {
      return null;
    }
    long syncPoint = standby.watermark().time();
    long appliedTo = syncPoint > 0 ? syncPoint : window != null ? window.from() : logEnd.time();
    return switch (standby.phase()) {
      case NEEDS_BASELINE, BASELINING, FOLLOWING ->
          Duration.ofMillis(Math.max(0, logEnd.time() - appliedTo));
      case DISABLED, PROMOTED, DROPPED -> null;
    };
  }

  /** Returns the site that a promotion of this id has deposed, until its writes have ended. */
  Optional<Site> findUnfencedSite() {
    if (controls.findOpenDivergence().isPresent() && standby != null && standby.undrained()) {
      return Optional.of(Site.SOURCE);
    }
    return Optional.ofNullable(controls.getFencing().deposed())
        .filter(deposed -> deposed.stage() == Fencing.Stage.AWAITS_ROLE && !dropped)
        .filter(deposed -> deposed.drain().drainedTime() == 0)
        .map(Fencing.DeposedPrimary::site);
  }

  /** Whether the recovery point stays before net changes until their proof or their backfill. */
  boolean awaitsProof() {
    return backfill != null && backfill.blocksLaterCuts();
  }

  /** Whether log was lost, and no baseline repairs it yet. */
  public boolean needsRebaseline() {
    return window != null && !live && !awaitsProof();
  }

  public boolean hasFailedDrill() {
    return controls.drill() != null && Boolean.FALSE.equals(controls.drill().passed());
  }

  RemoteTenant withStandbyErrorText(String text) {
    if (standby == null || standby.error() == null) {
      return this;
    }
    return withConsumers(
        window,
        new Standby(
            standby.phase(),
            standby.watermark(),
            standby.retainedBytes(),
            text,
            standby.progress(),
            standby.progressedAt(),
            standby.undrained()));
  }

  RemoteTenant withPromotionErrorText(String text) {
    Controls replaced = controls;
    if (controls.switchover() != null && controls.switchover().error() != null) {
      replaced = replaced.withSwitchover(controls.switchover().withError(text));
    }
    if (controls.failover() != null && controls.failover().error() != null) {
      replaced = replaced.withFailover(controls.failover().withError(text));
    }
    return withState(window, standby, replaced);
  }

  RemoteTenant withDrillErrorText(String text) {
    Controls.Drill drill = controls.drill();
    return drill == null || !hasFailedDrill()
        ? this
        : withState(
            window,
            standby,
            controls.withDrill(
                new Controls.Drill(
                    drill.started(), drill.restoreId(), false, text, drill.finished())));
  }

  /**
   * Leaves out the newest cuts if they lack the promoted copy's writes: during a promotion, and
   * until the baseline of its rejoin.
   */
  RemoteTenant withoutDivergedCuts() {
    if (window == null) {
      return this;
    }
    long end =
        controls
            .findOpenDivergence()
            .map(Controls.Divergence::from)
            .orElse(controls.limitToHistory(window.to()));
    return window.to() <= end
        ? this
        : withConsumers(window.from() > end ? null : new Window(window.from(), end), standby);
  }

  private RemoteTenant withConsumers(@Nullable Window newWindow, @Nullable Standby newStandby) {
    return withState(newWindow, newStandby, controls);
  }

  private RemoteTenant withState(
      @Nullable Window newWindow, @Nullable Standby newStandby, Controls newControls) {
    return new RemoteTenant(
        key,
        reportedAt,
        newestEventTime,
        dropped,
        removed,
        newWindow,
        live,
        runningFull,
        logEnd,
        newStandby,
        usage,
        suspicion,
        newControls,
        backfill,
        baseline,
        backfillLost,
        unreadableTables);
  }
}
