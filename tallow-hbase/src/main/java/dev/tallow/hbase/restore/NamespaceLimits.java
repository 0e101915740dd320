package dev.tallow.hbase.restore;

import dev.tallow.common.model.RefusedException;
import dev.tallow.hbase.NamespaceSettingsConverter;
import dev.tallow.hbase.NamespaceTables;
import dev.tallow.plugin.QuotasAndGrants;
import java.io.IOException;
import java.util.Set;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.RegionReplicaUtil;
import org.apache.hadoop.hbase.master.TableNamespaceManager;

/** Checks in advance the limits that HBase would apply only in the last step of a restore. */
public final class NamespaceLimits {
  private NamespaceLimits() {}

  /** Throws {@link RefusedException} unless {@code namespace} admits these additions. */
  static void requireCapacity(Admin admin, String namespace, int tableCount, int regionCount)
      throws IOException {
    if (!QuotasAndGrants.hasQuotas(admin)) {
      return;
    }
    NamespaceDescriptor descriptor = admin.getNamespaceDescriptor(namespace);
    Set<TableName> tables = NamespaceTables.listNames(admin, namespace);
    long usedRegionCount = 0;
    for (TableName table : tables) {
      usedRegionCount +=
          admin.getRegions(table).stream().filter(RegionReplicaUtil::isDefaultReplica).count();
    }
    checkLimit(
        namespace,
        TableNamespaceManager.KEY_MAX_TABLES,
        TableNamespaceManager.getMaxTables(descriptor),
        tables.size(),
        tableCount);
    checkLimit(
        namespace,
        TableNamespaceManager.KEY_MAX_REGIONS,
        TableNamespaceManager.getMaxRegions(descriptor),
        usedRegionCount,
        regionCount);
  }

  /** Whether {@code namespace} exists, and HBase limits its regions. */
  public static boolean hasRegionLimit(Admin admin, String namespace) throws IOException {
    return QuotasAndGrants.hasQuotas(admin)
        && NamespaceSettingsConverter.hasNamespace(admin, namespace)
        && TableNamespaceManager.getMaxRegions(admin.getNamespaceDescriptor(namespace))
            < Long.MAX_VALUE;
  }

  private static void checkLimit(
      String namespace, String key, long limit, long usedCount, int addedCount) {
    if (addedCount > 0 && usedCount + addedCount > limit) {
      throw new RefusedException(
          "namespace %s has %s=%d and uses %d, and the restore adds at least %d; raise the limit with alter_namespace, or choose another namespace"
              .formatted(namespace, key, limit, usedCount, addedCount));
    }
  }
}
