package dev.tallow.common.store;

import dev.tallow.common.work.Notifications;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Orders the commits that several processes make to one log without a pause. Otherwise each commit
 * invalidates the others' attempts, and the slowest process loses every race. The order is only a
 * hint: a commit that is out of order races as any other does. Thread-safe.
 */
public final class CommitQueue {
  private static final String TOPIC_PREFIX = "commit-queue/";
  private static final String REQUEST = "+";
  private static final String RELEASE = "-";

  private final Notifications notifications;
  private final String self;
  private final Duration timeout;

  /** The requests without a release, by {@code DIRECTORY/PROCESS}, in order of arrival. */
  private final Map<String, CompletableFuture<Void>> requests = new LinkedHashMap<>();

  /** A process that has not released its request after {@code timeout} loses its position. */
  public CommitQueue(Notifications notifications, String self, Duration timeout) {
    this.notifications = notifications;
    this.self = self;
    this.timeout = timeout;
    notifications.subscribe(TOPIC_PREFIX + REQUEST, topic -> recordTopic(topic, true));
    notifications.subscribe(TOPIC_PREFIX + RELEASE, topic -> recordTopic(topic, false));
  }

  private synchronized void recordTopic(String topic, boolean isRequest) {
    String key = topic.substring(TOPIC_PREFIX.length() + 1);
    CompletableFuture<Void> previous = requests.remove(key);
    if (previous != null) {
      previous.complete(null);
    }
    if (isRequest) {
      requests.put(key, new CompletableFuture<>());
    }
  }

  /**
   * Runs {@code commit} after those that were requested earlier for the log in {@code directory}.
   * Calls for one directory must not overlap.
   */
  public <T> T runInOrder(String directory, CachedValue.Loader<T> commit) throws IOException {
    String key = directory + "/" + self;
    // Listed before the request, so that no two processes wait for each other.
    List<CompletableFuture<Void>> predecessors = listRequests(directory);
    notifications.publish(TOPIC_PREFIX + REQUEST + key);
    try {
      for (CompletableFuture<Void> predecessor : predecessors) {
        if (!IoFutures.waitForCompletion(predecessor, timeout.toMillis())) {
          removeRequest(predecessor);
        }
      }
      return commit.load();
    } finally {
      notifications.publish(TOPIC_PREFIX + RELEASE + key);
    }
  }

  private synchronized List<CompletableFuture<Void>> listRequests(String directory) {
    return requests.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(directory + "/"))
        .map(Map.Entry::getValue)
        .toList();
  }

  private synchronized void removeRequest(CompletableFuture<Void> request) {
    requests.values().remove(request);
  }
}
