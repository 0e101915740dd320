package dev.tallow.common.group;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import dev.tallow.common.work.Notifications;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Asks the writer of a log to close tails. A writer that commits without a pause wins every race
 * against another process, which must read the log before each attempt. A request may be lost or
 * late, because closing a tail is always safe. Thread-safe.
 */
final class CloseRequests {
  private static final String TOPIC_PREFIX = "group-closes/";

  /** Bounds the ZooKeeper node that holds a process's latest topics. */
  private static final int MAX_IDS_PER_TOPIC = 64;

  private final Queue<Long> requestedIds = new ConcurrentLinkedQueue<>();

  /** Collects the requests for {@code log}. */
  CloseRequests(Notifications notifications, String log) {
    String prefix = TOPIC_PREFIX + log + "/";
    notifications.subscribe(
        prefix,
        topic ->
            Splitter.on('/')
                .split(topic.substring(prefix.length()))
                .forEach(id -> requestedIds.add(Long.valueOf(id))));
  }

  static void publishRequest(Notifications notifications, String log, Set<Long> tailIds) {
    for (Iterable<Long> ids : Iterables.partition(tailIds, MAX_IDS_PER_TOPIC)) {
      notifications.publish(TOPIC_PREFIX + log + "/" + Joiner.on('/').join(ids));
    }
  }

  /** Removes and returns the requested tails. Calls must not overlap. */
  Set<Long> drainTailIds() {
    return ImmutableSet.copyOf(Iterables.consumingIterable(requestedIds));
  }
}
