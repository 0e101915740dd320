package dev.tallow.plugin;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.security.SecurityCapability;
import org.apache.hadoop.hbase.quotas.QuotaFilter;
import org.apache.hadoop.hbase.quotas.QuotaSettings;
import org.apache.hadoop.hbase.quotas.QuotaTableUtil;
import org.apache.hadoop.hbase.quotas.QuotaUtil;
import org.apache.hadoop.hbase.security.access.AccessChecker;
import org.apache.hadoop.hbase.security.access.ShadedAccessControlUtil;
import org.apache.hadoop.hbase.security.access.UserPermission;

/** Those of a namespace and its tables, each as length-delimited HBase protobuf messages. */
public record QuotasAndGrants(byte[] quotas, byte[] grants) {
  /** Lists the tables of one namespace. */
  public interface TableLister {
    Set<TableName> listTables() throws IOException;
  }

  /** Whether {@code configuration} enables quotas or authorization. */
  public static boolean isEnabled(Configuration configuration) {
    return AccessChecker.isAuthorizationSupported(configuration)
        || QuotaUtil.isQuotaEnabled(configuration);
  }

  /** Each is empty if the cluster has that feature disabled. */
  public static QuotasAndGrants readSettings(Admin admin, String namespace, TableLister tables)
      throws IOException {
    return new QuotasAndGrants(
        hasQuotas(admin) ? readQuotas(admin, namespace) : new byte[0],
        hasAuthorization(admin) ? readGrants(admin, namespace, tables.listTables()) : new byte[0]);
  }

  /** Whether the cluster has run with {@code hbase.quota.enabled}. */
  public static boolean hasQuotas(Admin admin) throws IOException {
    return admin.tableExists(QuotaTableUtil.QUOTA_TABLE_NAME);
  }

  public static boolean hasAuthorization(Admin admin) throws IOException {
    return admin.getSecurityCapabilities().contains(SecurityCapability.AUTHORIZATION);
  }

  public static byte[] readQuotas(Admin admin, String namespace) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    for (QuotaSettings quota : admin.getQuota(new QuotaFilter())) {
      TableName table = quota.getTableName();
      if (namespace.equals(table == null ? quota.getNamespace() : table.getNamespaceAsString())) {
        QuotaSettings.buildSetQuotaRequestProto(quota).writeDelimitedTo(output);
      }
    }
    return output.toByteArray();
  }

  private static byte[] readGrants(Admin admin, String namespace, Set<TableName> tables)
      throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    for (UserPermission grant : NamespaceGrants.listGrants(admin, namespace, tables)) {
      ShadedAccessControlUtil.toUserPermission(grant).writeDelimitedTo(output);
    }
    return output.toByteArray();
  }
}
