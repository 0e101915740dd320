package dev.tallow.tests.compatibility;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;

/** Summarizes what a stock client's scans of a namespace return. */
final class NamespaceDump {
  private NamespaceDump() {}

  /** Returns each table's cell count and SHA-256 of all visible versions, by table name. */
  static Map<String, String> digestTables(Connection connection, String namespace)
      throws IOException {
    Map<String, String> digests = new TreeMap<>();
    try (Admin admin = connection.getAdmin()) {
      for (TableName name : admin.listTableNamesByNamespace(namespace)) {
        digests.put(name.getQualifierAsString(), digestTable(connection, name));
      }
    }
    return digests;
  }

  private static String digestTable(Connection connection, TableName name) throws IOException {
    Hasher hasher = Hashing.sha256().newHasher();
    int cellCount = 0;
    try (Table table = connection.getTable(name);
        ResultScanner scanner = table.getScanner(new Scan().readAllVersions())) {
      for (Result row : scanner) {
        for (Cell cell : row.rawCells()) {
          for (byte[] field :
              List.of(
                  CellUtil.cloneRow(cell),
                  CellUtil.cloneFamily(cell),
                  CellUtil.cloneQualifier(cell),
                  CellUtil.cloneValue(cell))) {
            hasher.putInt(field.length).putBytes(field);
          }
          hasher.putLong(cell.getTimestamp());
          cellCount++;
        }
      }
    }
    return cellCount + " cells, " + hasher.hash();
  }
}
