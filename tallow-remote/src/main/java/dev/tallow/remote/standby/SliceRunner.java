package dev.tallow.remote.standby;

import com.google.common.io.Closer;
import dev.tallow.common.config.FullSettings;
import dev.tallow.common.full.LoadTask;
import dev.tallow.common.model.CellCursors;
import dev.tallow.common.model.KeyRange;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.image.TenantImage;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** What one server has open for one epoch of a job, and the writing of its slices. Thread-safe. */
final class SliceRunner implements Closeable {
  /** Bounds the log that a share of a load merges onto the disk at once. */
  private static final int SLICES_PER_SPAN = 16;

  private final StandbyContext context;
  private final CatalogState state;
  private final JobPlan plan;
  private final StandbyReplica replica;
  private final UnindexedPuts unindexedPuts;
  private final Closer resources = Closer.create();
  private final Map<Long, StepInput> inputsByEnd = new HashMap<>();
  private final Map<TableRange, KeyRange> spansByShare = new ConcurrentHashMap<>();

  private @Nullable PinnedImage loadedImage;

  /** {@code state} has the pending job, and the session of the plan's epoch. */
  SliceRunner(StandbyContext context, CatalogState state, JobPlan plan, UnindexedPuts unindexedPuts)
      throws IOException {
    this.context = context;
    this.state = state;
    this.plan = plan;
    this.unindexedPuts = unindexedPuts;
    String secret =
        Objects.requireNonNull(state.standby().progress()).findSecret(plan.epoch()).orElseThrow();
    this.replica =
        resources.register(
            context.cluster().join(context.catalog().getTenant(), plan.epoch(), secret));
    LoggerFactory.getLogger(SliceRunner.class)
        .info(
            "running shares of a standby {} of {}",
            plan.load() == null ? "step" : "load",
            context.catalog().getTenant());
  }

  /** Whether {@code standby} has the job and the epoch that this runner serves. */
  boolean serves(StandbyState standby) {
    return standby.epoch() == plan.epoch()
        && standby.findJobId().equals(state.standby().findJobId());
  }

  /** Writes the next slice of a share, and returns the share's state after it. */
  ShareState runSlice(TableRange range, ShareState share, TableStep.RepairListener listener)
      throws IOException {
    return plan.load() == null ? applyLog(range, share, listener) : loadRows(range, share);
  }

  private ShareState applyLog(TableRange range, ShareState share, TableStep.RepairListener listener)
      throws IOException {
    List<Long> ends = plan.sliceEnds();
    int index = share.completedCount();
    StepInput input =
        openInput(index == 0 ? state.standby().watermark() : ends.get(index - 1), ends.get(index));
    StandbyState.Tombstones tombstones =
        new TableStep(replica, input, range, share.tombstones(), share.attempt(), listener)
            .applyRange(unindexedPuts);
    return share.withCompletedSlice(
        index + 1 == ends.size() ? ShareState.Status.DONE : ShareState.Status.RUNNING,
        share.nextRow(),
        tombstones);
  }

  private ShareState loadRows(TableRange range, ShareState share) throws IOException {
    long cut = state.standby().target();
    TenantImage.TableImage table = openLoadedImage(cut).getTable(range.table());
    KeyRange remaining = new KeyRange(share.nextRow(), range.rows().end());
    long sliceBytes = JobPlanner.getLoadSliceBytes(context);
    KeyRange span = spansByShare.get(range);
    if (span == null || !span.contains(remaining.start())) {
      List<KeyRange> slices = table.divide(remaining, sliceBytes, SLICES_PER_SPAN);
      span = new KeyRange(remaining.start(), slices.get(slices.size() - 1).end());
      spansByShare.put(range, span);
    }
    KeyRange rows = table.divide(remaining.intersect(span), sliceBytes, 1).get(0);
    TableWriter writer = new TableWriter(replica, table.getSchema(), share.tombstones(), cut);
    try (var unused = StepInput.reserveImageHeap()) {
      KeyRange logSpan = span;
      loadSlice(
          range,
          table,
          rows,
          keys ->
              CellCursors.map(table.readForStandby(keys, logSpan, cut), writer::trackTombstone));
    }
    if (Arrays.equals(rows.end(), span.end())) {
      table.releaseSpans(span::equals);
    }
    return share.withCompletedSlice(
        rows.equals(remaining) ? ShareState.Status.DONE : ShareState.Status.RUNNING,
        rows.end(),
        writer.getTombstones());
  }

  private void loadSlice(
      TableRange range, TenantImage.TableImage table, KeyRange rows, AgentLoads.RangeReader reader)
      throws IOException {
    AgentLoads agents = context.cluster().findAgentLoads().orElse(null);
    if (agents == null) {
      replica.loadCells(range.destination(), reader.readRange(rows));
      return;
    }
    long rangeBytes = context.settings().get().get(FullSettings.CHUNK_SIZE);
    agents.runTask(
        new LoadTask(
            UUID.randomUUID().toString(),
            agents.findRoutingKey(),
            context.catalog().getTenant(),
            plan.epoch(),
            replica.getSecret(),
            table.getSchema(),
            range.destination(),
            state.standby().target(),
            table.divide(rows, rangeBytes, Long.MAX_VALUE)),
        reader);
  }

  /** All tables of a load share one pin, manifest and index of the log. */
  private synchronized PinnedImage openLoadedImage(long cut) throws IOException {
    if (loadedImage == null) {
      Set<String> tables =
          Objects.requireNonNull(plan.load()).tables().stream()
              .map(table -> table.schema().name())
              .collect(Collectors.toSet());
      loadedImage = resources.register(new PinnedImage(context, cut, tables::contains));
    }
    loadedImage.renewPin();
    return loadedImage;
  }

  private synchronized StepInput openInput(long from, long to) throws IOException {
    StepInput input = inputsByEnd.get(to);
    if (input == null) {
      input = resources.register(new StepInput(context, state, Step.of(state, from, to)));
      inputsByEnd.put(to, input);
    }
    return input;
  }

  @Override
  public synchronized void close() throws IOException {
    resources.close();
  }
}
