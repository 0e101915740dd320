package dev.tallow.source.sequence;

import dev.tallow.common.model.TenantId;
import dev.tallow.source.capture.WalSource;
import dev.tallow.source.spool.SpoolState;
import dev.tallow.source.spool.SpoolState.Mode;
import dev.tallow.source.spool.TenantSpool;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one tenant's mode outside the spool, so that an emptied or older spool does not undo a
 * pause, a removal or a resumption. The record overrides the queue. Not thread-safe.
 */
public final class ModeRecord {
  private final WalSource source;
  private @Nullable TenantMode lastChecked;

  private record TenantMode(TenantId tenant, Mode mode, long recordVersion) {}

  public ModeRecord(WalSource source) {
    this.source = source;
  }

  /** Sets the mode that an operator requests. */
  public void setMode(TenantSpool queue, Mode mode) throws IOException {
    TenantId tenant = queue.getState().tenant();
    if (tenant != null) {
      source.recordMode(tenant, mode);
    }
    queue.setMode(mode);
  }

  /**
   * Notices a queue that was emptied. It may have lost a change of its mode before this process saw
   * that, and then has the mode that was last checked.
   */
  void observeState(SpoolState state) {
    if (state.tenant() == null) {
      lastChecked = null;
    }
  }

  /**
   * Gives {@code queue} the recorded mode. Reads the record only if the queue's mode or the
   * record's version has changed: an older spool can undo a change before this process sees it in
   * the queue.
   *
   * @param recordVersions a recent result of {@link WalSource#listModeVersions}
   */
  void restoreMode(TenantSpool queue, Map<String, Long> recordVersions) throws IOException {
    SpoolState state = queue.getState();
    TenantId tenant = state.tenant();
    if (tenant == null) {
      return;
    }
    var current =
        new TenantMode(tenant, state.mode(), recordVersions.getOrDefault(tenant.toString(), 0L));
    if (current.equals(lastChecked)) {
      return;
    }
    lastChecked = null;
    // The configuration decides an exclusion, which ends an earlier removal but no pause.
    Optional<Mode> requested = source.findMode(tenant).filter(mode -> mode != Mode.EXCLUDED);
    if (state.mode() != requested.orElse(Mode.ACTIVE)) {
      if (requested.isPresent() && state.mode() != Mode.EXCLUDED) {
        // The record may have changed again, so the next call reads it.
        queue.setMode(requested.get());
        return;
      }
      if (!requested.equals(Optional.of(Mode.PAUSED))) {
        source.recordMode(tenant, state.mode());
      }
    }
    lastChecked = current;
  }

  /** A standby gets no baseline, and a switchover to it needs the idle range of its queue. */
  void maybeEndDiscarding(TenantSpool queue) throws IOException {
    SpoolState state = queue.getState();
    TenantId tenant = state.tenant();
    if (tenant != null
        && state.isDiscarding()
        && state.mode().isProtected()
        && source.getSiteRecords().isStandby(tenant.name())) {
      queue.admitBaseline();
    }
  }
}
