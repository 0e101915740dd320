package dev.tallow.tests.standby;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import dev.tallow.common.config.Settings;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.snapshot.HBaseCutSource;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;

/** Cuts a tenant while a client reopens the regions of one of its tables without a pause. */
final class ContinuousDdlCase {
  private ContinuousDdlCase() {}

  /** {@code change} is {@code alter}, {@code truncate} or {@code move}. */
  static void checkSecondCut(HBaseSite site, String change) throws Exception {
    String tenant = "continuous_" + change;
    TableName changed = TableName.valueOf(tenant, "b");
    AtomicInteger changeCount = new AtomicInteger();
    AtomicBoolean stopped = new AtomicBoolean();
    AtomicBoolean firstCut = new AtomicBoolean(true);
    ExecutorService executor = Executors.newSingleThreadExecutor();
    // The source reads its settings between the cut and each snapshot.
    Supplier<Settings> settings =
        () -> {
          if (firstCut.get()) {
            int expectedCount = changeCount.get() + 2;
            await().atMost(Duration.ofMinutes(1)).until(() -> changeCount.get() >= expectedCount);
          }
          return new Settings(Map.of());
        };
    var source = new HBaseCutSource(site, settings, InstantSource.system());
    try (Admin admin = site.getConnection().getAdmin()) {
      admin.createNamespace(NamespaceDescriptor.create(tenant).build());
      admin.createTable(describeTable(TableName.valueOf(tenant, "a")).build());
      admin.createTable(describeTable(changed).build());
      Future<?> changes =
          executor.submit(
              () -> {
                while (!stopped.get()) {
                  changeTable(admin, changed, change);
                  changeCount.incrementAndGet();
                }
                return null;
              });

      assertThatIOException().isThrownBy(() -> source.takeCut(tenant, 0));
      firstCut.set(false);
      assertThat(source.takeCut(tenant, 0).tables())
          .extracting(table -> table.snapshot().schema().name())
          .containsExactly("a", "b");

      stopped.set(true);
      assertThat(changes).succeedsWithin(Duration.ofSeconds(30));
    } finally {
      stopped.set(true);
      executor.shutdown();
      source.deleteSnapshots(tenant);
    }
  }

  private static TableDescriptorBuilder describeTable(TableName name) {
    return TableDescriptorBuilder.newBuilder(name)
        .setColumnFamily(ColumnFamilyDescriptorBuilder.of("d"));
  }

  private static void changeTable(Admin admin, TableName table, String change) throws IOException {
    switch (change) {
      case "alter" ->
          admin.modifyTable(
              describeTable(table).setValue("revision", UUID.randomUUID().toString()).build());
      case "truncate" -> {
        admin.disableTable(table);
        admin.truncateTable(table, true);
      }
      default -> admin.move(admin.getRegions(table).get(0).getEncodedNameAsBytes());
    }
  }
}
