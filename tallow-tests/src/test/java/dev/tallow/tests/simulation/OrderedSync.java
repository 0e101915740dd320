package dev.tallow.tests.simulation;

import dev.tallow.common.group.FrameParts;
import dev.tallow.common.group.TailReader;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.RunFormat;
import dev.tallow.remote.catalog.CatalogState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * P4: a consumer that follows a tenant's log, as the standby does, receives each row's writes once,
 * in commit order, and has every acknowledged write up to its sync point unless a gap covers it. A
 * tenant id never holds the writes of two lifetimes of a namespace.
 */
final class OrderedSync extends Invariant {
  private final Map<TenantId, Follower> followers = new HashMap<>();

  private static final class Follower {
    final int[] nextChanges = new int[NamespaceHistory.ROW_COUNT];

    /** The writes of the bulk loads that the log reports as unreadable. */
    final Set<Integer> lostWriteIds = new HashSet<>();

    NamespaceHistory history;
    long syncPoint;
    long gapEnd;
    long contentEnd;
  }

  OrderedSync(Simulation simulation) {
    super("P4", simulation);
  }

  @Override
  void forgetRepository() {
    followers.clear();
  }

  @Override
  void check(TenantId tenant, CatalogState state) throws IOException {
    Follower follower = followers.computeIfAbsent(tenant, id -> new Follower());
    if (simulation.onceExcluded.contains(tenant.name()) || simulation.repositorySwap.isDone()) {
      // Writes that precede the tenant id belong to the first baseline, not to the log.
      follower.gapEnd = Math.max(follower.gapEnd, tenant.incarnation());
    }
    if (simulation.spoolSwap.isDone()) {
      inheritGap(tenant, follower);
    }
    if (simulation.repositorySwap.isDone() && state.logEnd() >= follower.contentEnd) {
      // An idle range that only the lost history connects to can replace an earlier one.
      follower.syncPoint = Math.min(follower.syncPoint, state.logEnd());
    }
    require(state.logEnd() >= follower.syncPoint, "the log of %s went back", tenant);
    long end =
        state.listSegments(follower.syncPoint, state.logEnd()).stream()
            .filter(Segment::isPending)
            .mapToLong(Segment::from)
            .findFirst()
            .orElse(state.logEnd());
    for (Segment segment : state.listSegments(follower.syncPoint, end)) {
      require(
          segment.to() > follower.syncPoint,
          "%s overlaps its predecessor in %s",
          segment,
          state.log());
      boolean lost = segment.gap() != null || segment.isNet();
      if (lost || segment.from() > follower.syncPoint) {
        follower.gapEnd = lost ? segment.to() : segment.from();
      }
      recordLostBulkLoads(follower, segment);
      Segment unread = segment.trimTo(follower.syncPoint);
      for (Cell cell :
          segment.isUnfolded() ? readFrames(tenant, unread) : readWrites(tenant, unread)) {
        apply(tenant, follower, cell);
      }
      follower.syncPoint = segment.to();
      follower.contentEnd = segment.isIdle() ? follower.contentEnd : segment.to();
    }
    if (follower.syncPoint < end) {
      follower.syncPoint = end;
      follower.gapEnd = end;
    }
    long dueTime = follower.syncPoint - scheduler.scenario.getUncertaintyMillis();
    for (int row = 0; follower.history != null && row < NamespaceHistory.ROW_COUNT; row++) {
      for (NamespaceHistory.Change change : listPending(follower, row)) {
        require(
            change.durableTime() >= dueTime || maySkip(follower, change),
            "%s lacks write %d at sync point %d",
            tenant,
            change.id(),
            follower.syncPoint);
      }
    }
  }

  /** A drop that is journaled again is late, so the gap before it covers the next namespace too. */
  private void inheritGap(TenantId tenant, Follower follower) {
    followers.forEach(
        (other, predecessor) -> {
          if (other.name().equals(tenant.name()) && other.incarnation() < tenant.incarnation()) {
            long gapEnd = Math.min(predecessor.gapEnd, tenant.incarnation());
            follower.gapEnd = Math.max(follower.gapEnd, gapEnd);
          }
        });
  }

