package dev.tallow.core.config;

import java.util.List;

/** The link between the sites. */
public final class LinkSettings {
  public static final Setting<Long> BANDWIDTH =
      new Setting<>(
          "link.bandwidth",
          null,
          Units::parseBandwidth,
          "rate that all agents together may send, such as 800Mbps");
  public static final Setting<List<String>> SERVERS =
      Setting.ofList("link.servers", null, "host:port of each server, as the agents reach it");
  public static final Setting<String> LISTEN =
      Setting.ofText("link.listen", "127.0.0.1:7420", "host:port on which a server accepts agents");

  private LinkSettings() {}
}
