package dev.tallow.source.full;

import dev.tallow.common.config.FullSettings;
import dev.tallow.common.full.FullRemote;
import dev.tallow.common.full.FullRemote.SnapshotRequest;
import dev.tallow.common.full.SnapshotSource;
import dev.tallow.common.full.TableSnapshot;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.work.Stall;
import dev.tallow.source.capture.CaptureClock;
import dev.tallow.source.spool.SpoolState;
import dev.tallow.source.spool.TenantSpool;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Answers snapshot requests on a tenant's owner. The order is what makes a full exact: keep log,
 * take {@code logFrom}, list tables, take snapshots, then take {@code cut} from a barrier. Nothing
 * is durable until the server has the snapshots, so after a crash the request is simply answered
 * again.
 */
public final class SnapshotTaker {
  /** An attempt that no server has asked for during this long is dropped with its snapshots. */
  private static final Duration ABANDON_TIMEOUT = Duration.ofMinutes(2);

  /** A request that outlasts its committed answer by this long means that the commit was lost. */
  private static final Duration STALE_REQUEST_TIMEOUT = Duration.ofSeconds(15);

  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

  /** Snapshots that fail for a shorter time are routine while regions move. */
  private static final Duration STALL_DEADLINE = Duration.ofSeconds(20);

  /** An attempt passes the gate again after this long, which may then begin a pause. */
  private static final Duration TIME_SLICE = Duration.ofSeconds(10);

  private final FullAgentContext context;
  private final Executor tableExecutor;
  private final BooleanSupplier pinnedCapReached;
  private final SnapshotGate gate;
  private final Map<String, Attempt> attempts = new ConcurrentHashMap<>();

  SnapshotTaker(
      FullAgentContext context, Executor tableExecutor, BooleanSupplier pinnedCapReached) {
    this.tableExecutor = tableExecutor;
    this.context = context;
    this.pinnedCapReached = pinnedCapReached;
    gate =
        new SnapshotGate(
            context.settings(), context.clock(), () -> context.ownership().getMembers().size());
  }

  /** Tells the server how large a queued full is. */
  public void reportSize(FullRemote.FullId full) throws IOException, InterruptedException {
    long sourceBytes = context.source().measureTenantBytes(full.tenant().name());
    context.remote().reportSize(new FullRemote.SizeReport(full, sourceBytes));
  }

  /** Takes the request as far as it can go now. Calls for one tenant must not overlap. */
  public void runOnce(SnapshotRequest request) throws IOException, InterruptedException {
    String tenant = request.full().tenant().name();
    Attempt attempt = attempts.get(tenant);
    if (attempt == null || !attempt.satisfies(request)) {
      attempts.remove(tenant);
      SpoolState spool = context.spool().open(tenant).refresh();
      if (spool.mode() != SpoolState.Mode.ACTIVE
          || spool.tenant() == null
          || !context.remote().receivesLogOf(request.full().tenant(), spool.tenant())
          || pinnedCapReached.getAsBoolean()) {
        return;
      }
      spool = context.spool().open(tenant).admitBaseline();
      attempt = new Attempt(request, Math.max(request.notBefore(), spool.sealedTo()));
      attempts.put(tenant, attempt);
    }

    if (attempt.committed) {
      return;
    }
    attempt.advancedAt = Long.MAX_VALUE;
    try {
      attempt.advance();
    } finally {
      attempt.advancedAt = context.clock().millis();
    }
  }

  /** Lists the tenants whose snapshots keep failing, each with its last failure. */
  public List<Stall> listStalls() {
    long now = context.clock().millis();
    List<Stall> stalls = new ArrayList<>();
    for (Attempt attempt : attempts.values()) {
      Stall stall = attempt.stall;
      if (stall != null
          && now - stall.since() >= STALL_DEADLINE.toMillis()
          && attempt.advancedAt > now - STALL_DEADLINE.toMillis()) {
        stalls.add(stall);
      }
    }
    return stalls;
  }

