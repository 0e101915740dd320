package dev.tallow.remote.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What may be deleted, and what delays that.
 *
 * @param generation counts condemnations
 * @param condemned names relative to the tenant's directory, each with the generation that
 *     condemned it. No commit refers to them again.
 * @param orphanFloor no commit adds a reference to a log object created before this time
 * @param quarantine null if it is empty, which format version 1 requires
 */
public record Garbage(
    long generation,
    Map<String, Long> condemned,
    Map<String, Pin> pins,
    long orphanFloor,
    @Nullable Quarantine quarantine) {
  public static final Garbage NONE = new Garbage(0, Map.of(), Map.of(), 0, null);

  /**
   * A reader's hold on every object that was not condemned by {@code generation}.
   *
   * @param expiresAt on the reader's clock
   * @param leaseMillis from the last renewal to {@code expiresAt}; null before format version 4
   */
  public record Pin(
      long generation,
      long expiresAt,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long leaseMillis) {}
}
