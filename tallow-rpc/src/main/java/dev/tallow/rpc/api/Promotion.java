package dev.tallow.rpc.api;

import dev.tallow.operations.status.Times;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The progress of one tenant's promotion.
 *
 * @param syncPoint the copy holds every write acknowledged up to this time; later ones are lost
 * @param recoveryPoint the sync point that the copy can reach from the repository
 * @param lossSeconds the span from {@code recoveryPoint} to the promotion, whose writes the copy
 *     lacks
 * @param error why the applier's last attempt failed
 * @param warnings the attributes that the promoted copy lacks
 */
public record Promotion(
    String tenant,
    boolean promoted,
    @Nullable Instant syncPoint,
    @Nullable Instant recoveryPoint,
    @Nullable Long lossSeconds,
    @Nullable String error,
    List<String> warnings) {
  /** A server of an earlier release sends no warnings. */
  public Promotion {
    warnings = Objects.requireNonNullElse(warnings, List.of());
  }

  /** Times are epoch milliseconds; a {@code recoveryPoint} of 0 is unknown. */
  public static Promotion of(
      String tenant,
      boolean promoted,
      long syncPoint,
      long recoveryPoint,
      long promotionTime,
      @Nullable String error) {
    return new Promotion(
        tenant,
        promoted,
        Times.toInstant(syncPoint),
        Times.toInstant(recoveryPoint),
        recoveryPoint == 0
            ? null
            : Math.max(0, Math.floorDiv(promotionTime - recoveryPoint + 999, 1000)),
        error,
        List.of());
  }

  public Promotion withWarnings(List<String> newWarnings) {
    return new Promotion(
        tenant, promoted, syncPoint, recoveryPoint, lossSeconds, error, newWarnings);
  }
}
