package dev.tallow.plugin.standby;

import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.master.MasterServices;
import org.apache.hadoop.hbase.master.assignment.SplitTableRegionProcedure;
import org.apache.hadoop.hbase.shaded.protobuf.generated.MasterProcedureProtos.SplitTableRegionState;
import org.apache.hadoop.hbase.snapshot.RestoreSnapshotHelper;
import org.apache.hadoop.hbase.util.Bytes;
import org.slf4j.LoggerFactory;

/** Finds the regions whose files a new region inherits, for its first {@link StoreInventory}. */
final class InheritedFiles {
  private interface Step {
    void run() throws IOException;
  }

  private InheritedFiles() {}

  /** Returns the region of the applier's staging table of which {@code region} may be a clone. */
  static RegionInfo getStagingRegion(RegionInfo region) {
    TableName table = region.getTable();
    return RestoreSnapshotHelper.cloneRegionInfo(
        TableName.valueOf(
            table.getNamespaceAsString(),
            "_tallow_staging_" + UUID.nameUUIDFromBytes(table.getQualifier())),
        region);
  }

  /**
   * Lists the daughters of the split at {@code splitRow}. HBase's hook names no region, and other
   * tables may be splitting at that row; the lock keeps those from opening a daughter meanwhile.
   */
  static synchronized void recordSplit(MasterServices master, byte[] splitRow) {
    for (var procedure : master.getMasterProcedureExecutor().getActiveProceduresNoCopy()) {
      runGuarded(
          () -> {
            if (procedure instanceof SplitTableRegionProcedure split
                && Bytes.equals(split.getDaughterTwoRI().getStartKey(), splitRow)
                && split.getCurrentStateId()
                    == SplitTableRegionState.SPLIT_TABLE_REGION_PRE_OPERATION_BEFORE_META_VALUE) {
              recordRegion(master, List.of(split.getRegion()), split.getDaughterOneRI());
              recordRegion(master, List.of(split.getRegion()), split.getDaughterTwoRI());
            }
          });
    }
  }

  static void recordMerge(MasterServices master, List<RegionInfo> parents, RegionInfo merged) {
    runGuarded(() -> recordRegion(master, parents, merged));
  }

  private static void recordRegion(
      MasterServices master, List<RegionInfo> parents, RegionInfo region) throws IOException {
    for (ColumnFamilyDescriptor family :
        master.getTableDescriptors().get(region.getTable()).getColumnFamilies()) {
      new StoreInventory(master.getConfiguration(), region, family).inheritFiles(parents);
    }
  }

  /** A failure must neither undo the procedure nor abort the master. */
  private static void runGuarded(Step step) {
    try {
      step.run();
    } catch (IOException | RuntimeException | LinkageError e) {
      LoggerFactory.getLogger(InheritedFiles.class)
          .warn("Cannot write the lists of files of a new region", e);
    }
  }
}
