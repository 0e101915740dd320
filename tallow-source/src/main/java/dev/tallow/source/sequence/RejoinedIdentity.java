package dev.tallow.source.sequence;

import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.SiteRecord;
import dev.tallow.common.primary.SiteRole;
import dev.tallow.source.capture.CaptureClock;
import dev.tallow.source.capture.Shards;
import dev.tallow.source.capture.WalSource;
import dev.tallow.source.spool.SpoolState;
import dev.tallow.source.spool.TenantSpool;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Gives a namespace that is a standby at the source the id in its site record. While the tenant ran
 * at the remote site, the queue may have ended that id with a drop, or registered a later one. Not
 * thread-safe.
 */
final class RejoinedIdentity {
  private final String name;
  private final WalSource source;
  private final Shards shards;
  private final CaptureClock captureClock;
  private @Nullable Comparison lastComparison;

  /** Set if {@link #lastComparison} found another id in the record. */
  private CaptureClock.@Nullable Barrier otherIdBarrier;

  private record Comparison(TenantId queueId, long recordVersion) {}

  RejoinedIdentity(String name, WalSource source, Shards shards, CaptureClock captureClock) {
    this.name = name;
    this.source = source;
    this.shards = shards;
    this.captureClock = captureClock;
  }

  private Optional<TenantId> findStandbyId() throws IOException {
    return source
        .getSiteRecords()
        .findRecord(name)
        .filter(record -> record.site() == Site.SOURCE && record.role() == SiteRole.STANDBY)
        .map(SiteRecord::tenant);
  }

  /**
   * Returns false unless the namespace is a standby whose id is not above the last one of {@code
   * queue}. Otherwise registers that id, once the earlier log is shipped, so that no segment
   * follows a drop of its own id.
   */
  boolean tryRestoreId(TenantSpool queue) throws IOException {
    SpoolState state = queue.getState();
    TenantId standbyId = state.lastIncarnation() == 0 ? null : findStandbyId().orElse(null);
    if (standbyId == null || standbyId.incarnation() > state.lastIncarnation()) {
      return false;
    }
    if (state.queue().isEmpty()) {
      OptionalLong namespaceId = source.findNamespaceId(name);
      if (namespaceId.isPresent()) {
        source.getSiteRecords().restoreTenantId(standbyId, namespaceId.getAsLong());
      }
      queue.registerAgain(standbyId);
    }
    return true;
  }

  /**
   * Ends the id of {@code queue} with a drop, if the namespace is the standby of another id. Its
   * last changes are sealed first. Reads the record only if the id or {@code recordVersion} is new.
   */
  void maybeEndOtherId(TenantSpool queue, long recordVersion, long sealableTime)
      throws IOException {
    TenantId tenant = queue.getState().tenant();
    if (tenant == null) {
      return;
    }
    Comparison comparison = new Comparison(tenant, recordVersion);
    if (!comparison.equals(lastComparison)) {
      otherIdBarrier = isStandbyOfOtherId(tenant) ? captureClock.startBarrier(name) : null;
      lastComparison = comparison;
    }
    if (otherIdBarrier == null || otherIdBarrier.poll().orElse(Long.MAX_VALUE) > sealableTime) {
      return;
    }
    // The view is read first, because a slice leaves it once it is sealed.
    Timeline timeline = new Timeline(shards.getView().listSlices(name));
    SpoolState state = queue.refresh();
    if (!tenant.equals(state.tenant())
        || timeline.hasContentAfter(state.sealedTo())
        || !isStandbyOfOtherId(tenant)) {
      return;
    }
    // The repository ignores a drop within an idle range that it has received.
    long dropTime = Math.max(sealableTime, state.sealedTo()) + 1;
    if (state.isDiscarding()) {
      queue.discard(dropTime, true);
    } else {
      TimedOperation drop = new TimedOperation(dropTime, new Operation.DropNamespace());
      queue.append(new Segment(state.sealedTo(), dropTime, List.of(), List.of(drop), null));
    }
  }

  private boolean isStandbyOfOtherId(TenantId tenant) throws IOException {
    return findStandbyId().filter(standbyId -> !standbyId.equals(tenant)).isPresent();
  }
}
