package dev.tallow.tests.simulation;

import dev.tallow.common.format.LogFrame;
import dev.tallow.common.group.GroupLogs;
import dev.tallow.common.group.SegmentCatalog;
import dev.tallow.common.group.TailReader;
import dev.tallow.common.group.TestFrames;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.Segment;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Storage;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/** The invariants of {@link GroupLogSimulation}, with an access to the store that has no faults. */
final class GroupChecks {
  /** A fold interval, three failed folds, and two passes of the collector. */
  private static final int MAX_PACK_TICKS = GroupServer.FOLD_TICKS + 12;

  private static final int MAX_AGE_TICKS = 6;

  private final GroupLogSimulation simulation;
  private final Scheduler scheduler;
  private final Set<String> checkedSegments = new HashSet<>();
  Storage storage;
  SegmentCatalog catalog;
  private TailReader reader;

  GroupChecks(GroupLogSimulation simulation) {
    this.simulation = simulation;
    this.scheduler = simulation.scheduler;
    reopenStore();
  }

  void reopenStore() {
    storage = Storages.open(simulation.disk, simulation.getClock());
    catalog = new SegmentCatalog(storage);
    reader =
        new TailReader(
            new GroupLogs(
                storage,
                simulation.disk,
                new MemoryObjectStore(),
                simulation.keys,
                new Random(0),
                simulation.getClock()),
            catalog);
  }

  void checkAll() throws IOException {
    for (GroupTenant tenant : simulation.tenants) {
      try {
        if (!tenant.erased) {
          checkRead(tenant, reader);
          checkCatalog(tenant, catalog.refreshState(tenant.id));
          checkAge(tenant);
        }
      } catch (CorruptObjectException e) {
        // A commit from before a swap makes a log unreadable until a server has superseded it.
        if (!simulation.swap.isDone() || simulation.hasRecovered()) {
          throw e;
        }
      }
    }
    checkPacks();
  }

  /** A reader finds every confirmed frame, in the catalog or after it, and nothing else. */
  void checkRead(GroupTenant tenant, TailReader source) throws IOException {
    long confirmedTo = tenant.confirmedTo;
    boolean hadRecovered = simulation.hasRecovered();
    TailReader.UnfoldedLog log = source.readUnfoldedLog(tenant.id, Long.MAX_VALUE);
    requireWrites(tenant, log.from(), log.to(), TestFrames.readCells(log.frames()));
    checkSuffix(tenant, source, log);
    long end = source.readLogEnd(tenant.id);
    boolean mayLackLog = simulation.swap.isDone() && (!hadRecovered || isStalled(tenant));
    require(
        mayLackLog || (end >= confirmedTo && (tenant.damaged || log.to() >= confirmedTo)),
        "ConfirmedLogIsReadable",
        "%s was confirmed to %d, and a reader finds frames to %d and the end %d",
        tenant.id,
        confirmedTo,
        log.to(),
        end);
    scheduler.count(log.frames().isEmpty() ? "read without frames" : "read with frames");
  }

  /** A reader of the later half of {@code whole} finds exactly its writes too. */
  private void checkSuffix(GroupTenant tenant, TailReader source, TailReader.UnfoldedLog whole)
      throws IOException {
    long time = (whole.from() + whole.to()) / 2;
    TailReader.UnfoldedLog suffix = source.readUnfoldedLog(tenant.id, time, Long.MAX_VALUE);
    long from = Math.max(time, suffix.from());
    if (from < suffix.to()) {
      List<Cell> cells = new ArrayList<>(TestFrames.readCells(suffix.frames()));
      cells.removeIf(cell -> cell.commitTime() <= from);
      requireWrites(tenant, from, suffix.to(), cells);
      scheduler.count(suffix.frames().size() < whole.frames().size() ? "suffix read" : "tail read");
    }
  }

  private static boolean isStalled(GroupTenant tenant) {
    return tenant.dropped || tenant.unfoldable;
  }

  private void checkCatalog(GroupTenant tenant, SegmentCatalog.State state) throws IOException {
    for (Segment segment : state.segments()) {
      if (segment.gap() != null) {
        checkGap(tenant, segment);
      } else if (checkedSegments.add(tenant.id + " " + segment)) {
        requireWrites(tenant, segment.from(), segment.to(), readCells(tenant, segment));
      }
    }
    for (LogFrame frame : simulation.swap.isDone() ? List.<LogFrame>of() : tenant.confirmedFrames) {
      long term = state.termEnds().stream().filter(end -> end < frame.getTo()).count();
      require(
          term == frame.getTerm(),
          "DecisionsFollowFrames",
          "%s of %s was confirmed, and the terms end at %s",
          frame,
          tenant.id,
          state.termEnds());
    }
  }

