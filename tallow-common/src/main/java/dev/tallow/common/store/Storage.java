package dev.tallow.common.store;

import dev.tallow.common.model.TenantId;
import dev.tallow.common.work.Notifications;
import dev.tallow.common.work.Ownership;
import java.io.IOException;
import java.time.InstantSource;
import java.util.function.Function;

/** One site's durable state, the spool or the repository, with the formats of its objects. */
public record Storage(
    ObjectStore objects,
    CommitLog.Factory logs,
    DocumentFormat documents,
    Function<TenantId, RunFormat> runFormats,
    Notifications notifications) {

  /** Creates a storage that no other process notifies, so its readers poll. */
  public Storage(
      ObjectStore objects,
      CommitLog.Factory logs,
      DocumentFormat documents,
      Function<TenantId, RunFormat> runFormats) {
    this(objects, logs, documents, runFormats, new Notifications());
  }

  /** Returns this storage with logs that publish their commits to {@link #notifications}. */
  public Storage withNotifyingLogs(Ownership ownership, InstantSource clock) {
    CommitLog.Factory notifyingLogs =
        new CommitLog.Factory() {
          @Override
          public <S, C> CommitLog<S, C> open(
              String directory, CommitLog.StateMachine<S, C> machine) {
            return new NotifyingLog<>(
                logs.open(directory, machine), directory, notifications, ownership, clock);
          }
        };
    return new Storage(objects, notifyingLogs, documents, runFormats, notifications);
  }

  public RunFormat getRunFormat(TenantId tenant) {
    return runFormats.apply(tenant);
  }

  public <T> T readDocument(String name, Class<T> type) throws IOException {
    return documents.decode(name, objects.read(name), type);
  }
}
