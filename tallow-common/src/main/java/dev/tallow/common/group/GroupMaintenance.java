package dev.tallow.common.group;

import dev.tallow.common.model.TenantId;
import dev.tallow.common.work.Ownership;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Folds and collects the group logs that a process owns. A log belongs to its writer while that is
 * a member. Every other log is sealed by the member that its name hashes to. Thread-safe.
 */
public final class GroupMaintenance {
  private final GroupLogs logs;
  private final Ownership ownership;
  private final Supplier<String> currentLog;
  private final Function<String, FoldScheduler> schedulerFactory;
  private final Map<String, FoldScheduler> schedulers = new ConcurrentHashMap<>();
  private final Set<String> sealedLogs = ConcurrentHashMap.newKeySet();
  private volatile List<String> ownedLogs = List.of();

  /** {@code currentLog} returns the log that this process appends to. */
  public GroupMaintenance(
      GroupLogs logs,
      Ownership ownership,
      Supplier<String> currentLog,
      Function<String, FoldScheduler> schedulerFactory) {
    this.logs = logs;
    this.ownership = ownership;
    this.currentLog = currentLog;
    this.schedulerFactory = schedulerFactory;
  }

  /** Lists the logs in storage, and returns those that this process owns. */
  public List<String> refreshOwnedLogs() throws IOException {
    List<String> owned = logs.listLogs().stream().filter(this::isOwned).toList();
    schedulers.keySet().retainAll(owned);
    sealedLogs.clear();
    ownedLogs = owned;
    return owned;
  }

  /** Returns the result of the last {@link #refreshOwnedLogs}, and the current log. */
  public Set<String> getOwnedLogs() {
    Set<String> owned = new TreeSet<>(ownedLogs);
    owned.add(currentLog.get());
    return owned;
  }

  /**
   * Keeps the current log short, so that no group commit has to trim it. This must not share a
   * thread with the collector, whose deletions can take minutes.
   */
  public void checkpointCurrentLog() throws IOException {
    logs.openLog(currentLog.get()).checkpointIfDue();
  }

  private boolean isOwned(String log) {
    String author = GroupLogs.parseAuthor(log);
    return ownership.getMembers().contains(author)
        ? author.equals(ownership.getSelf())
        : ownership.owns(log);
  }

  /**
   * Seals {@code log} unless it is the current one, and folds its due tails. Calls for one log must
   * not overlap. See {@link FoldScheduler#foldDueTails} for the result.
   */
  public Map<TenantId, Exception> foldLog(String log) throws IOException {
    if (!log.equals(currentLog.get()) && !sealedLogs.contains(log)) {
      logs.sealLog(log);
      sealedLogs.add(log);
    }
    return schedulers.computeIfAbsent(log, schedulerFactory).foldDueTails();
  }
}
