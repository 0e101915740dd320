package dev.tallow.plugin.source;

import dev.tallow.plugin.PluginSettings;
import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.hadoop.conf.Configuration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Posts {@code cap_breach} to the webhook that the agents have published. A master releases needed
 * files mostly because no agent runs, and then no other process knows of the loss. Thread-safe.
 */
final class BreachAlerts {
  private static final Logger LOG = LoggerFactory.getLogger(BreachAlerts.class);

  /** A breach releases many files, over many passes of the cleaners. */
  private static final Duration MIN_ALERT_INTERVAL = Duration.ofMinutes(10);

  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(10);
  private static final int TIMEOUT_MILLIS = 10_000;

  /** The shape of the agents' alerts. They name the tenants, which only capture can tell. */
  private static final String BODY =
      "{\"time\":\"%s\",\"site\":\"%s\",\"alert\":\"cap_breach\",\"state\":\"firing\",\"tenants\":[],"
          + "\"text\":\"Tallow cap_breach: HBase's master has released files that no agent has captured;"
          + " check that an agent runs, and run 'tallow events'\"}";

  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  private final AtomicBoolean isActive = new AtomicBoolean();

  /** Returns at once. Does nothing while an alert is pending, or was delivered recently. */
  void requestAlert(Configuration configuration) {
    if (isActive.compareAndSet(false, true)) {
      Instant time = Instant.now();
      Thread thread = new Thread(() -> deliverAlert(configuration, time), "tallow-breach-alert");
      thread.setDaemon(true);
      thread.start();
    }
  }

  private void deliverAlert(Configuration configuration, Instant time) {
    try {
      while (true) {
        try {
          Optional<String> url = new WebhookRecord(ControlDirectory.open(configuration)).findUrl();
          if (url.isPresent()) {
            postAlert(
                url.get(), time, PluginSettings.isRemoteSite(configuration) ? "remote" : "source");
            Thread.sleep(MIN_ALERT_INTERVAL.toMillis());
          }
          return;
        } catch (IOException e) {
          // The message may hold the URL's path, which is often a secret.
          LOG.warn(
              "Tallow cannot post the alert cap_breach, and will retry: {}",
              e.getClass().getName());
          Thread.sleep(RETRY_INTERVAL.toMillis());
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      isActive.set(false);
    }
  }

  private static void postAlert(String url, Instant time, String site) throws IOException {
    HttpURLConnection connection = (HttpURLConnection) URI.create(url).toURL().openConnection();
    try {
      connection.setConnectTimeout(TIMEOUT_MILLIS);
      connection.setReadTimeout(TIMEOUT_MILLIS);
      connection.setInstanceFollowRedirects(false);
      connection.setRequestProperty("Content-Type", "application/json");
      connection.setDoOutput(true);
      try (OutputStream output = connection.getOutputStream()) {
        output.write(
            BODY.formatted(TIME_FORMAT.format(time), site).getBytes(StandardCharsets.UTF_8));
      }
      if (connection.getResponseCode() / 100 != 2) {
        throw new IOException("HTTP status " + connection.getResponseCode());
      }
    } finally {
      connection.disconnect();
    }
  }
}
