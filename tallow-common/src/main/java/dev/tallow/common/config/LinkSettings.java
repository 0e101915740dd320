package dev.tallow.common.config;

import java.time.Duration;
import java.util.List;

/** The link between the sites. */
public final class LinkSettings {
  public static final Setting<BandwidthSchedule> BANDWIDTH =
      new Setting<>(
          "link.bandwidth",
          null,
          BandwidthSchedule::parse,
          "rate that all agents together may send, such as 800Mbps; daily periods may follow, such as 800Mbps, 08:00-18:00 Europe/London 300Mbps");
  public static final Setting<Long> RETURN_BANDWIDTH =
      new Setting<>(
          "link.return-bandwidth",
          null,
          Units::parseBandwidth,
          "rate at which all servers together restore or fail back to the source; by default half of link.bandwidth");

  public static final Setting<List<String>> SERVERS =
      Setting.ofList("link.servers", null, "host:port of each server, as the agents reach it");
  public static final Setting<String> LISTEN =
      Setting.ofText("link.listen", "127.0.0.1:7420", "host:port on which a server accepts agents");
  public static final Setting<Duration> TIMEOUT =
      Setting.ofDuration(
          "link.timeout", "5s", "time after which a silent server's tenants move to the others");
  public static final Setting<Long> SEND_BUFFER =
      Setting.ofSize("link.send-buffer", "512MiB", "memory of an agent for log on its way out");
  public static final Setting<Long> RECEIVE_BUFFER =
      Setting.ofSize(
          "link.receive-buffer",
          "512MiB",
          "memory of a server for requests that are not stored yet");
  public static final Setting<Boolean> TLS =
      Setting.ofBoolean("link.tls", true, "authenticate both ends of the link, and encrypt it");
  public static final Setting<String> TLS_DIRECTORY =
      Setting.ofText(
          "link.tls-directory",
          null,
          "directory with ca.pem, and agent.pem and agent.key or server.pem and server.key");

  private LinkSettings() {}
}
