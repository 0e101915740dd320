package dev.tallow.rpc.membership;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Finds the members whose nodes have stopped changing. ZooKeeper ends a session only after at least
 * two of its ticks, and up to one more. Not thread-safe.
 *
 * <p>Silence is measured between this member's own heartbeats, which ZooKeeper delivers in one
 * order with the others'. So neither a pause of this process nor one of the whole ensemble makes a
 * member silent. A pause of the one ZooKeeper server that a member uses does.
 */
final class MemberHeartbeats {
  static final Duration INTERVAL = Duration.ofMillis(500);

  private final long timeoutMillis;
  private final Map<String, Long> silentMillisByPath = new HashMap<>();
  private long ownHeartbeatMillis;

  MemberHeartbeats(Duration timeout) {
    this.timeoutMillis = Math.max(timeout.toMillis(), 3 * INTERVAL.toMillis());
  }

  void setMembers(Set<String> paths) {
    silentMillisByPath.keySet().retainAll(paths);
    paths.forEach(path -> silentMillisByPath.putIfAbsent(path, 0L));
  }

  void recordHeartbeat(String path) {
    silentMillisByPath.replace(path, 0L);
  }

  /** {@code nowMillis} is a reading of a monotonic clock. */
  void recordOwnHeartbeat(String path, long nowMillis) {
    long elapsedMillis =
        Math.min(Math.abs(nowMillis - ownHeartbeatMillis), 2 * INTERVAL.toMillis());
    ownHeartbeatMillis = nowMillis;
    silentMillisByPath.replaceAll((member, silentMillis) -> silentMillis + elapsedMillis);
    recordHeartbeat(path);
  }

  Set<String> listSilentPaths() {
    return Set.copyOf(
        Maps.filterValues(silentMillisByPath, millis -> millis >= timeoutMillis).keySet());
  }
}
