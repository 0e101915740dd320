package dev.tallow.common.objectstore;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;

/**
 * Aborts an upload that makes no progress for {@code timeout}, which the SDK then retries. A socket
 * has no timeout for writes, and the SDK's timeout for an attempt would also end a slow upload.
 */
record WriteTimeoutHttpClient(SdkHttpClient client, Duration timeout) implements SdkHttpClient {
  private static final int CHECKS_PER_TIMEOUT = 30;
  private static final ScheduledThreadPoolExecutor TIMER =
      new ScheduledThreadPoolExecutor(
          1, new ThreadFactoryBuilder().setNameFormat("s3-write-timeout").setDaemon(true).build());

  static {
    TIMER.setRemoveOnCancelPolicy(true);
  }

  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
    return request
        .contentStreamProvider()
        .<ExecutableHttpRequest>map(body -> new Upload(request, body))
        .orElseGet(() -> client.prepareRequest(request));
  }

  @Override
  public void close() {
    client.close();
  }

  private final class Upload implements ExecutableHttpRequest {
    private final ExecutableHttpRequest attempt;
    private volatile long progressNanos = System.nanoTime();

    Upload(HttpExecuteRequest request, ContentStreamProvider body) {
      attempt =
          client.prepareRequest(
              HttpExecuteRequest.builder()
                  .request(request.httpRequest())
                  .contentStreamProvider(() -> trackProgress(body.newStream()))
                  .build());
    }

    /** The client reads the next buffer once it has written the previous one. */
    private InputStream trackProgress(InputStream body) {
      return new FilterInputStream(body) {
        @Override
        public int read(byte[] buffer, int offset, int length) throws IOException {
          progressNanos = System.nanoTime();
          return in.read(buffer, offset, length);
        }
      };
    }

    private boolean hasTimedOut() {
      return System.nanoTime() - progressNanos > timeout.toNanos();
    }

    @Override
    public HttpExecuteResponse call() throws IOException {
      long intervalNanos = timeout.toNanos() / CHECKS_PER_TIMEOUT;
      ScheduledFuture<?> checks =
          TIMER.scheduleWithFixedDelay(
              () -> {
                if (hasTimedOut()) {
                  abort();
                }
              },
              intervalNanos,
              intervalNanos,
              TimeUnit.NANOSECONDS);
      try {
        return attempt.call();
      } catch (IOException e) {
        if (!hasTimedOut()) {
          throw e;
        }
        throw new IOException("the upload made no progress for " + timeout.toSeconds() + " s", e);
      } finally {
        checks.cancel(false);
      }
    }

    @Override
    public void abort() {
      attempt.abort();
    }
  }
}