  /**
   * A commit that lands after a swap is valid if the copy ends at its parent, although its parts
   * are in the replaced store. The production catalog reports those; {@link SegmentCatalog} does
   * not. The parts in the replaced store must still have the segment's exact writes.
   */
  private List<Cell> readCells(GroupTenant tenant, Segment segment) throws IOException {
    if (!isLateFold(tenant, segment)) {
      return catalog.readCells(tenant.id, segment);
    }
    scheduler.count("late fold");
    Storage replaced = Storages.open(simulation.swap.getReplacedStore(), simulation.getClock());
    return new SegmentCatalog(replaced).readCells(tenant.id, segment);
  }

  private boolean isLateFold(GroupTenant tenant, Segment segment) {
    return segment.parts().stream()
        .map(part -> "tenants/" + tenant.id + "/" + part.name())
        .anyMatch(
            name ->
                !simulation.disk.contains(name)
                    && simulation.swap.getReplacedStore().contains(name));
  }

  private void checkGap(GroupTenant tenant, Segment gap) {
    Gap.Cause cause = gap.gap().cause();
    scheduler.count("gap " + cause);
    if (simulation.swap.isDone()) {
      return;
    }
    if (cause == Gap.Cause.OPERATOR) {
      require(
          tenant.confirmedFrames.stream()
              .noneMatch(frame -> frame.getFrom() < gap.to() && frame.getTo() > gap.from()),
          "DecisionsFollowFrames",
          "%s of %s covers a confirmed frame",
          gap,
          tenant.id);
    } else {
      require(
          cause == Gap.Cause.CORRUPTION && tenant.damaged,
          "GapsNeedDamage",
          "%s has %s, and no damaged frame",
          tenant.id,
          gap);
    }
  }

  private void requireWrites(GroupTenant tenant, long from, long to, List<Cell> cells) {
    List<String> expected =
        tenant.writeTimes.subSet(from, false, to, true).stream()
            .map(time -> tenant.id + " " + time)
            .toList();
    List<String> actual =
        cells.stream()
            .map(cell -> new String(cell.value(), StandardCharsets.UTF_8) + " " + cell.commitTime())
            .toList();
    require(
        actual.equals(expected),
        "LogIsExact",
        "(%d, %d] has %s instead of %s",
        from,
        to,
        actual,
        expected);
  }

  private void checkAge(GroupTenant tenant) throws IOException {
    if (simulation.hasRecovered() && !isStalled(tenant)) {
      long age = scheduler.getTime() - reader.readLogEnd(tenant.id);
      require(
          age <= MAX_AGE_TICKS * scheduler.scenario.tickMillis(),
          "LogIsFresh",
          "the log of %s is %d ms old",
          tenant.id,
          age);
      scheduler.count("fresh log");
    }
  }

  /**
   * No tenant, also an erased or an unfoldable one, keeps a shared pack, or a dead server's log.
   */
  private void checkPacks() {
    if (!simulation.hasRecovered()) {
      return;
    }
    for (ObjectStore.Entry log : simulation.disk.list(GroupLogSimulation.PACKS)) {
      List<ObjectStore.Entry> objects =
          simulation.disk.list(GroupLogSimulation.PACKS + "/" + log.name());
      for (ObjectStore.Entry pack : objects) {
        long age = scheduler.getTime() - pack.modifiedTime();
        require(
            !pack.name().contains("shared-")
                || age <= MAX_PACK_TICKS * scheduler.scenario.tickMillis(),
            "PacksAreDeleted",
            "%s/%s is %d ms old",
            log.name(),
            pack.name(),
            age);
      }
      boolean hasRelocation = objects.stream().anyMatch(o -> o.name().startsWith("relocated-"));
      if (hasRelocation) {
        scheduler.count("relocated pack");
      }
      require(
          simulation.tenants.stream().anyMatch(tenant -> tenant.unfoldable)
              || (simulation.hasLiveWriter(log.name()) && !hasRelocation),
          "PacksAreDeleted",
          "the log %s still has %s",
          log.name(),
          objects);
    }
  }

  private void require(boolean condition, String invariant, String format, Object... arguments) {
    if (!condition) {
      AssertionError violation =
          new AssertionError(invariant + " is violated: " + format.formatted(arguments));
      scheduler.recordFailure(violation);
      throw violation;
    }
  }
}
