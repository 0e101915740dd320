package dev.tallow.remote.standby;

import dev.tallow.common.model.TenantId;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;

/** The table store at the remote site. Implementations are thread-safe. */
public interface StandbyCluster {
  /** Reads the fence of a namespace; empty if the namespace is missing or has none. */
  Optional<Holder> inspect(String namespace) throws IOException;

  /**
   * Creates the tenant's namespace if it is missing, and makes the returned handle its only writer.
   * When this returns, no write of an earlier handle is in flight, and none will be accepted.
   *
   * @param epoch greater than the epoch of the tenant's current fence
   * @throws RefusedException if the namespace exists and is not a standby
   */
  StandbyReplica claim(TenantId tenant, long epoch) throws IOException, InterruptedException;

  /** Drops the tenant's namespace, unless it is promoted or belongs to another incarnation. */
  default void eraseStandby(TenantId tenant) throws IOException, InterruptedException {
    Holder holder = inspect(tenant.name()).orElse(null);
    if (holder != null && holder.incarnation() == tenant.incarnation() && !holder.promoted()) {
      try (StandbyReplica replica = claim(tenant, holder.epoch() + 1)) {
        replica.dropNamespace();
      }
    }
  }

  /** Who holds a namespace, which tables it has, its greatest mark or zero, and its last target. */
  record Holder(
      long incarnation,
      long epoch,
      boolean promoted,
      Set<String> tables,
      long mark,
      Target target) {}

  /**
   * The standby's own record of how far it was written, which a repository cannot take back.
   *
   * @param time the copy may hold changes up to this time
   * @param baselining whether a baseline has begun to replace the copy and has not completed
   */
  record Target(long time, boolean baselining) {
    public static final Target NONE = new Target(0, false);
  }
}
