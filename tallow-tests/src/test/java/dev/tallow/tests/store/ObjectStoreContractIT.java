package dev.tallow.tests.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import com.sun.net.httpserver.HttpServer;
import dev.tallow.common.config.Settings;
import dev.tallow.common.crypto.EncryptedObjectStore;
import dev.tallow.common.crypto.KeyRing;
import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.FullManifest;
import dev.tallow.common.model.FullManifest.Chunk;
import dev.tallow.common.model.FullManifest.TableBaseline;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.objectstore.S3ObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.Checksums;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.OverlappingStore;
import dev.tallow.common.store.Storage;
import dev.tallow.common.store.StoreProbe;
import dev.tallow.common.store.UnreadableObjectException;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.Role;
import dev.tallow.devcluster.Site;
import dev.tallow.hbase.store.ObjectStores;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.verify.Verifier;
import dev.tallow.tests.harness.ClusterFixture;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.DSQuotaExceededException;
import org.apache.hadoop.hdfs.protocol.HdfsConstants;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One contract for every repository type, each against its real server. */
class ObjectStoreContractIT {
  @RegisterExtension
  static final ClusterFixture FIXTURE =
      new ClusterFixture(
          new ClusterSpec()
              .withRegionServers(1)
              .withNodes(Site.REMOTE, Role.DATANODE, 3)
              .withAgents(0)
              .withServers(0));

  @TempDir private static Path directory;
  private static S3Server s3Server;

  enum StoreType {
    FILE,
    HDFS,
    S3
  }

  @AfterAll
  static void stopS3Server() {
    if (s3Server != null) {
      s3Server.close();
    }
  }

  private static ObjectStore openStore(StoreType type) throws IOException {
    return openStore(type, UUID.randomUUID().toString());
  }

  private static ObjectStore openStore(StoreType type, String name) throws IOException {
    if (type == StoreType.S3) {
      assumeTrue(
          S3Server.isInstalled() || System.getenv("CI") != null, "SeaweedFS is not installed");
      if (s3Server == null) {
        s3Server =
            new S3Server(
                Files.createDirectory(directory.resolve("s3")),
                ClusterFixture.getPortBase() + ClusterSpec.PORT_COUNT - 10);
      }
      return s3Server.openStore(name);
    }
    URI root = type == StoreType.FILE ? directory.toUri() : FIXTURE.getCluster().getRepositoryUri();
    return ObjectStores.open(
        URI.create(root + "/" + name), FIXTURE.getCluster().loadConfiguration(Site.REMOTE));
  }

  @ParameterizedTest
  @EnumSource
  void exactlyOneOfConcurrentCreatesWins(StoreType type) throws IOException {
    ObjectStore store = openStore(type);
    for (int round = 0; round < 10; round++) {
      String name = "log/" + round;
      List<Integer> winners =
          IntStream.range(0, 8)
              .parallel()
              .filter(writer -> create(store, name, writer))
              .boxed()
              .toList();

      assertThat(winners).containsExactly((int) store.read(name)[0]);
    }
  }

  @Test
  void abandonedHdfsWritesLeaveNoScheduledBlocks() throws Exception {
    new PausedDataNodeCases(FIXTURE.getCluster(), "abandoned")
        .checkAbandonedWritesLeaveNoScheduledBlocks();
  }

  @Test
  void hdfsCommitsAndPacksOvertakeAHungTransfer() throws IOException {
    new HungPipelineCase(FIXTURE.getCluster())
        .checkCallsOvertakeTheirHungTransfer(
            ClusterFixture.getPortBase() + ClusterSpec.PORT_COUNT - 11);
  }

  @Test
  void suspicionsOfDataNodesLeaveTwoReplicas() throws Exception {
    new PausedDataNodeCases(FIXTURE.getCluster(), "suspected").checkSuspicionsLeaveTwoReplicas();
  }

