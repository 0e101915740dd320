package dev.tallow.common.full;

import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.resolve.MaskedCells;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The source cluster's snapshots. Implementations are thread-safe. */
public interface SnapshotSource {
  NamespaceSettings readSettings(String tenant) throws IOException;

  /** Lists the names of the tenant's tables, disabled ones included. */
  List<String> listTables(String tenant) throws IOException;

  /** Returns the size of the tenant's store files. */
  long measureTenantBytes(String tenant) throws IOException;

  /** Returns a name that no snapshot has had, and that {@link #listSnapshots} recognizes. */
  String newSnapshotName();

  /** Whether this site's own record names the other site as the tenant's primary. */
  default boolean isSecondarySite(String tenant) throws IOException {
    return false;
  }

  /** Names an offline region of the table, which makes {@link #takeSnapshot} fail at once. */
  default Optional<String> describeOfflineRegions(String tenant, String table) throws IOException {
    return Optional.empty();
  }

  /**
   * Takes a snapshot that holds every write completed before this call. After a failure the
   * snapshot may exist or appear later.
   *
   * @return empty if the table does not exist
   */
  Optional<TableSnapshot> takeSnapshot(String tenant, String table, String snapshotName)
      throws IOException, InterruptedException;

  /**
   * As {@link #takeSnapshot}, but a store file that cannot be opened only sets {@link
   * TableSnapshot.Range#damage} for its region.
   */
  default Optional<TableSnapshot> takeSnapshotDespiteDamage(
      String tenant, String table, String snapshotName) throws IOException, InterruptedException {
    return takeSnapshot(tenant, table, snapshotName);
  }

  /**
   * Returns the canonical and {@link MaskedCells} of {@code keys}, which lie inside one region,
   * with their sequence ids.
   *
   * @throws FileNotFoundException here or from the cursor, if the snapshot or a file is missing
   */
  CellCursor readSnapshot(String snapshotName, KeyRange keys, long ttlTime) throws IOException;

  /** Returns the tenant of each of Tallow's snapshots, by snapshot name. */
  Map<String, String> listSnapshots() throws IOException;

  /**
   * Returns the size of the snapshot's files that its table no longer uses, without the files of
   * the rows {@code excludedRanges}.
   */
  long measurePinnedBytes(String snapshotName, List<KeyRange> excludedRanges) throws IOException;

  /** Returns an upper bound on {@link #measurePinnedBytes}, at a cost that suits any table. */
  default long boundPinnedBytes(String snapshotName) throws IOException {
    return measurePinnedBytes(snapshotName, List.of());
  }

  /** Deletes a snapshot. A missing snapshot is not an error. */
  void deleteSnapshot(String snapshotName) throws IOException;
}
