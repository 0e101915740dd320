package dev.tallow.server;

import dev.tallow.common.link.LinkPresence;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Ownership;
import dev.tallow.common.work.TaskRunner;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Refuses agents while this server's work has moved because it is slow. Their frames, chunks and
 * reports then go to the servers that have that work. Thread-safe.
 */
final class SlowServerMonitor {
  static final String CAUSE = "this server is slow, and has left its tenants to the others";

  /** A server that runs only briefly must refuse in the period in which it is found slow. */
  private static final Duration INTERVAL = Duration.ofMillis(15);

  private static final Duration PRESENCE_INTERVAL = Duration.ofSeconds(3);

  private final Ownership membership;
  private final Storage repository;
  private final InstantSource clock;
  private final Consumer<@Nullable String> refusalListener;
  private volatile @Nullable String otherCause;

  /** Agents that reach no other server are better served slowly than not at all. */
  private volatile boolean isOnlyReachableServer;

  SlowServerMonitor(
      Ownership membership,
      Storage repository,
      InstantSource clock,
      Consumer<@Nullable String> refusalListener) {
    this.membership = membership;
    this.repository = repository;
    this.clock = clock;
    this.refusalListener = refusalListener;
  }

  /** The refusal is a job of its own, because a slow server needs seconds to read the presences. */
  void start(TaskRunner tasks) {
    tasks.repeat("slow-server-refusal", () -> INTERVAL, this::updateRefusal);
    tasks.repeat("slow-server-presence", () -> PRESENCE_INTERVAL, this::readPresences);
  }

  /** Refuses agents also while {@code cause} is not null. */
  void setOtherCause(@Nullable String cause) {
    otherCause = cause;
  }

  private boolean isSlow() {
    return membership.getSlowMembers().contains(membership.getSelf());
  }

  void updateRefusal() {
    refusalListener.accept(isSlow() && !isOnlyReachableServer ? CAUSE : otherCause);
  }

  void readPresences() throws IOException {
    // A presence may expire while a slow server reads it.
    long startTime = clock.millis();
    isOnlyReachableServer =
        isSlow()
            && LinkPresence.readPresences(repository, membership.getMembers()).values().stream()
                .noneMatch(presence -> presence.isConnectedAt(startTime));
  }
}
