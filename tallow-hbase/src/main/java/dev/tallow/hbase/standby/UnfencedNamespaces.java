package dev.tallow.hbase.standby;

import dev.tallow.common.model.TenantId;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.plugin.standby.Fence;
import dev.tallow.plugin.standby.NamespaceRows;
import dev.tallow.remote.failover.NamespaceAdopter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;

/** The remote site's namespaces that are neither standbys nor promoted copies. */
public record UnfencedNamespaces(HBaseSite site) implements NamespaceAdopter.Cluster {
  @Override
  public List<TenantId> listUnfencedNamespaces() throws IOException {
    List<TenantId> namespaces = new ArrayList<>();
    try (Table table = site.getConnection().getTable(TableName.NAMESPACE_TABLE_NAME);
        ResultScanner scanner =
            table.getScanner(
                TableDescriptorBuilder.NAMESPACE_FAMILY_INFO_BYTES,
                TableDescriptorBuilder.NAMESPACE_COL_DESC_BYTES)) {
      for (Result row = scanner.next(); row != null; row = scanner.next()) {
        NamespaceDescriptor namespace = NamespaceRows.decodeDescriptor(row.value());
        if (namespace.getConfigurationValue(Fence.PROPERTY) == null) {
          namespaces.add(new TenantId(namespace.getName(), row.rawCells()[0].getTimestamp()));
        }
      }
    }
    return namespaces;
  }
}
