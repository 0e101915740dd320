package dev.tallow.remote.catalog;

import dev.tallow.common.group.AttachmentChange;
import dev.tallow.common.group.Attachments;
import dev.tallow.common.group.FoldScheduler;
import dev.tallow.common.group.GroupLogs;
import dev.tallow.common.group.GroupMaintenance;
import dev.tallow.common.group.TailCatalog;
import dev.tallow.common.group.TailFolder;
import dev.tallow.common.group.TailReader;
import dev.tallow.common.group.TailView;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.RunFormat;
import dev.tallow.common.work.Ownership;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** Connects the catalogs of a {@link Repository} with its group logs. Thread-safe. */
public final class RepositoryTails implements TailCatalog {
  /** A fold commits at most this much. */
  public static final long MAX_FOLD_BYTES = 32 << 20;

  /** Covers the folds of a detachment. If it does not, the detachment is repeated. */
  static final Duration BLOCK_TIMEOUT = Duration.ofSeconds(30);

  private final Repository repository;
  private final GroupLogs logs;
  private final InstantSource clock;
  private final TailFolder folder;
  private final TailReader reader;
  private final TailView view;

  RepositoryTails(Repository repository, GroupLogs logs, InstantSource clock) {
    this.repository = repository;
    this.logs = logs;
    this.clock = clock;
    this.folder = new TailFolder(logs, this, MAX_FOLD_BYTES);
    this.reader = new TailReader(logs, this);
    this.view = new TailView(logs);
  }

  public GroupLogs getLogs() {
    return logs;
  }

  public TailFolder getFolder() {
    return folder;
  }

  TailReader getReader() {
    return reader;
  }

  TailView getView() {
    return view;
  }

  @Override
  public Attachments refreshAttachments(TenantId tenant) throws IOException {
    return repository.isErased(tenant)
        ? Attachments.ERASED
        : repository.open(tenant).getLog().refreshCommitted().getAttachments(clock.millis());
  }

  @Override
  public Attachments getCachedAttachments(TenantId tenant) throws IOException {
    return repository.isErased(tenant)
        ? Attachments.ERASED
        : repository.open(tenant).getLog().getCommitted().getAttachments(clock.millis());
  }

  @Override
  public Attachments blockAttachments(TenantId tenant) throws IOException {
    if (repository.isErased(tenant)) {
      return Attachments.ERASED;
    }
    return repository
        .open(tenant)
        .getLog()
        .commitWithoutFold(
            update ->
                TailChanges.blockAttachments(update, update.getTime() + BLOCK_TIMEOUT.toMillis()))
        .getAttachments(clock.millis());
  }

  @Override
  public boolean commitChange(TenantId tenant, AttachmentChange change) throws IOException {
    AtomicBoolean accepted = new AtomicBoolean();
    if (!repository.isErased(tenant)) {
      repository
          .open(tenant)
          .getLog()
          .commitWithoutFold(update -> accepted.set(TailChanges.tryChange(update, change)));
    }
    return accepted.get();
  }

  @Override
  public long findStandbyWatermark(TenantId tenant) throws IOException {
    StandbyState standby = repository.open(tenant).getLog().getStandby();
    return standby.phase() == StandbyState.Phase.FOLLOWING ? standby.watermark() : Long.MAX_VALUE;
  }

  @Override
  public ObjectRef storePart(TenantId tenant, RunFormat.Encoded part) throws IOException {
    return repository.open(tenant).storePart(part.object(), part.content());
  }

  /**
   * Returns the maintenance of the group logs, for the process that appends to {@code currentLog}.
   * {@code executor} runs the folds.
   */
  public GroupMaintenance createMaintenance(
      Ownership ownership,
      Supplier<String> currentLog,
      FoldScheduler.Policy policy,
      Executor executor) {
    return new GroupMaintenance(
        logs,
        ownership,
        currentLog,
        log -> new FoldScheduler(logs, log, this, folder, policy, clock, executor));
  }
}
