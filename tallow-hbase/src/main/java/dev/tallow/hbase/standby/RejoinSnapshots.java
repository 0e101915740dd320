package dev.tallow.hbase.standby;

import com.google.common.base.Throwables;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.NamespaceSettingsConverter;
import dev.tallow.hbase.NamespaceTables;
import dev.tallow.hbase.SnapshotDirectory;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.SnapshotDescription;
import org.apache.hadoop.hbase.snapshot.HBaseSnapshotException;

/** Keeps a fenced site's tables, which a rejoin replaces, as snapshots. They copy no data. */
public record RejoinSnapshots(HBaseSite site, TenantId tenant, PrimaryRecord record) {
  /** A snapshot's name is a directory's, and HDFS limits that to 255 bytes. */
  private static final int MAX_TABLE_NAME_BYTES = 150;

  /** Returns the start of every name. Fencing the site again changes it. */
  public String getPrefix() {
    return formatTenantPrefix(tenant) + record.getTerm().number() + "_" + record.revision() + "_";
  }

  private static String formatTenantPrefix(TenantId tenant) {
    return "before_rejoin_" + tenant.incarnation() + "_";
  }

  /** Deletes the snapshots of all of the tenant's rejoins. */
  static void deleteSnapshots(HBaseSite site, TenantId tenant) throws IOException {
    SnapshotDirectory directory = new SnapshotDirectory(site);
    try (Admin admin = site.openAdminForDdl()) {
      for (String name : directory.listNames(formatTenantPrefix(tenant))) {
        // Tenants that were registered together have the same incarnation.
        if (directory.readNamespace(name).equals(tenant.name())) {
          admin.deleteSnapshot(name);
        }
      }
    }
  }

  /** Takes one of the missing snapshots, and returns false if none was missing. */
  public boolean takeNextSnapshot() throws IOException {
    try (Admin admin = site.openAdminForDdl()) {
      if (!NamespaceSettingsConverter.hasNamespace(admin, tenant.name())) {
        return false;
      }
      Set<String> taken =
          admin.listSnapshots(Pattern.compile(getPrefix() + ".*")).stream()
              .map(SnapshotDescription::getName)
              .collect(Collectors.toSet());
      for (TableName table : NamespaceTables.listNames(admin, tenant.name())) {
        String name =
            getPrefix()
                + (table.getName().length > MAX_TABLE_NAME_BYTES
                    ? UUID.nameUUIDFromBytes(table.getName())
                    : tenant.name() + "." + table.getQualifierAsString());
        if (!taken.contains(name)) {
          takeSnapshot(admin, name, table);
          return true;
        }
      }
      return false;
    }
  }

  /**
   * An open region lists a store file that its file system has lost, which fails the snapshot. That
   * of a disabled table has the files that exist.
   */
  private static void takeSnapshot(Admin admin, String name, TableName table) throws IOException {
    Map<String, Object> properties = Map.of("TTL", -1L);
    try {
      admin.snapshot(name, table, properties);
    } catch (HBaseSnapshotException e) {
      // The master sends the cause only as text.
      String trace = Throwables.getStackTraceAsString(e);
      if (!(trace.contains("CorruptedSnapshotException") || trace.contains("FileNotFoundException"))
          || !admin.isTableEnabled(table)) {
        throw e;
      }
      admin.disableTable(table);
      try {
        admin.snapshot(name, table, properties);
      } finally {
        admin.enableTable(table);
      }
    }
  }
}
