package dev.tallow.hbase.standby;

import dev.tallow.core.model.TenantId;
import java.io.IOException;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableExistsException;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.TableNotFoundException;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Durability;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * The time up to which each copy was applied, in a table of the remote HBase. A mark is a cell's
 * timestamp, so a late write of an earlier epoch cannot lower it.
 */
public final class StandbyMarks {
  public static final TableName TABLE =
      TableName.valueOf(NamespaceDescriptor.SYSTEM_NAMESPACE_NAME_STR, "tallow_standby");
  private static final byte[] FAMILY = Bytes.toBytes("m");
  private static final byte[] EMPTY = new byte[0];

  private StandbyMarks() {}

  /** Returns zero if the tenant has no mark. */
  static long readMark(Connection connection, TenantId tenant) throws IOException {
    try (Table table = connection.getTable(TABLE)) {
      Result result = table.get(new Get(formatRow(tenant)));
      return result.isEmpty() ? 0 : result.rawCells()[0].getTimestamp();
    } catch (TableNotFoundException e) {
      return 0;
    }
  }

  static void writeMark(Connection connection, TenantId tenant, long time) throws IOException {
    Put put =
        new Put(formatRow(tenant))
            .addColumn(FAMILY, FAMILY, time, EMPTY)
            .setDurability(Durability.FSYNC_WAL);
    try (Table table = connection.getTable(TABLE)) {
      table.put(put);
    }
  }

  static void createTableIfMissing(Connection connection) throws IOException {
    try (Admin admin = connection.getAdmin()) {
      if (!admin.tableExists(TABLE)) {
        admin.createTable(
            TableDescriptorBuilder.newBuilder(TABLE)
                .setColumnFamily(ColumnFamilyDescriptorBuilder.of(FAMILY))
                .build());
      }
    } catch (TableExistsException expected) {
      // Another applier created it.
    }
  }

  public static byte[] formatRow(TenantId tenant) {
    return Bytes.toBytes(tenant.name() + "/" + tenant.incarnation());
  }
}
