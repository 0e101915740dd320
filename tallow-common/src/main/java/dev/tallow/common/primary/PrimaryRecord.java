package dev.tallow.common.primary;

import com.google.common.base.Preconditions;
import com.google.common.collect.ImmutableList;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TenantId;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Which site may write a tenant. The catalog holds it, and each site a {@link SiteRecord}.
 *
 * <pre>
 * from              method              to
 * ACTIVE(n, A)      startDrain          DRAINING(n, A), if B is a standby
 * DRAINING(n, A)    completeDrain       ACTIVATING(m > n, B), tentative; A becomes the standby
 * DRAINING(n, A)    cancelDrain         ACTIVATING(n+1, A); B stays the standby
 * tentative         confirmActivation   the same, in a new revision; it is no longer tentative
 * tentative         cancelActivation    ACTIVATING(m+1, A), without term m
 * any               forceTerm           ACTIVATING(above n, A or B); the other site is fenced
 * ACTIVATING(n, A)  completeActivation  ACTIVE(n, A)
 * ACTIVE(n, A)      rejoinSecondary     the same; a fenced B becomes the standby
 * others            fenceSecondary      the same, in a new revision; B is fenced
 * ACTIVATING(n, A)  withActivationMaster  the same, in a new revision
 * any               advanceRevision     the same, in a new revision
 * </pre>
 *
 * Every other transition throws {@link RefusedException}.
 *
 * @param terms oldest first; the last is the current one
 * @param revision counts the changes within the current term
 * @param secondaryRole the role of the site that is not primary
 * @param drainDeadline the time after which a server cancels the switchover; zero once it cannot
 * @param activationMasterStartTime identifies the master of the new primary that may have been
 *     activated; null outside phase ACTIVATING, and before format 6
 * @param rejoinedRevision the revision of the current term in which a rejoin has saved the fenced
 *     site's writes; null without one, and before format 6
 */
