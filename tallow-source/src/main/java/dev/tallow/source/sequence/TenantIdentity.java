package dev.tallow.source.sequence;

import dev.tallow.common.model.Gap;
import dev.tallow.common.model.TenantId;
import dev.tallow.source.capture.CaptureClock;
import dev.tallow.source.capture.Shards;
import dev.tallow.source.capture.WalSource;
import dev.tallow.source.spool.SpoolState;
import dev.tallow.source.spool.TenantSpool;
import java.io.IOException;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one namespace's tenant id outside the spool, so that its backups keep their tenant if the
 * spool is lost. Not thread-safe.
 *
 * <p>The queue's id may belong to a dropped namespace of the same name. So it is recorded only once
 * capture has passed the moment at which the namespace id was read, with no drop left to seal. If
 * the namespace has a later id by then, the spool has lost the drop, and the queue gets one.
 */
final class TenantIdentity {
  private static final int MAX_PREDECESSOR_COUNT = 1000;
  private static final Gap LOST_DROP =
      new Gap(Gap.Cause.CAPTURE_LOSS, "an older copy of the spool lacks the namespace's drop");

  private final String name;
  private final WalSource source;
  private final Shards shards;
  private final CaptureClock captureClock;
  private @Nullable TenantId recordedTenant;
  private @Nullable Candidate candidate;

  private record Candidate(TenantId tenant, long namespaceId, CaptureClock.Barrier barrier) {}

  TenantIdentity(String name, WalSource source, Shards shards, CaptureClock captureClock) {
    this.name = name;
    this.source = source;
    this.shards = shards;
    this.captureClock = captureClock;
  }

  /** Returns the incarnation that was recorded for the namespace that exists now. */
  OptionalLong findIncarnation() throws IOException {
    return findIncarnation(source, name);
  }

  /**
   * Returns an incarnation for a dropped namespace whose successor already has one, as after an
   * older spool. It lies between {@code lastIncarnation} and that one, so the successor keeps its
   * id.
   */
  OptionalLong findPredecessorIncarnation(long lastIncarnation) throws IOException {
    long successor = findIncarnation().orElse(0);
    long incarnation = Math.max(lastIncarnation + 1, successor - MAX_PREDECESSOR_COUNT);
    return incarnation < successor ? OptionalLong.of(incarnation) : OptionalLong.empty();
  }

  static OptionalLong findIncarnation(WalSource source, String name) throws IOException {
    OptionalLong namespaceId = source.findNamespaceId(name);
    return namespaceId.isEmpty()
        ? namespaceId
        : source.findIncarnation(name, namespaceId.getAsLong());
  }

  /** Takes the next step of recording the id of {@code queue}, unless it is recorded. */
  void maybeRecordId(TenantSpool queue) throws IOException {
    TenantId tenant = queue.getState().tenant();
    if (tenant == null || tenant.equals(recordedTenant)) {
      return;
    }
    if (candidate == null || !candidate.tenant().equals(tenant)) {
      OptionalLong namespaceId = source.findNamespaceId(name);
      if (namespaceId.isEmpty()
          || source.findIncarnation(name, namespaceId.getAsLong()).orElse(0)
              == tenant.incarnation()) {
        recordedTenant = tenant;
      } else {
        candidate = new Candidate(tenant, namespaceId.getAsLong(), captureClock.startBarrier(name));
      }
    } else if (candidate.barrier().poll().isPresent()) {
      // The view is read first, because a drop leaves it once it is sealed.
      Timeline timeline = new Timeline(shards.getView().listSlices(name));
      SpoolState state = queue.refresh();
      if (tenant.equals(state.tenant())
          && timeline.findDropTime(state.sealedTo(), Long.MAX_VALUE).isEmpty()) {
        long namespaceId = candidate.namespaceId();
        candidate = null;
        if (source.findIncarnation(name, namespaceId).orElse(0) > tenant.incarnation()) {
          // The queued log may hold writes of the later namespace.
          queue.evict(LOST_DROP);
          if (tenant.equals(queue.getState().tenant())) {
            queue.discard(state.sealedTo(), true);
          }
        } else {
          source.recordTenantId(tenant, namespaceId);
          recordedTenant = tenant;
        }
      }
    }
  }
}
