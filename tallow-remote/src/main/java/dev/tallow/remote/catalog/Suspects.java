package dev.tallow.remote.catalog;

import dev.tallow.common.model.Event;
import dev.tallow.common.primary.PrimaryRecord;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Withdraws the cuts of a disproved chain. The evidence does not say when the chain went wrong, so
 * every cut that depends on its log is suspect. That includes the cut of its full, which adds log
 * to the snapshots. Their data stays, for a restore that asks for it explicitly.
 */
public final class Suspects {
  private Suspects() {}

  /**
   * Withdraws the chain that the full {@code fullId} was compared with. If the primary is known to
   * lack a file, the chain has the rows, so the full fails instead.
   */
  static void recordMismatch(CatalogUpdate update, String fullId, String difference) {
    Set<String> damagedTables = update.getState().conditions().damagedTables().keySet();
    if (!damagedTables.isEmpty()) {
      update
          .getState()
          .findBackup(fullId)
          .filter(full -> full.state() == Backup.State.RUNNING)
          .ifPresent(
              full ->
                  update.abort(
                      full,
                      Backup.State.FAILED,
                      "it differs from the backups in %s, and the primary has lost files of the tables %s"
                          .formatted(difference, damagedTables)));
      return;
    }
    update.getState().backups().stream()
        .takeWhile(backup -> !backup.id().equals(fullId))
        .filter(backup -> backup.findStored().isPresent() && !backup.isTableFull())
        .filter(backup -> backup.state().hasCompleted() || isQuarantined(update.getState(), backup))
        .reduce((older, newer) -> newer)
        .ifPresent(
            anchor ->
                withdrawCuts(
                    update,
                    new Disproof(
                        anchor.requireCut(),
                        findComparedFrom(update.getState(), anchor),
                        update.getTime(),
                        "full %s found that the chain differs from the source, first in %s"
                            .formatted(fullId, difference)),
                    true));
  }

  /**
   * A primary that was loaded from the chain is no evidence about the chain up to its switchover:
   * it would have inherited any error.
   */
  private static long findComparedFrom(CatalogState state, Backup anchor) {
    PrimaryRecord record = state.controls().getPrimary();
    boolean isOtherSite =
        record.terms().stream()
            .filter(term -> term.boundaryTime() <= anchor.requireCut())
            .reduce((older, newer) -> newer)
            .filter(term -> term.primary() != record.getPrimarySite())
            .isPresent();
    return Math.max(getLogStart(anchor), isOtherSite ? record.getLogBoundary() : 0);
  }

  /** A full compares the chain before it with the source only up to this time. */
  private static long getLogStart(Backup anchor) {
    return anchor.findStored().orElseThrow().logFrom();
  }

  private static boolean isQuarantined(CatalogState state, Backup backup) {
    return state.getQuarantine().backupIds().contains(backup.id());
  }

  /** Withdraws the chain of {@code plan}. */
  static void recordWrongRestore(CatalogUpdate update, RestorePlan plan, String cause) {
    long anchorCut = plan.anchor().requireCut();
    withdrawCuts(
        update,
        new Disproof(
            anchorCut,
            Math.min(getLogStart(plan.anchor()), plan.cut() - 1),
            update.getTime(),
            cause),
        false);
  }

