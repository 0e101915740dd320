package dev.tallow.remote.restore;

import dev.tallow.common.config.RestoreSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellCursors;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.work.Stall;
import dev.tallow.remote.branch.OverflowPromotions;
import dev.tallow.remote.image.TenantImage;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs one server's share of the restore jobs. The owner of a job moves it through its phases, and
 * the owner of a key range loads it. Every step is idempotent and counts only once it is committed,
 * so a job has the same result whichever servers are killed or paused. Thread-safe.
 */
public final class RestoreRunner {
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
  private static final int MIN_ATTEMPTS = 3;
  private static final String PARTIAL_PUBLICATION_WARNING =
      "the job failed while publishing; any table that it has published stays, because clients may have written to it, but may lack its quotas and grants, and rows if its name exceeds 222 bytes; restore each missing table with --table";

  /** Ends before the job's pin does, which is not renewed meanwhile. */
  private static final Duration RESUME_PERIOD = Restores.PIN_LEASE.dividedBy(2);

  private final RestoreContext context;
  private final RestoreStore store;
  private final Executor readExecutor;
  private final @Nullable TableCloner cloner;
  private final JobDeadlines deadlines;
  private final Map<String, OpenRestore> openJobs = new ConcurrentHashMap<>();
  private final Map<Step, Failures> failures = new ConcurrentHashMap<>();

  /** A phase of a job; while the job is loading, one of its key ranges. */
  public record Step(String id, RestoreJob.Phase phase, int rangeIndex) {}

  private record Failures(long firstTime, long lastTime, int count) {}

  @FunctionalInterface
  private interface Action {
    RestoreJob.Change run() throws IOException;
  }

  /** Restores only from the repository. */
  public RestoreRunner(RestoreContext context, Executor readExecutor) {
    this(context, readExecutor, null);
  }

  /** {@code readExecutor} reads the indexes of a log's parts. */
  public RestoreRunner(
      RestoreContext context, Executor readExecutor, @Nullable TableCloner cloner) {
    this.cloner = cloner;
    this.readExecutor = readExecutor;
    this.context = context;
    this.store = context.store();
    this.deadlines = new JobDeadlines("restore", context.clock());
  }

  public List<Stall> listStalls() {
    return deadlines.listStalls();
  }

  /** Whether this server takes part in an active job. */
  public boolean isBusy() {
    return !openJobs.isEmpty();
  }

  public List<String> listOwnedJobs() throws IOException {
    return store.getDirectory().listActive().stream().filter(context.ownership()::owns).toList();
  }

  /** Lists the next few ranges of each job, so that a large job does not queue out a small one. */
  public List<Step> listOwnedRanges() throws IOException {
    List<String> active = store.getDirectory().listActive();
    for (String id : List.copyOf(openJobs.keySet())) {
      if (!active.contains(id)) {
        closeJob(id);
      }
    }
    deadlines.retainJobs(active);
    int limit = 2 * context.settings().get().get(RestoreSettings.THREADS);
    List<Step> steps = new ArrayList<>();
    for (String id : active) {
      RestoreJob job;
      try {
        job = store.readRecentJob(id);
      } catch (IOException e) {
        // One unreadable job must not stop the others.
        deadlines.recordStep(id, "reading its state");
        deadlines.recordFailure(id, e);
        continue;
      }
      trackProgress(id, job);
      if (job.isResumable()) {
        closeJob(id);
      } else if (job.isIn(RestoreJob.Phase.LOADING)) {
        listShareOrAll(id, job).stream()
            .filter(index -> !job.loadedRanges().contains(index))
            .limit(limit)
            .forEach(index -> steps.add(new Step(id, RestoreJob.Phase.LOADING, index)));
      }
    }
    return steps;
  }