  private void recordLostBulkLoads(Follower follower, Segment segment) {
    for (TimedOperation timed : segment.operations()) {
      if (timed.operation() instanceof Operation.InvalidateTable invalidation) {
        simulation.cluster.writeIdsByBulkLoad.forEach(
            (reference, writeId) -> {
              if (invalidation.cause().endsWith(" " + reference) && simulation.spoolSwap.isDone()) {
                follower.lostWriteIds.add(writeId);
              }
            });
      }
    }
  }

  private List<Cell> readWrites(TenantId tenant, Segment segment) throws IOException {
    String directory = simulation.repository.open(tenant).getDirectory();
    return readWrites(tenant, segment, simulation.repositoryDisk, directory);
  }

  private List<Cell> readFrames(TenantId tenant, Segment unfolded) throws IOException {
    TailReader.UnfoldedLog log =
        simulation.repository.open(tenant).readUnfoldedLog(0, Long.MAX_VALUE);
    require(
        log.from() <= unfolded.from() && log.to() >= unfolded.to(),
        "%s of %s has frames only for (%d, %d]",
        unfolded,
        tenant,
        log.from(),
        log.to());
    FrameParts parts = new FrameParts(log.frames());
    List<Cell> cells = new ArrayList<>();
    for (Segment frame : parts.listSegments()) {
      if (frame.to() > unfolded.from() && frame.to() <= unfolded.to()) {
        cells.addAll(
            readWrites(tenant, frame.trimTo(unfolded.from()), parts, FrameParts.DIRECTORY));
      }
    }
    scheduler.count("unfolded range");
    return cells;
  }

  private List<Cell> readWrites(
      TenantId tenant, Segment segment, ObjectStore objects, String directory) throws IOException {
    List<Cell> cells = new ArrayList<>();
    RunFormat format = simulation.repositoryStorage.getRunFormat(tenant);
    for (ObjectRef part : segment.parts()) {
      RunFormat.Reader run = format.open(objects, directory, part);
      for (Cell cell : readCells(run.read(NamespaceHistory.TABLE, KeyRange.ALL))) {
        require(cell.commitTime() <= segment.to(), "%s lies after its segment", cell);
        if (NamespaceHistory.isOwnColumn(cell) && cell.commitTime() > segment.from()) {
          cells.add(cell);
        }
      }
    }
    cells.sort(Cell::compareCommitOrder);
    return cells;
  }

  private void apply(TenantId tenant, Follower follower, Cell cell) {
    NamespaceHistory history = simulation.cluster.histories.get(NamespaceHistory.parseSerial(cell));
    require(
        follower.history == null || follower.history == history,
        "%s holds writes of two namespaces",
        tenant);
    follower.history = history;
    int row = cell.row()[0];
    int id = NamespaceHistory.parseWriteId(cell);
    for (NamespaceHistory.Change change : listPending(follower, row)) {
      follower.nextChanges[row]++;
      if (change.id() == id) {
        scheduler.count("synced write");
        return;
      }
      require(
          maySkip(follower, change),
          "%s has write %d (%s) before write %d",
          tenant,
          id,
          cell,
          change.id());
    }
    require(false, "%s has write %d (%s) twice or out of order", tenant, id, cell);
  }

  private static List<NamespaceHistory.Change> listPending(Follower follower, int row) {
    List<NamespaceHistory.Change> changes = follower.history.listChanges(row);
    return changes.subList(follower.nextChanges[row], changes.size());
  }

  private boolean maySkip(Follower follower, NamespaceHistory.Change change) {
    return follower.history.droppedWriteIds.contains(change.id())
        || change.id() < 0
        || follower.lostWriteIds.contains(change.id())
        || change.startTime() <= follower.gapEnd + scheduler.scenario.getUncertaintyMillis();
  }
}
