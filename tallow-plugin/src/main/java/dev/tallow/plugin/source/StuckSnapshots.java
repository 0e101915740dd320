package dev.tallow.plugin.source;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.hadoop.hbase.ScheduledChore;
import org.apache.hadoop.hbase.Stoppable;
import org.apache.hadoop.hbase.master.MasterServices;
import org.apache.hadoop.hbase.master.procedure.SnapshotProcedure;
import org.apache.hadoop.hbase.procedure2.Procedure;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets HBase clean archived files while snapshots of Tallow make no progress.
 *
 * <p>HBase cannot abort such a procedure, and its snapshot cleaner deletes nothing while its
 * manager lists any procedure. An unlisted procedure's files are still kept through its working
 * directory, and its reader detects a missing file. The list also prevents splits and merges of the
 * table, so a procedure is unlisted only for the duration of a cleaner pass.
 */
final class StuckSnapshots {
  private static final Logger LOG = LoggerFactory.getLogger(StuckSnapshots.class);

  /** Longer than an agent waits for an offline region. */
  private static final long PROGRESS_TIMEOUT_MILLIS = 30_000;

  /** A standby's snapshot is optional, and its table's reload and promotion wait for it. */
  private static final long ABORT_TIMEOUT_MILLIS = 60_000;

  private static final int RETRY_PERIOD_MILLIS = 2000;

  private final MasterServices master;
  private final List<SnapshotProcedure> unregistered = new ArrayList<>();

  StuckSnapshots(MasterServices master) {
    this.master = master;
  }

  /**
   * Schedules the aborts and the retries of idle region procedures, until {@code stopper} is
   * stopped.
   */
  void scheduleRetries(Stoppable stopper) {
    master
        .getChoreService()
        .scheduleChore(
            new ScheduledChore("TallowSnapshotRetry", stopper, RETRY_PERIOD_MILLIS) {
              @Override
              protected void chore() {
                Hook.runGuarded(StuckSnapshots.this::abortStandbySnapshots, cause -> {});
                Hook.runGuarded(StuckSnapshots.this::retryRegionProcedures, cause -> {});
              }
            });
  }

  private void abortStandbySnapshots() throws IOException {
    long deadline = System.currentTimeMillis() - ABORT_TIMEOUT_MILLIS;
    for (var stuck : findStuckSnapshots(deadline, SnapshotKind.STANDBY::equals).entrySet()) {
      SnapshotAbort.abortSnapshot(stuck.getKey(), stuck.getValue());
    }
  }

  private void retryRegionProcedures() throws IOException {
    long deadline = System.currentTimeMillis() - PROGRESS_TIMEOUT_MILLIS;
    List<Procedure<?>> children =
        findStuckSnapshots(deadline, kind -> true).values().stream().flatMap(List::stream).toList();
    if (!children.isEmpty()) {
      SnapshotRegionRetry.retryIdleProcedures(master, children, deadline);
    }
  }

  /** Unlists the snapshots without progress. */
  synchronized void beginCleanerPass() throws IOException {
    long deadline = System.currentTimeMillis() - PROGRESS_TIMEOUT_MILLIS;
    for (SnapshotProcedure snapshot :
        findStuckSnapshots(deadline, SnapshotKind::toleratesMissingFiles).keySet()) {
      LOG.warn(
          "snapshot {} of table {} makes no progress; it does not block this pass of the HFile cleaner",
          snapshot.getSnapshotDesc().getName(),
          snapshot.getTableName());
      unregistered.add(snapshot);
      master
          .getSnapshotManager()
          .unregisterSnapshotProcedure(snapshot.getSnapshotDesc(), snapshot.getProcId());
    }
  }

  /** Returns Tallow's snapshots without progress since {@code deadline}, with their children. */
  private Map<SnapshotProcedure, List<Procedure<?>>> findStuckSnapshots(
      long deadline, Predicate<SnapshotKind> kindFilter) throws IOException {
    if (!master.isInitialized() || !master.getSnapshotManager().isTakingAnySnapshot()) {
      return Map.of();
    }
    List<Procedure<?>> procedures = master.getProcedures();
    Map<Long, List<Procedure<?>>> childrenByParentId =
        procedures.stream().collect(Collectors.groupingBy(Procedure::getParentProcId));
    Map<SnapshotProcedure, List<Procedure<?>>> stuck = new LinkedHashMap<>();
    for (Procedure<?> procedure : procedures) {
      List<Procedure<?>> children =
          childrenByParentId.getOrDefault(procedure.getProcId(), List.of());
      if (procedure instanceof SnapshotProcedure snapshot
          && !snapshot.isFinished()
          && snapshot.getSubmittedTime() < deadline
          && SnapshotKind.findKind(snapshot.getSnapshotDesc().getName())
              .filter(kindFilter)
              .isPresent()
          && children.stream().allMatch(child -> getProgressTime(child) < deadline)) {
        stuck.put(snapshot, children);
      }
    }
    return stuck;
  }

  /**
   * Lists the snapshots again. HBase itself removes the entry of one that finishes concurrently.
   */
  synchronized void endCleanerPass() {
    for (SnapshotProcedure snapshot : unregistered) {
      if (!snapshot.isFinished()) {
        master
            .getSnapshotManager()
            .registerSnapshotProcedure(snapshot.getSnapshotDesc(), snapshot.getProcId());
      }
    }
    unregistered.clear();
  }

  /** A retry updates a procedure, but is no progress. */
  private static long getProgressTime(Procedure<?> child) {
    return child.isFinished() ? child.getLastUpdate() : child.getSubmittedTime();
  }
}
