package dev.tallow.common.config;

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

  public static final Setting<String> TOKEN_FILE =
      Setting.ofText(
          "api.token-file", null, "file with the token of a server or of the command line");
  public static final Setting<String> SOURCE_TOKEN_FILE =
      Setting.ofText(
          "api.source-token-file",
          null,
          "file with the agents' token, which can change nothing at the remote site");
  public static final Setting<String> TLS_CERTIFICATE =
      Setting.ofText(
          "api.tls-certificate",
          null,
          "PEM certificate chain with which this process serves HTTPS");
  public static final Setting<String> TLS_KEY =
      Setting.ofText("api.tls-key", null, "PEM file with the PKCS #8 key of api.tls-certificate");
  public static final Setting<List<String>> TLS_TRUST =
      Setting.ofList(
          "api.tls-trust",
          "",
          "PEM certificates that API clients trust; if empty, those of the JVM");
  public static final Setting<Boolean> ALLOW_PLAINTEXT =
      Setting.ofBoolean(
          "api.allow-plaintext",
          false,
          "allow HTTP beyond loopback, for a network that encrypts by itself");

  private ApiSettings() {}
}