  /** A server reports the jobs that it owns, and those of which it fails to load a range. */
  private void trackProgress(String id, RestoreJob job) {
    if (job.finish() == null
        && (context.ownership().owns(id)
            || failures.keySet().stream()
                .anyMatch(step -> step.id().equals(id) && isPending(job, step)))) {
      deadlines.recordStep(
          id,
          "%s, with %d of %d key ranges loaded"
              .formatted(
                  job.phase().name().toLowerCase(Locale.ROOT),
                  job.loadedRanges().size(),
                  job.rangeCount()));
    } else {
      deadlines.removeJob(id);
    }
  }

  /** Without a readable layout, the load of any range reports the failure to the job. */
  private List<Integer> listShareOrAll(String id, RestoreJob job) {
    try {
      return listShare(id, openJob(id).getLayout());
    } catch (IOException e) {
      return IntStream.range(0, job.rangeCount()).boxed().toList();
    }
  }

  private List<Integer> listShare(String id, RestoreLayout layout) {
    List<String> members = context.ownership().getMembers();
    int memberIndex = members.indexOf(context.ownership().getSelf());
    // A slow server is no member, and the others have all ranges.
    return memberIndex < 0
        ? List.of()
        : layout.listShare(
            Math.floorMod((long) memberIndex + id.hashCode(), members.size()), members.size());
  }

  /** Runs the job's phases until it waits for its key ranges or for a retry, or has ended. */
  public void advanceJob(String id) throws IOException {
    RestoreJob job = store.readJob(id);
    while (job.finish() == null) {
      OpenRestore restore = openJob(id);
      restore.maybeRenewPin();
      Step step = new Step(id, job.phase(), 0);
      job =
          switch (job.phase()) {
            case PREPARING -> runStep(step, () -> prepare(restore));
            case LOADING -> job;
            case SEALING -> runStep(step, () -> seal(restore));
            case PUBLISHING -> runStep(step, () -> publish(restore));
          };
      if (job.isIn(step.phase())) {
        return;
      }
    }
    if (job.isResumable()) {
      long now = context.clock().millis();
      job =
          store.commit(
              id,
              current ->
                  current.isResumableAt(now)
                      ? Optional.empty()
                      : Optional.of(new RestoreJob.Resolve(false)));
    }
    if (job.finish() != null && !job.isResumable()) {
      cleanUp(openJob(id));
    }
  }

  public void loadRange(Step step) throws IOException {
    if (isPending(store.readJob(step.id()), step)) {
      OpenRestore restore = openJob(step.id());
      RestoreJob job = runStep(step, () -> loadCells(restore, step.rangeIndex()));
      if (job.isIn(RestoreJob.Phase.LOADING) && !isPending(job, step)) {
        restore.releaseLoadedSpans(step.rangeIndex(), job.loadedRanges());
      }
    }
  }

  private static boolean isPending(RestoreJob job, Step step) {
    return job.isIn(step.phase())
        && (step.phase() != RestoreJob.Phase.LOADING
            || !job.loadedRanges().contains(step.rangeIndex()));
  }

  private RestoreJob runStep(Step step, Action action) throws IOException {
    Failures earlier = failures.get(step);
    if (earlier != null
        && context.clock().millis() - earlier.lastTime() < RETRY_INTERVAL.toMillis()) {
      return store.readJob(step.id());
    }
    RestoreJob.Change change;
    try {
      change = action.run();
    } catch (IOException e) {
      // An interrupt means that this server stops; another one continues the job.
      if (Thread.currentThread().isInterrupted()
          || !(e instanceof CorruptObjectException || countFailure(step, e))) {
        throw e;
      }
      return failJob(step, e);
    } catch (RefusedException e) {
      return failJob(step, e);
    } catch (RuntimeException e) {
      if (!countFailure(step, e)) {
        throw e;
      }
      return failJob(step, e);
    }
    return store.commitChange(step.id(), change);
  }

  /** Returns whether the step has now failed for longer than the retry timeout. */
  private boolean countFailure(Step step, Exception failure) {
    deadlines.recordFailure(step.id(), failure);
    long now = context.clock().millis();
    Failures total =
        failures.merge(
            step,
            new Failures(now, now, 1),
            (earlier, latest) -> new Failures(earlier.firstTime(), now, earlier.count() + 1));
    Duration timeout = context.settings().get().get(RestoreSettings.RETRY_TIMEOUT);
    return total.count() >= MIN_ATTEMPTS && now - total.firstTime() >= timeout.toMillis();
  }

