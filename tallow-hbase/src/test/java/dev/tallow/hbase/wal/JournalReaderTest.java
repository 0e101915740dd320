package dev.tallow.hbase.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.Operation;
import dev.tallow.plugin.source.JournalRecord;
import dev.tallow.plugin.source.PluginRecords;
import dev.tallow.plugin.standby.Fence;
import dev.tallow.source.capture.OmittedDefinitions;
import dev.tallow.source.capture.WalEntry;
import dev.tallow.source.capture.WalPosition;
import dev.tallow.source.capture.WalSource;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JournalReaderTest {
  @TempDir private Path directory;
  private SourceCluster cluster;
  private long fileCount;

  @BeforeEach
  void openCluster() throws IOException {
    Configuration configuration = HBaseConfiguration.create();
    configuration.set(HConstants.HBASE_DIR, directory.toUri().toString());
    cluster = SourceCluster.open(configuration, directory.toUri());
  }

  @Test
  void invalidDescriptorCostsAtMostItsTable() throws IOException {
    appendRecord(JournalRecord.Kind.ALTER_TABLE, "a", describeTable("KEEP_DELETED_CELLS", "yes"));
    appendRecord(JournalRecord.Kind.ALTER_TABLE, "a", describeTable("VERSIONS", "many"));
    appendRecord(JournalRecord.Kind.CREATE_TABLE, "a", new byte[3]);

    WalSource.Read read =
        readJournal(new JournalReader(cluster, namespace -> NamespaceSettings.DEFAULT));

    assertThat(read.reachedEnd()).isTrue();
    assertThat(read.losses()).isEmpty();
    assertThat(read.entries())
        .extracting(entry -> ((WalEntry.Change) entry.payload()).operation())
        .hasExactlyElementsOfTypes(
            Operation.AlterTable.class,
            Operation.InvalidateTable.class,
            Operation.InvalidateTable.class);
  }

  @Test
  void omittedDefinitionsBecomePlaceholders() throws IOException {
    appendRecord(JournalRecord.Kind.ALTER_TABLE, "a", new byte[0]);
    appendRecord(JournalRecord.Kind.CREATE_TABLE, "a", new byte[0]);
    appendRecord(JournalRecord.Kind.DEFINE_NAMESPACE, "a", new byte[0]);

    assertThat(
            readJournal(new JournalReader(cluster, namespace -> NamespaceSettings.DEFAULT))
                .entries())
        .map(entry -> ((WalEntry.Change) entry.payload()).operation())
        .allMatch(OmittedDefinitions::isPlaceholder)
        .hasExactlyElementsOfTypes(
            Operation.AlterTable.class,
            Operation.InvalidateTable.class,
            Operation.InvalidateTable.class);
  }

  @Test
  void settingsAreReadOncePerTenantAndSample() throws IOException {
    List<String> reads = new CopyOnWriteArrayList<>();
    JournalReader reader =
        new JournalReader(
            cluster,
            namespace -> {
              reads.add(namespace);
              return NamespaceSettings.DEFAULT;
            });
    for (String tenant : List.of("a", "b", "a", "a")) {
      appendRecord(JournalRecord.Kind.DEFINE_NAMESPACE, tenant);
    }
    assertThat(readJournal(reader).entries()).hasSize(4);
    assertThat(reads).containsExactlyInAnyOrder("a", "b");

    appendRecord(JournalRecord.Kind.DEFINE_NAMESPACE, "a");
    reader.read(new WalPosition(JournalReader.STREAM, 4), getEnd(), Long.MAX_VALUE);
    assertThat(reads).containsExactlyInAnyOrder("a", "b", "a");
  }

  /** A namespace that a restore created with a fence would be a standby or a promoted tenant. */
  @Test
  void definitionOmitsTheFenceOfAFormerStandby() throws IOException {
    appendRecord(
        JournalRecord.Kind.DEFINE_NAMESPACE,
        "a",
        Stream.of(
                "owner",
                Fence.PROPERTY,
                Fence.STALE_TIMESTAMP_PROPERTY,
                Fence.FROZEN_BRANCH_PROPERTY)
            .flatMap(key -> Stream.of(key, "1"))
            .map(Bytes::toBytes)
            .toArray(byte[][]::new));

    assertThat(
            readJournal(new JournalReader(cluster, namespace -> NamespaceSettings.DEFAULT))
                .entries())
        .map(entry -> (Operation.DefineNamespace) ((WalEntry.Change) entry.payload()).operation())
        .map(definition -> definition.settings().properties())
        .containsExactly(Map.of("owner", "1"));
  }

  @Test
  void settingsOfNewNamespacesAreReadConcurrently() throws IOException {
    List<String> tenants = List.of("a", "b", "c");
    for (String tenant : tenants) {
      appendRecord(JournalRecord.Kind.DEFINE_NAMESPACE, tenant);
    }
    CountDownLatch startedReads = new CountDownLatch(tenants.size());

    readJournal(
        new JournalReader(
            cluster,
            namespace -> {
              startedReads.countDown();
              assertThat(Uninterruptibles.awaitUninterruptibly(startedReads, Duration.ofMinutes(2)))
                  .isTrue();
              return NamespaceSettings.DEFAULT;
            }));

    assertThat(startedReads.getCount()).isZero();
  }

  @Test
  void definitionHasTheQuotasFromBeforeTheNextDrop() throws IOException {
    for (String tenant : List.of("a", "b", "a", "a", "a")) {
      appendRecord(JournalRecord.Kind.DEFINE_NAMESPACE, tenant);
    }
    PluginRecords.saveQuotas(cluster.control(), 3, "a", Bytes.toBytes("first"));
    PluginRecords.saveQuotas(cluster.control(), 4, "a", Bytes.toBytes("second"));

    assertThat(
            readJournal(new JournalReader(cluster, namespace -> NamespaceSettings.DEFAULT))
                .entries())
        .map(entry -> (Operation.DefineNamespace) ((WalEntry.Change) entry.payload()).operation())
        .map(definition -> Bytes.toString(definition.settings().quotas()))
        .containsExactly("first", "", "first", "second", "");

    cluster.control().getJournal().deleteBefore(5);
    assertThat(cluster.control().getJournal().findSavedSettings(1, "a")).isEmpty();
  }

  @Test
  void slowReadReturnsItsProgress() throws IOException {
    appendRecord(JournalRecord.Kind.DEFINE_NAMESPACE, "a");
    appendRecord(JournalRecord.Kind.DEFINE_NAMESPACE, "b");

    WalSource.Read read =
        readJournal(
            new JournalReader(
                cluster,
                namespace -> {
                  Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2_100));
                  return NamespaceSettings.DEFAULT;
                }));

    assertThat(read.next().offset()).isEqualTo(1);
    assertThat(read.reachedEnd()).isFalse();
  }

  @Test
  void failedCallToTheMasterIsNoLoss() throws IOException {
    appendRecord(JournalRecord.Kind.DEFINE_NAMESPACE, "a");
    JournalReader reader =
        new JournalReader(
            cluster,
            namespace -> {
              throw new IllegalStateException("no connection");
            });

    assertThatThrownBy(() -> readJournal(reader)).hasMessage("no connection");
  }

  private WalSource.Read readJournal(JournalReader reader) throws IOException {
    return reader.read(WalPosition.START, getEnd(), Long.MAX_VALUE);
  }

  private WalPosition getEnd() {
    return new WalPosition(JournalReader.STREAM, fileCount);
  }

  private void appendRecord(JournalRecord.Kind kind, String tenant, byte[]... arguments)
      throws IOException {
    String table = kind == JournalRecord.Kind.DEFINE_NAMESPACE ? "" : "t";
    PluginRecords.createJournalFile(
        cluster.control(),
        ++fileCount,
        new JournalRecord(kind, tenant, table, 0, 1, List.of(arguments)));
  }

  private static byte[] describeTable(String key, String value) {
    return TableDescriptorBuilder.toByteArray(
        TableDescriptorBuilder.newBuilder(TableName.valueOf("a:t"))
            .setColumnFamily(
                ColumnFamilyDescriptorBuilder.newBuilder(Bytes.toBytes("f"))
                    .setValue(key, value)
                    .build())
            .build());
  }
}
