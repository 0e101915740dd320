package dev.tallow.rpc.api;

import com.google.common.util.concurrent.SimpleTimeLimiter;
import com.google.common.util.concurrent.TimeLimiter;
import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;

/**
 * Writes the bodies of responses. A client that stops reading keeps its response in the heap, so
 * the large ones have a shared limit and a timeout. Thread-safe.
 */
final class ResponseWriter {
  /** A smaller body takes little memory, even with every thread waiting. */
  private static final int MIN_LARGE_BYTES = 256 << 10;

  /** Each is also in the heap as an object and as text. */
  private static final int MAX_TOTAL_BYTES = 64 << 20;

  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final Semaphore availableBytes = new Semaphore(MAX_TOTAL_BYTES);
  private final TimeLimiter limiter;

  ResponseWriter(ExecutorService executor) {
    this.limiter = SimpleTimeLimiter.create(executor);
  }

  /** Returns false, and sends nothing, if other large responses have taken the limit. */
  boolean trySend(HttpExchange exchange, int statusCode, byte[] body) throws IOException {
    if (body.length < MIN_LARGE_BYTES) {
      send(exchange, statusCode, body);
      return true;
    }
    int byteCount = Math.min(body.length, MAX_TOTAL_BYTES);
    if (!availableBytes.tryAcquire(byteCount)) {
      return false;
    }
    try {
      // The interrupt after the timeout closes the connection.
      limiter.callUninterruptiblyWithTimeout(
          () -> {
            send(exchange, statusCode, body);
            return true;
          },
          TIMEOUT);
      return true;
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException("the client has not read " + body.length + " bytes", e);
    } finally {
      availableBytes.release(byteCount);
    }
  }

  private static void send(HttpExchange exchange, int statusCode, byte[] body) throws IOException {
    exchange.sendResponseHeaders(statusCode, body.length);
    exchange.getResponseBody().write(body);
  }
}
