package dev.tallow.remote.catalog;

import dev.tallow.common.model.Failover;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.Switchover;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What operators and disaster recovery have decided about one tenant id.
 *
 * @param failover set if this id is a branch: the history of a promoted copy
 * @param divergences the ranges in which this id's log was not the tenant's history, oldest first
 * @param drill the newest drill
 * @param holdVersion see {@link #getLastHoldVersion}; null before the first request in format 4
 * @param primary see {@link #getPrimary}; null until its first transition
 * @param switchover the last request for one
 * @param fencing see {@link #getFencing}; null before format 6
 */
public record Controls(
    @Nullable Hold hold,
    @Nullable Failover failover,
    List<Divergence> divergences,
    @Nullable Drill drill,
    @Nullable Long holdVersion,
    @Nullable PrimaryRecord primary,
    @Nullable Switchover switchover,
    @Nullable Fencing fencing) {
  public static final Controls NONE = new Controls(null, null, List.of(), null);

  public Controls(
      @Nullable Hold hold,
      @Nullable Failover failover,
      List<Divergence> divergences,
      @Nullable Drill drill) {
    this(hold, failover, divergences, drill, null, null, null, null);
  }

  /** Stops expiry, and the standby until a promotion. */
  public record Hold(long time, String reason) {}

  /**
   * The source's writes in {@code (from, to)} never reached the promoted copy.
   *
   * @param to {@link Long#MAX_VALUE} until the failback
   * @param lastEpoch the greatest epoch of that copy's fences once it has failed back, or zero
   */
  public record Divergence(TenantId branch, long from, long to, long lastEpoch) {
    public Divergence(TenantId branch, long from, long to) {
      this(branch, from, to, 0);
    }

    public boolean contains(long cut) {
      return from < cut && cut < to;
    }
  }

  /**
   * A test restore.
   *
   * @param passed null until the comparison has ended
   * @param finished whether the restored tables are deleted
   */
  public record Drill(
      long started,
      @Nullable String restoreId,
      @Nullable Boolean passed,
      @Nullable String message,
      boolean finished) {}

  /** Whether this id is a branch that holds the tenant's current data. */
  public boolean isActiveBranch() {
    return failover != null && failover.isActive();
  }

  /**
   * Whether this id's log comes from the remote site. A later id of the source does not replace it.
   */
  public boolean isCapturedAtRemote() {
    return failover != null ? failover.isActive() : getStandbySite() == Site.SOURCE;
  }

  /** Returns the record of which site extends this id's log. */
  public PrimaryRecord getPrimary() {
    return primary != null
        ? primary
        : PrimaryRecord.createInitial(failover == null ? Site.SOURCE : Site.REMOTE);
  }

  /** Returns the site of the applier's copy. A branch without a record has none at the source. */
  public Site getStandbySite() {
    return primary == null ? Site.REMOTE : primary.getPrimarySite().getOther();
  }

  /**
   * Whether this id has replaced a later id of its name by a rejoin. The source registered that one
   * while this id ran at the remote site, and its log ends before this id's term.
   */
  public boolean replacesLaterId(TenantId laterId, Controls laterControls, long laterLogEnd) {
    return primary != null
        && laterControls.failover == null
        && primary.getLogBoundary() > Math.max(laterId.incarnation(), laterLogEnd);
  }

  public Controls withPrimary(PrimaryRecord newPrimary) {
    return new Controls(
        hold, failover, divergences, drill, holdVersion, newPrimary, switchover, fencing);
  }

  public Fencing getFencing() {
    return fencing == null ? Fencing.NONE : fencing;
  }

  public Controls updateFencing(UnaryOperator<Fencing> change) {
    Fencing changed = change.apply(getFencing());
    return changed.equals(getFencing())
        ? this
        : new Controls(
            hold, failover, divergences, drill, holdVersion, primary, switchover, changed);
  }

  /** Returns a number for a new fence. A site refuses one that precedes a fence that has ended. */
  public long selectFenceNumber(long now) {
    return divergences.stream()
        .mapToLong(divergence -> divergence.branch().incarnation() + 1)
        .reduce(Math.max(now, getFencing().lastFence() + 1), Math::max);
  }

  public Controls withSwitchover(Switchover request) {
    return new Controls(hold, failover, divergences, drill, holdVersion, primary, request, fencing);
  }

  /** A copy that the applier has completed for a promotion stays as it is. */
  public boolean admitsApplier() {
    return getPrimary().admitsApplier()
        && findPendingSwitchover().filter(request -> request.copy() != null).isEmpty();
  }

  public Optional<Switchover> findPendingSwitchover() {
    return Optional.ofNullable(switchover).filter(request -> !request.hasEnded());
  }

  /**
   * Returns the site to which clients write. It is not that of an id that a promotion has ended.
   */
  public Site getWritableSite() {
    if (findOpenDivergence().isPresent()) {
      return Site.REMOTE;
    }
    return failover != null && !failover.isActive() ? Site.SOURCE : getPrimary().getPrimarySite();
  }

  public Optional<Divergence> findOpenDivergence() {
    return divergences.stream().filter(range -> range.to() == Long.MAX_VALUE).findAny();
  }

  /** Returns the divergence that contains {@code cut}, if a failback has begun to end it. */
  public Optional<Divergence> findClosedDivergence(long cut) {
    return divergences.stream()
        .filter(range -> range.to() != Long.MAX_VALUE && range.contains(cut))
        .findAny();
  }

  /**
   * Returns the time up to which this id's content at {@code cut} has every write of the tenant.
   */
  public long limitToHistory(long cut) {
    return findClosedDivergence(cut)
        .map(Divergence::from)
        .or(
            () ->
                getFencing()
                    .findOfflinePeriod(cut)
                    .filter(Fencing.OfflinePeriod::isKept)
                    .map(Fencing.OfflinePeriod::from))
        .orElse(cut);
  }

  /** Throws {@link RefusedException} if the tenant is on hold. */
  public void requireNoHold(TenantId tenant, String action) {
    if (hold != null) {
      throw new RefusedException(
          "tenant %s is on hold since %s, which prevents %s; run 'tallow release %1$s' first"
              .formatted(tenant.name(), Instant.ofEpochMilli(hold.time()), action));
    }
  }

  public Controls withHold(@Nullable Hold newHold) {
    return new Controls(
        newHold, failover, divergences, drill, holdVersion, primary, switchover, fencing);
  }

  public Controls withFailover(Failover newFailover) {
    return new Controls(
        hold, newFailover, divergences, drill, holdVersion, primary, switchover, fencing);
  }

  /** Adds {@code divergence}, or replaces the one of the same branch. */
  public Controls withDivergence(Divergence divergence) {
    List<Divergence> updated = new ArrayList<>(divergences);
    updated.removeIf(range -> range.branch().equals(divergence.branch()));
    updated.add(divergence);
    return new Controls(
        hold, failover, List.copyOf(updated), drill, holdVersion, primary, switchover, fencing);
  }

  /** Whether a failback has ended the promotion whose fence has {@code epoch}. */
  public boolean hasFailedBackSince(long epoch) {
    return divergences.stream()
        .anyMatch(divergence -> divergence.lastEpoch() >= epoch && divergence.lastEpoch() > 0);
  }

  /**
   * Whether a copy that was applied up to {@code appliedTime} precedes a failback that recorded no
   * epoch. A copy that was loaded after a failback has at least its first protected cut.
   */
  public boolean precedesFailbackWithoutEpoch(long appliedTime) {
    return divergences.stream()
        .anyMatch(
            range ->
                range.to() != Long.MAX_VALUE && range.lastEpoch() == 0 && appliedTime < range.to());
  }

  /** Sets {@code lastEpoch} in the newest divergence, if that is closed and has none. */
  public Controls withLastEpochIfMissing(long lastEpoch) {
    Divergence newest = divergences.isEmpty() ? null : divergences.get(divergences.size() - 1);
    return newest == null || newest.to() == Long.MAX_VALUE || newest.lastEpoch() > 0
        ? this
        : withDivergence(new Divergence(newest.branch(), newest.from(), newest.to(), lastEpoch));
  }

  public Controls withDrill(Drill newDrill) {
    return new Controls(
        hold, failover, divergences, newDrill, holdVersion, primary, switchover, fencing);
  }

  /** Returns the commit time of the last hold or release request. Each request increases it. */
  public long getLastHoldVersion() {
    return holdVersion != null ? holdVersion : hold == null ? 0 : hold.time();
  }

  public Controls withHoldVersion(long newVersion) {
    return new Controls(
        hold, failover, divergences, drill, newVersion, primary, switchover, fencing);
  }
}