  /** A failure counts only if no other server has completed the step meanwhile. */
  private RestoreJob failJob(Step step, Exception cause) throws IOException {
    long now = context.clock().millis();
    boolean resumable =
        !(cause instanceof CorruptObjectException || cause instanceof RefusedException)
            && step.phase() != RestoreJob.Phase.PUBLISHING
            && !store.readJob(step.id()).loadedRanges().isEmpty();
    String hint =
        "the staging tables stay for %d hours; run 'tallow restores resume %s' to continue, or 'tallow restores cancel %2$s' to delete them"
            .formatted(RESUME_PERIOD.toHours(), step.id());
    List<String> warnings =
        step.phase() == RestoreJob.Phase.PUBLISHING
            ? List.of(PARTIAL_PUBLICATION_WARNING)
            : List.of();
    RestoreJob.Change failure =
        new RestoreJob.Finish(
            step.phase(),
            RestoreStatus.State.FAILED,
            now,
            resumable ? List.of(hint) : warnings,
            Objects.requireNonNullElse(cause.getMessage(), cause.toString()),
            resumable ? Long.valueOf(now + RESUME_PERIOD.toMillis()) : null);
    return store.commit(
        step.id(), job -> isPending(job, step) ? Optional.of(failure) : Optional.empty());
  }

  private RestoreJob.Change prepare(OpenRestore restore) throws IOException {
    Settings settings = context.settings().get();
    RestoreSpec spec = restore.getSpec();
    List<TablePath> paths =
        cloner == null || store.hasLayout(spec.id())
            ? List.of()
            : cloner.cloneTables(spec, restore.listTables());
    store.createLayout(
        spec.id(),
        RestoreLayout.divide(
            restore.listTables(),
            paths,
            spec.request().rows(),
            settings.get(RestoreSettings.RANGE_SIZE),
            settings.get(RestoreSettings.THREADS) * context.ownership().getMembers().size()));
    RestoreLayout layout = restore.getLayout();
    // An older copy of the repository revives jobs that have published their tables.
    restore
        .getTarget()
        .checkTarget(
            spec.request().toNamespace(),
            spec.tables().stream().map(RestoreSpec.Table::target).toList(),
            layout.splitKeys().stream().mapToInt(keys -> keys.size() + 1).sum());
    restore.getTarget().prepare(spec, restore.listTables(), layout);
    return new RestoreJob.Prepare(layout.ranges().size(), layout.paths());
  }

  private RestoreJob.Change loadCells(OpenRestore restore, int index) throws IOException {
    RestoreSpec spec = restore.getSpec();
    RestoreLayout layout = restore.getLayout();
    RestoreLayout.Range range = layout.ranges().get(index);
    KeyRange span = layout.getSpan(range, listShare(spec.id(), layout));
    TenantImage.TableImage table = restore.getTable(range.tableIndex());
    try (var unused = RangeHeap.reserveHeap(spec.request().site(), table, range.rows())) {
      CellCursor cells =
          CellCursors.map(
              table.read(range.rows(), span, spec.cut()), RestoredTtls.of(spec)::convertCell);
      RestoreTarget.Totals totals = restore.getTarget().load(spec, range.tableIndex(), cells);
      return new RestoreJob.LoadRange(index, totals.rowCount(), totals.rawBytes());
    }
  }

  private RestoreJob.Change seal(OpenRestore restore) throws IOException {
    restore.getTarget().seal(restore.getSpec(), restore.listTables());
    return new RestoreJob.Seal();
  }

