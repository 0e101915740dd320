package dev.tallow.operations.status;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.tallow.common.model.TenantId;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.PendingBackfill;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.catalog.Window;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A tenant's catalog at the remote site.
 *
 * @param key the tenant id
 * @param window the newest range of restorable cuts
 * @param live whether a chain reaches {@code logEnd}
 * @param standby null if the tenant's policy has no standby
 * @param usage rates over the last hour of log
 * @param backfill null unless cuts await backfill
 */
public record RemoteTenant(
    String key,
    long reportedAt,
    long newestEventTime,
    boolean dropped,
    boolean removed,
    @Nullable Window window,
    boolean live,
    @Nullable String runningFull,
    Position logEnd,
    @Nullable Standby standby,
    Usage usage,
    Controls controls,
    @Nullable PendingBackfill backfill)
    implements TenantReport {

  /** A stored report may lack {@code controls}. */
  public RemoteTenant {
    controls = Objects.requireNonNullElse(controls, Controls.NONE);
  }

  /**
   * A time in a tenant's log that only advances.
   *
   * @param advancedAt when it was last seen to advance; zero if never
   */
  public record Position(long time, long advancedAt) {
    static Position of(long time, @Nullable Position previous, long now) {
      return new Position(
          time, previous == null ? 0 : time > previous.time() ? now : previous.advancedAt());
    }
  }

  /** The standby consumer; {@code retainedBytes} is the log after its watermark. */
  public record Standby(
      StandbyState.Phase phase, Position watermark, long retainedBytes, @Nullable String error) {}

  /** The input of capacity planning; {@code fullBytes} is the size of the newest full. */
  public record Usage(double rawBytesPerSecond, double storedBytesPerSecond, long fullBytes) {}

  /** Returns the newest restorable cut, or the time of registration if there is none. */
  @JsonIgnore
  public long getRecoveryPoint() {
    return window != null ? window.to() : getId().incarnation();
  }

  public TenantId getId() {
    return TenantId.parse(key);
  }
}
