package dev.tallow.tests.simulation;

import dev.tallow.common.format.LogFrame;
import dev.tallow.common.group.AttachmentChange;
import dev.tallow.common.group.Attachments;
import dev.tallow.common.group.FoldScheduler;
import dev.tallow.common.group.FrameReceipt;
import dev.tallow.common.group.GroupBatch;
import dev.tallow.common.group.GroupCollector;
import dev.tallow.common.group.GroupLogs;
import dev.tallow.common.group.GroupMaintenance;
import dev.tallow.common.group.GroupWriter;
import dev.tallow.common.group.SegmentCatalog;
import dev.tallow.common.group.TailAttacher;
import dev.tallow.common.group.TailFolder;
import dev.tallow.common.group.TailReader;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.RunFormat;
import dev.tallow.common.store.Storage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The production writer, attacher, folder, collector and reader of group logs in one process. */
final class GroupServer {
  static final int FOLD_TICKS = 6;

  /** About eight frames, so that folds by size and folds of a prefix both occur. */
  private static final long FOLD_BYTES = 1200;

  final SimulatedProcess process;
  private final GroupLogSimulation simulation;
  private final Scheduler scheduler;
  private final Storage storage;
  private final GroupLogs logs;
  private final SegmentCatalog catalog;
  private final TailFolder folder;
  private final GroupMaintenance maintenance;
  private final Set<TenantId> detachedTenants = new TreeSet<>();
  private final List<RunningCommit> runningCommits = new ArrayList<>();
  private GroupWriter writer;
  private TailAttacher attacher;

  private record RunningCommit(GroupWriter writer, GroupBatch batch) {}

  GroupServer(GroupLogSimulation simulation, SimulatedProcess process) {
    this.simulation = simulation;
    this.scheduler = simulation.scheduler;
    this.process = process;
    Storage connected = process.connect(simulation.disk);
    this.storage =
        new Storage(
            connected.objects(),
            simulation.bug.wrapLogs(connected.logs()),
            connected.documents(),
            connected.runFormats());
    this.logs =
        new GroupLogs(
            storage,
            storage.objects(),
            new MemoryObjectStore(),
            simulation.keys,
            scheduler.random,
            process);
    this.catalog = new FaultyCatalog();
    this.folder = new TailFolder(logs, catalog, FOLD_BYTES);
    startWriter();
    FoldScheduler.Policy policy =
        new FoldScheduler.Policy(
            Duration.ofMillis(FOLD_TICKS * scheduler.scenario.tickMillis()), FOLD_BYTES / 2);
    this.maintenance =
        new GroupMaintenance(
            logs,
            process,
            () -> writer.getLogName(),
            log -> new FoldScheduler(logs, log, catalog, folder, policy, process, Runnable::run));
    process.repeat(0.5, this::commitFrames);
    process.repeat(1, this::attachTenants);
    process.repeat(1, () -> process.runForEach(maintenance.refreshOwnedLogs(), this::foldLog));
    GroupCollector collector = new GroupCollector(logs, catalog, Runnable::run);
    process.repeat(
        2, () -> process.runForEach(maintenance.refreshOwnedLogs(), collector::collectLog));
    process.repeat(2, this::readTenant);
  }

  private final class FaultyCatalog extends SegmentCatalog {
    FaultyCatalog() {
      super(storage);
    }

    @Override
    public boolean commitChange(TenantId tenant, AttachmentChange change) throws IOException {
      boolean committed = super.commitChange(tenant, simulation.bug.wrapChange(change));
      if (committed && change instanceof AttachmentChange.Attach attach) {
        scheduler.count(attach.predecessorId() == null ? "attachment" : "move");
      } else {
        scheduler.count(committed ? "fold" : "lost race");
      }
      return committed;
    }

    @Override
    public ObjectRef storePart(TenantId tenant, RunFormat.Encoded part) throws IOException {
      if (simulation.getTenant(tenant).unfoldable) {
        throw new IOException("the directory of " + tenant + " is over its quota");
      }
      return super.storePart(tenant, part);
    }
  }

  private void startWriter() {
    writer = new GroupWriter(logs, process.getSelf());
    attacher = new TailAttacher(logs, catalog, writer, Runnable::run);
  }

  CompletableFuture<FrameReceipt> receiveFrame(TenantId tenant, LogFrame frame) {
    if (!writer.isAttached(tenant)) {
      detachedTenants.add(tenant);
    }
    return writer.submitFrame(tenant, frame);
  }

