package dev.tallow.tests.isolation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.MoreExecutors;
import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SettingsFile;
import dev.tallow.common.config.SiteSettings;
import dev.tallow.common.model.RefusedException;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.client.TallowCli;
import dev.tallow.hbase.CodecOptions;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.NamespaceSettingsConverter;
import dev.tallow.hbase.adapt.TableAdapter;
import dev.tallow.hbase.adapt.TableAdapter.Purpose;
import dev.tallow.hbase.restore.HBaseRestoreTarget;
import dev.tallow.plugin.PluginSettings;
import dev.tallow.plugin.standby.Fence;
import dev.tallow.remote.restore.RestoreTarget;
import dev.tallow.tests.harness.ClusterFixture;
import dev.tallow.tests.harness.CommandResult;
import dev.tallow.tests.harness.SourceComparison;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.SnapshotDescription;
import org.apache.hadoop.hbase.client.SnapshotType;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.security.access.AccessController;
import org.apache.hadoop.hbase.security.access.GetUserPermissionsRequest;
import org.apache.hadoop.hbase.security.access.Permission;
import org.apache.hadoop.hbase.security.access.ShadedAccessControlUtil;
import org.apache.hadoop.hbase.security.access.UserPermission;
import org.apache.hadoop.hbase.shaded.protobuf.generated.AccessControlProtos;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What HBase accepts from a tenant is copied exactly, and harms no other tenant and no site. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class TenantIsolationIT {
  @RegisterExtension static final ClusterFixture FIXTURE = new ClusterFixture(createSpec());

  private static final long SEED = Long.getLong("isolation.seed", 1);
  private static final Duration TIMEOUT = Duration.ofMinutes(4);
  private static final byte[] NAME = Bytes.toBytes("f");
  private static final String RANDOM_TENANT = "zufällig";
  private static final String LONGEST_TENANT = "n".repeat(255);
  private static final List<String> TENANTS =
      List.of(RANDOM_TENANT, LONGEST_TENANT, "mistyped", "observed");

  private static Connection source;
  private static Admin admin;
  private static TallowCli cli;

  private static ClusterSpec createSpec() {
    URI classes =
        URI.create(
            TenantObserver.class.getProtectionDomain().getCodeSource().getLocation().toString());
    ClusterSpec spec =
        new ClusterSpec()
            .withHBaseJar(Path.of(classes))
            .withSetting("remote.allow-unprotected-copies", "true")
            .withSetting("log.seal-interval", "1s")
            .withSiteProperty(Site.SOURCE, "hbase.security.authorization", "true");
    for (String key :
        List.of("hbase.coprocessor.master.classes", "hbase.coprocessor.region.classes")) {
      String plugin = PluginSettings.getSourceProperties("").get(key);
      spec.withSiteProperty(Site.SOURCE, key, AccessController.class.getName() + "," + plugin);
    }
    return spec;
  }

  @BeforeAll
  static void createTenants() throws Exception {
    source = FIXTURE.getConnection(Site.SOURCE);
    admin = FIXTURE.registerClient(source.getAdmin());
    cli = new TallowCli(FIXTURE.getCluster().getConfigFile());
    for (String tenant : TENANTS) {
      admin.createNamespace(NamespaceDescriptor.create(tenant).build());
    }
    cli.waitUntilCurrent(TENANTS, System.currentTimeMillis(), TIMEOUT);
  }

  @Test
  void randomNamesAttributesAndCellsAreCopiedWithoutAGap() throws Exception {
    admin.modifyNamespace(
        NamespaceDescriptor.create(RANDOM_TENANT)
            .addConfiguration("k".repeat(60_000), "v")
            .build());
    List<Callable<TableName>> tasks =
        IntStream.range(0, 6)
            .mapToObj(index -> new RandomTable(source, RANDOM_TENANT, SEED, index))
            .<Callable<TableName>>map(
                table ->
                    () -> {
                      table.runOperations();
                      return table.getName();
                    })
            .toList();
    List<TableName> tables = new ArrayList<>();
    for (Future<TableName> result : runConcurrently(tasks)) {
      tables.add(result.get());
    }

    requireExactCopies(RANDOM_TENANT, tables);

    FIXTURE.runJson("backup", "start", RANDOM_TENANT, "--full", "--wait");
    requireExactCopies(RANDOM_TENANT, tables);
  }

  @Test
  void attributesThatStopARegionOrItsServerAreSuspended() throws Exception {
    TableName name = TableName.valueOf("mistyped:t");
    admin.createTable(describeTable(name).build());
    putVersions(name, "row");
    admin.disableTable(name);
    admin.modifyTable(
        describeTable(name)
            .setValue("hbase.coprocessor.user.region.classes", "com.example.A,com.example.B")
            .setValue("hbase.table.sanity.checks", "false")
            .setValue("hbase.hstore.defaultengine.storeflusher.class", "Flusher")
            .setColumnFamily(
                ColumnFamilyDescriptorBuilder.newBuilder(Bytes.toBytes("g"))
                    .setValue("KEEP_DELETED_CELLS", "yes")
                    .setValue("DATA_BLOCK_ENCODING", "fast")
                    .build())
            .build());

    String restored = restoreCurrentState("mistyped");

    try (Admin remote = FIXTURE.getConnection(Site.REMOTE).getAdmin()) {
      for (String namespace : List.of("mistyped", restored)) {
        TableDescriptor copy = remote.getDescriptor(TableName.valueOf(namespace, "t"));
        assertThat(copy.getValue("hbase.coprocessor.user.region.classes")).isNull();
        assertThat(copy.getValue("hbase.hstore.defaultengine.storeflusher.class")).isNull();
        assertThat(
                copy.getColumnFamily(Bytes.toBytes("g"))
                    .getValue("tallow.suspended.KEEP_DELETED_CELLS"))
            .isEqualTo("yes");
      }
    }
  }

  @Test
  void missingDictionariesAndMistypedConfigurationValuesAreSuspended() throws Exception {
    String dictionaryKey = "hbase.io.compress.zstd.dictionary";
    String purgeKey = "hbase.hstore.time.to.purge.deletes";
    assertThat(
            List.of(
                Map.entry(dictionaryKey, "/missing.dict"),
                Map.entry(dictionaryKey, "hdfs:///missing.dict"),
                Map.entry(dictionaryKey, "missing.dict"),
                Map.entry(dictionaryKey, "file:///missing.dict"),
                Map.entry(dictionaryKey, "resource://missing.dict"),
                Map.entry(purgeKey, "1d"),
                Map.entry("hbase.hstore.compaction.kv.max", "3000000000"),
                Map.entry("io.storefile.bloom.error.rate", "1%"),
                Map.entry("hbase.io.compress.zstd.level", "high"),
                Map.entry("hbase.hstore.checksum.algorithm", "crc"),
                Map.entry("hbase.hstore.bytes.per.checksum", "16"),
                Map.entry("hfile.index.block.max.size", "0"),
                Map.entry("hfile.format.version", "4")))
        .allSatisfy(
            entry -> assertThat(adaptValues(entry.getKey(), entry.getValue())).containsOnlyNulls());
    String existingFile = getRemotePath("hbase.version");
    assertThat(adaptValues(dictionaryKey, existingFile)).containsExactly(null, existingFile);
    assertThat(adaptValues(purgeKey, "86400000")).containsOnly("86400000");
  }

  @Test
  void standbyStartsNoDictionaryAndKeepsTheOneThatItsFilesMayUse() throws Exception {
    String key = CodecOptions.DICTIONARY_KEY;
    String path = getRemotePath("hbase.version");
    TableAdapter adapter = new TableAdapter(FIXTURE.getConnection(Site.REMOTE));
    TableDescriptor current = describeFamily(key, path);
    for (String next : new String[] {null, getRemotePath("hbase.id")}) {
      TableDescriptor original = describeFamily(key, next);
      TableDescriptor altered = adapter.adaptExistingTable(current, original, Purpose.LOADING);
      assertThat(findDictionary(altered)).isEqualTo(path);
      assertThat(
              findDictionary(adapter.adaptExistingTable(altered, altered, Purpose.REMOTE_SERVING)))
          .isEqualTo(path);
      assertThat(adapter.adaptNewTable(altered, Purpose.SOURCE_SERVING)).isEqualTo(original);
    }
    TableDescriptor created = adapter.adaptNewTable(current, Purpose.LOADING);
    assertThat(findDictionary(created)).isNull();
    assertThat(adapter.adaptExistingTable(created, created, Purpose.REMOTE_SERVING))
        .isEqualTo(current);
  }

  private static String findDictionary(TableDescriptor table) {
    return CodecOptions.applyOptions(new Configuration(false), table, table.getColumnFamily(NAME))
        .get(CodecOptions.DICTIONARY_KEY);
  }

  private static String getRemotePath(String file) throws IOException {
    return FIXTURE.getConnection(Site.REMOTE).getConfiguration().get("hbase.rootdir") + "/" + file;
  }

  private static TableDescriptor describeFamily(String key, String value) {
    return TableDescriptorBuilder.newBuilder(TableName.valueOf("adapted"))
        .setColumnFamily(
            ColumnFamilyDescriptorBuilder.newBuilder(NAME).setConfiguration(key, value).build())
        .build();
  }

  /** Returns the values of {@code key} in the family of a standby, and then of a serving copy. */
  private static List<String> adaptValues(String key, String value) throws IOException {
    List<String> values = new ArrayList<>();
    for (Purpose purpose : List.of(Purpose.LOADING, Purpose.REMOTE_SERVING)) {
      values.add(
          new TableAdapter(FIXTURE.getConnection(Site.REMOTE))
              .adaptNewTable(describeFamily(key, value), purpose)
              .getColumnFamily(NAME)
              .getConfigurationValue(key));
    }
    return values;
  }

  @Test
  void tenantsCoprocessorCannotKeepThePluginsLock() throws Exception {
    TableName name = TableName.valueOf("observed:t");
    admin.createTable(describeTable(name).setCoprocessor(TenantObserver.class.getName()).build());
    putVersions(name, TenantObserver.FAILING_ROW);
    putVersions(name, TenantObserver.NESTED_ROW);
    try (Table table = source.getTable(name)) {
      Delete delete =
          new Delete(Bytes.toBytes(TenantObserver.FAILING_ROW)).addColumn(NAME, NAME, 2);
      assertThatThrownBy(() -> table.delete(delete)).hasMessageContaining("fails postDelete");
    }

    // Several handlers serve these, and only one of them can own a leaked lock.
    List<Callable<TableName>> puts =
        IntStream.range(0, 20)
            .<Callable<TableName>>mapToObj(index -> () -> putVersions(name, "row" + index))
            .toList();
    for (Future<TableName> put : runConcurrently(puts)) {
      put.get();
    }
    putVersions(name, TenantObserver.NESTING_ROW);

    requireExactCopies("observed", List.of(name));
  }

  @Test
  void namespaceWithTheLongestNameIsCopied() throws Exception {
    TableName name = TableName.valueOf(LONGEST_TENANT, "t");
    admin.createTable(describeTable(name).build());
    putVersions(name, "row");

    requireExactCopies(LONGEST_TENANT, List.of(name));
  }

  /** A full's snapshot can queue behind the change that makes its table read-only. */
  @Test
  void flushingSnapshotOfAReadOnlyTableEnds() throws Exception {
    TableName name = TableName.valueOf("observed:frozen");
    admin.createTable(describeTable(name).build());
    putVersions(name, "row");
    admin.modifyTable(describeTable(name).setReadOnly(true).build());

    admin
        .snapshotAsync(new SnapshotDescription("frozen", name, SnapshotType.FLUSH))
        .get(1, TimeUnit.MINUTES);

    assertThatThrownBy(() -> putVersions(name, "row")).hasMessageContaining("read only");
    admin.modifyTable(describeTable(name).build());
    putVersions(name, "row");
  }

  @Test
  void nameThatHdfsRefusesNeverReachesTheMaster() throws Exception {
    String name = "表".repeat(86);
    try (Admin remote = FIXTURE.getConnection(Site.REMOTE).getAdmin()) {
      assertThatThrownBy(() -> NamespaceSettingsConverter.createNamespace(remote, name, Map.of()))
          .isInstanceOf(RefusedException.class)
          .hasMessageContaining("258 bytes");
    }

    Settings settings = new SettingsFile(FIXTURE.getCluster().getConfigFile(), Map.of()).get();
    RestoreTarget target =
        new HBaseRestoreTarget(
            FIXTURE.registerClient(HBaseSite.load(settings, SiteSettings.REMOTE_HBASE_CONFIG)),
            MoreExecutors.newDirectExecutorService());
    assertThat(target.checkTarget("表".repeat(85), List.of("表".repeat(85)), 1)).isFalse();
    assertThatThrownBy(() -> target.checkTarget(name, List.of(), 0))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("namespace name has 258 bytes");
    assertThatThrownBy(() -> target.checkTarget("copy", List.of(name), 1))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("table name has 258 bytes");
  }

  @Test
  void scannedGrantsEqualThoseThatTheMasterLists() throws Exception {
    List<UserPermission> expected = new ArrayList<>();
    for (TableName name : List.of(TableName.valueOf("granted"), TableName.valueOf("granted2"))) {
      admin.createTable(describeTable(name).build());
      for (UserPermission grant :
          List.of(
              createGrant("@group", Permission.newBuilder(name)),
              createGrant("a", Permission.newBuilder(name).withFamily(NAME)),
              createGrant("b,", Permission.newBuilder(name)),
              createGrant(
                  "c",
                  Permission.newBuilder(name)
                      .withFamily(NAME)
                      .withQualifier(Bytes.toBytes("q,r"))))) {
        admin.grant(grant, false);
      }
      expected.addAll(admin.getUserPermissions(GetUserPermissionsRequest.newBuilder(name).build()));
    }
    admin.grant(createGrant("d", Permission.newBuilder("default")), false);
    expected.addAll(
        admin.getUserPermissions(GetUserPermissionsRequest.newBuilder("default").build()));

    InputStream input =
        new ByteArrayInputStream(NamespaceSettingsConverter.read(source, "default").permissions());
    List<UserPermission> actual = new ArrayList<>();
    while (input.available() > 0) {
      actual.add(
          ShadedAccessControlUtil.toUserPermission(
              AccessControlProtos.UserPermission.parseDelimitedFrom(input)));
    }
    assertThat(actual).hasSizeGreaterThan(8).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void tableWithANonAsciiDigitIsLoadedAndRestored() throws Exception {
    TableName name = TableName.valueOf("observed:sales２");
    admin.createTable(describeTable(name).build());
    RandomTable.loadFiles(source, name, List.of(NAME));

    requireExactCopies("observed", List.of(name));

    FIXTURE.runJson("backup", "start", "observed", "--full", "--resend", "--wait");
    requireExactCopies("observed", List.of(name));
  }

  @Test
  @Order(Order.DEFAULT + 1)
  void unreadableMarkerOfATableCostsOnlyItsTenant() throws Exception {
    TableName name = TableName.valueOf("mistyped:marked");
    admin.createTable(describeTable(name).build());
    var marker =
        new org.apache.hadoop.fs.Path(
            FIXTURE.getCluster().getSpoolUri() + "/control/raises/mistyped/marked/invalid");
    marker.getFileSystem(source.getConfiguration()).create(marker).close();

    admin.modifyColumnFamily(
        name, ColumnFamilyDescriptorBuilder.newBuilder(NAME).setMaxVersions(2).build());

    cli.waitUntilCurrent(List.of(LONGEST_TENANT, "observed"), System.currentTimeMillis(), TIMEOUT);
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                FIXTURE
                    .runJson("events", "--tenant", "mistyped")
                    .toString()
                    .contains("capture_loss"));
    assertThat(FIXTURE.runJson("events", "--tenant", "observed").toString())
        .doesNotContain("capture_loss");
  }

  @Test
  @Order(Order.DEFAULT + 2)
  void failedHookLeavesNoWriteInFlightAtAPromotedCopy() throws Exception {
    TableName name = TableName.valueOf("observed:promoted");
    admin.createTable(describeTable(name).setCoprocessor(TenantObserver.class.getName()).build());
    cli.waitUntilCurrent(List.of("observed"), System.currentTimeMillis(), TIMEOUT);
    FIXTURE.runJson("standby", "promote", "observed");

    try (Table table =
        FIXTURE
            .getConnection(Site.REMOTE)
            .getTableBuilder(name, null)
            .setOperationTimeout(15_000)
            .build()) {
      byte[] row = Bytes.toBytes(TenantObserver.FAILING_ROW);
      assertThatThrownBy(() -> table.delete(new Delete(row)))
          .hasMessageContaining("fails postDelete");

      // A failback sends this request, which waits for the writes in flight.
      assertThat(table.get(new Get(row).setAttribute(Fence.RELOAD_ATTRIBUTE, NAME)).isEmpty())
          .isFalse();
    }
  }

  @Test
  @Order(Order.DEFAULT + 3)
  void silentExportDestinationBlocksNoOperationOfABystander() throws Exception {
    new BystanderCases(FIXTURE).checkSilentDestination();
  }

  @Test
  @Order(Order.DEFAULT + 4)
  void tenantWithoutItsKeyBlocksNoOperationOfABystander() throws Exception {
    new BystanderCases(FIXTURE).checkUnreadableTenant();
  }

  private static UserPermission createGrant(String user, Permission.Builder permission) {
    return new UserPermission(
        user, permission.withActions(Permission.Action.READ, Permission.Action.WRITE).build());
  }

  private static List<Future<TableName>> runConcurrently(List<Callable<TableName>> tasks)
      throws InterruptedException {
    ExecutorService executor = Executors.newCachedThreadPool();
    try {
      return executor.invokeAll(tasks);
    } finally {
      executor.shutdown();
    }
  }

  private static TableDescriptorBuilder describeTable(TableName name) {
    return TableDescriptorBuilder.newBuilder(name)
        .setColumnFamily(ColumnFamilyDescriptorBuilder.of(NAME));
  }

  /** Makes one attempt, so that a busy lock fails the test. */
  private static TableName putVersions(TableName name, String row) throws IOException {
    try (Table table = source.getTableBuilder(name, null).setOperationTimeout(29_000).build()) {
      table.put(
          new Put(Bytes.toBytes(row))
              .addColumn(NAME, NAME, 1, NAME)
              .addColumn(NAME, NAME, 2, NAME));
    }
    return name;
  }

  /** Compares the standby and a restore with the source. */
  private static void requireExactCopies(String tenant, List<TableName> tables) throws Exception {
    String restored = restoreCurrentState(tenant);
    for (TableName table : tables) {
      for (String namespace : List.of(tenant, restored)) {
        assertThat(SourceComparison.requireEqualRows(FIXTURE, table, namespace))
            .as("rows of %s in %s with seed %d", table, namespace, SEED)
            .isPositive();
      }
    }
  }

  /** Requires that every tenant is current and had no gap; returns the restore's namespace. */
  private static String restoreCurrentState(String tenant) throws Exception {
    long time = System.currentTimeMillis();
    cli.waitUntilCurrent(TENANTS, time, TIMEOUT);
    CommandResult events = FIXTURE.runCommand("events");
    assertThat(events.exitCode()).isZero();
    assertThat(events.stdout()).doesNotContain("capture_loss", "rebaseline", "chain_mismatch");
    String namespace = "restored_" + time;
    FIXTURE.runJson("restore", tenant, "--time", Long.toString(time), "--to-namespace", namespace);
    return namespace;
  }
}
