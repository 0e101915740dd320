package dev.tallow.rpc;

import dev.tallow.common.link.TrafficClass;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** An agent's scheduled connection to the remote site. Implementations are thread-safe. */
public interface LinkClient {
  Duration RETRY_DELAY = Duration.ofSeconds(1);
  int MAX_ATTEMPT_COUNT = 5;

  /**
   * Sends a request with a payload, waiting for its turn on the link. It goes to the server that
   * owns {@code tenant} while that server is reachable. A large payload resumes where it stopped if
   * the call is repeated with the same bytes.
   *
   * @throws IOException if the outcome is unknown, so requests must be idempotent
   * @throws RefusedException if the handler threw it
   */
  default <Q, R> R call(
      RpcMethod<Q, R> method, String tenant, TrafficClass trafficClass, Q request, byte[] payload)
      throws IOException, InterruptedException {
    return call(method, tenant, tenant, trafficClass, request, payload);
  }

  /** Sends a request that any server can handle to the owner of {@code routingKey}. */
  <Q, R> R call(
      RpcMethod<Q, R> method,
      String tenant,
      String routingKey,
      TrafficClass trafficClass,
      Q request,
      byte[] payload)
      throws IOException, InterruptedException;

  /**
   * As {@link #call}, but repeats the request through an outage, and up to {@link
   * #MAX_ATTEMPT_COUNT} times while the link is up.
   */
  default <Q, R> R callWithRetries(
      RpcMethod<Q, R> method,
      String tenant,
      String routingKey,
      TrafficClass trafficClass,
      Q request,
      byte[] payload)
      throws IOException, InterruptedException {
    int failureCount = 0;
    while (true) {
      try {
        return call(method, tenant, routingKey, trafficClass, request, payload);
      } catch (IOException e) {
        if (isUp() && ++failureCount == MAX_ATTEMPT_COUNT) {
          throw new IOException(
              "request %s of tenant %s failed %d times: %s"
                  .formatted(method.name(), tenant, failureCount, e),
              e);
        }
        Thread.sleep(RETRY_DELAY.toMillis());
      }
    }
  }

  /** Sends a small request to every reachable server, and returns the responses that arrive. */
  <Q, R> List<R> broadcast(RpcMethod<Q, R> method, Q request) throws InterruptedException;

  /** Whether a server answered recently. */
  boolean isUp();
}
