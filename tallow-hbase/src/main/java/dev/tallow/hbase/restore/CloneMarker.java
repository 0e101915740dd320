package dev.tallow.hbase.restore;

import dev.tallow.hbase.Procedures;
import java.io.IOException;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;

/**
 * A table attribute that tells the clones of one snapshot from tables of another origin. Unlike a
 * region's id, it survives splits and merges, and no other table has it by coincidence.
 */
record CloneMarker(String snapshotName, TableName staging, TableName target) {
  private static final String KEY = "tallow.restore.snapshot";

  /** A property of the staging namespace: every target table was verified as the job's clone. */
  private static final String PUBLISHED_KEY = "tallow.restore.published";

  /** A table with coprocessors has the attribute in its first family. */
  TableDescriptor addTo(TableDescriptor table) {
    TableDescriptorBuilder builder = TableDescriptorBuilder.newBuilder(table);
    if (table.getCoprocessorDescriptors().isEmpty()) {
      return builder.setValue(KEY, snapshotName).build();
    }
    var family = ColumnFamilyDescriptorBuilder.newBuilder(table.getColumnFamilies()[0]);
    return builder.modifyColumnFamily(family.setConfiguration(KEY, snapshotName).build()).build();
  }

  boolean isTargetClone(Admin admin) throws IOException {
    // A job that an earlier release has sealed has no marker.
    boolean isClone =
        isPresentIn(admin.getDescriptor(target))
            || (admin.tableExists(staging)
                && !isPresentIn(admin.getDescriptor(staging))
                && sharesRegionIds(admin));
    // Another server records the publication before it removes the marker, so that is read last.
    return isClone || isPublicationRecorded(admin);
  }

  /** A clone keeps the region ids of its snapshot until its regions split or merge. */
  boolean sharesRegionIds(Admin admin) throws IOException {
    return !Collections.disjoint(listRegionIds(admin, staging), listRegionIds(admin, target));
  }

  static Set<Long> listRegionIds(Admin admin, TableName table) throws IOException {
    return admin.getRegions(table).stream()
        .map(RegionInfo::getRegionId)
        .collect(Collectors.toSet());
  }

  /** Must precede {@link #removeFromTarget} for every table of the job. */
  static void recordPublication(
      Admin admin, String stagingNamespace, Map<String, String> otherProperties)
      throws IOException {
    admin.modifyNamespace(
        NamespaceDescriptor.create(stagingNamespace)
            .addConfiguration(otherProperties)
            .addConfiguration(PUBLISHED_KEY, "true")
            .build());
  }

  boolean isPublicationRecorded(Admin admin) throws IOException {
    return admin
        .getNamespaceDescriptor(staging.getNamespaceAsString())
        .getConfiguration()
        .containsKey(PUBLISHED_KEY);
  }

  private boolean isPresentIn(TableDescriptor table) {
    return snapshotName.equals(table.getValue(KEY))
        || Stream.of(table.getColumnFamilies()).anyMatch(this::isPresentInFamily);
  }

  private boolean isPresentInFamily(ColumnFamilyDescriptor family) {
    return snapshotName.equals(family.getConfigurationValue(KEY));
  }

  /**
   * Does not reopen the regions, so HBase refuses the change if a client has added a family since
   * the read. It refuses every such change to a table with coprocessors. A change of one family
   * reopens the regions, but cannot drop another family.
   */
  void removeFromTarget(Admin admin) throws IOException {
    TableDescriptor table = admin.getDescriptor(target);
    if (snapshotName.equals(table.getValue(KEY)) && table.getCoprocessorDescriptors().isEmpty()) {
      Procedures.waitForProcedure(
          admin,
          admin.modifyTableAsync(
              TableDescriptorBuilder.newBuilder(table).removeValue(KEY).build(), false));
    }
    for (ColumnFamilyDescriptor family : table.getColumnFamilies()) {
      if (isPresentInFamily(family)) {
        var unmarked = ColumnFamilyDescriptorBuilder.newBuilder(family).removeConfiguration(KEY);
        Procedures.waitForProcedure(admin, admin.modifyColumnFamilyAsync(target, unmarked.build()));
      }
    }
  }
}
