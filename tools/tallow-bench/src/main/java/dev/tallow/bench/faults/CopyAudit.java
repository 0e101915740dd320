package dev.tallow.bench.faults;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.tallow.devcluster.client.TallowCli;
import dev.tallow.workload.CheckResult;
import dev.tallow.workload.Cut;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.jspecify.annotations.Nullable;

/** Restores every completed backup and sampled times, and checks them and the standby. */
final class CopyAudit {
  private static final int MAX_ATTEMPT_COUNT = 8;
  private static final long SAMPLE_RANGE_MILLIS = 90_000;
  private static final Set<String> BASELINE_STATES = Set.of("baselining", "needs_rebaseline");

  private final Rig rig;
  private final CampaignLog log;
  private final EventAudit events;
  private final SplittableRandom random;
  private final Set<String> seenBackups = ConcurrentHashMap.newKeySet();
  private final Map<String, Long> firstCuts = new ConcurrentHashMap<>();
  private final Queue<Check> queue = new ConcurrentLinkedQueue<>();
  private final Queue<Check> checkedBackups = new ConcurrentLinkedQueue<>();
  private final Multiset<Long> pendingCuts = ConcurrentHashMultiset.create();
  private final ReadWriteLock rollbackLock = new ReentrantReadWriteLock(true);

  /** A cut that Tallow reported restorable at {@code reportTime}; a sampled time has no backup. */
  private record Check(
      String tenant,
      TallowCli.@Nullable BackupStatus backup,
      long cut,
      long reportTime,
      int attempt) {}

  CopyAudit(Rig rig, EventAudit events, SplittableRandom random) {
    this.rig = rig;
    this.log = rig.log();
    this.events = events;
    this.random = random;
  }

  int getPendingCount() {
    return pendingCuts.size();
  }

  void waitUntilDrained(Duration timeout) throws InterruptedException {
    long deadline = System.nanoTime() + timeout.toNanos();
    while (!pendingCuts.isEmpty() && System.nanoTime() < deadline) {
      Thread.sleep(500);
    }
  }

  /** Runs {@code action} while no restore or scan is running. */
  void runExclusively(Loops.Step action) throws IOException, InterruptedException {
    rollbackLock.writeLock().lock();
    try {
      action.run();
    } finally {
      rollbackLock.writeLock().unlock();
    }
  }

  void queueNewBackups() throws IOException, InterruptedException {
    for (String tenant : rig.tenants()) {
      long time = System.currentTimeMillis();
      for (TallowCli.BackupStatus backup : rig.cli().listBackups(tenant)) {
        if (backup.isComplete() && seenBackups.add(backup.id() + " " + backup.cut())) {
          log.increment("backups completed, " + backup.type());
          firstCuts.merge(tenant, backup.cut(), Math::min);
          addCheck(new Check(tenant, backup, backup.cut(), time, 1));
        }
      }
    }
  }

  /** Queues a random time shortly before a random tenant's recovery point. */
  void queueSampledTime() throws IOException, InterruptedException {
    String tenant = rig.drawTenant(random);
    long time = System.currentTimeMillis();
    TallowCli.TenantStatus status = rig.cli().getStatus().get(tenant);
    long firstCut = firstCuts.getOrDefault(tenant, Long.MAX_VALUE);
    if (status != null && status.restorableTo() >= firstCut) {
      long offset = random.nextBoolean() ? 0 : random.nextLong(SAMPLE_RANGE_MILLIS);
      addCheck(
          new Check(tenant, null, Math.max(firstCut, status.restorableTo() - offset), time, 1));
    }
  }

  /** Expires the oldest checked backup, once it is well before every cut still to be checked. */
  void expireCheckedBackup() throws IOException, InterruptedException {
    Check oldest = checkedBackups.peek();
    long firstPendingCut =
        pendingCuts.elementSet().stream().min(Long::compare).orElse(System.currentTimeMillis());
    if (oldest != null && oldest.cut() < firstPendingCut - 2 * SAMPLE_RANGE_MILLIS) {
      checkedBackups.remove();
      String id = Objects.requireNonNull(oldest.backup()).id();
      rig.cli().runJson("backup", "expire", id);
      log.addFault(FaultKind.BACKUP_EXPIRY, "", id).markHealed();
    }
  }

  private void addCheck(Check check) {
    pendingCuts.add(check.cut());
    queue.add(check);
  }

