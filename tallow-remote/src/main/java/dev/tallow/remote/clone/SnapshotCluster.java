package dev.tallow.remote.clone;

import dev.tallow.common.model.TenantId;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The snapshots of standby tables at the remote site. Implementations are thread-safe. */
public interface SnapshotCluster {
  /**
   * Why a clone of a snapshot could differ from a restore from the repository.
   *
   * @param isTransient whether a snapshot that is taken a little later may lack it
   */
  record Obstacle(String reason, boolean isTransient) {}

  /**
   * The size of the files of one table's snapshots.
   *
   * @param tableBytes of the largest snapshot
   * @param pinnedBytes of the files that the table no longer has
   */
  record Usage(long tableBytes, long pinnedBytes) {}

  /** Returns the approximate bytes of each enabled table, by namespace and qualifier. */
  Map<String, Map<String, Long>> measureTables() throws IOException;

  /** Lists the snapshots of all tenants, with or without a record. */
  Set<String> listSnapshotNames() throws IOException;

  List<StandbySnapshot> listRecords(TenantId tenant) throws IOException;

  /** Returns why no snapshot of a standby table with its present schema can be cloned. */
  Optional<String> findSchemaObstacle(TenantId tenant, String table) throws IOException;

  /** Describes the regions of a standby table for which a snapshot would wait. */
  Optional<String> describeOfflineRegions(TenantId tenant, String table) throws IOException;

  /** Flushes and snapshots a standby table, and stores its recorded purges with the snapshot. */
  void takeSnapshot(TenantId tenant, String table, String name) throws IOException;

  /** Opens each file of a snapshot, and throws if one is missing or malformed. */
  Optional<Obstacle> findObstacle(String name) throws IOException;

  void storeRecord(StandbySnapshot snapshot) throws IOException;

  /** Deletes the record and then the snapshot. Either may be missing. */
  void deleteSnapshot(String name) throws IOException;

  /** Measures the snapshots {@code names}, which are of one table. */
  Usage measureUsage(List<String> names) throws IOException;
}
