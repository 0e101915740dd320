package dev.tallow.hbase.restore;

import dev.tallow.hbase.Procedures;
import java.io.IOException;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;

/**
 * A table attribute that tells the clones of one snapshot from tables of another origin. Unlike a
 * region's id, it survives splits and merges, and no other table has it by coincidence.
 */
record CloneMarker(String snapshotName) {
  private static final String KEY = "tallow.restore.snapshot";

  TableDescriptor addTo(TableDescriptor table) {
    return TableDescriptorBuilder.newBuilder(table).setValue(KEY, snapshotName).build();
  }

  boolean isPresentIn(TableDescriptor table) {
    return snapshotName.equals(table.getValue(KEY));
  }

  /**
   * Does not reopen the regions, so HBase refuses the change if a client has added a family since
   * the read. It refuses every such change to a table with coprocessors, which keeps its marker.
   */
  void removeFrom(Admin admin, TableName name) throws IOException {
    TableDescriptor table = admin.getDescriptor(name);
    if (isPresentIn(table) && table.getCoprocessorDescriptors().isEmpty()) {
      Procedures.waitForProcedure(
          admin,
          admin.modifyTableAsync(
              TableDescriptorBuilder.newBuilder(table).removeValue(KEY).build(), false));
    }
  }
}