  /** Lists the tenants whose attempts have long waited for their capture, which reports why. */
  Set<String> listTenantsAwaitingCapture() {
    long deadline = context.clock().millis() - STALL_DEADLINE.toMillis();
    return attempts.values().stream()
        .filter(attempt -> attempt.captureWaitStart <= deadline)
        .map(attempt -> attempt.tenant)
        .collect(Collectors.toSet());
  }

  /** Lists the snapshots that exist, or may soon, and that no server knows of yet. */
  Set<String> listUncommittedSnapshots() {
    long deadline = context.clock().millis() - ABANDON_TIMEOUT.toMillis();
    attempts.values().removeIf(attempt -> attempt.advancedAt < deadline);
    return attempts.values().stream()
        .flatMap(attempt -> attempt.snapshotNames.stream())
        .collect(Collectors.toSet());
  }

  private record Listing(long logFrom, NamespaceSettings settings, Deque<String> pendingTables) {}

  private final class Attempt {
    private final SnapshotRequest request;
    private final String tenant;
    private final long minLogFrom;
    private final Set<String> snapshotNames = ConcurrentHashMap.newKeySet();
    private final Map<String, TableSnapshot> snapshots = new ConcurrentSkipListMap<>();
    private @Nullable Listing listing;
    private CaptureClock.@Nullable Barrier barrier;
    private boolean committed;
    private volatile long retryTime;
    private volatile @Nullable Stall stall;
    private volatile long advancedAt = Long.MAX_VALUE;
    private volatile long captureWaitStart = Long.MAX_VALUE;

    Attempt(SnapshotRequest request, long minLogFrom) {
      this.request = request;
      this.minLogFrom = minLogFrom;
      tenant = request.full().tenant().name();
    }

    boolean satisfies(SnapshotRequest other) {
      long logFrom = listing == null ? minLogFrom : listing.logFrom();
      return request.full().equals(other.full())
          && request.generation() == other.generation()
          && (committed
              ? context.clock().millis() - advancedAt < STALE_REQUEST_TIMEOUT.toMillis()
              : logFrom >= other.notBefore());
    }

    void advance() throws IOException, InterruptedException {
      if (context.clock().millis() < retryTime || barrier == null && !takeSnapshots()) {
        return;
      }
      if (barrier == null) {
        barrier = context.captureClock().startBarrier(tenant);
      }
      OptionalLong cut = barrier.poll();
      if (!recordCaptureWait(cut.isEmpty()) && listing != null) {
        TenantSpool queue = context.spool().open(tenant);
        String backupId = request.full().backupId();
        int answeredGeneration = queue.refresh().answeredGenerations().getOrDefault(backupId, -1);
        context
            .remote()
            .addSnapshots(
                new FullRemote.Snapshots(
                    request,
                    listing.logFrom(),
                    Math.max(cut.getAsLong(), listing.logFrom()),
                    listing.settings(),
                    List.copyOf(snapshots.values()),
                    answeredGeneration >= request.generation()));
        committed = true;
        snapshotNames.clear();
        queue.recordAnsweredGenerations(Map.of(backupId, request.generation()));
      }
    }

    /** Returns whether every snapshot is taken. A failure keeps the earlier tables' snapshots. */
    private boolean takeSnapshots() throws IOException, InterruptedException {
      if (listing == null && !verifyPrimaryRole()) {
        return false;
      }
      // Outside the gate, which would count the retries as snapshots and pause all other tenants.
      if (stall != null && listing != null) {
        Optional<String> offline =
            context.source().describeOfflineRegions(tenant, listing.pendingTables().element());
        if (offline.isPresent()) {
          recordFailure(offline.get(), "assign the region with the HBase shell or HBCK2");
          return false;
        }
      }
      while (listing == null || !listing.pendingTables().isEmpty()) {
        OptionalLong resolvedTime = context.captureClock().getResolvedTime(tenant);
        if (recordCaptureWait(resolvedTime.orElse(Long.MIN_VALUE) < minLogFrom)
            || !gate.tryEnter()) {
          return false;
        }
        try {
          if (listing == null) {
            listing = listTables(resolvedTime.getAsLong());
          }
          takeNextSnapshots(listing.pendingTables());
        } finally {
          gate.leave();
        }
      }
      return true;
    }

