package dev.tallow.core.catalog;

/**
 * The standby consumer of one tenant.
 *
 * @param epoch the fencing epoch; it only increases
 * @param watermark the standby has acknowledged every change up to this time. While the phase is
 *     FOLLOWING, the repository keeps the log after it.
 */
public record StandbyState(Phase phase, long epoch, long watermark) {
  public static final StandbyState INITIAL = new StandbyState(Phase.NEEDS_BASELINE, 0, 0);

  /** The life cycle. */
  public enum Phase {
    NEEDS_BASELINE,
    FOLLOWING
  }
}
