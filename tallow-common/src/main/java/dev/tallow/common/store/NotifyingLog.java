package dev.tallow.common.store;

import dev.tallow.common.work.Notifications;
import dev.tallow.common.work.Ownership;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Publishes a log's directory after each commit, and serves {@link #getRecent} from memory.
 *
 * <p>Only its owner follows a tenant's queue or catalog, so the owner's commits to it, which are
 * nearly all of a site's commits, are not sent to the other processes.
 */
final class NotifyingLog<S, C> implements CommitLog<S, C> {
  private static final String TENANTS = "tenants";
  private static final Pattern TENANT_LOG =
      Pattern.compile(TENANTS + "/([^/@]+)[^/]*/(?:queue|catalog)");

  private final CommitLog<S, C> log;
  private final String directory;
  private final Notifications notifications;
  private final Ownership ownership;
  private final InstantSource clock;
  private final @Nullable String tenant;
  private volatile long version;

  /** Null until storage has been read, and after a failure. */
  private volatile Notifications.@Nullable ReadMark lastRead;

  NotifyingLog(
      CommitLog<S, C> log,
      String directory,
      Notifications notifications,
      Ownership ownership,
      InstantSource clock) {
    this.log = log;
    this.directory = directory;
    this.notifications = notifications;
    this.ownership = ownership;
    this.clock = clock;
    Matcher matcher = TENANT_LOG.matcher(directory);
    this.tenant = matcher.matches() ? matcher.group(1) : null;
  }

  @Override
  public Versioned<S> getCached() throws IOException {
    return log.getCached();
  }

  @Override
  public Versioned<S> getRecent() throws IOException {
    if (isRecent()) {
      return log.getCached();
    }
    synchronized (this) {
      return isRecent() ? log.getCached() : refresh();
    }
  }

  @Override
  public void copyCommits(long version) throws IOException {
    log.copyCommits(version);
  }

  @Override
  public boolean isHeadCopied() throws IOException {
    return log.isHeadCopied();
  }

  @Override
  public void checkpointIfDue() throws IOException {
    log.checkpointIfDue();
  }

  @Override
  public Optional<ConfirmedCommit> findLastConfirmedCommit() {
    return log.findLastConfirmedCommit();
  }

  @Override
  public void importCommit(ConfirmedCommit commit) throws IOException {
    log.importCommit(commit);
  }

  @Override
  public void releaseState() {
    log.releaseState();
  }

  private boolean isRecent() {
    Notifications.ReadMark mark = lastRead;
    long now = clock.millis();
    if (mark == null || tenant == null) {
      return mark != null && notifications.isRecent(directory, mark, now);
    }
    return notifications.isTenantLogRecent(directory, mark, now)
        && (now - mark.time() < Notifications.POLL_INTERVAL.toMillis() || ownership.owns(tenant));
  }

  @Override
  public Versioned<S> refresh() throws IOException {
    long sequence = notifications.getSequence();
    try {
      return recordRead(log.refresh(), sequence);
    } catch (IOException e) {
      lastRead = null;
      throw e;
    }
  }

  @Override
  public Versioned<S> commit(Function<S, List<C>> decision) throws IOException {
    return commitAndNotify(log::commit, decision);
  }

  @Override
  public Versioned<S> commitAfter(
      OverlappingStore.Prerequisite prerequisite, Function<S, List<C>> decision)
      throws IOException {
    return commitAndNotify(observed -> log.commitAfter(prerequisite, observed), decision);
  }

  private Versioned<S> commitAndNotify(
      IoFutures.Mapper<Function<S, List<C>>, Versioned<S>> committer, Function<S, List<C>> decision)
      throws IOException {
    long sequence = notifications.getSequence();
    AtomicBoolean changed = new AtomicBoolean();
    Versioned<S> result;
    try {
      result =
          committer.apply(
              state -> {
                List<C> changes = decision.apply(state);
                changed.set(!changes.isEmpty());
                return changes;
              });
    } catch (IOException e) {
      lastRead = null;
      throw e;
    }
    if (!changed.get()) {
      return recordRead(result, sequence);
    }
    // The jobs that the notification wakes wait for the new mark, and so read no storage.
    synchronized (this) {
      boolean changedByOthers = notifications.hasChangedAfter(directory, sequence);
      long published =
          tenant != null && ownership.owns(tenant)
              ? notifications.publishLocally(directory)
              : notifications.publish(directory);
      lastRead = new Notifications.ReadMark(changedByOthers ? sequence : published, clock.millis());
      version = result.version();
    }
    if (tenant != null && result.version() == 1) {
      notifications.publish(TENANTS);
    }
    return result;
  }

  private Versioned<S> recordRead(Versioned<S> result, long sequence) {
    lastRead = new Notifications.ReadMark(sequence, clock.millis());
    if (version != result.version()) {
      version = result.version();
      notifications.wakeListeners(directory);
    }
    return result;
  }
}
