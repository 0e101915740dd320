package dev.tallow.rpc.api;

import dev.tallow.operations.status.Times;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The progress of one tenant's promotion.
 *
 * @param syncPoint the copy holds every write acknowledged up to this time; later ones are lost
 * @param recoveryPoint the sync point that the copy can reach from the repository
 * @param lossSeconds the span from {@code recoveryPoint} to the promotion, whose writes the copy
 *     lacks
 * @param error why the applier's last attempt failed
 */
public record Promotion(
    String tenant,
    boolean promoted,
    @Nullable Instant syncPoint,
    @Nullable Instant recoveryPoint,
    @Nullable Long lossSeconds,
    @Nullable String error) {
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
        error);
  }
}