  /** The namespace may have been given to another tenant since the job was submitted. */
  private void requireOwnNamespace(RestoreSpec spec, RestoreTarget target) throws IOException {
    RestoreRequest request = spec.request().withCut(spec.tenant(), spec.cut());
    try {
      new Restores(context).requireOwnNamespace(request);
      // The repository lacks a new tenant until an agent has shipped its log.
      if (spec.createsNamespace()
          && request.site() == RestoreRequest.Site.SOURCE
          && !request.allowOtherTenant()
          && target.checkTarget(request.toNamespace(), List.of(), 0)) {
        throw new RefusedException(
            "namespace %s was created while the job ran, and its users could read the tables of %s; choose another namespace, or pass --allow-other-tenant"
                .formatted(request.toNamespace(), spec.tenant()));
      }
    } catch (RefusedException e) {
      if (!target.hasCreatedNamespace(spec) && !hasConcurrentCreator(spec)) {
        throw e;
      }
    }
  }

  /**
   * Whether another job of the tenant, such as for another table, has published in the namespace
   * while this one ran.
   */
  private boolean hasConcurrentCreator(RestoreSpec spec) throws IOException {
    for (RestoreSpec other :
        store
            .getDirectory()
            .listRecentSpecs(
                candidate ->
                    candidate.tenant().equals(spec.tenant())
                        && !candidate.id().equals(spec.id())
                        && candidate.createsNamespace()
                        && !candidate.request().allowOtherTenant()
                        && candidate.request().site() == spec.request().site()
                        && candidate
                            .request()
                            .toNamespace()
                            .equals(spec.request().toNamespace()))) {
      // A job creates the namespace before it completes, and deletes its staging namespace after.
      boolean isCreator = context.getTarget(other.request()).hasCreatedNamespace(other);
      RestoreJob.Finish finish = store.readJob(other.id()).finish();
      if (isCreator
          || (finish != null
              && finish.state() == RestoreStatus.State.COMPLETE
              && finish.time() >= spec.started())) {
        return true;
      }
    }
    return false;
  }

  private RestoreJob.Change publish(OpenRestore restore) throws IOException {
    requireOwnNamespace(restore.getSpec(), restore.getTarget());
    NamespaceSettings settings = restore.getImage().getSettings();
    List<String> warnings = new ArrayList<>();
    if (settings.permissions().length > 0) {
      RestoreTarget.Grants grants =
          restore
              .getTarget()
              .removeRevokedGrants(
                  settings.permissions(),
                  LaterGrants.readGrants(
                      context.storage(), restore.getCatalog(), restore.getSpec()));
      settings =
          new NamespaceSettings(settings.properties(), settings.quotas(), grants.permissions());
      warnings.addAll(grants.warnings());
    }
    warnings.addAll(restore.getTarget().publish(restore.getSpec(), restore.listTables(), settings));
    return new RestoreJob.Finish(
        RestoreJob.Phase.PUBLISHING,
        RestoreStatus.State.COMPLETE,
        context.clock().millis(),
        warnings,
        null,
        null);
  }

  /** While the repository is full, the job stays active, so that its pin is removed later. */
  private void cleanUp(OpenRestore restore) throws IOException {
    RestoreSpec spec = restore.getSpec();
    try {
      restore.getCatalog().unpin(spec.id());
    } catch (IOException e) {
      OverflowPromotions.requireLackOfSpace(e);
      restore.deleteStaging(cloner);
      return;
    }
    restore.deleteStaging(cloner);
    store.retire(spec);
    closeJob(spec.id());
  }

  private OpenRestore openJob(String id) throws IOException {
    OpenRestore restore = openJobs.get(id);
    if (restore != null) {
      return restore;
    }
    RestoreSpec spec =
        store
            .getDirectory()
            .findSpec(id)
            .orElseThrow(() -> new FileNotFoundException("restore " + id + " has no spec"));
    return openJobs.computeIfAbsent(id, key -> new OpenRestore(context, spec, readExecutor));
  }

  private void closeJob(String id) throws IOException {
    failures.keySet().removeIf(step -> step.id().equals(id));
    OpenRestore restore = openJobs.remove(id);
    if (restore != null) {
      restore.close();
    }
  }
}
