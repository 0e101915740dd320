package dev.tallow.common.link;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The capture barriers that this server's clients wait for. An agent starts a barrier after it has
 * seen the request's id, so its commit time covers every write that was acknowledged before the id
 * was generated, whatever the clocks' error. Thread-safe.
 */
public final class BarrierRequests {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_REQUEST_COUNT = 4096;

  /** A client's next poll repeats an evicted request. */
  private final Cache<Request, OptionalLong> commitTimes =
      CacheBuilder.newBuilder()
          .expireAfterAccess(IDLE_TIMEOUT)
          .maximumSize(MAX_REQUEST_COUNT)
          .build();

  /** One barrier of the namespace {@code tenant}. */
  public record Request(String tenant, String id) {
    public static Request create(String tenant) {
      return new Request(tenant, UUID.randomUUID().toString());
    }
  }

  /** The commit time of a barrier that capture has passed. */
  public record Result(Request request, long commitTime) {}

  /** An agent's poll. */
  public record Poll(List<Result> results) {}

  /** The response to a {@link Poll}: the tenants to seal early, and the unanswered requests. */
  public record Pending(List<String> sealTenants, List<Request> requests) {}

  /** The API's response; {@code commitTime} is null until capture has passed the barrier. */
  public record Status(@Nullable Long commitTime) {}

  /** Registers {@code request} unless it is known, and returns its commit time if it has one. */
  public OptionalLong pollCommitTime(Request request) {
    return commitTimes.asMap().computeIfAbsent(request, key -> OptionalLong.empty());
  }

  /** Records the results in {@code poll}, and lists the requests that have none. */
  public List<Request> exchangeResults(Poll poll) {
    for (Result result : poll.results()) {
      commitTimes
          .asMap()
          .replace(result.request(), OptionalLong.empty(), OptionalLong.of(result.commitTime()));
    }
    return commitTimes.asMap().entrySet().stream()
        .filter(entry -> entry.getValue().isEmpty())
        .map(Map.Entry::getKey)
        .toList();
  }
}
