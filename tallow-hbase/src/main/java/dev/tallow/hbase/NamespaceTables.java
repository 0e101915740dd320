package dev.tallow.hbase;

import dev.tallow.plugin.NamespaceGrants;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;

/**
 * Lists all tables of a namespace. The master's listing alone proves no absence: it silently omits
 * a table when an HDFS call for its directory or descriptor fails.
 */
public final class NamespaceTables {
  private NamespaceTables() {}

  /** Returns the tables that the master lists, and those with a state and a region in meta. */
  public static SortedSet<TableName> listNames(Admin admin, String namespace) throws IOException {
    List<TableName> candidates = listNamesWithState(admin, namespace);
    SortedSet<TableName> names = new TreeSet<>(List.of(admin.listTableNamesByNamespace(namespace)));
    for (TableName name : candidates) {
      if (!names.contains(name) && !admin.getRegions(name).isEmpty()) {
        names.add(name);
      }
    }
    return names;
  }

  private static List<TableName> listNamesWithState(Admin admin, String namespace)
      throws IOException {
    Scan scan =
        NamespaceGrants.createScan(namespace)
            .addColumn(HConstants.TABLE_FAMILY, HConstants.TABLE_STATE_QUALIFIER);
    List<TableName> names = new ArrayList<>();
    try (Table meta = admin.getConnection().getTable(TableName.META_TABLE_NAME);
        ResultScanner scanner = meta.getScanner(scan)) {
      for (Result row = scanner.next(); row != null; row = scanner.next()) {
        TableName name = TableName.valueOf(row.getRow());
        if (name.getNamespaceAsString().equals(namespace)) {
          names.add(name);
        }
      }
    }
    return names;
  }
}
