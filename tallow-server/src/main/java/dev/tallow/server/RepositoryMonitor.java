package dev.tallow.server;

import dev.tallow.common.store.WriteProbe;
import dev.tallow.common.work.Ownership;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.rpc.membership.ZooKeeperOwnership;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands this server's work to the others while it cannot read the repository, or is alone in
 * failing to write it. It leaves the group, and refuses agents and health checks only while the
 * group has another member, so an outage of the repository itself is not reported as one of the
 * link.
 */
final class RepositoryMonitor {
  /** Counts checks and not time, so that a pause of this process is no outage. */
  private static final int MAX_MISSED_CHECKS = 20;

  private static final Logger LOG = LoggerFactory.getLogger(RepositoryMonitor.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Duration WRITE_INTERVAL = Duration.ofSeconds(5);
  private static final String CAUSE = "this server cannot read or write the repository";

  private final ZooKeeperOwnership membership;
  private final Consumer<@Nullable String> refusalListener;
  private final AtomicInteger missedCheckCount = new AtomicInteger();

  RepositoryMonitor(ZooKeeperOwnership membership, Consumer<@Nullable String> refusalListener) {
    this.membership = membership;
    this.refusalListener = refusalListener;
  }

  /** The check is a job of its own, because {@code probe} may block instead of failing. */
  void startProbing(TaskRunner tasks, WriteProbe probe) {
    tasks.repeat("repository-write-probe", () -> WRITE_INTERVAL, probe::writeObject);
    tasks.repeat(
        "repository-probe",
        () -> INTERVAL,
        () -> {
          probe.checkAccess();
          missedCheckCount.set(0);
        });
    tasks.repeat("repository-monitor", () -> INTERVAL, this::checkProbes);
  }

  private void checkProbes() throws IOException {
    int count = missedCheckCount.incrementAndGet();
    if (count == MAX_MISSED_CHECKS) {
      LOG.warn("{}, and leaves its tenants to the other servers until it can", CAUSE);
    }
    boolean isReadable = count < MAX_MISSED_CHECKS;
    refusalListener.accept(selectRefusal(isReadable, membership));
    membership.setJoined(isReadable);
  }

  /** Returns why this server refuses agents, or null if it accepts them. */
  static @Nullable String selectRefusal(boolean isReadable, Ownership membership) {
    return !isReadable && membership.hasOtherMember() ? CAUSE : null;
  }
}
