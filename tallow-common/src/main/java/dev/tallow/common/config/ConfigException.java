package dev.tallow.common.config;

/** Bad configuration or arguments. Commands exit with code 2. */
public final class ConfigException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public ConfigException(String message) {
    super(message);
  }
}
