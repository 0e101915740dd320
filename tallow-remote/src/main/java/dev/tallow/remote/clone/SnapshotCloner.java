package dev.tallow.remote.clone;

import dev.tallow.common.config.RestoreSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.work.Failures;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.NetSegments;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.image.LogRange;
import dev.tallow.remote.image.TenantImage;
import dev.tallow.remote.restore.RestoreRequest;
import dev.tallow.remote.restore.RestoreSpec;
import dev.tallow.remote.restore.Restores;
import dev.tallow.remote.restore.TableCloner;
import dev.tallow.remote.restore.TablePath;
import dev.tallow.remote.standby.LogReplay;
import dev.tallow.remote.standby.StandbyContext;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.LoggerFactory;

/**
 * Builds a table by cloning a {@link StandbySnapshot} and applying the later log, wherever that is
 * known to equal a restore from the repository. Any failure leaves the table to the repository.
 *
 * @param contexts must not share threads with the appliers
 */
public record SnapshotCloner(
    SnapshotCluster snapshots,
    CloneCluster clones,
    Supplier<Settings> settings,
    Function<TenantId, StandbyContext> contexts)
    implements TableCloner {
  /** What the tables of one call of {@link #cloneTables} share. */
  private record Attempt(
      RestoreSpec spec,
      StandbyContext context,
      CatalogState state,
      CloneCluster.Staging staging,
      List<StandbySnapshot> records) {}

  @Override
  public List<TablePath> cloneTables(
      RestoreSpec spec, List<? extends TenantImage.TableImage> tables) throws IOException {
    try {
      requireSupportedRequest(spec.request());
      List<StandbySnapshot> records = listEarlierSnapshots(spec);
      if (records.isEmpty()) {
        throw refuseWithoutSnapshot();
      }
      StandbyContext context = contexts.apply(spec.tenant());
      try (CloneCluster.Staging staging = clones.createStaging(spec)) {
        // Renews the job's pin, which whichever server ends the job releases.
        CatalogState state = context.catalog().pin(spec.id(), Restores.PIN_LEASE);
        Attempt attempt = new Attempt(spec, context, state, staging, records);
        return IoFutures.mapAll(
            IntStream.range(0, tables.size()).boxed().toList(),
            index -> tryCloneTable(attempt, index, tables.get(index)));
      }
    } catch (IOException | RuntimeException e) {
      String reason = describeFailure(spec, e);
      return spec.tables().stream()
          .map(table -> TablePath.ofRepository(table.target(), reason))
          .toList();
    }
  }

  private void requireSupportedRequest(RestoreRequest request) {
    if (request.fromRepository() || request.targetsDrill()) {
      throw new RefusedException("the request asks for the repository");
    } else if (request.site() != RestoreRequest.Site.REMOTE) {
      throw new RefusedException("the target is not the remote site");
    } else if (request.rows().start().length > 0 || request.rows().end().length > 0) {
      throw new RefusedException("the request has a row range");
    } else if (request.allowSuspect()) {
      throw new RefusedException("the request allows a suspect cut");
    } else if (!settings.get().get(RestoreSettings.CLONES)) {
      throw new RefusedException(RestoreSettings.CLONES.key() + " is false");
    } else if (!settings.get().get(RestoreSettings.SNAPSHOTS)) {
      throw new RefusedException(RestoreSettings.SNAPSHOTS.key() + " is false");
    }
  }

  private List<StandbySnapshot> listEarlierSnapshots(RestoreSpec spec) throws IOException {
    String prefix = StandbySnapshot.formatPrefix(spec.tenant());
    if (snapshots.listSnapshotNames().stream().noneMatch(name -> name.startsWith(prefix))) {
      return List.of();
    }
    return snapshots.listRecords(spec.tenant()).stream()
        .filter(snapshot -> snapshot.getEarliestCut() <= spec.cut())
        .filter(
            snapshot -> spec.tables().stream().anyMatch(t -> t.source().equals(snapshot.table())))
        .toList();
  }

  private static RefusedException refuseWithoutSnapshot() {
    return new RefusedException(
        "the standby has no snapshot of the table from before the cut; a table gets none if it is below %s, or has TTLs, KEEP_DELETED_CELLS, NEW_VERSION_BEHAVIOR or MOB"
            .formatted(RestoreSettings.SNAPSHOT_THRESHOLD.key()));
  }

  private TablePath tryCloneTable(Attempt attempt, int index, TenantImage.TableImage table)
      throws IOException {
    String target = attempt.spec().tables().get(index).target();
    try {
      cloneTable(attempt, index, table);
      return TablePath.ofClone(target);
    } catch (IOException | RuntimeException e) {
      return TablePath.ofRepository(target, describeFailure(attempt.spec(), e));
    }
  }

  /** Throws if this server stops, so that another one tries again. */
  private static String describeFailure(RestoreSpec spec, Exception failure) throws IOException {
    if (Thread.currentThread().isInterrupted()) {
      throw new InterruptedIOException("interrupted while cloning for restore " + spec.id());
    }
    if (failure instanceof RefusedException) {
      return String.valueOf(failure.getMessage());
    }
    LoggerFactory.getLogger(SnapshotCloner.class)
        .warn("restore {} cannot clone a snapshot of the standby", spec.id(), failure);
    return "the clone failed: " + Failures.describeFailure(failure);
  }

  private void cloneTable(Attempt attempt, int index, TenantImage.TableImage definition)
      throws IOException {
    RestoreSpec spec = attempt.spec();
    String table = spec.tables().get(index).source();
    StandbySnapshot snapshot =
        attempt.records().stream()
            .filter(candidate -> candidate.table().equals(table))
            .max(Comparator.comparingLong(StandbySnapshot::from))
            .orElseThrow(SnapshotCloner::refuseWithoutSnapshot);
    requireContinuedCopy(snapshot, attempt.state());
    requireReplayableLog(attempt, snapshot);
    Optional<SnapshotCluster.Obstacle> obstacle = snapshots.findObstacle(snapshot.name());
    if (obstacle.isPresent()) {
      throw new RefusedException(obstacle.get().reason());
    }
    attempt.staging().cloneSnapshot(index, snapshot, definition.getSplitKeys().size() + 1);
    StandbyState.Tombstones tombstones =
        new LogReplay(attempt.context(), attempt.state(), attempt.staging().getReplica(), table)
            .applyLog(snapshot.from(), snapshot.to(), spec.cut(), snapshot.tombstones());
    requireContinuedCopy(snapshot, attempt.context().catalog().refresh());
    attempt.staging().sealTable(index, definition, tombstones.maxStaleTimestamp());
  }

  private static void requireContinuedCopy(StandbySnapshot snapshot, CatalogState state) {
    if (!snapshot.isContinuedBy(state)) {
      throw new RefusedException(
          "the standby table was reloaded, dropped, promoted or disproved since its snapshot");
    }
  }

  private static void requireReplayableLog(Attempt attempt, StandbySnapshot snapshot)
      throws IOException {
    CatalogState state = attempt.state();
    StandbyContext context = attempt.context();
    long cut = attempt.spec().cut();
    if (Chains.findContiguousEnd(state, snapshot.from()) < cut
        || !NetSegments.listNet(state, snapshot.from(), cut).isEmpty()) {
      throw new RefusedException("the repository lacks part of the log after the snapshot");
    }
    if (!LogReplay.listOperations(state, snapshot.table(), snapshot.from(), cut).stream()
        .allMatch(Operation.PurgeTombstones.class::isInstance)) {
      throw new RefusedException(
          "the table was altered, disabled or truncated between the snapshot and the cut");
    }
    AtomicBoolean hasTags = new AtomicBoolean();
    try (LogRange log =
        new LogRange(
            context.storage(),
            context.catalog(),
            state,
            snapshot.from(),
            cut,
            context.readExecutor())) {
      log.visitCells(
          snapshot.table(),
          KeyRange.ALL,
          context.readExecutor(),
          cell -> {
            if (cell.tags().length > 0) {
              hasTags.set(true);
            }
          });
    }
    if (hasTags.get()) {
      throw new RefusedException("the log after the snapshot has cells with TTLs or other tags");
    }
  }

  @Override
  public void deleteStaging(RestoreSpec spec) throws IOException {
    if (spec.request().site() == RestoreRequest.Site.REMOTE) {
      clones.deleteStaging(spec.id());
    }
  }
}
