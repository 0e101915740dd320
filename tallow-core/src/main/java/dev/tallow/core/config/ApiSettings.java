package dev.tallow.core.config;

import java.util.List;

/** The operator's HTTP API. */
public final class ApiSettings {
  public static final Setting<String> LISTEN =
      Setting.ofText(
          "api.listen", "127.0.0.1:7421", "host:port on which this process serves the HTTP API");
  public static final Setting<List<String>> REMOTE_URLS =
      Setting.ofList("api.remote", "", "URL of each server's HTTP API");
  public static final Setting<List<String>> SOURCE_URLS =
      Setting.ofList("api.source", "", "URL of each agent's HTTP API");

  private ApiSettings() {}
}
