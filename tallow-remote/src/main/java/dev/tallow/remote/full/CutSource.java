package dev.tallow.remote.full;

import dev.tallow.common.full.SnapshotReader;
import dev.tallow.common.full.TableSnapshot;
import dev.tallow.common.model.NamespaceSettings;
import java.io.IOException;
import java.util.List;

/** Takes snapshots of a tenant that has no log, all readable as of one instant. */
public interface CutSource {
  /** One table at the cut. */
  record Table(TableSnapshot snapshot, SnapshotReader.RangeOpener opener) {}

  /** A tenant with every write acknowledged before {@code time} and none begun after it. */
  record Cut(long time, NamespaceSettings settings, List<Table> tables) {}

  /**
   * Chooses a time of at least {@code minimumTime}. Snapshots may remain after a failure.
   *
   * @throws IOException also if DDL or a region's reopening interfered; another attempt may succeed
   */
  Cut takeCut(String tenant, long minimumTime) throws IOException, InterruptedException;

  void deleteSnapshots(String tenant) throws IOException;
}
