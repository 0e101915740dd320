package dev.tallow.remote.standby;

import dev.tallow.remote.catalog.PartialTable;
import dev.tallow.remote.catalog.StandbyState;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.UUID;

/** The tables that are loaded beside a copy. They share its namespace, and so its fence. */
public final class StagingTables {
  public static final String PREFIX = "_tallow_staging_";

  private StagingTables() {}

  /** The plugin computes this name too, to compare a clone with its staging table. */
  public static String formatName(String table) {
    return PREFIX + UUID.nameUUIDFromBytes(table.getBytes(StandardCharsets.UTF_8));
  }

  static boolean isStaging(String table, StandbyState.Replica content) {
    return table.startsWith(PREFIX) && !content.tables().containsKey(table);
  }

  /** Drops the staging tables, except that of the partial table. No job may be pending. */
  static void dropUnused(StandbyReplica replica, StandbyState.Replica content) throws IOException {
    PartialTable partial = content.partialTable();
    for (String table : replica.listTables()) {
      if (isStaging(table, content) && (partial == null || !partial.destination().equals(table))) {
        replica.dropTable(table);
      }
    }
  }
}
