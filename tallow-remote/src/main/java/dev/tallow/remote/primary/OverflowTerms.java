package dev.tallow.remote.primary;

import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Term;
import dev.tallow.remote.catalog.CatalogChange;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.CatalogUpdate;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.UnsentLogs;
import java.security.SecureRandom;
import java.util.Objects;

/** Gives the repository the result of a promotion that changed the sites while it was full. */
public final class OverflowTerms {
  private OverflowTerms() {}

  /** {@code result} continues the record of {@code update}, and has no pending request. */
  public static void addResult(CatalogUpdate update, CatalogState result) {
    Controls controls = result.controls();
    PrimaryRecord record = controls.getPrimary();
    update.add(new CatalogChange.SetStandby(result.standby()));
    update.setControls(
        update
            .getState()
            .controls()
            .withSwitchover(Objects.requireNonNull(controls.switchover()))
            .updateFencing(fencing -> controls.getFencing()));
    if (record.getTerm().equals(TermChanges.getRecord(update).getTerm())) {
      TermChanges.setRecord(update, record.advanceRevision());
    } else {
      addForcedTerm(update, controls);
    }
  }

  /**
   * The log may have passed the boundary of the overflow's term since the repository has space. So
   * a further term starts at the log's end, and the cuts in between are the deposed site's own.
   */
  private static void addForcedTerm(CatalogUpdate update, Controls result) {
    PrimaryRecord stored = TermChanges.getRecord(update);
    Term last = result.getPrimary().getTerm();
    TermChanges.forceTerm(
        update,
        last.number() + 1,
        new SecureRandom().nextLong(),
        last.primary(),
        Term.Cause.PROMOTION);
    DeposedPrimaries.keepLossBound(update, result);
    if (last.primary() != stored.getPrimarySite()) {
      UnsentLogs.openLog(update);
    }
    long to = TermChanges.getRecord(update).getLogBoundary();
    result.getPrimary().terms().stream()
        .filter(term -> term.number() > stored.getTerm().number())
        .filter(term -> term.primary() != stored.getPrimarySite() && term.boundaryTime() < to)
        .findFirst()
        .map(
            term ->
                update
                    .getState()
                    .controls()
                    .updateFencing(fencing -> fencing.withKeptPeriod(term.boundaryTime() - 1, to)))
        .ifPresent(update::setControls);
  }
}
