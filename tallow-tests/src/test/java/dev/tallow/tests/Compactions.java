package dev.tallow.tests;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.CompactionState;

/** HBase only queues a requested compaction. */
public final class Compactions {
  private Compactions() {}

  /** Runs a major compaction of a table, and waits for its end. */
  public static void compactTable(Admin admin, TableName table) throws IOException {
    admin.majorCompact(table);
    waitUntilIdle(admin, table);
  }

  /** Waits until no compaction of {@code table} has run for 500 ms. */
  public static void waitUntilIdle(Admin admin, TableName table) {
    await()
        .atMost(Duration.ofMinutes(3))
        .during(Duration.ofMillis(500))
        .until(() -> admin.getCompactionState(table) == CompactionState.NONE);
  }
}