  @ParameterizedTest
  @EnumSource
  void deletionTakesEffectOnlyWhileItsTrashDirectoryExists(StoreType type) throws IOException {
    ObjectStore store = openStore(type);
    List<String> deletedNames = List.of("log/deleted", "a/1/x", "a/1/y/z", "b/1/x", "b/2");
    List<String> keptNames = List.of("log/kept", "a/10/x", "b/20");
    for (String name : Iterables.concat(deletedNames, keptNames)) {
      store.create(name, new byte[] {1});
    }
    String trashDirectory = store.createTrashDirectory().orElseThrow();

    assertThat(store.deleteObject("log/deleted", trashDirectory)).isTrue();
    assertThat(store.deleteObject("log/missing", trashDirectory)).isTrue();
    for (String name : List.of("a/1", "b/1", "b/2", "b/missing")) {
      assertThat(store.delete(name, trashDirectory)).isTrue();
    }
    store.delete(trashDirectory);
    assertThat(store.deleteObject("log/kept", trashDirectory)).isFalse();
    assertThat(store.delete("a/10", trashDirectory)).isFalse();

    for (String name : deletedNames) {
      assertThatThrownBy(() -> store.read(name)).isInstanceOf(FileNotFoundException.class);
    }
    for (String name : keptNames) {
      assertThat(store.read(name)).containsExactly(1);
    }
    assertThat(store.list("log")).extracting(ObjectStore.Entry::name).containsExactly("kept");
    assertThat(store.list(".staging")).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void objectAppearsOnlyAfterItsPrerequisite(StoreType type) throws IOException {
    ObjectStore store = openStore(type);
    OverlappingStore.Prerequisite failure =
        () -> {
          throw new IOException("no pack");
        };
    OverlappingStore.Prerequisite packWrite =
        () -> {
          store.createUnique("packs/1", new byte[] {1});
          assertThat(store.list("log")).isEmpty();
        };

    assertThatThrownBy(
            () -> OverlappingStore.createInOrder(store, failure, "log/1", new byte[] {2}))
        .hasMessage("no pack");
    assertThat(OverlappingStore.createInOrder(store, packWrite, "log/1", new byte[] {3})).isTrue();
    assertThat(OverlappingStore.createInOrder(store, () -> {}, "log/1", new byte[] {4})).isFalse();

    assertThat(store.read("packs/1")).containsExactly(1);
    assertThat(store.read("log/1")).containsExactly(3);
  }

  private static boolean create(ObjectStore store, String name, int writer) {
    try {
      return store.create(name, new byte[] {(byte) writer});
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @ParameterizedTest
  @EnumSource
  void readsRangesAndReportsWhatIsMissing(StoreType type) throws IOException {
    ObjectStore store = openStore(type);
    store.create("tenants/ü@1/a", new byte[] {1, 2, 3, 4});
    store.create("empty", new byte[0]);

    assertThat(store.read("tenants/ü@1/a", 1, 2)).containsExactly(2, 3);
    assertThat(store.readUpTo("tenants/ü@1/a", 2, 100)).containsExactly(3, 4);
    assertThat(store.readUpTo("tenants/ü@1/a", 9, 100)).isEmpty();
    assertThat(store.read("empty")).isEmpty();
    assertThatThrownBy(() -> store.read("tenants/ü@1/a", 3, 2)).isInstanceOf(EOFException.class);
    assertThatThrownBy(() -> store.read("missing")).isInstanceOf(FileNotFoundException.class);
    assertThatThrownBy(() -> store.read("missing", 0, 1)).isInstanceOf(FileNotFoundException.class);
    assertThatThrownBy(() -> store.read("../outside")).isInstanceOf(IllegalArgumentException.class);
  }

  @ParameterizedTest
  @EnumSource
  void rangeOfARepairedObjectHasTheNewContent(StoreType type) throws IOException {
    ObjectStore store = openStore(type);
    store.create("pack", new byte[] {1, 0, 3});
    assertThat(store.read("pack", 1, 1)).containsExactly(0);

    store.replaceDurably("pack", new byte[] {1, 2, 3});

    assertThat(store.read("pack", 1, 1)).containsExactly(2);
  }

  @ParameterizedTest
  @EnumSource
  void framesAreReadMovedFoldedAndCollected(StoreType type) throws IOException {
    new GroupLogCase(openStore(type)).checkLifeCycle();
  }

  @ParameterizedTest
  @EnumSource
  void verificationDetectsTheDeletionOfAPackThatWasJustRead(StoreType type) throws IOException {
    String name = UUID.randomUUID().toString();
    Storage storage = Storages.open(openStore(type, name));
    TenantId tenant = new TenantId("acme", 1);
    Repository repository = new Repository(storage, InstantSource.system());
    TenantCatalog catalog = repository.open(tenant);
    String id = catalog.startFull(Backup.Reason.OPERATOR, false).id();
    String pack = catalog.getFullDirectory(id) + "/pack";
    storage.objects().create(pack, new byte[] {1, 2, 3});
    ObjectRef run = new ObjectRef("pack", 1, Checksums.compute(new byte[] {2}), 1);
    var extent = new FullManifest.Extent(null, 1, 1, KeyRange.ALL, 3, null);
    Chunk chunk = new Chunk(KeyRange.ALL, List.of(run), null, extent);
    TableSchema schema = new TableSchema("t", Cell.EMPTY, List.of());
    var table = new TableBaseline(schema, true, 1, 2, List.of(), List.of(), List.of(chunk));
    FullManifest manifest = new FullManifest(1, 2, NamespaceSettings.DEFAULT, List.of(table));
    storage
        .objects()
        .create(catalog.getFullDirectory(id) + "/manifest", storage.documents().encode(manifest));
    catalog.appendSegments(List.of(new Segment(0, 2, List.of(), List.of(), null)), 0);
    catalog.storeFull(id, new Backup.Stored("manifest", 1, 2), 1, 1);
    Verifier verifier = new Verifier(repository);
    assertThat(verifier.verify(tenant, Verifier.Depth.CHECKSUM).problems()).isEmpty();

    openStore(type, name).delete(pack);

    assertThat(verifier.verify(tenant, Verifier.Depth.CHECKSUM).problems())
        .containsExactly("object " + pack + " is missing");
  }

  @ParameterizedTest
  @EnumSource
  void listsReplacesAndDeletesTrees(StoreType type) throws IOException {
    ObjectStore store = openStore(type);
    for (String name : List.of("d/b", "d/a/x", "d/a/y/z", "d/ab")) {
      store.create(name, new byte[1]);
    }
    store.replace("d/b", new byte[3]);
    assertThat(store.list("d"))
        .extracting(entry -> entry.name() + (entry.directory() ? "/" : ":" + entry.size()))
        .containsExactly("a/", "ab:1", "b:3");

    store.delete("d/a");
    store.delete("d/missing");
    assertThat(store.list("d/a/y")).isEmpty();
    assertThatThrownBy(() -> store.read("d/a/x")).isInstanceOf(FileNotFoundException.class);
    assertThat(store.read("d/ab")).hasSize(1);
    assertThat(store.create("d/a/x", new byte[1])).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void twoServersCommitToOneEncryptedCatalogWithoutLosingAChange(StoreType type)
      throws IOException {
    ObjectStore store = openStore(type);
    MasterKeys keys = MasterKeys.generate();
    Supplier<TenantCatalog> openCatalog =
        () ->
            new Repository(
                    Storages.open(new EncryptedObjectStore(store, new KeyRing(store, () -> keys))),
                    InstantSource.system())
                .open(new TenantId("acme", 1));
    Stream.generate(openCatalog).limit(2).toList().parallelStream()
        .forEach(ObjectStoreContractIT::recordEvents);

    assertThat(openCatalog.get().refresh().events()).hasSize(60);
  }

  @ParameterizedTest
  @EnumSource
  void passesTheProbe(StoreType type) throws IOException {
    assertThat(StoreProbe.findViolation(openStore(type))).isEmpty();
  }

  @Test
  void objectWithTooFewErasureCodedBlocksIsUnreadable() throws IOException {
    URI root = URI.create(FIXTURE.getCluster().getRepositoryUri() + "/striped");
    Configuration configuration = FIXTURE.getCluster().loadConfiguration(Site.REMOTE);
    try (DistributedFileSystem hdfs =
        (DistributedFileSystem) FileSystem.newInstance(root, configuration)) {
      org.apache.hadoop.fs.Path path = new org.apache.hadoop.fs.Path(root);
      hdfs.mkdirs(path);
      hdfs.enableErasureCodingPolicy("XOR-2-1-1024k");
      hdfs.setErasureCodingPolicy(path, "XOR-2-1-1024k");
    }
    ObjectStore store = ObjectStores.open(root, configuration);
    store.create("pack", new byte[] {1, 2, 3});
    assertThat(store.read("pack")).containsExactly(1, 2, 3);

    // Only erasure-coded blocks have negative ids.
    for (Path file : MoreFiles.fileTraverser().breadthFirst(FIXTURE.getCluster().getDirectory())) {
      if (file.getFileName().toString().startsWith("blk_-")) {
        Files.delete(file);
      }
    }

    assertThatThrownBy(() -> store.read("pack")).isInstanceOf(UnreadableObjectException.class);
    assertThatThrownBy(() -> store.read("pack", 1, 1))
        .isInstanceOf(UnreadableObjectException.class);
  }

  /** HDFS accepts the bytes into its buffer, and reports the exhausted quota at close. */
  @Test
  void hdfsWriteThatFailsAtCloseCreatesNothing() throws IOException {
    URI root = URI.create(FIXTURE.getCluster().getRepositoryUri() + "/quota");
    Configuration configuration = FIXTURE.getCluster().loadConfiguration(Site.REMOTE);
    ObjectStore store = ObjectStores.open(root, configuration);
    store.create("existing", new byte[] {1});
    try (DistributedFileSystem hdfs =
        (DistributedFileSystem) FileSystem.newInstance(root, configuration)) {
      org.apache.hadoop.fs.Path path = new org.apache.hadoop.fs.Path(root);
      hdfs.setQuota(path, HdfsConstants.QUOTA_DONT_SET, 1);
      assertThatThrownBy(() -> store.create("new", new byte[] {2}))
          .isInstanceOf(DSQuotaExceededException.class);
      assertThatThrownBy(() -> store.replace("existing", new byte[] {2}))
          .isInstanceOf(DSQuotaExceededException.class);
      hdfs.setQuota(path, HdfsConstants.QUOTA_DONT_SET, HdfsConstants.QUOTA_RESET);
    }
    assertThat(store.list("")).extracting(ObjectStore.Entry::name).containsExactly("existing");
    assertThat(store.read("existing")).containsExactly(1);
    assertThat(store.create("new", new byte[] {3})).isTrue();
  }

  @Test
  void s3UploadThatFailsAfterItsLastByteIsNoSuccess() throws IOException {
    openStore(StoreType.S3);
    HttpServer failing =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    AtomicInteger uploadCount = new AtomicInteger();
    failing.createContext(
        "/",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          // The other requests get a closed connection and no response.
          if (uploadCount.incrementAndGet() % 2 == 0) {
            exchange.sendResponseHeaders(500, -1);
          }
          exchange.close();
        });
    failing.start();
    try {
      Map<String, String> values = new HashMap<>(s3Server.getSettingValues());
      values.put("repository.s3.endpoint", "http://127.0.0.1:" + failing.getAddress().getPort());
      ObjectStore store = new S3ObjectStore(URI.create("s3://bucket"), new Settings(values));
      assertThatThrownBy(() -> store.create("new", new byte[1])).isInstanceOf(IOException.class);
      assertThatThrownBy(() -> store.replace("new", new byte[1])).isInstanceOf(IOException.class);
      assertThat(uploadCount.get()).isGreaterThanOrEqualTo(2);
    } finally {
      failing.stop(0);
    }
  }

  private static void recordEvents(TenantCatalog catalog) {
    try {
      for (int index = 0; index < 30; index++) {
        catalog.recordEvent(Event.of(index, Event.Type.HOLD, "acme", "event " + index));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
