package dev.tallow.remote.standby;

import com.google.common.collect.Lists;
import dev.tallow.common.config.StandbySettings;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.TableSchema;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.PartialTable;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.catalog.StandbyState.Activity;
import dev.tallow.remote.catalog.StandbyState.Phase;
import dev.tallow.remote.image.TenantImage;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads an image from the repository: all tables in phase BASELINING, or a batch of one stale table
 * in phase FOLLOWING. Where there is a copy to keep, the rows go to staging tables, which replace
 * the old ones at the end. Each method returns whether more work may be ready.
 */
final class BaselineLoader {
  private static final Logger LOG = LoggerFactory.getLogger(BaselineLoader.class);

  /** A swap records its progress once for this many tables, which it replaces at once. */
  private static final int SWAP_BATCH_SIZE = 16;

  private final StandbyContext context;
  private final FencedCopy copy;
  private final JobCoordinator jobs;

  BaselineLoader(StandbyContext context, FencedCopy copy, JobCoordinator jobs) {
    this.context = context;
    this.copy = copy;
    this.jobs = jobs;
  }

  /** Starts a job that loads the recovery point, unless {@link ReloadGuard} keeps the copy. */
  boolean startBaseline(StandbyState standby) throws IOException {
    StandbyReplica replica = copy.getReplica();
    try (PinnedImage image = new PinnedImage(context, null, table -> true)) {
      if (!ReloadGuard.tryAdmitLoad(context, image.getCut())) {
        return false;
      }
      replica.requireProtection(image.getImage().getSettings());
      List<TenantImage.TableImage> images = image.getImage().getTables();
      boolean keepsCopy =
          mayHaveTables(standby)
              && images.stream()
                  .allMatch(table -> replica.canReplaceTable(table.getSchema().name()));
      if (keepsCopy) {
        copy.commitProgress(
            Phase.BASELINING,
            standby.watermark(),
            image.getCut(),
            standby.replica().withPartialTable(null));
      } else {
        copy.commitProgress(Phase.BASELINING, 0, image.getCut(), StandbyState.Replica.NONE);
        replica.recordTarget(StandbyCluster.Target.ofBaseline(image.getCut()));
        dropTablesExcept(List.of());
      }
      List<JobPlan.LoadedTable> tables =
          context.cluster().mapTables(images, source -> createDestination(source, keepsCopy));
      List<JobPlan.Share> shares = new ArrayList<>();
      for (int index = 0; index < images.size(); index++) {
        List<KeyRange> slices = images.get(index).divide(JobPlanner.getLoadSliceBytes(context));
        shares.addAll(JobPlanner.groupSlices(context, tables.get(index), slices));
      }
      startJob(shares, new JobPlan.Load(tables, image.getImage().getSettings(), KeyRange.ALL));
    }
    return true;
  }

  /** The tables of a deposed primary are no copy, but agents build one from their rows. */
  private boolean mayHaveTables(StandbyState standby) throws IOException {
    return standby.watermark() > 0 || context.cluster().findAgentLoads().isPresent();
  }

