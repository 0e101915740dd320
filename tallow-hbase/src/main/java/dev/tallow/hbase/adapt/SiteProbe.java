package dev.tallow.hbase.adapt;

import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.protobuf.generated.RSGroupProtos;
import org.apache.hadoop.hbase.regionserver.DefaultStoreEngine;
import org.apache.hadoop.hbase.regionserver.compactions.ExploringCompactionPolicy;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.apache.hadoop.hbase.util.TableDescriptorChecker;

/** Asks a cluster what it supports, without changing it. */
record SiteProbe(Connection connection) {
  private static final TableName PROBE_TABLE = TableName.valueOf("tallow_probe");
  private static final String LAST_FAMILY = "tallow_probe_end";
  private static final TableName GROUP_TABLE = TableName.valueOf("hbase:rsgroup");
  private static final byte[] GROUP_FAMILY = Bytes.toBytes("m");
  private static final byte[] GROUP_QUALIFIER = Bytes.toBytes("i");

  /**
   * Whether {@code table} passes the master's sanity checks. HBase runs them only for DDL, so the
   * request has an extra family with an invalid block size. That family is checked last: the
   * request always fails, and the error names the family only if everything else has passed.
   */
  boolean acceptsTable(TableDescriptor table) throws IOException {
    TableDescriptor request =
        TableDescriptorBuilder.newBuilder(createProbeTable(table))
            .setValue(TableDescriptorChecker.TABLE_SANITY_CHECKS, "true")
            .setValue(
                TableDescriptorChecker.MASTER_CHECK_COMPRESSION,
                getSiteFlag(TableDescriptorChecker.MASTER_CHECK_COMPRESSION))
            .setValue(
                TableDescriptorChecker.MASTER_CHECK_ENCRYPTION,
                getSiteFlag(TableDescriptorChecker.MASTER_CHECK_ENCRYPTION))
            .setColumnFamily(
                ColumnFamilyDescriptorBuilder.newBuilder(Bytes.toBytes(LAST_FAMILY))
                    .setBlocksize(1)
                    // Under the table's FIFO policy, an earlier check would fail for this family.
                    .setConfiguration(
                        DefaultStoreEngine.DEFAULT_COMPACTION_POLICY_CLASS_KEY,
                        ExploringCompactionPolicy.class.getName())
                    .build())
            .build();
    try (Admin admin = connection.getAdmin()) {
      admin.createTable(request);
    } catch (DoNotRetryIOException e) {
      if (e.getClass() != DoNotRetryIOException.class) {
        throw e;
      }
      return String.valueOf(e.getMessage()).contains(LAST_FAMILY);
    }
    throw new IOException(
        "the master created table %s with BLOCKSIZE=1; drop it, and run 'tallow check'"
            .formatted(PROBE_TABLE));
  }

  /** Numbers the families, so that all sort before {@link #LAST_FAMILY}. */
  private static TableDescriptor createProbeTable(TableDescriptor table) {
    TableAttributes original = TableAttributes.of(table);
    List<TableAttributes.Family> families = new ArrayList<>();
    for (TableAttributes.Family family : original.families()) {
      byte[] name = Bytes.toBytes(Integer.toString(families.size()));
      families.add(new TableAttributes.Family(name, family.values(), family.configuration()));
    }
    return new TableAttributes(PROBE_TABLE, original.values(), families).toDescriptor();
  }

  private String getSiteFlag(String key) {
    return connection.getConfiguration().get(key, "true");
  }

  boolean acceptsTableValue(String key, String value) throws IOException {
    return acceptsTable(
        new TableAttributes(PROBE_TABLE, new Attributes(Map.of(key, value)), List.of())
            .toDescriptor());
  }

  boolean acceptsFamilyValue(String key, String value) throws IOException {
    return acceptsTable(
        TableDescriptorBuilder.newBuilder(PROBE_TABLE)
            .setColumnFamily(
                ColumnFamilyDescriptorBuilder.newBuilder(Bytes.toBytes("f"))
                    .setValue(key, value)
                    .build())
            .build());
  }

  /** The check of a coprocessor loads its class, whatever its type, and runs none of its code. */
  boolean hasClass(String className) throws IOException {
    return acceptsTableValue(CoprocessorAttribute.KEY_PREFIX + 1, "|" + className + "||");
  }

  /** Whether {@code path} is on the cluster's own file system or on its servers' disks. */
  boolean isLocalPath(String path) throws IOException {
    try {
      URI uri = new Path(path).toUri();
      Configuration configuration = connection.getConfiguration();
      return uri.getAuthority() == null
          || Stream.of(
                  CommonFSUtils.getRootDir(configuration).toUri(),
                  FileSystem.getDefaultUri(configuration))
              .anyMatch(root -> uri.getAuthority().equalsIgnoreCase(root.getAuthority()));
    } catch (IllegalArgumentException e) {
      return false;
    }
  }

  /** Whether RegionServer group {@code name} has a live server, or the cluster ignores groups. */
  boolean acceptsServerGroup(String name) throws IOException {
    try (Admin admin = connection.getAdmin();
        Table groups = connection.getTable(GROUP_TABLE)) {
      if (!admin.tableExists(GROUP_TABLE)) {
        return true;
      }
      byte[] group =
          name.isEmpty()
              ? null
              : groups.get(new Get(Bytes.toBytes(name))).getValue(GROUP_FAMILY, GROUP_QUALIFIER);
      if (group == null) {
        return name.equals("default");
      }
      Collection<ServerName> liveServers = admin.getRegionServers();
      return name.equals("default")
          || RSGroupProtos.RSGroupInfo.parseFrom(group).getServersList().stream()
              .anyMatch(
                  member ->
                      liveServers.stream()
                          .anyMatch(
                              live ->
                                  live.getHostname().equalsIgnoreCase(member.getHostName())
                                      && live.getPort() == member.getPort()));
    }
  }
}
