package dev.tallow.common.config;

import java.net.URI;
import java.time.Duration;

/** The webhook, and the history behind {@code tallow report}. */
public final class MonitoringSettings {
  public static final Setting<URI> WEBHOOK =
      new Setting<>(
          "alerts.webhook",
          null,
          MonitoringSettings::parseUrl,
          "URL to which alerts are posted as JSON");
  public static final Setting<Duration> ALERT_DELAY =
      Setting.ofDuration(
          "alerts.delay",
          "1m",
          "time for which a condition must hold, or not hold, before the webhook reports it");
  public static final Setting<Duration> TIME_TO_CAP =
      Setting.ofDuration(
          "alerts.time-to-cap",
          "6h",
          "the webhook reports a backlog that reaches log.cap within this time");
  public static final Setting<Duration> SAMPLE_INTERVAL =
      Setting.ofDuration(
          "monitoring.interval",
          "10s",
          "time between samples of the recovery points, and between checks for alerts");
  public static final Setting<Duration> HISTORY_RETENTION =
      Setting.ofDuration(
          "monitoring.retention", "400d", "time for which the history of recovery points is kept");

  private MonitoringSettings() {}

  private static URI parseUrl(String text) {
    URI url = URI.create(text);
    if (url.getHost() == null || !text.matches("https?://.*")) {
      throw new IllegalArgumentException("expected an http:// or https:// URL");
    }
    return url;
  }
}
