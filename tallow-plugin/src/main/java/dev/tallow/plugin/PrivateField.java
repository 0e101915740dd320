package dev.tallow.plugin;

import java.lang.reflect.Field;

/**
 * The state of HBase for which it has no coprocessor API. {@link PluginLinkage} resolves each
 * constant that a coprocessor refers to.
 */
public enum PrivateField {
  ALTER_REOPENS_REGIONS("master.procedure.ModifyTableProcedure", "reopenRegions"),
  FILE_SEQUENCE_ID("regionserver.HStoreFile", "sequenceid"),
  FLUSH_SEQUENCE_ID("regionserver.HRegion$FlushResultImpl", "flushSequenceId"),
  IMMUTABLE_SCAN_DELEGATE("client.ImmutableScan", "delegateScan"),
  MASTER_LOCAL_REGION("master.HMaster", "masterRegion"),
  MASTER_REGION_DELEGATE("master.region.MasterRegion", "region"),
  REGION_DURABILITY("regionserver.HRegion", "regionDurability"),
  REGION_WRITE_COUNT("regionserver.HRegion", "writeRequestsCount"),
  REGION_WRITE_STATE("regionserver.HRegion", "writestate"),
  SNAPSHOT_REGION_DISPATCHED("master.procedure.SnapshotRegionProcedure", "dispatched"),
  SNAPSHOT_REGION_SUCCEEDED("master.procedure.SnapshotRegionProcedure", "succ"),
  SNAPSHOT_STATUS("master.procedure.SnapshotProcedure", "status"),
  STORE_COMPACTING_FILES("regionserver.HStore", "filesCompacting"),
  TRACKER_COLUMNS("regionserver.querymatcher.NewVersionBehaviorTracker", "columns"),
  TRACKER_MAX_VERSIONS("regionserver.querymatcher.NewVersionBehaviorTracker", "maxVersions"),
  TRACKER_MIN_VERSIONS("regionserver.querymatcher.NewVersionBehaviorTracker", "minVersions"),
  TRACKER_OLDEST_TIMESTAMP("regionserver.querymatcher.NewVersionBehaviorTracker", "oldestStamp"),
  TRACKER_RESULT_VERSIONS(
      "regionserver.querymatcher.NewVersionBehaviorTracker", "resultMaxVersions"),
  TRUNCATION_PRESERVES_SPLITS("master.procedure.TruncateTableProcedure", "preserveSplits"),
  WAL_USES_HSYNC("regionserver.wal.AbstractFSWAL", "useHsync"),
  WAL_WRITER("regionserver.wal.AbstractFSWAL", "writer"),
  WRITES_ENABLED("regionserver.HRegion$WriteState", "writesEnabled");

  private final String className;
  private final String fieldName;

  PrivateField(String relativeClassName, String fieldName) {
    this.className = "org.apache.hadoop.hbase." + relativeClassName;
    this.fieldName = fieldName;
  }

  public Field getField() throws ReflectiveOperationException {
    Field field =
        Class.forName(className, false, PrivateField.class.getClassLoader())
            .getDeclaredField(fieldName);
    field.setAccessible(true);
    return field;
  }
}
