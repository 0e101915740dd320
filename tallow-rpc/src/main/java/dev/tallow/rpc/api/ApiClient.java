package dev.tallow.rpc.api;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tallow.common.config.ApiSettings;
import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.Setting;
import dev.tallow.common.config.Settings;
import dev.tallow.common.store.DocumentFormat;
import dev.tallow.common.store.IoFutures;
import dev.tallow.operations.access.Tokens;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.SocketException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * Calls one site's HTTP API through any process that answers. An error response throws {@link
 * ApiException}, and an unreachable site {@link IOException}.
 */
public final class ApiClient {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);
  private static final long PROBE_STAGGER_MILLIS = 150;
  private static final long HEDGE_DELAY_MILLIS = 1000;
  private static final ExecutorService THREADS =
      Executors.newCachedThreadPool(
          task -> {
            Thread thread = new Thread(task, "api-client");
            thread.setDaemon(true);
            return thread;
          });

  private final String key;
  private final String token;
  private final @Nullable SSLSocketFactory socketFactory;
  private final List<String> urls;
  private volatile @Nullable String selectedUrl;

  public ApiClient(Settings settings, Setting<List<String>> setting) {
    this(settings, setting, Tokens.readClientToken(settings));
  }

  /** Calls the URLs in {@code setting}. The source site receives only the token's source form. */
  public ApiClient(Settings settings, Setting<List<String>> setting, String token) {
    this.token = setting.equals(ApiSettings.SOURCE_URLS) ? Tokens.toSourceForm(token) : token;
    List<String> trustFiles = settings.get(ApiSettings.TLS_TRUST);
    this.socketFactory = trustFiles.isEmpty() ? null : ApiTls.loadSocketFactory(trustFiles);
    this.key = setting.key();
    this.urls = settings.get(setting).stream().map(url -> url.replaceFirst("/+$", "")).toList();
    for (String url : urls) {
      if (!url.matches("https?://[\\w.:\\[\\]-]+(/[\\w./-]*)?")) {
        throw new ConfigException(
            key + " lists '" + url + "'; expected a URL such as https://host:7421");
      }
      if (url.startsWith("http:")) {
        ApiTls.checkPlaintext(settings, key, url.split("/", -1)[2].replaceFirst(":\\d+$", ""));
      }
    }
  }

  /** Returns the daemon threads on which requests run concurrently. */
  static ExecutorService getThreads() {
    return THREADS;
  }

  /** Substitutes URL-encoded {@code values} for each {@code %s}. */
  public static String formatPath(String template, Object... values) {
    return template.formatted(
        Stream.of(values)
            .map(value -> URLEncoder.encode(value.toString(), StandardCharsets.UTF_8))
            .toArray());
  }

  /** Reads, and repeats the read at another process if its own dies or pauses. */
  public <T> T get(String path, Class<T> type) throws IOException, InterruptedException {
    try {
      return readHedged(path, type);
    } catch (IOException e) {
      if (!(e.getCause() instanceof SocketException)) {
        throw e;
      }
      return readHedged(path, type);
    }
  }

  /** Sends a change once. After an {@link IOException} its outcome is unknown. */
  public <T> T post(String path, Object body, Duration timeout, Class<T> type)
      throws IOException, InterruptedException {
    return call(selectUrl() + path, ApiJson.MAPPER.writeValueAsBytes(body), timeout, type);
  }

  /**
   * Probes again while a read is unanswered, and sends it once to each process that is selected.
   */
  private <T> T readHedged(String path, Class<T> type) throws IOException, InterruptedException {
    CompletionService<T> reads = new ExecutorCompletionService<>(THREADS);
    Set<String> requestedUrls = new HashSet<>();
    String knownUrl = selectedUrl;
    String url = knownUrl != null ? knownUrl : selectUrl();
    while (true) {
      String requestUrl = url + path;
      if (requestedUrls.add(requestUrl)) {
        reads.submit(() -> call(requestUrl, null, DEFAULT_TIMEOUT, type));
      }
      Future<T> read = reads.poll(HEDGE_DELAY_MILLIS, TimeUnit.MILLISECONDS);
      if (read != null) {
        return IoFutures.getResultInterruptibly(read);
      }
      try {
        url = selectUrl();
      } catch (IOException | ApiException ignored) {
        // No process can take over, so the pending read gets its whole timeout.
      }
    }
  }

  private <T> T call(String url, byte @Nullable [] body, Duration timeout, Class<T> type)
      throws IOException {
    try {
      return ApiJson.MAPPER.readValue(send(url, body, timeout), type);
    } catch (IOException e) {
      selectedUrl = null;
      throw new IOException("the request to " + url + " failed: " + e.getMessage(), e);
    }
  }

  /**
   * Probes the processes at staggered times, starting with the selected one, because a paused one
   * accepts connections. A slow process, or one of an older format, which may be stalled, is
   * selected only if no other answers.
   */
  private String selectUrl() throws IOException, InterruptedException {
    if (urls.isEmpty()) {
      throw new IOException(key + " lists no URL; add one to the configuration");
    }
    CompletionService<Probe> probes = new ExecutorCompletionService<>(THREADS);
    int firstIndex = Math.max(0, urls.indexOf(Objects.toString(selectedUrl, "")));
    int startedCount = 0;
    String answeringUrl = null;
    Throwable failure = null;
    for (int finishedCount = 0; finishedCount < urls.size(); ) {
      if (startedCount < urls.size()) {
        String url = urls.get((firstIndex + startedCount++) % urls.size());
        probes.submit(() -> probeProcess(url));
      }
      Future<Probe> future = probes.poll(PROBE_STAGGER_MILLIS, TimeUnit.MILLISECONDS);
      if (future == null) {
        continue;
      }
      finishedCount++;
      try {
        Probe probe = future.get();
        answeringUrl = probe.url();
        if (probe.format() >= DocumentFormat.VERSION && !probe.isSlow()) {
          break;
        }
      } catch (ExecutionException e) {
        failure = e.getCause();
      }
    }
    if (answeringUrl == null) {
      throw new IOException(
          "no process in %s %s answers (%s); check that one is running"
              .formatted(key, urls, Objects.requireNonNull(failure).getMessage()),
          failure);
    }
    selectedUrl = answeringUrl;
    return answeringUrl;
  }

  /** {@code format} is the storage format of the process, or 0 if it reports none. */
  private record Probe(String url, int format, boolean isSlow) {}

  private Probe probeProcess(String url) throws IOException {
    JsonNode health =
        ApiJson.MAPPER.readTree(send(url + ApiServer.HEALTH_PATH, null, PROBE_TIMEOUT));
    return new Probe(url, health.path("format").asInt(), health.path("slow").asBoolean());
  }

  private byte[] send(String url, byte @Nullable [] body, Duration timeout) throws IOException {
    HttpURLConnection connection =
        (HttpURLConnection) URI.create(url).toURL().openConnection(Proxy.NO_PROXY);
    if (socketFactory != null && connection instanceof HttpsURLConnection secure) {
      secure.setSSLSocketFactory(socketFactory);
    }
    connection.setInstanceFollowRedirects(false);
    connection.setRequestProperty("Authorization", "Bearer " + token);
    connection.setConnectTimeout((int) PROBE_TIMEOUT.toMillis());
    connection.setReadTimeout((int) Math.min(Integer.MAX_VALUE, timeout.toMillis()));
    if (body != null) {
      connection.setRequestProperty("Content-Type", "application/json");
      connection.setDoOutput(true);
      // In streaming mode the connection never sends a POST a second time.
      connection.setFixedLengthStreamingMode(body.length);
      try (OutputStream output = connection.getOutputStream()) {
        output.write(body);
      }
    }
    int statusCode = connection.getResponseCode();
    if (statusCode == ApiException.UNAUTHENTICATED) {
      connection.disconnect();
      throw new ApiException(
          statusCode,
          "the processes in "
              + key
              + " do not accept the token; check api.token-file and 'tallow token list'");
    }
    try (InputStream input =
        statusCode == 200 ? connection.getInputStream() : connection.getErrorStream()) {
      if (input == null) {
        throw new IOException("HTTP status " + statusCode);
      }
      if (statusCode != 200) {
        throw new ApiException(
            statusCode, ApiJson.MAPPER.readValue(input, ApiException.Body.class).error());
      }
      return input.readAllBytes();
    }
  }
}
