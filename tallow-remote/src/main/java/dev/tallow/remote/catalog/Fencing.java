package dev.tallow.remote.catalog;

import dev.tallow.common.model.Drain;
import dev.tallow.common.primary.Site;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the forced changes of a tenant's primary have left behind. A <em>fence</em> is a numbered
 * marker in a site's file system, which the plugin obeys without a site record.
 *
 * @param lastFence no server has asked for a fence of this tenant id with a greater number
 * @param deposed set by each forced term
 * @param offlinePeriods oldest first
 */
public record Fencing(
    long lastFence, @Nullable DeposedPrimary deposed, List<OfflinePeriod> offlinePeriods) {
  public static final Fencing NONE = new Fencing(0, null, List.of());

  /**
   * The site that a forced term has left out, and the writes that only it may have: those after
   * {@code syncPoint}, and up to the drained time.
   *
   * @param termNumber that of the forced term
   * @param syncPoint zero if it is unknown
   * @param leadEndTime when the new primary's clocks pass this site's timestamps, on a server's
   *     clock; zero if they had at the promotion
   */
  public record DeposedPrimary(
      long termNumber, Site site, long syncPoint, Drain drain, Stage stage, long leadEndTime) {
    public DeposedPrimary withSyncPoint(long time) {
      return new DeposedPrimary(termNumber, site, time, drain, stage, leadEndTime);
    }

    public DeposedPrimary withStage(Stage newStage) {
      return new DeposedPrimary(termNumber, site, syncPoint, drain, newStage, leadEndTime);
    }

    public DeposedPrimary withLeadEndTime(long time) {
      return new DeposedPrimary(termNumber, site, syncPoint, drain, stage, time);
    }

    /** A drain that ends after the promotion proves no loss of zero, whatever the clocks say. */
    public DeposedPrimary withLateDrain(long drainedTime) {
      Drain drained = drain.withDrainedTime(Math.max(drainedTime, syncPoint + 1));
      return new DeposedPrimary(termNumber, site, syncPoint, drained, stage, leadEndTime);
    }
  }

  /** The stages of a {@link DeposedPrimary}, in order. */
  public enum Stage {
    /** Only its fence can stop its writes. */
    AWAITS_ROLE,
    /** Its regions have had the role FENCED, so it needs no fence. */
    HAS_ROLE,
    REJOINED
  }

  /**
   * In {@code (from, to)}, the source took writes after an offline promotion, and the log is that
   * of the remote site. A promotion that a full repository has recorded late leaves such a period
   * too, for either site.
   *
   * @param isKept whether an operator has chosen the source's history
   */
  public record OfflinePeriod(long from, long to, boolean isKept) {}

  public Fencing withLastFence(long number) {
    return new Fencing(Math.max(lastFence, number), deposed, offlinePeriods);
  }

  public Fencing withDeposed(DeposedPrimary newDeposed) {
    return new Fencing(lastFence, newDeposed, offlinePeriods);
  }

  /** Changes the deposed primary, if there is one. */
  public Fencing updateDeposed(UnaryOperator<DeposedPrimary> change) {
    return deposed == null ? this : withDeposed(change.apply(deposed));
  }

  public Optional<OfflinePeriod> findOfflinePeriod(long cut) {
    return offlinePeriods.stream().filter(period -> period.from < cut && cut < period.to).findAny();
  }

  /** Joins the range with the period that awaits an operator's choice, so there is at most one. */
  public Fencing withOfflinePeriod(long from, long to) {
    OfflinePeriod pending = findUndecidedPeriod().orElse(new OfflinePeriod(from, to, false));
    return replaceUndecidedPeriod(
        new OfflinePeriod(Math.min(from, pending.from), Math.max(to, pending.to), false));
  }

  /**
   * The source is the primary from {@code boundaryTime} on, with the writes that it took offline.
   */
  public Fencing keepOfflineWrites(long boundaryTime) {
    return findUndecidedPeriod()
        .map(period -> replaceUndecidedPeriod(new OfflinePeriod(period.from, boundaryTime, true)))
        .orElse(this);
  }

  /** The log in {@code (from, to)} is that of a site which was already deposed. */
  public Fencing withKeptPeriod(long from, long to) {
    return new Fencing(
        lastFence,
        deposed,
        Stream.concat(offlinePeriods.stream(), Stream.of(new OfflinePeriod(from, to, true)))
            .toList());
  }

  /** The source has rejoined, so the log is the tenant's history. */
  public Fencing discardOfflineWrites() {
    return replaceUndecidedPeriod(null);
  }

  private Optional<OfflinePeriod> findUndecidedPeriod() {
    return offlinePeriods.stream().filter(period -> !period.isKept).findAny();
  }

  private Fencing replaceUndecidedPeriod(@Nullable OfflinePeriod period) {
    return new Fencing(
        lastFence,
        deposed,
        Stream.concat(
                offlinePeriods.stream().filter(OfflinePeriod::isKept), Stream.ofNullable(period))
            .toList());
  }
}