public record PrimaryRecord(
    List<Term> terms,
    long revision,
    Phase phase,
    SiteRole secondaryRole,
    long drainDeadline,
    @Nullable Long activationMasterStartTime,
    @Nullable Long rejoinedRevision) {

  /** The phases of one term, in order. */
  public enum Phase {
    /** The sites get their roles. The primary may already be writable. */
    ACTIVATING,
    /** Every region of the primary has had its role. */
    ACTIVE,
    /** The primary is fenced, until the standby has applied its last write. */
    DRAINING;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public PrimaryRecord {
    Preconditions.checkArgument(!terms.isEmpty(), "terms is empty");
    Preconditions.checkArgument(secondaryRole != SiteRole.PRIMARY, "secondaryRole is PRIMARY");
    terms = List.copyOf(terms);
  }

  /**
   * Returns the first record of a tenant id, which a site without a {@link SiteRecord} has too. An
   * id that begins at the remote site is that of a promoted copy, so its source is fenced.
   */
  public static PrimaryRecord createInitial(Site primary) {
    return new PrimaryRecord(
        List.of(new Term(0, 0, primary, 0, Term.Cause.INITIAL)),
        0,
        Phase.ACTIVE,
        primary == Site.SOURCE ? SiteRole.STANDBY : SiteRole.FENCED,
        0,
        null,
        null);
  }

  public Term getTerm() {
    return terms.get(terms.size() - 1);
  }

  public Site getPrimarySite() {
    return getTerm().primary();
  }

  public SiteRole getRole(Site site) {
    if (site != getPrimarySite()) {
      return secondaryRole;
    }
    return phase == Phase.DRAINING ? SiteRole.FENCED : SiteRole.PRIMARY;
  }

  /** Returns the copy that {@code site} must hold. */
  public SiteRecord toSiteRecord(TenantId tenant, Site site) {
    return new SiteRecord(tenant, site, getRole(site), getTerm(), revision, phase);
  }

  /**
   * Whether what {@code site} captured in {@code termNumber} continues the tenant's log. The unsent
   * log of the term before a cancelled switchover does.
   */
  public boolean isCurrentLog(Site site, long termNumber) {
    return site == getPrimarySite()
        && listUninterruptedTerms().stream().anyMatch(term -> term.number() == termNumber);
  }

  /**
   * Whether the log of {@code site} may extend the tenant's log now. A new primary's log waits for
   * phase ACTIVE, because an activation is repeated if the site loses it.
   */
  public boolean acceptsLog(Site site) {
    return site == getPrimarySite() && !isChangingSite();
  }

  /** Whether the applier may write to the site that is not primary. */
  public boolean admitsApplier() {
    return secondaryRole == SiteRole.STANDBY && !isChangingSite();
  }

  /** Whether a switchover's term can still be cancelled, because no site may get its record yet. */
  public boolean isTentative() {
    return phase == Phase.ACTIVATING && drainDeadline != 0;
  }

  /** Whether the sites may still have the roles of another primary's term. */
  public boolean isChangingSite() {
    return phase == Phase.ACTIVATING && getTerm().cause() != Term.Cause.CANCELLATION;
  }

  /** Returns the time up to which the log precedes the primary's, which repeats that range. */
  public long getLogBoundary() {
    return listUninterruptedTerms().get(0).boundaryTime();
  }

  /** Lists the current term and those that it continues: a cancellation changes neither site. */
  public List<Term> listUninterruptedTerms() {
    int index = terms.size() - 1;
    while (terms.get(index).cause() == Term.Cause.CANCELLATION) {
      index--;
    }
    return terms.subList(index, terms.size());
  }

  /**
   * Whether {@code copy} is this record's or an earlier one. Otherwise the catalog has lost it, or
   * no server wrote it. A forced term overrides every lower one, known or not, because it fences
   * the other site and so destroys nothing.
   */
  public boolean includes(SiteRecord copy) {
    if (copy.term().equals(getTerm())) {
      return copy.revision() < revision || copy.equals(toSiteRecord(copy.tenant(), copy.site()));
    }
    return terms.contains(copy.term())
        || terms.stream()
            .anyMatch(term -> term.cause().isForced() && term.number() > copy.term().number());
  }

  /** Whether {@code copy} is the one with which the fenced site has rejoined as the standby. */
  public boolean isRejoinedCopy(SiteRecord copy) {
    return copy.term().equals(getTerm()) && Objects.equals(rejoinedRevision, copy.revision());
  }

  /** Whether this record may replace {@code previous} in the catalog. */
  public boolean follows(PrimaryRecord previous) {
    return terms.equals(previous.terms)
        ? revision > previous.revision
        : terms.subList(0, terms.size() - 1).equals(previous.listLastingTerms())
            && getTerm().number() > previous.getTerm().number();
  }

  public PrimaryRecord startDrain(long deadline) {
    requirePhase(Phase.ACTIVE, "start a switchover");
    if (secondaryRole != SiteRole.STANDBY) {
      throw new RefusedException(
          "cannot start a switchover, because the %s site is fenced and must rejoin first"
              .formatted(getPrimarySite().getOther()));
    }
    return createRevision(Phase.DRAINING, secondaryRole, deadline);
  }

  /** The caller has proven that the standby holds every write up to {@code boundaryTime}. */
  public PrimaryRecord completeDrain(long termId, long boundaryTime) {
    return completeDrain(0, termId, boundaryTime);
  }

  /** The new term skips the numbers below {@code minNumber}. */
  public PrimaryRecord completeDrain(long minNumber, long termId, long boundaryTime) {
    requirePhase(Phase.DRAINING, "complete a switchover");
    long number = Math.max(minNumber, getTerm().number() + 1);
    Term term =
        new Term(number, termId, getPrimarySite().getOther(), boundaryTime, Term.Cause.SWITCHOVER);
    PrimaryRecord next = addTerm(term, SiteRole.STANDBY);
    return new PrimaryRecord(
        next.terms, 0, next.phase, next.secondaryRole, drainDeadline, null, null);
  }

  /** Afterwards the new primary may be writable at any time, even if it does not answer. */
  public PrimaryRecord confirmActivation() {
    requireTentative("confirm an activation");
    return withSecondaryRole(secondaryRole);
  }

  /** Only the new primary's master with this start time may get the term's record from now on. */
  public PrimaryRecord withActivationMaster(long masterStartTime) {
    requirePhase(Phase.ACTIVATING, "activate a site");
    return new PrimaryRecord(
        terms,
        revision + 1,
        phase,
        secondaryRole,
        drainDeadline,
        masterStartTime,
        rejoinedRevision);
  }

  /** The previous primary continues its log, as after {@link #cancelDrain}. */
  public PrimaryRecord cancelActivation(long termId, long boundaryTime) {
    requireTentative("cancel an activation");
    return addPlannedTerm(
        termId, getPrimarySite().getOther(), boundaryTime, Term.Cause.CANCELLATION);
  }

  public PrimaryRecord cancelDrain(long termId, long boundaryTime) {
    requirePhase(Phase.DRAINING, "cancel a switchover");
    return addPlannedTerm(termId, getPrimarySite(), boundaryTime, Term.Cause.CANCELLATION);
  }

  /** Starts a promotion's or a recovery's term, whose number may skip those of lost terms. */
  public PrimaryRecord forceTerm(Term term) {
    Preconditions.checkArgument(
        term.cause().isForced() && term.number() > getTerm().number(),
        "term=%s must be forced and follow %s",
        term,
        getTerm());
    return addTerm(term, SiteRole.FENCED);
  }

  public PrimaryRecord completeActivation() {
    requirePhase(Phase.ACTIVATING, "complete an activation");
    return createRevision(Phase.ACTIVE, secondaryRole, 0);
  }

  /** The caller has saved the writes that only the fenced site has. */
  public PrimaryRecord rejoinSecondary() {
    requirePhase(Phase.ACTIVE, "rejoin");
    return secondaryRole == SiteRole.STANDBY
        ? this
        : new PrimaryRecord(terms, revision + 1, phase, SiteRole.STANDBY, 0, null, revision);
  }

  /**
   * Stops the applier, because the other site holds writes that the log lacks. If it was fenced
   * already, the new revision fails a rejoin that has not saved those writes.
   */
  public PrimaryRecord fenceSecondary() {
    if (phase == Phase.DRAINING || isTentative()) {
      throw createRefusal("fence the standby");
    }
    return withSecondaryRole(SiteRole.FENCED);
  }

  /** Changes no role. A site that has only had the initial record then stores one. */
  public PrimaryRecord advanceRevision() {
    return createRevision(phase, secondaryRole, drainDeadline);
  }

  private PrimaryRecord withSecondaryRole(SiteRole role) {
    return createRevision(phase, role, 0);
  }

  private PrimaryRecord createRevision(Phase newPhase, SiteRole role, long deadline) {
    return new PrimaryRecord(
        terms,
        revision + 1,
        newPhase,
        role,
        deadline,
        newPhase == Phase.ACTIVATING ? activationMasterStartTime : null,
        rejoinedRevision);
  }

  private PrimaryRecord addPlannedTerm(long id, Site site, long boundaryTime, Term.Cause cause) {
    return addTerm(
        new Term(getTerm().number() + 1, id, site, boundaryTime, cause), SiteRole.STANDBY);
  }

  private PrimaryRecord addTerm(Term term, SiteRole role) {
    return new PrimaryRecord(
        ImmutableList.<Term>builder().addAll(listLastingTerms()).add(term).build(),
        0,
        Phase.ACTIVATING,
        role,
        0,
        null,
        null);
  }

  /** The next term replaces a tentative one, in which nothing has happened. */
  private List<Term> listLastingTerms() {
    return isTentative() ? terms.subList(0, terms.size() - 1) : terms;
  }

  private void requireTentative(String action) {
    if (!isTentative()) {
      throw createRefusal(action);
    }
  }

  private void requirePhase(Phase expected, String action) {
    if (phase != expected) {
      throw createRefusal(action);
    }
  }

  private RefusedException createRefusal(String action) {
    return new RefusedException(
        "cannot %s while term %d of the %s site is %s"
            .formatted(action, getTerm().number(), getPrimarySite(), phase));
  }
}
