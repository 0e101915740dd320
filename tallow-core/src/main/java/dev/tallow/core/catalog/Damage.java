package dev.tallow.core.catalog;

import dev.tallow.core.model.Gap;
import dev.tallow.core.model.Segment;
import java.util.List;

/** Records a missing or corrupt object, so that nothing that needs it is reported restorable. */
final class Damage {
  private Damage() {}

  /**
   * Turns a damaged segment into a gap, or marks a damaged full. An object that the catalog no
   * longer refers to was collected, and changes nothing.
   *
   * @param name relative to the tenant's directory
   */
  static void record(
      CatalogUpdate update, TenantRepository repository, String name, String problem) {
    update.appendIdleRange();
    String message = "object %s is damaged: %s".formatted(name, problem);
    boolean recorded = recordInLog(update, name, message) || recordInFull(update, name, message);
    if (!recorded) {
      return;
    }
    update.failUnrestorableBackups();
    update.settleRunningFull();
    CatalogState state = update.getState();
    if (!state.dropped()
        && state.findRunningFull().isEmpty()
        && Chains.findLiveChain(state).isEmpty()) {
      repository.addFull(update, Backup.Reason.BASELINE, false);
    }
  }

  private static boolean recordInLog(CatalogUpdate update, String name, String message) {
    for (Segment segment : update.getState().log()) {
      if (segment.parts().stream().anyMatch(part -> part.name().equals(name))) {
        Segment gap =
            Segment.ofGap(segment.from(), segment.to(), new Gap(Gap.Cause.CORRUPTION, message));
        update.replaceLog(List.of(segment), List.of(gap));
        update.reportGap(gap);
        return true;
      }
    }
    return false;
  }

  private static boolean recordInFull(CatalogUpdate update, String name, String message) {
    for (Backup backup : update.getState().backups()) {
      Backup.Full full = backup.full();
      if (full != null
          && !full.damaged()
          && !full.collected()
          && name.startsWith(RepositoryLayout.FULLS + "/" + backup.id() + "/")) {
        Backup damaged =
            backup.withFull(
                old -> new Backup.Full(old.reason(), old.resend(), old.stored(), true, false));
        update.put(damaged);
        update.addEvent("corruption", message);
        if (backup.state() == Backup.State.RUNNING) {
          update.abort(damaged, Backup.State.FAILED, message);
        }
        return true;
      }
    }
    return false;
  }
}
