package dev.tallow.plugin;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.security.access.GetUserPermissionsRequest;
import org.apache.hadoop.hbase.security.access.Permission;
import org.apache.hadoop.hbase.security.access.PermissionStorage;
import org.apache.hadoop.hbase.security.access.UserPermission;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * Lists the grants of a namespace and its tables. It scans HBase's table of grants, because the
 * master answers for one table per call, and opens a connection for each.
 */
public final class NamespaceGrants {
  private NamespaceGrants() {}

  /** Returns a scan of at least the rows that begin with a table name of {@code namespace}. */
  public static Scan createScan(String namespace) {
    return namespace.equals(NamespaceDescriptor.DEFAULT_NAMESPACE_NAME_STR)
        ? new Scan()
        : new Scan()
            .setStartStopRowForPrefixScan(Bytes.toBytes(namespace + TableName.NAMESPACE_DELIM));
  }

  public static List<UserPermission> listGrants(
      Admin admin, String namespace, Set<TableName> tables) throws IOException {
    List<UserPermission> grants =
        new ArrayList<>(
            admin.getUserPermissions(GetUserPermissionsRequest.newBuilder(namespace).build()));
    try (Table storage = admin.getConnection().getTable(PermissionStorage.ACL_TABLE_NAME);
        ResultScanner scanner =
            storage.getScanner(
                createScan(namespace).addFamily(PermissionStorage.ACL_LIST_FAMILY))) {
      for (Result row = scanner.next(); row != null; row = scanner.next()) {
        if (PermissionStorage.isTableEntry(row.getRow())
            && tables.contains(TableName.valueOf(row.getRow()))) {
          row.listCells().forEach(cell -> grants.add(parseTableGrant(cell)));
        }
      }
    }
    return grants;
  }

  /** The column is {@code USER[,FAMILY[,QUALIFIER]]}, and each byte of the value is an action. */
  private static UserPermission parseTableGrant(Cell cell) {
    List<String> fields = splitField(Bytes.toString(CellUtil.cloneQualifier(cell)));
    Permission.Builder permission =
        Permission.newBuilder(TableName.valueOf(CellUtil.cloneRow(cell)))
            .withActionCodes(CellUtil.cloneValue(cell));
    if (fields.size() > 1) {
      List<String> column = splitField(fields.get(1));
      permission.withFamily(Bytes.toBytes(column.get(0)));
      if (column.size() > 1) {
        permission.withQualifier(Bytes.toBytes(column.get(1)));
      }
    }
    return new UserPermission(fields.get(0), permission.build());
  }

  /** Splits at the first comma, unless that leaves an empty field. */
  private static List<String> splitField(String text) {
    List<String> fields = List.of(text.split(",", 2));
    return fields.contains("") ? List.of(text) : fields;
  }
}