  /** {@code isPrimarySuspect} says whether the evidence could also mean that it has lost rows. */
  private static void withdrawCuts(
      CatalogUpdate update, Disproof disproof, boolean isPrimarySuspect) {
    CatalogState state = update.getState();
    List<Disproof> known = state.conditions().disproofs();
    if (known.stream()
        .anyMatch(
            other ->
                other.anchorCut() >= disproof.anchorCut()
                    && other.provenTo() <= disproof.provenTo())) {
      return;
    }
    update.setConditions(
        state
            .conditions()
            .withDisproofs(Stream.concat(known.stream(), Stream.of(disproof)).toList()));
    Set<String> anchors =
        state.backups().stream()
            .filter(backup -> backup.isFull() && disproof.endsChainOf(backup))
            .map(Backup::id)
            .collect(Collectors.toSet());
    for (BackupPage page : state.backupPages()) {
      if (anchors.contains(page.anchor())
          && Incrementals.findNewestBackup(state, page.anchor()).requireCut()
              > disproof.provenTo()) {
        Pages.inlineBackups(update, page);
      }
    }
    for (Backup backup : update.getState().backups()) {
      if (backup.state() == Backup.State.COMPLETE
          && anchors.contains(backup.anchor())
          && backup.requireCut() > disproof.provenTo()) {
        update.put(backup.withState(Backup.State.SUSPECT, backup.completed()));
      }
    }
    StandbyState standby = state.standby().withBaselineRequired(disproof.provenTo());
    boolean keepsCopy =
        isPrimarySuspect
            && standby.phase() == StandbyState.Phase.NEEDS_BASELINE
            && standby.watermark() > 0;
    update.add(
        new CatalogChange.SetStandby(
            keepsCopy ? CopyConflict.addEvidence(standby, 0, true) : standby));
    update.addEvent(
        Event.Type.CHAIN_MISMATCH,
        "%s; the cuts between %s and the next full are suspect"
            .formatted(disproof.cause(), Instant.ofEpochMilli(disproof.provenTo())));
    FullCompletion.settleFulls(update);
  }

  /** Returns the last cut of {@code anchor}'s chain that is not suspect. */
  static long findProvenEnd(CatalogState state, Backup anchor) {
    return state.conditions().disproofs().stream()
        .filter(disproof -> disproof.endsChainOf(anchor))
        .mapToLong(Disproof::provenTo)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns the newest disproof, unless a later full has completed. */
  public static Optional<Disproof> findUnrepairedDisproof(CatalogState state) {
    return state.conditions().disproofs().stream()
        .reduce((older, newer) -> newer)
        .filter(
            disproof ->
                Chains.listChains(state).stream()
                    .allMatch(chain -> disproof.endsChainOf(chain.anchor())));
  }

  /** Returns {@code state} as if no chain had been disproved. It must not be committed. */
  public static CatalogState includeSuspectCuts(CatalogState state) {
    if (state.conditions().disproofs().isEmpty()) {
      return state;
    }
    CatalogState view =
        state.withEntries(
            state.log(),
            state.backups().stream()
                .map(
                    backup ->
                        backup.state() == Backup.State.SUSPECT
                            ? backup.withState(Backup.State.COMPLETE, backup.completed())
                            : backup)
                .toList());
    return CatalogMachine.INSTANCE.apply(
        view, new CatalogChange.SetConditions(state.conditions().withDisproofs(List.of())));
  }

  static Optional<String> describeSuspectCut(CatalogState state, long cut) {
    return Chains.listChains(includeSuspectCuts(state)).stream()
        .filter(chain -> chain.restores(cut, table -> false))
        .reduce((older, newer) -> newer)
        .flatMap(
            chain ->
                state.conditions().disproofs().stream()
                    .filter(
                        disproof ->
                            disproof.endsChainOf(chain.anchor()) && disproof.provenTo() < cut)
                    .findFirst())
        .map(disproof -> "is suspect (" + disproof.cause() + ") and needs --allow-suspect");
  }

  /** Removes the disproofs whose chains have left the repository. */
  public static void forgetExpiredDisproofs(CatalogUpdate update) {
    CatalogState state = update.getState();
    List<Backup> fulls =
        state.backups().stream()
            .filter(backup -> backup.full() != null && !backup.full().collected())
            .toList();
    update.setConditions(
        state
            .conditions()
            .withDisproofs(
                state.conditions().disproofs().stream()
                    .filter(disproof -> fulls.stream().anyMatch(disproof::endsChainOf))
                    .toList()));
  }
}
