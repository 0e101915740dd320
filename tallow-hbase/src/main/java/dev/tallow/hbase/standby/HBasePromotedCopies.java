package dev.tallow.hbase.standby;

import dev.tallow.common.model.TenantId;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.NamespaceSettingsConverter;
import dev.tallow.plugin.standby.Fence;
import dev.tallow.remote.failover.BranchRecords;
import dev.tallow.remote.failover.LostBranches;
import dev.tallow.remote.failover.PromotedCopies;
import dev.tallow.remote.standby.StandbyCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.client.Admin;

/**
 * The promoted namespaces of the remote HBase, and those that a failback of release 0.4.0 froze.
 */
public record HBasePromotedCopies(HBaseSite site, HBaseStandby standby) implements PromotedCopies {
  /** The session of a fence that admits no applier. */
  private static final String FROZEN_SESSION = "frozen";

  @Override
  public Optional<CopyFence> findFence(String namespace) throws IOException {
    return Optional.ofNullable(standby.readFence(namespace))
        .map(fence -> new CopyFence(fence.incarnation(), fence.epoch(), fence.promoted()));
  }

  /** Lists the promoted namespaces, writable or frozen. */
  public List<LostBranches.ListedCopy> listPromotedCopies() throws IOException {
    List<LostBranches.ListedCopy> holders = new ArrayList<>();
    try (Admin admin = site.getConnection().getAdmin()) {
      for (NamespaceDescriptor namespace : admin.listNamespaceDescriptors()) {
        Fence fence = Fence.find(namespace);
        long frozenBranch = HBaseStandby.parseFrozenBranch(namespace);
        if (fence != null && (fence.promoted() || frozenBranch != 0)) {
          TenantId holder = new TenantId(namespace.getName(), fence.incarnation());
          holders.add(
              fence.promoted()
                  ? new LostBranches.ListedCopy(holder, 0, fence.epoch())
                  : new LostBranches.ListedCopy(holder, frozenBranch, 0));
        }
      }
    }
    return holders;
  }

  /** Lists the tenant ids of the copies that are neither promoted nor frozen. */
  public List<TenantId> listStandbys() throws IOException {
    List<TenantId> holders = new ArrayList<>();
    try (Admin admin = site.getConnection().getAdmin()) {
      for (NamespaceDescriptor namespace : admin.listNamespaceDescriptors()) {
        Fence fence = Fence.find(namespace);
        if (fence != null && !fence.promoted() && HBaseStandby.parseFrozenBranch(namespace) == 0) {
          holders.add(new TenantId(namespace.getName(), fence.incarnation()));
        }
      }
    }
    return holders;
  }

  @Override
  public OptionalInt countTables(String namespace) throws IOException {
    try (Admin admin = site.getConnection().getAdmin()) {
      return NamespaceSettingsConverter.hasNamespace(admin, namespace)
          ? OptionalInt.of(HBaseReplica.listTables(admin, namespace).size())
          : OptionalInt.empty();
    }
  }

  @Override
  public long readAppliedTime(String namespace) throws IOException {
    return standby.inspect(namespace).map(StandbyCluster.Holder::mark).orElse(0L);
  }

  @Override
  public void markPromoted(TenantId holder, long epoch) throws IOException {
    try (HBaseReplica replica =
        new HBaseReplica(standby.acquireSession(holder.name()), standby, holder, epoch, null)) {
      replica.markPromoted();
    }
  }

  /** A copy that is still promoted gets the epoch too, which fences a paused earlier server. */
  @Override
  public void unfreezeCopy(TenantId holder, long epoch) throws IOException {
    if (!replacePromotedFence(
        holder.name(), new Fence(holder.incarnation(), epoch, FROZEN_SESSION, true))) {
      standby.unfreezeCopy(holder, epoch);
    }
  }

  @Override
  public BranchRecords openRecords(TenantId branch) {
    return new HBaseBranchRecords(site, branch);
  }

  /**
   * Returns false if the namespace is not promoted. The plugin lets no applier session change a
   * promoted namespace, and refuses a lower epoch.
   */
  private boolean replacePromotedFence(String namespace, Fence fence) throws IOException {
    standby.publishFence(namespace);
    if (!findFence(namespace)
        .orElseThrow(() -> new IOException("namespace " + namespace + " lacks " + Fence.PROPERTY))
        .promoted()) {
      return false;
    }
    try (Admin admin = site.getConnection().getAdmin()) {
      NamespaceClient.writeDescriptor(admin, admin.getNamespaceDescriptor(namespace), fence);
    }
    return true;
  }
}