  void runNextCheck() throws InterruptedException {
    Check check = queue.poll();
    if (check == null) {
      return;
    }
    rollbackLock.readLock().lock();
    try {
      restoreAndCheck(check);
    } catch (IOException | UncheckedIOException e) {
      log.increment("restore checks repeated after an error");
      log.print(check + " failed: " + e.toString().lines().findFirst().orElseThrow());
      int nextAttempt = check.attempt() + 1;
      if (nextAttempt <= MAX_ATTEMPT_COUNT) {
        Thread.sleep(check.attempt() * 2000L);
        addCheck(
            new Check(
                check.tenant(), check.backup(), check.cut(), check.reportTime(), nextAttempt));
      } else {
        log.addFinding(check + " does not restore: " + e);
      }
    } finally {
      rollbackLock.readLock().unlock();
      pendingCuts.remove(check.cut());
    }
  }

  private void restoreAndCheck(Check check) throws IOException, InterruptedException {
    TallowCli.BackupStatus backup = check.backup();
    String subject = backup == null ? "sampled times" : "backups";
    String namespace;
    try {
      namespace =
          backup == null
              ? rig.cli().restoreTime(check.tenant(), check.cut())
              : rig.cli().restoreBackup(check.tenant(), backup);
    } catch (IOException e) {
      if (isLossReported(check)) {
        log.increment(subject + " refused after a reported loss");
        return;
      }
      throw e;
    }
    CheckResult result = rig.checkCopy(check.tenant(), namespace, Cut.at(check.cut()));
    log.increment(subject + " restored and checked");
    if (result.isValid()) {
      deleteNamespace(namespace);
      if (backup != null) {
        checkedBackups.add(check);
      }
    } else {
      log.addFinding("wrong restore of " + check + ": " + result);
    }
  }

  /** A backup may stop being complete only through a bit flip in its tenant or a rollback. */
  private boolean isLossReported(Check check) throws IOException, InterruptedException {
    events.pollEvents(rig.cli());
    List<TallowCli.BackupStatus> backups = rig.cli().listBackups(check.tenant());
    if (check.backup() == null) {
      return events.isGapReported(check.tenant(), check.cut(), backups);
    }
    // A full that was running in an older repository completes again, with a later cut.
    String id = check.backup().id();
    return backups.stream()
            .noneMatch(
                backup ->
                    backup.id().equals(id) && backup.cut() == check.cut() && backup.isComplete())
        && events
            .streamEvents(check.tenant())
            .anyMatch(
                event ->
                    event.type().equals("corruption")
                        || (event.type().equals("repository_loss")
                            && event.time() > check.reportTime()));
  }

  private void deleteNamespace(String namespace) {
    try (Admin admin = rig.remote().getAdmin()) {
      for (TableName table : admin.listTableNamesByNamespace(namespace)) {
        admin.disableTable(table);
        admin.deleteTable(table);
      }
      admin.deleteNamespace(namespace);
    } catch (IOException e) {
      log.print("cannot delete namespace " + namespace + ": " + e.getClass().getSimpleName());
    }
  }

  /**
   * Scans the standby at its reported sync point. A scan that meets a re-baseline is not checked.
   */
  void checkSyncPoint(String tenant) throws IOException, InterruptedException {
    rollbackLock.readLock().lock();
    try {
      long startTime = System.currentTimeMillis();
      long syncPoint = readSyncPoint(tenant);
      if (syncPoint == 0) {
        return;
      }
      CheckResult result = rig.checkCopy(tenant, tenant, Cut.atLeast(syncPoint));
      if (!result.isValid()) {
        boolean isBaselining = readSyncPoint(tenant) == 0;
        events.pollEvents(rig.cli());
        if (isBaselining
            || events
                .streamEvents(tenant)
                .anyMatch(
                    event -> event.type().startsWith("standby_") && event.time() >= startTime)) {
          log.increment("sync points whose scan met a re-baseline");
          return;
        }
        log.addFinding("wrong standby of " + tenant + ": " + result);
      }
      log.increment("sync points checked");
    } finally {
      rollbackLock.readLock().unlock();
    }
  }

  /** Returns 0 while the standby reports no sync point or is being re-baselined. */
  private long readSyncPoint(String tenant) throws IOException, InterruptedException {
    JsonNode status = rig.cli().runJson("status", tenant).path("tenants").path(0);
    return status
            .path("consumers")
            .valueStream()
            .anyMatch(
                consumer ->
                    consumer.path("name").asText().equals("standby")
                        && BASELINE_STATES.contains(consumer.path("state").asText()))
        ? 0
        : TallowCli.parseTime(status, "sync_point");
  }
}
