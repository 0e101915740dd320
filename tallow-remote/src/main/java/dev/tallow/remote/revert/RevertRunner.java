package dev.tallow.remote.revert;

import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.RestoreSettings;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.work.Failures;
import dev.tallow.common.work.Stall;
import dev.tallow.remote.catalog.PinLease;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.restore.JobDeadlines;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Runs the reverts that this server owns. A row's writes are planned from its current content, so
 * repeating a batch after a crash, or on two servers at once, changes nothing more. Thread-safe.
 */
public final class RevertRunner {
  private final RevertContext context;
  private final RevertStore store;
  private final LogWait logWait;
  private final JobDeadlines deadlines;
  private final LargeRowQueue largeRows;
  private final Map<String, Long> firstFailureTimes = new ConcurrentHashMap<>();
  private final Map<String, BatchLimit> batchLimits = new ConcurrentHashMap<>();

  /** {@code sealRequester} asks the source to ship a tenant's newest log early. */
  public RevertRunner(RevertContext context, Consumer<String> sealRequester) {
    this.context = context;
    this.store = context.store();
    this.logWait = new LogWait(context, sealRequester);
    this.deadlines = new JobDeadlines("revert", context.clock());
    this.largeRows = new LargeRowQueue(context.clock());
  }

  public List<Stall> listStalls() {
    return deadlines.listStalls();
  }

  public List<String> listOwnedJobs() throws IOException {
    List<String> ids =
        store.getDirectory().listActive().stream().filter(context.ownership()::owns).toList();
    deadlines.retainJobs(ids);
    largeRows.retainJobs(ids);
    firstFailureTimes.keySet().retainAll(ids);
    batchLimits.keySet().retainAll(ids);
    return ids;
  }

  /** Takes the job as far as it can go now, and returns whether it has ended. */
  public boolean advanceJob(String id) throws IOException {
    RevertSpec spec = store.getDirectory().findSpec(id).orElse(null);
    if (spec == null || !listOwnedJobs().contains(id)) {
      return true;
    }
    if (context.catalog().isErased(spec.tenant())) {
      store.getDirectory().retireJob(id, spec);
      return true;
    }
    TenantCatalog catalog = context.catalog().open(spec.tenant());
    PinLease pin = new PinLease(catalog, "revert-" + id, context.clock());
    RevertJob job = store.readJob(spec);
    if (job.state() == RevertJob.State.RUNNING) {
      deadlines.recordStep(id, describeStep(spec, job));
      try {
        // Log that is overdue counts as a failed attempt.
        if (logWait.hasLog(spec, catalog.refresh(), Math.max(spec.to(), spec.started()))) {
          BatchLimit batchLimit = batchLimits.computeIfAbsent(id, key -> new BatchLimit());
          new RevertAttempt(logWait, spec, job, pin, deadlines, batchLimit, largeRows).runJob();
        }
      } catch (LargeRowQueue.NotAdmittedException e) {
        deadlines.recordStep(id, Failures.describeFailure(e));
        return false;
      } catch (IOException | RuntimeException e) {
        largeRows.removeJob(id);
        if (!maybeFailJob(spec, e)) {
          throw e;
        }
      }
      job = store.readJob(spec);
    }
    largeRows.removeJob(id);
    if (job.state() == RevertJob.State.RUNNING) {
      return false;
    }
    if (job.writing()) {
      long now = context.clock().millis();
      store.commitIf(
          spec,
          current -> current.state() == RevertJob.State.CANCELLED,
          current -> current.withState(RevertJob.State.CANCELLED, now, null).withWriting(false));
    }
    pin.close();
    if (spec.mode() == RevertSpec.Mode.APPLY) {
      catalog.recordEvent(
          Event.of(
              job.time(),
              Event.Type.REVERT_ENDED,
              spec.tenant().name(),
              describeResult(spec, job)));
    }
    store.getDirectory().retireJob(id, spec);
    deadlines.removeJob(id);
    // An operator may have resumed the job just before it was retired.
    if (store.readJob(spec).state() == RevertJob.State.RUNNING) {
      store.getDirectory().activateJob(id, spec);
    }
    return true;
  }

  static String describeStep(RevertSpec spec, RevertJob job) {
    return "the batch of table %s:%s that began at %s"
        .formatted(
            spec.tenant().name(),
            spec.table(),
            Instant.ofEpochMilli(Math.max(spec.started(), job.time())));
  }

  /** Ends the job if {@code failure} is permanent or has lasted for the retry timeout. */
  private boolean maybeFailJob(RevertSpec spec, Exception failure) throws IOException {
    if (Thread.currentThread().isInterrupted()) {
      return false;
    }
    deadlines.recordFailure(spec.id(), failure);
    long now = context.clock().millis();
    RevertJob job = store.readJob(spec);
    long firstFailureTime =
        firstFailureTimes.merge(
            spec.id(), now, (first, latest) -> first < job.time() ? latest : first);
    boolean isPermanent =
        failure instanceof RefusedException
            || failure instanceof ConfigException
            || failure instanceof CorruptObjectException;
    if (!isPermanent
        && now - firstFailureTime
            < context.settings().get().get(RestoreSettings.RETRY_TIMEOUT).toMillis()) {
      return false;
    }
    store.commitIf(
        spec,
        current -> current.continues(job),
        current ->
            current.withState(RevertJob.State.FAILED, now, Failures.describeFailure(failure)));
    return true;
  }

  private static String describeResult(RevertSpec spec, RevertJob job) {
    RevertTotals totals = job.totals();
    return "revert %s of table %s over (%s, %s] is %s: %d rows changed, %d cells restored, %d deleted, %d conflicts"
        .formatted(
            spec.id(),
            spec.table(),
            Instant.ofEpochMilli(spec.from()),
            Instant.ofEpochMilli(spec.to()),
            job.state().name().toLowerCase(Locale.ROOT),
            totals.rowCount(),
            totals.restoredCellCount(),
            totals.deletedCellCount(),
            totals.conflictCount());
  }
}
