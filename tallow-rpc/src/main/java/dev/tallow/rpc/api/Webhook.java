package dev.tallow.rpc.api;

import com.google.common.base.Suppliers;
import dev.tallow.common.config.MonitoringSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Ownership;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.operations.monitor.Alert;
import dev.tallow.operations.monitor.AlertNotifier;
import dev.tallow.operations.monitor.AlertSource;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.InstantSource;
import java.util.function.Supplier;

/**
 * Posts alerts to {@code alerts.webhook}. Messages omit the URL's path, which is often a secret.
 */
public final class Webhook implements AlertNotifier.Sink {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final Supplier<Settings> settings;
  private final Supplier<HttpClient> client =
      Suppliers.memoize(
          () ->
              HttpClient.newBuilder()
                  .version(HttpClient.Version.HTTP_1_1)
                  .connectTimeout(TIMEOUT)
                  .build());

  private Webhook(Supplier<Settings> settings) {
    this.settings = settings;
  }

  /** Delivers the alerts of {@code source} from the one process of the site that owns them. */
  public static void start(
      AlertSource source,
      Storage storage,
      Supplier<Settings> settings,
      InstantSource clock,
      Ownership ownership,
      TaskRunner tasks) {
    AlertNotifier notifier =
        new AlertNotifier(source, new Webhook(settings), storage, settings, clock);
    tasks.repeat(
        "alerts",
        () -> settings.get().get(MonitoringSettings.SAMPLE_INTERVAL),
        () -> {
          if (settings.get().find(MonitoringSettings.WEBHOOK).isPresent()
              && ownership.owns("monitoring/alerts")) {
            notifier.runOnce();
          }
        });
  }

  @Override
  public void deliver(Alert alert) throws IOException, InterruptedException {
    URI url = settings.get().get(MonitoringSettings.WEBHOOK);
    HttpRequest request =
        HttpRequest.newBuilder(url)
            .timeout(TIMEOUT)
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofByteArray(ApiJson.MAPPER.writeValueAsBytes(alert)))
            .build();
    try {
      // The timeout ends with the headers, so the body is closed unread.
      HttpResponse<InputStream> response =
          client.get().send(request, HttpResponse.BodyHandlers.ofInputStream());
      response.body().close();
      if (response.statusCode() / 100 != 2) {
        throw new IOException("HTTP status " + response.statusCode());
      }
    } catch (IOException e) {
      throw new IOException(
          "alerts.webhook at %s did not accept the alert %s, which will be sent again: %s"
              .formatted(url.getHost(), alert.alert(), e),
          e);
    }
  }
}
