package dev.tallow.common.model;

import java.util.Map;

/**
 * What a tenant owns besides its tables.
 *
 * @param properties the namespace descriptor's configuration
 * @param quotas serialized quota settings, or an empty array
 * @param permissions serialized grants, or an empty array
 */
public record NamespaceSettings(Map<String, String> properties, byte[] quotas, byte[] permissions) {
  public static final NamespaceSettings DEFAULT =
      new NamespaceSettings(Map.of(), Cell.EMPTY, Cell.EMPTY);
}