  /** Starts a job that loads the next rows of a stale table. */
  boolean startBatch(CatalogState state, String name) throws IOException {
    long cut = StandbyStatus.computeAppliedTime(state);
    StandbyState.Replica before = state.standby().replica();
    PartialTable partial =
        Optional.ofNullable(before.partialTable())
            .filter(table -> table.name().equals(name))
            .orElse(null);
    boolean keepsTable = copy.getReplica().canReplaceTable(name);
    Map<String, Long> staleTables = new TreeMap<>(before.staleTables());
    // A table that the copy lacked is only ahead of the sync point while it is loaded.
    if (!keepsTable && partial == null && before.tables().containsKey(name)) {
      staleTables.put(name, 0L);
    }
    try (PinnedImage image = new PinnedImage(context, cut, name::equals)) {
      copy.commitProgress(
          Phase.FOLLOWING, cut, cut, before.withStaleTables(staleTables).withPartialTable(partial));
      copy.getReplica().recordTarget(StandbyCluster.Target.ofCommitted(cut));
      TenantImage.TableImage source = image.getImage().findTable(name).orElse(null);
      if (source == null) {
        copy.getReplica().dropTable(name);
        Map<String, Boolean> tables = new TreeMap<>(before.tables());
        tables.remove(name);
        staleTables.remove(name);
        copy.commitProgress(
            Phase.FOLLOWING,
            cut,
            cut,
            before.withTables(tables).withStaleTables(staleTables).withPartialTable(null));
        dropStagingTables();
        return true;
      }
      JobPlan.LoadedTable table =
          partial == null
              ? createDestination(source, keepsTable)
              : new JobPlan.LoadedTable(
                  source.getSchema(), partial.destination(), source.isEnabled());
      long sliceBytes = JobPlanner.getLoadSliceBytes(context);
      long sliceCount =
          Math.max(1, context.settings().get().get(StandbySettings.LOAD_BATCH_SIZE) / sliceBytes)
              * context.ownership().getMembers().size();
      KeyRange remaining =
          new KeyRange(partial == null ? Cell.EMPTY : partial.loadedRows().end(), Cell.EMPTY);
      List<KeyRange> slices = source.divide(remaining, sliceBytes, sliceCount);
      startJob(
          JobPlanner.groupSlices(context, table, slices),
          new JobPlan.Load(
              List.of(table),
              image.getImage().getSettings(),
              new KeyRange(Cell.EMPTY, slices.get(slices.size() - 1).end())));
    }
    return true;
  }

  private JobPlan.LoadedTable createDestination(TenantImage.TableImage source, boolean staged)
      throws IOException {
    TableSchema schema = source.getSchema();
    String destination = staged ? StagingTables.formatName(schema.name()) : schema.name();
    if (staged) {
      copy.getReplica().createStagingTable(schema.withName(destination), source.getSplitKeys());
    } else {
      copy.getReplica().createTable(schema, source.getSplitKeys());
    }
    return new JobPlan.LoadedTable(schema, destination, source.isEnabled());
  }

  private void startJob(List<JobPlan.Share> shares, JobPlan.Load load) throws IOException {
    StandbyState.Progress progress =
        jobs.createJob(Activity.LOAD, new JobPlan(copy.getEpoch(), shares, List.of(), load));
    copy.commitChange(state -> state.withJob(progress));
  }

  boolean advanceJob(CatalogState state, StandbyState.Progress progress) throws IOException {
    StandbyState standby = state.standby();
    StoredJob job = StoredJob.find(context, progress.jobId()).orElse(null);
    JobPlan.Load load = job == null ? null : job.getPlan().load();
    if (job == null
        || load == null
        || (job.getPlan().epoch() != copy.getEpoch() && !hasLoadedTables(standby, load))) {
      return abandonJob(standby);
    }
    try {
      JobCoordinator.Outcome outcome = jobs.advanceJob(job, progress);
      if (outcome != JobCoordinator.Outcome.COMPLETE) {
        return outcome == JobCoordinator.Outcome.ADVANCED;
      }
    } catch (PinnedImage.UnavailableException e) {
      LOG.warn(
          "a load of the standby of {} starts again: {}",
          context.catalog().getTenant(),
          e.getMessage());
      return abandonJob(standby);
    }
    completeLoad(state, progress, job, load);
    return true;
  }

  /** A swap drops each staging table once its clone exists. */
  private boolean hasLoadedTables(StandbyState standby, JobPlan.Load load) throws IOException {
    Set<String> tables = copy.getReplica().listTables();
    return load.tables().stream()
        .allMatch(
            table ->
                tables.contains(table.destination())
                    || (standby.hasJob(Activity.SWAP) && tables.contains(table.schema().name())));
  }

  /** Forgets the loaded rows. The next epoch fences the servers that still write them. */
  boolean abandonJob(StandbyState standby) throws IOException {
    Phase phase =
        standby.phase() == Phase.FOLLOWING && !standby.hasJob(Activity.SWAP)
            ? Phase.FOLLOWING
            : Phase.NEEDS_BASELINE;
    copy.commitChange(
        current -> {
          StandbyState stopped = current.withApplierStopped(phase, current.watermark());
          return stopped.withProgress(
              stopped.watermark(), stopped.target(), stopped.replica().withPartialTable(null));
        });
    return true;
  }