  /** While faults are injected, commits overlap, and end in any order. */
  private void commitFrames() throws IOException {
    GroupWriter current = writer;
    current.startCommit().ifPresent(batch -> runningCommits.add(new RunningCommit(current, batch)));
    while (!runningCommits.isEmpty()
        && !(scheduler.injectsFaults() && scheduler.drawBoolean(0.3))) {
      int index = scheduler.random.nextInt(runningCommits.size());
      scheduler.count(index > 0 ? "overtaking commit" : "commit in order");
      RunningCommit commit = runningCommits.remove(index);
      commit.writer().finishCommit(commit.batch(), this::recordFrames);
    }
  }

  private void recordFrames(Map<TenantId, LogFrame> frames) {
    frames.forEach((tenant, frame) -> simulation.getTenant(tenant).confirmedFrames.add(frame));
  }

  /** Stands for the timeout of a block whose decision has failed. */
  private void unblockTenant(TenantId tenant) throws IOException {
    catalog.commitChanges(
        tenant,
        state -> state.blocked() ? List.of(new SegmentCatalog.SetBlocked(false)) : List.of());
  }

  private void attachTenants() throws IOException {
    if (writer.isSealed()) {
      writer.close();
      scheduler.count("fenced writer");
      startWriter();
    }
    List<TenantId> tenants = new ArrayList<>(detachedTenants);
    detachedTenants.clear();
    tenants.removeIf(
        tenant -> writer.isAttached(tenant) || simulation.getTenant(tenant).unfoldable);
    simulation.requireOnlyStorageFailures(attacher.attachTenants(tenants));
    for (TenantId tenant : tenants) {
      if (!writer.isAttached(tenant)
          && !simulation.getTenant(tenant).erased
          && scheduler.drawBoolean(0.3)) {
        unblockTenant(tenant);
      }
    }
  }

  private void foldLog(String log) throws IOException {
    simulation.requireOnlyStorageFailures(maintenance.foldLog(log));
  }

  /** Commits what a frame cannot hold, after every frame that was or will be confirmed. */
  void commitDecision(TenantId tenant, Function<Attachments, SegmentCatalog.Change> decision)
      throws IOException {
    boolean skipsDetach = simulation.bug == GroupBug.DECIDE_WITHOUT_DETACH;
    if (!skipsDetach) {
      folder.detachTenant(tenant);
    }
    catalog.commitChanges(
        tenant,
        state -> {
          Attachments attachments = state.attachments();
          SegmentCatalog.Change change = decision.apply(attachments);
          if (change == null
              || (!attachments.extensible() && !state.blocked() && attachments.logEnd() > 0)) {
            return state.blocked() ? List.of(new SegmentCatalog.SetBlocked(false)) : List.of();
          }
          if (skipsDetach) {
            return List.of(new SegmentCatalog.DiscardTails(), change);
          }
          return attachments.tails().isEmpty() ? List.of(change) : List.of();
        });
  }

  /** Records the loss that a frame after the end of the log reveals. */
  void reportLostLog(TenantId tenant, long releasedTo) throws IOException {
    Gap gap = new Gap(Gap.Cause.REPOSITORY_LOSS, "the source has released more than the log has");
    commitDecision(
        tenant,
        attachments ->
            attachments.logEnd() < releasedTo
                ? new SegmentCatalog.Append(Segment.ofGap(attachments.logEnd(), releasedTo, gap))
                : null);
  }

  /** Reads as a restore does, often with a pause in which other servers fold and delete. */
  private void readTenant() throws IOException {
    GroupTenant tenant = scheduler.drawElement(simulation.tenants);
    if (tenant.erased) {
      return;
    }
    boolean pauses = scheduler.injectsFaults() && scheduler.drawBoolean(0.1);
    SegmentCatalog view =
        new SegmentCatalog(storage) {
          private Attachments first;

          @Override
          public Attachments refreshAttachments(TenantId id) throws IOException {
            if (first == null) {
              first = catalog.refreshAttachments(id);
              scheduler.runUntil(scheduler.getTime() + (pauses ? scheduler.drawMillis(8) : 0));
              return first;
            }
            Attachments current = catalog.refreshAttachments(id);
            if (!current.equals(first)) {
              scheduler.count("overtaken reader");
            }
            return simulation.bug == GroupBug.READER_IGNORES_FOLD ? first : current;
          }
        };
    simulation.checks.checkRead(tenant, new TailReader(logs, view));
  }
}
