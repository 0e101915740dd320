package dev.tallow.tests.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.MoreExecutors;
import dev.tallow.core.catalog.Repository;
import dev.tallow.core.config.SelectionSettings;
import dev.tallow.core.config.Settings;
import dev.tallow.core.model.KeyRange;
import dev.tallow.core.model.NamespaceSettings;
import dev.tallow.core.restore.RestoreContext;
import dev.tallow.core.restore.RestoreRunner;
import dev.tallow.core.restore.RestoreStatus;
import dev.tallow.core.restore.RestoreStore;
import dev.tallow.core.restore.RestoreTarget;
import dev.tallow.core.restore.Restores;
import dev.tallow.core.store.Storage;
import dev.tallow.core.work.Ownership;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.restore.HBaseRestoreTarget;
import dev.tallow.storage.Storages;
import dev.tallow.storage.store.FileObjectStore;
import dev.tallow.tests.harness.FixedOwnership;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;

/** A restore of two tables, run in this process, whose second load keeps failing. */
final class FailedRestoreCase {
  private final AtomicLong time = new AtomicLong(System.currentTimeMillis());
  private final HBaseSite site;
  private final String namespace;
  private final Restores restores;
  private final RestoreRunner runner;
  private final String id;
  private int loadCount;
  private boolean failing = true;

  FailedRestoreCase(HBaseSite site, Path directory, String namespace) throws IOException {
    this.site = site;
    this.namespace = namespace;
    Storage storage = Storages.open(new FileObjectStore(directory), () -> Ownership.VERSION);
    ChainBuilder chain = new ChainBuilder(storage, "acme");
    for (String table : List.of("a", "b")) {
      chain.addTable(
          TableDescriptorBuilder.newBuilder(TableName.valueOf("acme", table))
              .setColumnFamily(ColumnFamilyDescriptorBuilder.of("f"))
              .build(),
          List.of(),
          List.of(
              chain.storeChunk(
                  table,
                  KeyRange.ALL,
                  List.of(ChainBuilder.createPut("r", "f", "q", 1, Bytes.toBytes(table))))));
    }
    chain.storeFull(NamespaceSettings.DEFAULT);
    InstantSource clock = () -> Instant.ofEpochMilli(time.get());
    RestoreContext context =
        new RestoreContext(
            () -> new Settings(Map.of()),
            clock,
            FixedOwnership.ofSingleMember("test"),
            storage,
            new Repository(storage, clock),
            new RestoreStore(storage),
            ignored -> createTarget());
    restores = new Restores(context);
    runner = new RestoreRunner(context, Runnable::run);
    id = restores.submit(RestoreClient.createRequest("acme", null, namespace)).id();
  }

  void checkResume() throws IOException {
    runUntilFailure();
    failing = false;

    assertThat(restores.resume(id).id()).isEqualTo(id);
    runSteps();
    runSteps();

    assertThat(restores.getJob(id).state()).isEqualTo(RestoreStatus.State.COMPLETE);
    assertThat(loadCount).isEqualTo(2);
    for (String table : List.of("a", "b")) {
      assertThat(
              RestoreClient.scanCells(
                  site.getConnection(), TableName.valueOf(namespace, table), new Scan()))
          .containsExactly("r/f:q/1=" + table);
    }
    assertThat(hasStagingNamespace()).isFalse();
  }

  void checkCleanUp(boolean cancelled) throws IOException {
    runUntilFailure();

    if (cancelled) {
      restores.cancel(id);
    } else {
      time.addAndGet(Duration.ofDays(1).toMillis());
    }
    runSteps();

    assertThat(hasStagingNamespace()).isFalse();
    assertThat(restores.resume(id).id()).isNotEqualTo(id);
  }

  private void runUntilFailure() throws IOException {
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(this::runSteps).hasMessage("injected");
    }
    runSteps();
    runSteps();
    assertThat(restores.getJob(id).state()).isEqualTo(RestoreStatus.State.FAILED);
    assertThat(hasStagingNamespace()).isTrue();
    assertThat(runner.isBusy()).isFalse();
  }

  private void runSteps() throws IOException {
    time.addAndGet(Duration.ofMinutes(5).toMillis());
    runner.advanceJob(id);
    for (RestoreRunner.Step step : runner.listOwnedRanges()) {
      runner.loadRange(step);
    }
  }

  private boolean hasStagingNamespace() throws IOException {
    try (Admin admin = site.getConnection().getAdmin()) {
      return List.of(admin.listNamespaces()).contains(SelectionSettings.STAGING_PREFIX + id);
    }
  }

  private RestoreTarget createTarget() {
    RestoreTarget target = new HBaseRestoreTarget(site, MoreExecutors.newDirectExecutorService());
    return Reflection.newProxy(
        RestoreTarget.class,
        (proxy, method, arguments) -> {
          if (method.getName().equals("load")) {
            if (failing && loadCount > 0) {
              throw new IOException("injected");
            }
            loadCount++;
          }
          return method.invoke(target, arguments);
        });
  }
}
