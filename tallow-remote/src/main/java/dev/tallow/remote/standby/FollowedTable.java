package dev.tallow.remote.standby;

import dev.tallow.common.config.Settings;
import dev.tallow.common.config.StandbySettings;
import dev.tallow.common.model.KeyRange;
import dev.tallow.remote.catalog.PartialTable;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.image.LogRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** A table whose {@code rows} get the log, in table {@code destination} of the standby. */
record FollowedTable(String name, String destination, KeyRange rows, boolean enabled) {
  /** Each region costs an HFile, so beyond this many, the bulk-load threshold grows with them. */
  private static final int REGIONS_PER_THRESHOLD = 8;

  /** Lists the tables in which {@code step} has cells or purges. */
  static List<FollowedTable> listChanged(StandbyState.Replica replica, Step step, LogRange log)
      throws IOException {
    List<FollowedTable> tables = new ArrayList<>();
    replica
        .tables()
        .forEach(
            (name, enabled) -> {
              if (!replica.staleTables().containsKey(name)) {
                tables.add(new FollowedTable(name, name, KeyRange.ALL, enabled));
              }
            });
    PartialTable partial = replica.partialTable();
    if (partial != null) {
      tables.add(
          new FollowedTable(partial.name(), partial.destination(), partial.loadedRows(), true));
    }
    List<FollowedTable> changed = new ArrayList<>();
    for (FollowedTable table : tables) {
      if (log.getRawBytes(table.name) > 0 || step.purgesTombstones(table.name)) {
        changed.add(table);
      }
    }
    return changed;
  }

  /** Selects the cheaper way to write {@code log} in {@code sliceCount} parts. */
  TableRange.WriteMethod selectMethod(
      Settings settings, StandbyReplica replica, LogRange log, int sliceCount) throws IOException {
    long rawBytes = log.getRawBytes(name) / sliceCount;
    long threshold = settings.get(StandbySettings.BULK_LOAD_THRESHOLD);
    return rawBytes >= threshold
            && rawBytes
                >= threshold
                    / REGIONS_PER_THRESHOLD
                    * log.countRegions(name, replica.listStartKeys(destination))
        ? TableRange.WriteMethod.FILES
        : TableRange.WriteMethod.MUTATIONS;
  }

  /** Divides the rows into ranges with about {@code rawBytes} of {@code log} each. */
  List<TableRange> divideLog(LogRange log, long rawBytes, TableRange.WriteMethod method)
      throws IOException {
    return log.divideTable(name, rawBytes).stream()
        .filter(rows::overlaps)
        .map(range -> new TableRange(name, destination, range.intersect(rows), method))
        .toList();
  }
}
