package dev.tallow.remote.primary;

import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.SiteRecord;
import dev.tallow.common.primary.SiteRole;
import dev.tallow.common.primary.Term;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One site's state, compared with the catalog's {@code record} from before it was read.
 *
 * @param copy null if the source's record is neither in the catalog's history nor authentic, as
 *     after an offline promotion. The remote site is trusted like the repository, so its record
 *     counts even if the key of its tag was retired.
 */
record SiteView(PrimaryRecord record, PrimarySite.State state, @Nullable SiteRecord copy) {
  static SiteView create(
      TenantId tenant, Site site, PrimaryRecord record, PrimarySite.State state, MasterKeys keys) {
    String text = state.recordText();
    if (text == null) {
      PrimaryRecord initial = PrimaryRecord.createInitial(record.terms().get(0).primary());
      return new SiteView(record, state, initial.toSiteRecord(tenant, site));
    }
    return new SiteView(
        record,
        state,
        SiteRecord.tryParse(text)
            .filter(copy -> copy.tenant().equals(tenant) && copy.site() == site)
            .filter(
                copy ->
                    site == Site.REMOTE
                        || record.includes(copy)
                        || SiteRecord.isAuthentic(text, keys))
            .orElse(null));
  }

  /** Whether a server wrote a record to the site that the catalog has since lost. */
  boolean isAhead() {
    return copy != null && !record.includes(copy);
  }

  boolean isWritable() {
    return copy != null && copy.role() == SiteRole.PRIMARY;
  }

  boolean hasCurrentCopy() {
    return copy != null && copy.equals(record.toSiteRecord(copy.tenant(), copy.site()));
  }

  /** Whether every region has the role that the record gives it. */
  boolean isCurrent() {
    return hasCurrentCopy() && state.isApplied();
  }

  /** Includes an offline term, whose sequence ids the terms after its acceptance must exceed. */
  long getClaimedTermNumber() {
    return Optional.ofNullable(state.recordText())
        .flatMap(SiteRecord::tryParse)
        .map(claimed -> claimed.term().number())
        .orElse(0L);
  }

  /** Returns the term in which the source has made itself writable, without a server. */
  Optional<Term> findOfflineTerm() {
    return Optional.ofNullable(state.recordText())
        .flatMap(SiteRecord::tryParse)
        .filter(claimed -> copy == null && claimed.site() == Site.SOURCE)
        .filter(claimed -> claimed.role() == SiteRole.PRIMARY)
        // A server's record of an earlier id is not a copy either, but its term began ACTIVATING.
        .filter(claimed -> claimed.revision() == 0 && claimed.phase() == PrimaryRecord.Phase.ACTIVE)
        .map(SiteRecord::term);
  }

  long getTermNumber() {
    return copy == null ? 0 : copy.term().number();
  }

  /**
   * Whether the site's data is what the record takes it for. Otherwise the site was rolled back to
   * another role, or promoted offline. It must then neither be activated nor be overwritten by the
   * applier, until an operator accepts that.
   */
  boolean isContinuous() {
    Term term = record.getTerm();
    if (copy == null || hasUnsavedFence(copy)) {
      return false;
    }
    if (copy.term().equals(term)) {
      return true;
    }
    boolean isActivating = record.phase() == PrimaryRecord.Phase.ACTIVATING;
    if (isActivating && term.cause() == Term.Cause.SWITCHOVER) {
      // A site that has applied this copy has all of the previous term's writes.
      return state.isApplied()
          && copy.phase() == PrimaryRecord.Phase.DRAINING
          && copy.term().equals(record.terms().get(record.terms().size() - 2));
    }
    return record.listUninterruptedTerms().contains(copy.term())
        && (isActivating || copy.role() != SiteRole.FENCED || copy.site() != term.primary());
  }

  /**
   * Whether the site is fenced, and the record takes it for the standby without a rejoin. After a
   * rollback the repository reuses revisions, so a lower one is no proof that it has had this copy.
   */
  private boolean hasUnsavedFence(SiteRecord stored) {
    return stored.role() == SiteRole.FENCED
        && stored.site() != stored.term().primary()
        && record.getRole(stored.site()) == SiteRole.STANDBY
        && !record.isRejoinedCopy(stored);
  }

  /**
   * Whether the new primary lacks its term, and has another master than the one that may have got
   * it. A restart before the activation and a rollback after it leave the same state.
   */
  boolean mayHaveLostActivation() {
    Long expectedStartTime = record.activationMasterStartTime();
    return expectedStartTime != null
        && expectedStartTime != state.masterStartTime()
        && (copy == null || !copy.term().equals(record.getTerm()));
  }
}
