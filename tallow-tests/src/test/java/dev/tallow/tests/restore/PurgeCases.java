package dev.tallow.tests.restore;

import static dev.tallow.tests.restore.BlockedHooks.endInterference;
import static dev.tallow.tests.restore.BlockedHooks.startBlocked;
import static dev.tallow.tests.restore.BlockedHooks.startTask;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.tallow.tests.restore.InterferingObserver.Hook;
import java.io.IOException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.CompactionState;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.Test;

/**
 * Version deletes and failures that meet a compaction which unmasks a put. They share {@link
 * TableChangeIT}'s cluster.
 */
abstract class PurgeCases extends StoreFileCases {
  private static final byte[] FAMILY = Bytes.toBytes("a");
  private static final long TOMBSTONE_TIMESTAMP = 100;

  @Test
  void versionDeleteBetweenAPurgeMarkerAndItsCommitLosesNoUnmaskedPut() throws Exception {
    ComparedTenant tenant = beginPurge("logged", Hook.LOGGED_COMPACTION);
    TableName table = tenant.getTable("t");
    FutureTask<Void> delete = startTask(() -> deleteVersion(table, "row", 1));
    Throwable outcome = catchThrowable(() -> delete.get(1, TimeUnit.SECONDS));
    endInterference(Hook.LOGGED_COMPACTION, table);
    delete.get();

    assertCopiesEqualSourceAfterCommit(tenant);
    assertThat(outcome).isInstanceOf(TimeoutException.class);
  }

  @Test
  void flushDuringAPurgeKeepsTheExcessVersionThatItUnmasks() throws Exception {
    ComparedTenant tenant = beginPurge("excess", Hook.COMPACTION_COMMIT);
    TableName table = tenant.getTable("t");
    tenant.putCell("t", "row", "a", TOMBSTONE_TIMESTAMP + 1);
    admin.flush(table);
    deleteVersion(table, "row", TOMBSTONE_TIMESTAMP + 1);
    endInterference(Hook.COMPACTION_COMMIT, table);

    assertCopiesEqualSourceAfterCommit(tenant);
  }

  @Test
  void copiesFollowARegionThatReopensWithTheOutputOfAFailedPurgeAfterACrash() throws Exception {
    ComparedTenant tenant = beginPurge("abandoned", Hook.LOGGED_COMPACTION);
    TableName table = tenant.getTable("t");
    BlockedHooks.interfere(Hook.COMPACTION_FAILURE, table);
    endInterference(Hook.LOGGED_COMPACTION, table);
    await()
        .atMost(RestoreClient.TIMEOUT)
        .until(() -> tenant.listEventTypes().contains("rebaseline"));
    tenant.waitUntilCurrent();

    cluster.killNode(TableChangeIT.SERVER);
    cluster.startNode(TableChangeIT.SERVER);
    tenant.putCell("t", "row", "a", TOMBSTONE_TIMESTAMP);

    assertThat(tenant.recordCut().tables().get("t")).hasSize(2);
    tenant.assertCopiesEqualSource();
  }

  /** Blocks a compaction of a tombstone in {@code hook}, and writes a put that it masks. */
  private static ComparedTenant beginPurge(String name, Hook hook) throws Exception {
    ComparedTenant tenant = new ComparedTenant(source, client, name);
    TableName table = tenant.getTable("t");
    admin.createTable(
        TableDescriptorBuilder.newBuilder(table)
            .setCoprocessor(InterferingObserver.TableObserver.class.getName())
            .setColumnFamily(RandomHistory.createFamily("a", 1).build())
            .build());
    tenant.putCell("t", "live", "a", 1);
    tenant.recordSyncedCut();
    try (Table writer = source.getConnection().getTable(table)) {
      writer.delete(new Delete(Bytes.toBytes("row")).addFamily(FAMILY, TOMBSTONE_TIMESTAMP));
    }
    admin.flush(table);
    startBlocked(hook, table, () -> admin.majorCompact(table, FAMILY)).get();
    tenant.putCell("t", "row", "a", TOMBSTONE_TIMESTAMP);
    return tenant;
  }

  private static void assertCopiesEqualSourceAfterCommit(ComparedTenant tenant) throws IOException {
    await()
        .atMost(RestoreClient.TIMEOUT)
        .until(() -> admin.getCompactionState(tenant.getTable("t")) == CompactionState.NONE);
    tenant.assertCopiesEqualSource();
    assertThat(tenant.scanStandby("t")).contains("row/a:q/100=put row");
    tenant.assertNoRebaseline();
  }
}