  private void completeLoad(
      CatalogState state, StandbyState.Progress progress, StoredJob job, JobPlan.Load load)
      throws IOException {
    StandbyState standby = state.standby();
    long cut = standby.target();
    StandbyState.Replica before =
        standby.phase() == Phase.BASELINING ? StandbyState.Replica.NONE : standby.replica();
    Map<String, Boolean> tables = new TreeMap<>(before.tables());
    Map<String, Long> staleTables = new TreeMap<>(before.staleTables());
    PartialTable partial = null;
    if (load.loadedRows().equals(KeyRange.ALL)) {
      publishTables(standby, progress, load);
      for (JobPlan.LoadedTable table : load.tables()) {
        tables.put(table.schema().name(), table.enabled());
        staleTables.remove(table.schema().name());
      }
    } else {
      JobPlan.LoadedTable table = load.tables().get(0);
      partial =
          new PartialTable(
              table.schema().name(), table.destination(), load.loadedRows(), state.logEnd());
    }
    copy.getReplica().advanceMark(before.mark(), cut);
    copy.commitProgress(
        Phase.FOLLOWING,
        cut,
        cut,
        before
            .withTables(tables)
            .withStaleTables(staleTables)
            .withPartialTable(partial)
            .withCompletedWrites(job.mergeTombstones(before.tombstones()), cut, cut));
    if (standby.phase() == Phase.BASELINING) {
      LOG.info(
          "the standby of {} has a baseline at {}",
          context.catalog().getTenant(),
          Instant.ofEpochMilli(cut));
    }
    job.deleteRecords();
    dropStagingTables();
  }

  /** Once a swap has begun, only its completion leaves a copy, so a promotion completes it too. */
  private void publishTables(
      StandbyState standby, StandbyState.Progress progress, JobPlan.Load load) throws IOException {
    StandbyReplica replica = copy.getReplica();
    Set<String> presentTables = replica.listTables();
    Predicate<JobPlan.LoadedTable> needsSwap =
        table -> table.isStaged() && presentTables.contains(table.destination());
    for (List<JobPlan.LoadedTable> batch : Lists.partition(load.tables(), SWAP_BATCH_SIZE)) {
      if (batch.stream().anyMatch(needsSwap)) {
        recordSwap(standby, progress);
      }
      context
          .cluster()
          .mapTables(
              batch,
              table -> {
                if (needsSwap.test(table)) {
                  replica.replaceTable(table.schema(), table.destination());
                  replica.dropTable(table.destination());
                }
                replica.setTableEnabled(table.schema().name(), table.enabled());
                return table;
              });
    }
    if (standby.phase() == Phase.BASELINING && mayHaveTables(standby)) {
      recordSwap(standby, progress);
      dropTablesExcept(load.tables());
    }
    replica.applySettings(load.settings());
    replica.recordTarget(StandbyCluster.Target.ofCommitted(standby.target()));
  }

  private void recordSwap(StandbyState standby, StandbyState.Progress progress) throws IOException {
    StandbyState.Progress swap =
        new StandbyState.Progress(
            Activity.SWAP,
            progress.jobId(),
            context.clock().millis(),
            progress.totalCount(),
            progress.totalCount(),
            /* session= */ null);
    copy.commitChange(state -> state.withJob(swap));
    copy.getReplica().recordTarget(StandbyCluster.Target.ofBaseline(standby.target()));
  }

  private void dropTablesExcept(List<JobPlan.LoadedTable> keptTables) throws IOException {
    Set<String> tables = new TreeSet<>(copy.getReplica().listTables());
    keptTables.forEach(table -> tables.remove(table.schema().name()));
    context
        .cluster()
        .mapTables(
            List.copyOf(tables),
            table -> {
              copy.getReplica().dropTable(table);
              return table;
            });
  }

  private void dropStagingTables() throws IOException {
    StagingTables.dropUnused(copy.getReplica(), context.catalog().getState().standby().replica());
  }
}
