package dev.tallow.remote.catalog;

import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Segment;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The backfill that a tenant's catalog awaits.
 *
 * @param cuts the ranges that are not restorable without it, oldest first
 * @param blocksLaterCuts whether the cuts after those ranges await it too, for lack of a proof
 */
public record PendingBackfill(List<Window> cuts, long storedBytes, boolean blocksLaterCuts) {
  /** Returns null if the catalog awaits none. */
  public static @Nullable PendingBackfill of(CatalogState state) {
    List<Window> cuts = NetSegments.listPendingCuts(state);
    long storedBytes =
        state.log().stream()
            .map(Segment::superseded)
            .filter(Objects::nonNull)
            .flatMap(superseded -> superseded.parts().stream())
            .mapToLong(ObjectRef::size)
            .sum();
    return cuts.isEmpty()
        ? null
        : new PendingBackfill(
            cuts,
            storedBytes,
            Chains.findLiveChain(state)
                .filter(chain -> chain.lacksProof() && !NetSegments.hasLoss(chain))
                .isPresent());
  }

  /** Returns the time up to which no cut is pending. */
  public long getWatermark() {
    return cuts.get(0).from() - 1;
  }

  public boolean containsCut(long cut) {
    return cuts.stream().anyMatch(range -> range.from() <= cut && cut <= range.to());
  }
}
