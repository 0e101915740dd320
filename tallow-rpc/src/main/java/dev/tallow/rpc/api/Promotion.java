package dev.tallow.rpc.api;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The progress of one tenant's promotion.
 *
 * @param syncPoint the copy holds every write acknowledged up to this time; later ones are lost
 * @param recoveryPoint the sync point that the copy can reach from the repository
 * @param error why the applier's last attempt failed
 */
public record Promotion(
    String tenant,
    boolean promoted,
    @Nullable Instant syncPoint,
    @Nullable Instant recoveryPoint,
    @Nullable String error) {}
