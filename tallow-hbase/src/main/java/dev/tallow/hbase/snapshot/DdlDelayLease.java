package dev.tallow.hbase.snapshot;

import dev.tallow.hbase.HBaseSite;
import dev.tallow.plugin.standby.DdlDelayService;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.slf4j.LoggerFactory;

/** Has the master delay a tenant's DDL and region moves, from before a cut until each snapshot. */
record DdlDelayLease(HBaseSite site, String tenant) implements Closeable {
  private static final long POLL_MILLIS = 100;

  /** Delays the requests for every table, and waits for the earlier ones to end. */
  void delayAllTables(Duration timeout) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (requestDelay(List.of(DdlDelayService.ALL_TABLES)).busy()) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        throw new IOException(
            "the DDL or region moves of promoted tenant %s did not end within full.snapshot-timeout=%ds; check the master's procedures"
                .formatted(tenant, timeout.toSeconds()));
      }
      Thread.sleep(POLL_MILLIS);
    }
  }

  /**
   * Releases every table but {@code remainingTables}. Returns the one of those whose request has
   * waited longest, or the first.
   */
  TableName selectNextTable(List<TableName> remainingTables) throws IOException {
    return requestDelay(remainingTables.stream().map(TableName::getQualifierAsString).toList())
        .waitingTables()
        .stream()
        .map(qualifier -> TableName.valueOf(tenant, qualifier))
        .filter(remainingTables::contains)
        .findFirst()
        .orElse(remainingTables.get(0));
  }

  private DdlDelayService.Reply requestDelay(List<String> qualifiers) throws IOException {
    try (Admin admin = site.getConnection().getAdmin()) {
      return DdlDelayService.requestDelay(admin, tenant, qualifiers);
    }
  }

  @Override
  public void close() {
    try {
      requestDelay(List.of());
    } catch (IOException e) {
      LoggerFactory.getLogger(DdlDelayLease.class)
          .warn("the delay of the DDL of tenant {} ends with its lease: {}", tenant, e.toString());
    }
  }
}
