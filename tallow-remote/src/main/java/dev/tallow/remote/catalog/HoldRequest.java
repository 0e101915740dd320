package dev.tallow.remote.catalog;

import dev.tallow.common.model.Event;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A hold, or a release if {@code hold} is null. A request can run long after its client has timed
 * out, so it does not undo a request that was committed after it was issued.
 *
 * @param knownVersion the newest {@link Controls#getLastHoldVersion} that precedes this request
 * @param maxVersion a greater version comes from a wrong clock, and does not supersede this request
 * @param namesTenant whether the operator chose this tenant. Only such a release accepts a {@link
 *     CopyConflict}.
 */
public record HoldRequest(
    Controls.@Nullable Hold hold, long knownVersion, long maxVersion, boolean namesTenant) {
  private static final Duration MAX_CLOCK_ERROR = Duration.ofSeconds(30);

  /** For a client that has read {@code version}. */
  public static HoldRequest ofVersion(Controls.@Nullable Hold hold, long version) {
    return new HoldRequest(hold, version, Long.MAX_VALUE, false);
  }

  /** For a request that has waited at this server for at most {@code ageMillis}. */
  public static HoldRequest ofAge(Controls.@Nullable Hold hold, long now, long ageMillis) {
    return new HoldRequest(hold, now - ageMillis, now + MAX_CLOCK_ERROR.toMillis(), false);
  }

  public HoldRequest withNamedTenant() {
    return new HoldRequest(hold, knownVersion, maxVersion, true);
  }

  boolean isSatisfiedBy(Controls controls) {
    return (controls.hold() == null) == (hold == null);
  }

  public boolean isSupersededBy(Controls controls) {
    long version = controls.getLastHoldVersion();
    return !isSatisfiedBy(controls) && knownVersion < version && version <= maxVersion;
  }

  /** A request that is already satisfied gets a version too, which supersedes pending requests. */
  void applyTo(CatalogUpdate update) {
    Controls controls = update.getState().controls();
    if (isSupersededBy(controls)) {
      return;
    }
    long version = Math.max(update.getTime(), controls.getLastHoldVersion() + 1);
    if (isSatisfiedBy(controls)) {
      update.setControls(controls.withHoldVersion(version));
      // The end of a hold decides nothing about a conflict that was found beside it.
      if (hold == null && namesTenant) {
        CopyConflict.recordAcceptance(update);
      }
    } else {
      changeHold(update, hold, version);
    }
  }

  static void changeHold(CatalogUpdate update, Controls.@Nullable Hold hold, long version) {
    update.setControls(update.getState().controls().withHold(hold).withHoldVersion(version));
    update.addEvent(
        hold == null ? Event.Type.HOLD_RELEASED : Event.Type.HOLD,
        hold == null ? "an operator released the hold" : hold.reason());
  }
}
