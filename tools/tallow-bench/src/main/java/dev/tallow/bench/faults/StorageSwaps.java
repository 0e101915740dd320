package dev.tallow.bench.faults;

import dev.tallow.devcluster.Node;
import dev.tallow.devcluster.Role;
import dev.tallow.devcluster.Site;
import java.io.IOException;
import java.util.List;

/** Replaces the spool or the repository by an older copy or by an empty directory. */
record StorageSwaps(Rig rig) {
  static final List<FaultKind> KINDS =
      List.of(
          FaultKind.REPOSITORY_ROLLBACK,
          FaultKind.SPOOL_ROLLBACK,
          FaultKind.REPOSITORY_EMPTIED,
          FaultKind.SPOOL_EMPTIED);

  /** Takes the copy that a rollback puts back. */
  void prepareSwap(FaultKind kind) throws IOException {
    if (isRollback(kind)) {
      getStorage(kind).createSnapshot();
    }
  }

  /** One of the site's daemons is paused across the swap, and the others are restarted. */
  void runSwap(FaultKind kind) throws IOException, InterruptedException {
    SiteStorage storage = getStorage(kind);
    List<Node> daemons =
        isSpoolSwap(kind)
            ? rig.listNodes(Site.SOURCE, Role.AGENT)
            : rig.listNodes(Site.REMOTE, Role.SERVER);
    CampaignLog.Fault fault = rig.log().addFault(kind, "", "");
    rig.cluster().pauseNode(daemons.get(0).getName());
    rig.processes()
        .runWhileKilled(
            daemons.subList(1, daemons.size()),
            () -> {
              try {
                if (isRollback(kind)) {
                  storage.restoreSnapshot();
                } else {
                  storage.deleteContent();
                }
              } finally {
                rig.cluster().resumeNode(daemons.get(0).getName());
              }
            });
    fault.markHealed();
    if (kind == FaultKind.REPOSITORY_ROLLBACK) {
      // The copy has the holds of its time, so the runbook has the operator repeat the releases.
      Loops.retryStep(() -> rig.cli().runJson("release", "--all"));
    }
  }

  private SiteStorage getStorage(FaultKind kind) {
    return isSpoolSwap(kind) ? rig.spool() : rig.repository();
  }

  private static boolean isSpoolSwap(FaultKind kind) {
    return kind == FaultKind.SPOOL_ROLLBACK || kind == FaultKind.SPOOL_EMPTIED;
  }

  private static boolean isRollback(FaultKind kind) {
    return kind == FaultKind.SPOOL_ROLLBACK || kind == FaultKind.REPOSITORY_ROLLBACK;
  }
}
