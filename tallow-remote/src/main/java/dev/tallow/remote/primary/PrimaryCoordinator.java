package dev.tallow.remote.primary;

import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.PrimaryRecord.Phase;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.SiteRecord;
import dev.tallow.common.primary.SiteRole;
import dev.tallow.common.primary.Term;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.CatalogUpdate;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.catalog.UnsentLogs;
import dev.tallow.remote.standby.ClockLead;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Changes a tenant's {@link PrimaryRecord}, and gives both sites their roles. It has no state, so
 * any server may call any method at any time.
 *
 * <p>Each step reads the record, then the sites, and changes one of them on condition that it is
 * still what was read. A server that resumes after a pause therefore changes nothing, and a site
 * that disagrees with a record which is still current proves a rollback.
 *
 * @param termIds returns random numbers
 */
public record PrimaryCoordinator(
    TenantCatalog catalog,
    Function<Site, PrimarySite> sites,
    Supplier<MasterKeys> keys,
    LongSupplier termIds,
    InstantSource clock) {
  /** Counts from the drain's deadline, because this cancellation costs a reload of the standby. */
  private static final Duration ACTIVATION_TIMEOUT = Duration.ofSeconds(5);

  /**
   * The result of one step.
   *
   * @param message why the roles are not settled; empty if they are
   */
  public record Outcome(Kind kind, String message) {
    private static final Outcome SETTLED = new Outcome(Kind.SETTLED, "");
    static final Outcome PROGRESSED = new Outcome(Kind.PROGRESSED, "");

    /** What the caller does next. */
    public enum Kind {
      SETTLED,
      /** Another step may follow at once. */
      PROGRESSED,
      WAITING,
      /** A site does not answer. */
      UNREACHABLE,
      /** No site is activated until an operator promotes one. */
      NEEDS_OPERATOR
    }

    /** Whether waiting alone may not end the delay. */
    public boolean isFault() {
      return kind == Kind.UNREACHABLE || kind == Kind.NEEDS_OPERATOR;
    }

    static Outcome ofWait(String message) {
      return new Outcome(Kind.WAITING, message);
    }
  }

  /** Starts a switchover to {@code target}, unless that site is primary or about to be. */
  public void requestSwitchover(Site target, Duration timeout) throws IOException {
    catalog.commit(
        update -> {
          PrimaryRecord record = TermChanges.getRecord(update);
          if ((record.getPrimarySite() == target) != (record.phase() == Phase.DRAINING)) {
            return;
          }
          TermChanges.checkSwitchover(catalog.getTenant(), update.getState());
          TermChanges.setRecord(update, record.startDrain(update.getTime() + timeout.toMillis()));
        });
  }

  /** Makes {@code target} primary as it is. It must answer, and the other site is not asked. */
  public void promoteSite(Site target) throws IOException {
    promoteSite(target, catalog.refresh().controls().getPrimary());
  }

  /** Does nothing if the record is no longer {@code expected}. */
  void promoteSite(Site target, PrimaryRecord expected) throws IOException {
    SiteView view = readSite(target, expected);
    long minNumber = view.getClaimedTermNumber() + 1;
    long termId = termIds.getAsLong();
    commitIfUnchanged(
        expected,
        update -> {
          DeposedPrimaries.recordOfflineTerm(update, view);
          long leadEndTime = Promotions.computeLeadEndTime(update, target, view);
          TermChanges.forceTerm(update, minNumber, termId, target, Term.Cause.PROMOTION);
          DeposedPrimaries.recordLeadEndTime(update, leadEndTime);
          if (expected.getPrimarySite() != target) {
            UnsentLogs.openLog(update);
          }
          if ((expected.isChangingSite() && !view.isContinuous())
              || (view.isAhead() && expected.getPrimarySite() == target)) {
            DeposedPrimaries.forgetSyncPoint(update);
          }
          TermChanges.recordActivationMaster(update, view);
        });
  }

  /** Whether no region of the site that is not primary has another role than in {@code record}. */
  public boolean isSecondaryFenced(PrimaryRecord record) throws IOException {
    return record.phase() == Phase.ACTIVE
        && readSite(record.getPrimarySite().getOther(), record).isCurrent();
  }

  /**
   * Lets the applier overwrite the fenced site. {@code savedData} says where its own writes are.
   */
  public void rejoinSecondary(PrimaryRecord expected, String savedData) throws IOException {
    Site site = expected.getPrimarySite().getOther();
    PrimaryRecord rejoined = expected.rejoinSecondary();
    if (!isSecondaryFenced(expected)) {
      throw new RefusedException(
          "the %s site of tenant %s is not fenced yet".formatted(site, catalog.getTenant().name()));
    }
    commitIfUnchanged(
        expected,
        update -> {
          TermChanges.setRecord(update, rejoined);
          DeposedPrimaries.recordRejoin(update);
          update.addEvent(
              Event.Type.PRIMARY_CHANGED,
              "the %s site rejoins as the standby; %s".formatted(site, savedData));
        });
  }

  /** Takes at most one step. */
  public Outcome runOnce() throws IOException {
    CatalogState state = catalog.refresh();
    PrimaryRecord record = state.controls().getPrimary();
    Map<Site, SiteView> views = new EnumMap<>(Site.class);
    String failure = "";
    for (Site site : new Site[] {Site.REMOTE, Site.SOURCE}) {
      try {
        views.put(site, readSite(site, record));
      } catch (IOException e) {
        failure = "the %s site does not answer: %s".formatted(site, e.getMessage());
      }
      if (isRemotePromotionPending(record, views.get(Site.REMOTE))) {
        break;
      }
    }
    Outcome unreachable = new Outcome(Outcome.Kind.UNREACHABLE, failure);
    if (views.values().stream().anyMatch(SiteView::isAhead)) {
      return recoverRecord(record, views.get(Site.SOURCE), views.get(Site.REMOTE), unreachable);
    }
    SiteView primary = views.get(record.getPrimarySite());
    SiteView secondary = views.get(record.getPrimarySite().getOther());
    if (record.isTentative()) {
      return advanceTentativeTerm(state, primary, secondary, unreachable);
    }
    if (secondary != null
        && record.secondaryRole() == SiteRole.STANDBY
        && !secondary.isContinuous()) {
      long termId = termIds.getAsLong();
      String cause = "it or the repository was rolled back, or it was promoted offline";
      return commitIfUnchanged(
          record,
          update -> {
            DeposedPrimaries.recordOfflineTerm(update, secondary);
            TermChanges.fenceStandby(update, termId, cause);
          });
    }
    boolean isActivating = record.phase() == Phase.ACTIVATING;
    if (primary != null
        && !primary.isContinuous()
        && !(isActivating && record.getTerm().cause().isForced())) {
      return secondary != null && secondary.isWritable()
          ? updateSecondary(secondary)
          : requireOperator(record);
    }
    if (record.phase() == Phase.DRAINING) {
      return advanceDrain(state, primary, secondary, unreachable);
    }
    if (primary != null && primary.mayHaveLostActivation()) {
      return commitIfUnchanged(record, update -> TermChanges.recordLostActivation(update, primary));
    }
    // The other site is written first, so that a paused server's term from a history that the
    // repository has lost, and this term, cannot both make their primaries writable.
    boolean fencesFirst =
        isActivating
            && (record.getTerm().cause() == Term.Cause.SWITCHOVER
                || record.getTerm().cause() == Term.Cause.RECOVERY)
            && !(primary != null && primary.isWritable());
    boolean isSecondaryCurrent = secondary != null && secondary.isCurrent();
    if (primary != null && (isSecondaryCurrent || !fencesFirst)) {
      if (!primary.isCurrent()) {
        return applyRecord(record.getPrimarySite(), primary);
      }
      if (isActivating) {
        return commitIfUnchanged(
            record,
            update -> {
              TermChanges.setRecord(update, record.completeActivation());
              Promotions.maybeRestartTimeout(update);
            });
      }
    }
    if (secondary != null && !isSecondaryCurrent) {
      return updateSecondary(secondary);
    }
    return failure.isEmpty() ? Outcome.SETTLED : unreachable;
  }

  /** A fenced site that is writable again may have writes that a running rejoin has not saved. */
  private Outcome updateSecondary(SiteView view) throws IOException {
    PrimaryRecord record = view.record();
    Site site = record.getPrimarySite().getOther();
    if (record.phase() != Phase.ACTIVE || !(view.isWritable() || view.copy() == null)) {
      return applyRecord(site, view);
    }
    PrimaryRecord fenced = record.fenceSecondary();
    commitIfUnchanged(
        record,
        update -> {
          DeposedPrimaries.recordOfflineTerm(update, view);
          TermChanges.setRecord(update, fenced);
        });
    return catalog.getState().controls().getPrimary().equals(fenced)
        ? applyRecord(site, new SiteView(fenced, view.state(), view.copy()))
        : Outcome.PROGRESSED;
  }

  /** A source that withholds its answer must not delay a promotion, so it is not asked. */
  private static boolean isRemotePromotionPending(PrimaryRecord record, @Nullable SiteView remote) {
    return record.phase() == Phase.ACTIVATING
        && record.getTerm().cause() == Term.Cause.PROMOTION
        && record.getPrimarySite() == Site.REMOTE
        && remote != null
        && !remote.isAhead();
  }

  private Outcome advanceDrain(
      CatalogState state,
      @Nullable SiteView primary,
      @Nullable SiteView standby,
      Outcome unreachable)
      throws IOException {
    PrimaryRecord record = state.controls().getPrimary();
    long termId = termIds.getAsLong();
    // A table that a scrub has condemned leaves no sync point, and its load may take hours.
    boolean isFollowing =
        state.standby().phase() == StandbyState.Phase.FOLLOWING
            && !state.standby().replica().staleTables().containsValue(0L);
    if (!isFollowing || clock.millis() > record.drainDeadline()) {
      String cause = isFollowing ? "it timed out" : "the standby needs a new baseline";
      return cancelSwitchover(record, cause);
    }
    if (primary == null || standby == null) {
      return unreachable;
    }
    if (!primary.isCurrent()) {
      return applyRecord(record.getPrimarySite(), primary);
    }
    // The barrier starts after every region has closed, so it follows their last compactions too.
    OptionalLong barrier =
        sites
            .apply(record.getPrimarySite())
            .pollBarrier(catalog.getTenant(), Objects.requireNonNull(primary.state().recordText()));
    if (barrier.isEmpty() || !TermChanges.isAppliedThrough(state, barrier.getAsLong())) {
      return Outcome.ofWait("the standby has not applied the primary's last changes yet");
    }
    if (state
        .controls()
        .findPendingSwitchover()
        .filter(request -> request.targetLogTime() == 0)
        .isPresent()) {
      return Outcome.ofWait("the standby's capture has not reported since the drain began");
    }
    if (standby.state().clockTime()
        <= ClockLead.computeMaxTimestamp(state.standby(), barrier.getAsLong())) {
      return Outcome.ofWait(
          "the standby's clock is behind the timestamps of the primary's deletes");
    }
    if (standby.state().mark() < state.standby().replica().mark()) {
      return Outcome.ofWait("the standby was rolled back, and lacks changes that it had applied");
    }
    if (!standby.isCurrent()) {
      return applyRecord(record.getPrimarySite().getOther(), standby);
    }
    PrimarySite.StoredBounds bounds =
        sites.apply(record.getPrimarySite()).readBounds(catalog.getTenant());
    long minNumber = Term.computeNumberAbove(bounds.maxSequenceId());
    if (minNumber > Math.max(record.getTerm().number() + 1, Term.MAX_NUMBER / 2)) {
      // A false report of the source must leave numbers for later promotions.
      return cancelSwitchover(
          record, "a region of the primary has sequence id " + bounds.maxSequenceId());
    }
    return commitIfUnchanged(
        record,
        update -> {
          update.appendIdleRange();
          if (TermChanges.isAppliedThrough(update.getState(), barrier.getAsLong())
              && update.getState().standby().replica().mark() <= standby.state().mark()) {
            TermChanges.completeDrain(update, minNumber, termId, bounds.maxStaleTimestamp());
          }
        });
  }

  /** Does everything that can be slow or can fail, while the switchover can still be cancelled. */
  private Outcome advanceTentativeTerm(
      CatalogState state,
      @Nullable SiteView target,
      @Nullable SiteView drained,
      Outcome unreachable)
      throws IOException {
    PrimaryRecord record = state.controls().getPrimary();
    if (clock.millis() > record.drainDeadline() + ACTIVATION_TIMEOUT.toMillis()) {
      return cancelSwitchover(record, "its activation timed out");
    }
    if (target == null || drained == null) {
      return unreachable;
    }
    if (!target.isContinuous()) {
      return cancelSwitchover(record, "the standby was rolled back, or promoted offline");
    }
    if (Switchovers.awaitsTargetLog(state.controls())) {
      return Outcome.ofWait("the new primary's capture has not passed the end of the log");
    }
    long epoch =
        sites.apply(record.getPrimarySite()).prepareActivation(catalog.getTenant(), record);
    return commitIfUnchanged(
        record,
        update -> {
          // A server with a later epoch could still give the copy an applier's fence.
          if (update.getState().standby().epoch() == epoch) {
            TermChanges.confirmActivation(update, target.state().versionOrderedTables());
            TermChanges.recordActivationMaster(update, target);
          }
        });
  }

  private Outcome cancelSwitchover(PrimaryRecord record, String cause) throws IOException {
    long termId = termIds.getAsLong();
    return commitIfUnchanged(record, update -> TermChanges.cancelSwitchover(update, termId, cause));
  }

  /**
   * Starts a term above a record that the catalog has lost. A writable remote site stays primary,
   * unless a server has made the source writable in a greater term, which the source cannot forge.
   * Otherwise a site must be the primary of the greatest term.
   */
  private Outcome recoverRecord(
      PrimaryRecord record,
      @Nullable SiteView source,
      @Nullable SiteView remote,
      Outcome unreachable)
      throws IOException {
    List<Term> lostTerms =
        Stream.of(source, remote)
            .filter(view -> view != null && view.isAhead())
            .map(view -> Objects.requireNonNull(view.copy()).term())
            .toList();
    if (remote == null) {
      maybeEndChain(record, lostTerms);
      return unreachable;
    }
    long lastNumber = Math.max(remote.getTermNumber(), source == null ? 0 : source.getTermNumber());
    Site site;
    if (source != null
        && source.isAhead()
        && source.isWritable()
        && source.getTermNumber() > remote.getTermNumber()) {
      site = Site.SOURCE;
    } else if (remote.isWritable()
        && (remote.isAhead() || record.getPrimarySite() == Site.REMOTE)) {
      site = Site.REMOTE;
    } else if (source == null) {
      maybeEndChain(record, lostTerms);
      return unreachable;
    } else if (isPrimaryOfTerm(source, lastNumber)) {
      site = Site.SOURCE;
    } else if (isPrimaryOfTerm(remote, lastNumber)) {
      site = Site.REMOTE;
    } else {
      maybeEndChain(record, lostTerms);
      return requireOperator(record);
    }
    long termId = termIds.getAsLong();
    return commitIfUnchanged(
        record,
        update -> {
          lostTerms.forEach(term -> TermChanges.revokeStandbyLog(update, term));
          TermChanges.forceTerm(update, lastNumber + 1, termId, site, Term.Cause.RECOVERY);
          TermChanges.recordActivationMaster(
              update, Objects.requireNonNull(site == Site.SOURCE ? source : remote));
        });
  }

  /** While a recovery waits, the standby of a lost term goes on reporting the tenant idle. */
  private void maybeEndChain(PrimaryRecord record, List<Term> lostTerms) throws IOException {
    CatalogState state = catalog.getState();
    if (Chains.findNewestWindow(state)
        .filter(window -> window.to() >= state.logEnd())
        .isPresent()) {
      commitIfUnchanged(
          record, update -> lostTerms.forEach(term -> TermChanges.revokeStandbyLog(update, term)));
    }
  }

  private static boolean isPrimaryOfTerm(SiteView view, long termNumber) {
    SiteRecord copy = view.copy();
    return copy != null
        && copy.term().number() == termNumber
        && copy.term().primary() == copy.site();
  }

  private Outcome requireOperator(PrimaryRecord record) throws IOException {
    if (!catalog.refresh().controls().getPrimary().equals(record)) {
      return Outcome.PROGRESSED;
    }
    return new Outcome(
        Outcome.Kind.NEEDS_OPERATOR,
        "no site of tenant %s holds its last term, because a store was rolled back or the source was promoted offline; compare both sites' data, then run 'tallow standby promote %1$s --to SITE'"
            .formatted(catalog.getTenant().name()));
  }

  SiteView readSite(Site site, PrimaryRecord record) throws IOException {
    PrimarySite.State state = sites.apply(site).readState(catalog.getTenant());
    return SiteView.create(catalog.getTenant(), site, record, state, keys.get());
  }

  private Outcome applyRecord(Site site, SiteView view) throws IOException {
    String expectedText = view.state().recordText();
    String text =
        view.hasCurrentCopy() && expectedText != null
            ? expectedText
            : view.record().toSiteRecord(catalog.getTenant(), site).format(keys.get());
    sites.apply(site).applyRecord(catalog.getTenant(), view.state(), text);
    return Outcome.PROGRESSED;
  }

  private Outcome commitIfUnchanged(PrimaryRecord record, Consumer<CatalogUpdate> decision)
      throws IOException {
    catalog.commit(
        update -> {
          if (TermChanges.getRecord(update).equals(record)) {
            decision.accept(update);
          }
        });
    return Outcome.PROGRESSED;
  }
}