    /** Only a repository that has lost a change of primary requests a full from the other site. */
    private boolean verifyPrimaryRole() throws IOException {
      if (context.source().isSecondarySite(tenant)) {
        recordFailure(
            "the repository has lost a change of primary, and takes this site's read-only copy for the primary",
            "let the servers reach both sites' HBase; if the remote site is lost, run 'tallow standby promote %s --to source --offline'"
                .formatted(tenant));
        return false;
      }
      stall = null;
      return true;
    }

    private Listing listTables(long logFrom) throws IOException {
      SnapshotSource source = context.source();
      Collection<String> tables =
          request.tables() == null ? source.listTables(tenant) : request.tables();
      return new Listing(logFrom, source.readSettings(tenant), new ConcurrentLinkedDeque<>(tables));
    }

    /** After a failure, the failed table is the first pending one, and is tried again alone. */
    private void takeNextSnapshots(Deque<String> pendingTables)
        throws IOException, InterruptedException {
      if (stall != null) {
        takeNextSnapshot(pendingTables);
        stall = null;
        return;
      }
      long sliceEnd = context.clock().millis() + TIME_SLICE.toMillis();
      Callable<Boolean> worker =
          () -> {
            boolean hasTaken = true;
            while (hasTaken && stall == null && context.clock().millis() < sliceEnd) {
              hasTaken = takeNextSnapshot(pendingTables);
            }
            return hasTaken;
          };
      int workerCount =
          Math.min(
              pendingTables.size(), context.settings().get().get(FullSettings.TABLE_CONCURRENCY));
      IoFutures.callAll(Collections.nCopies(workerCount, worker), tableExecutor);
    }

    /** Returns false if no table is pending. */
    private boolean takeNextSnapshot(Deque<String> pendingTables)
        throws IOException, InterruptedException {
      String table = pendingTables.poll();
      if (table == null) {
        return false;
      }
      String name = context.source().newSnapshotName();
      snapshotNames.add(name);
      boolean isTaken = false;
      try {
        Optional<TableSnapshot> snapshot =
            hasFailedFor(RangeReader.LOST_BLOCK_TIMEOUT)
                ? context.source().takeSnapshotDespiteDamage(tenant, table, name)
                : context.source().takeSnapshot(tenant, table, name);
        snapshot.ifPresent(taken -> snapshots.put(table, taken));
        isTaken = true;
      } catch (IOException | RuntimeException e) {
        recordFailure(
            Objects.requireNonNullElse(e.getMessage(), e.toString()),
            "check the table and the log of the HBase master");
        throw e;
      } finally {
        if (!isTaken) {
          snapshotNames.remove(name);
          pendingTables.addFirst(table);
        }
      }
      return true;
    }

    private boolean hasFailedFor(Duration duration) {
      Stall current = stall;
      return current != null && context.clock().millis() - current.since() >= duration.toMillis();
    }

    /** Returns {@code isWaiting}. */
    private boolean recordCaptureWait(boolean isWaiting) {
      captureWaitStart =
          isWaiting ? Math.min(captureWaitStart, context.clock().millis()) : Long.MAX_VALUE;
      return isWaiting;
    }

    private void recordFailure(String cause, String nextStep) {
      long now = context.clock().millis();
      Stall previous = stall;
      stall =
          new Stall("snapshot", tenant, previous == null ? now : previous.since(), cause, nextStep);
      retryTime = now + RETRY_DELAY.toMillis();
    }
  }
}
