package dev.tallow.tests.simulation;

import dev.tallow.core.capture.CaptureClock;
import dev.tallow.core.catalog.Backup;
import dev.tallow.core.catalog.CatalogState;
import dev.tallow.core.catalog.Chains;
import dev.tallow.core.catalog.TenantCatalog;
import dev.tallow.core.model.Cell;
import dev.tallow.core.model.FullManifest;
import dev.tallow.core.model.KeyRange;
import dev.tallow.core.model.TenantId;
import dev.tallow.core.spool.Spool;
import dev.tallow.core.spool.SpoolState;
import dev.tallow.core.store.RunFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Takes the fulls that the catalog asks for, by the contract of {@link FullManifest}. Production
 * fulls need HBase snapshots, so this stands in for them; the clock and the catalog are real.
 */
final class SimulatedFulls {
  private static final int ROWS_PER_STEP = NamespaceHistory.ROW_COUNT / 2;

  private final Simulation simulation;
  private final Scheduler scheduler;
  private final SimulatedProcess agent;
  private final Spool spool;
  private final CaptureClock clock;
  private final Map<String, Attempt> attempts = new HashMap<>();

  /** A snapshot that flushes its rows at different times. */
  private static final class Attempt {
    final List<Cell> cells = new ArrayList<>();
    final List<FullManifest.Cutoff> cutoffs = new ArrayList<>();
    String backupId;
    NamespaceHistory history;
    long logFrom;
    long uploadedTime;
    CaptureClock.Barrier barrier;
  }

  SimulatedFulls(Simulation simulation, SimulatedProcess agent, Spool spool, CaptureClock clock) {
    this.simulation = simulation;
    this.scheduler = simulation.scheduler;
    this.agent = agent;
    this.spool = spool;
    this.clock = clock;
  }

  void runOnce(String name) throws IOException {
    TenantId tenant = spool.open(name).getState().tenant();
    boolean polls =
        attempts.containsKey(name) || scheduler.drawBoolean(5 / simulation.getMaintenanceTicks());
    if (tenant == null || !simulation.isLinkUp() || !polls) {
      return;
    }
    CatalogState state = simulation.peekCatalog(tenant);
    Backup full = state.findRunningFull().orElse(null);
    Attempt attempt = attempts.get(name);
    if (full == null || full.findStored().isPresent()) {
      attempts.remove(name);
    } else if (attempt == null || !attempt.backupId.equals(full.id())) {
      startAttempt(name, full, state);
    } else if (attempt.cutoffs.size() < NamespaceHistory.ROW_COUNT || attempt.barrier == null) {
      flushRows(name, attempt);
    } else {
      finishAttempt(tenant, attempt, state);
    }
  }

  private void startAttempt(String name, Backup full, CatalogState state) throws IOException {
    SpoolState admitted = spool.open(name).admitBaseline();
    Attempt attempt = new Attempt();
    attempt.backupId = full.id();
    attempt.logFrom = clock.getResolvedTime(name).orElse(0);
    attempt.history = simulation.cluster.findNamespace(name).orElse(null);
    boolean isLong =
        name.equals("n0") && state.backups().stream().filter(Backup::isFull).count() == 2;
    attempt.uploadedTime =
        scheduler.getTime()
            + (isLong ? scheduler.scenario.longFullTicks() * scheduler.scenario.tickMillis() : 0);
    if (attempt.history != null && attempt.logFrom >= Math.max(1, admitted.sealedTo())) {
      attempts.put(name, attempt);
    }
  }

  private void flushRows(String name, Attempt attempt) throws IOException {
    for (int i = 0; i < ROWS_PER_STEP && attempt.cutoffs.size() < NamespaceHistory.ROW_COUNT; i++) {
      int row = attempt.cutoffs.size();
      Optional<SimulatedCluster.RowSnapshot> snapshot =
          simulation.cluster.snapshotRow(attempt.history, row);
      if (snapshot.isEmpty()) {
        return;
      }
      KeyRange range = new KeyRange(new byte[] {(byte) row}, new byte[] {(byte) (row + 1)});
      attempt.cells.addAll(snapshot.get().cells());
      attempt.cutoffs.add(
          new FullManifest.Cutoff(range, NamespaceHistory.FAMILY, snapshot.get().maxSequenceId()));
    }
    if (attempt.cutoffs.size() == NamespaceHistory.ROW_COUNT) {
      attempt.barrier = clock.startBarrier(name);
    }
  }

  private void finishAttempt(TenantId tenant, Attempt attempt, CatalogState state)
      throws IOException {
    long cut = attempt.barrier.poll().orElse(Long.MAX_VALUE);
    if (state.logEnd() < cut || scheduler.getTime() < attempt.uploadedTime) {
      return;
    }
    attempts.remove(tenant.name());
    boolean tableReplaced =
        state.listSegments(attempt.logFrom, cut).stream()
            .flatMap(segment -> segment.operations().stream())
            .anyMatch(timed -> timed.commitTime() > attempt.logFrom && timed.commitTime() <= cut);
    if (!tableReplaced && Chains.findReach(state, attempt.logFrom) >= cut) {
      simulation
          .drawServer()
          .ifPresent(
              server ->
                  server.process.post(0, () -> store(server, tenant, attempt, cut), () -> {}));
    }
  }

  private void store(SimulatedServer server, TenantId tenant, Attempt attempt, long cut)
      throws IOException {
    TenantCatalog catalog = server.repository.open(tenant);
    String directory = catalog.getFullDirectory(attempt.backupId);
    List<FullManifest.Chunk> chunks = new ArrayList<>();
    if (!attempt.cells.isEmpty()) {
      RunFormat.Writer writer =
          server.storage.getRunFormat(tenant).newWriter(RunFormat.Effort.FAST);
      attempt.cells.forEach(cell -> writer.append(NamespaceHistory.TABLE, cell));
      RunFormat.Encoded run = writer.finish();
      server.storage.objects().create(directory + "/" + run.object().name(), run.content());
      chunks.add(new FullManifest.Chunk(KeyRange.ALL, List.of(run.object())));
    }
    FullManifest.TableBaseline table =
        new FullManifest.TableBaseline(
            NamespaceHistory.SCHEMA,
            true,
            attempt.logFrom,
            cut,
            List.of(),
            attempt.cutoffs,
            chunks);
    FullManifest manifest =
        new FullManifest(attempt.logFrom, cut, attempt.history.getSettings(), List.of(table));
    String name = "manifest-" + agent.getSelf() + "-" + scheduler.getTime();
    server
        .storage
        .objects()
        .create(directory + "/" + name, server.storage.documents().encode(manifest));
    catalog.storeFull(attempt.backupId, new Backup.Stored(name, attempt.logFrom, cut), 0, 0);
  }
}
