package dev.tallow.remote.copy;

import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.tallow.common.config.Settings;
import dev.tallow.common.crypto.EncryptedObjectStore;
import dev.tallow.common.crypto.KeyHolders;
import dev.tallow.common.crypto.KeyRing;
import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.format.LogFrame;
import dev.tallow.common.log.RedundantLogStore;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.FullManifest;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.store.Checksums;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Storage;
import dev.tallow.common.store.UnreadableObjectException;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.CatalogChange;
import dev.tallow.remote.catalog.CatalogMachine;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.Pager;
import dev.tallow.remote.catalog.RepositoryFixture;
import dev.tallow.remote.catalog.RepositoryLayout;
import dev.tallow.remote.catalog.Sharing;
import dev.tallow.remote.copy.RepositoryCopier.Outcome;
import dev.tallow.remote.receive.LogReceiver;
import dev.tallow.remote.retention.Collector;
import dev.tallow.remote.verify.Verifier;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies between encrypted directories, with the collector and an attacker at the source. */
class RepositoryCopierTest {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final String TENANT_DIRECTORY = "tenants/" + TENANT;

  @TempDir private Path directory;
  private MasterKeys masterKeys = MasterKeys.generate();
  private ObjectStore source;
  private ObjectStore destination;
  private RepositoryFixture fixture;

  @BeforeEach
  void createRepository() throws IOException {
    source = openFiles("source");
    destination = openFiles("copy");
    fixture = openRepository(source);
    fixture.completeFull();
    fixture.appendRow();
    fixture.collect(Map.of("policy.retention", "7d"));
  }

  @Test
  void copyRestoresUnfoldedFramesAndPagesWithoutTheSource() throws IOException {
    for (int count = 0; count < 12; count++) {
      fixture.appendRow();
      fixture.catalog.commitIncremental();
    }
    Settings settings = new Settings(Map.of());
    new Collector(fixture.repository, () -> settings, fixture.clock, new Pager(6, 3, Duration.ZERO))
        .runOnce(TENANT);
    List<Long> expected = new ArrayList<>(readLatestLog(source));
    expected.add(sendFrame());
    expected.add(sendFrame());
    assertThat(fixture.catalog.refresh().log()).anyMatch(Segment::isPage);
    Map<String, Long> sourceFiles = listFiles("source");

    assertThat(copy().matchesSource()).isTrue();

    assertThat(listFiles("source")).isEqualTo(sourceFiles);
    assertThat(readLatestLog(destination)).isEqualTo(expected);
    assertThat(openRepository(destination).catalog.refresh().listBackups(page -> true))
        .isEqualTo(fixture.catalog.refresh().listBackups(page -> true));
    assertCopyIsIntact();
  }

  @Test
  void laterCopyTransfersOnlyNewObjectsAndFollowsExpiry() throws IOException {
    sendFrame();
    copy();
    assertThat(copy().copiedObjects()).isZero();
    expireFirstChain();

    assertThat(copy().matchesSource()).isTrue();

    assertThat(readLatestLog(destination)).isEqualTo(readLatestLog(source));
    for (String name : List.of("/log", "/fulls")) {
      assertThat(listNames(destination, TENANT_DIRECTORY + name))
          .isEqualTo(listNames(source, TENANT_DIRECTORY + name));
    }
    assertThat(listNames(destination, TENANT_DIRECTORY + "/fulls")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/log/", "/fulls/", "group-packs/"})
  void copyFollowsAFoldAndACollectionThatOvertakeIt(String namePart) throws IOException {
    sendFrame();
    AtomicBoolean hasCollected = new AtomicBoolean();
    ObjectStore racing =
        intercept(
            source,
            "read",
            name -> {
              if (name.contains(namePart) && !hasCollected.getAndSet(true)) {
                expireFirstChain();
                source.delete("group-packs");
              }
            });

    assertThat(copy(racing, destination, Set.of()).matchesSource()).isTrue();

    assertThat(hasCollected).isTrue();
    assertThat(readLatestLog(destination)).isEqualTo(readLatestLog(source));
    assertCopyIsIntact();
  }

  @Test
  void copyThatIsInterruptedAtAnyWriteKeepsItsPreviousStateAndResumes() throws IOException {
    copy();
    List<Long> previous = readLatestLog(destination);
    expireFirstChain();
    List<Long> next = readLatestLog(source);
    boolean matchesSource = false;
    int interruptionCount = -1;
    while (!matchesSource) {
      interruptionCount++;
      AtomicInteger writeCount = new AtomicInteger();
      ObjectStore failing =
          intercept(
              destination,
              "create|delete.*",
              name -> {
                if (writeCount.incrementAndGet() > 2) {
                  throw new IOException("the process has died");
                }
              });
      matchesSource = copy(source, failing, Set.of()).matchesSource();
      assertThat(readLatestLog(destination)).isIn(previous, next);
      assertThat(interruptionCount).isLessThan(50);
    }
    assertThat(interruptionCount).isPositive();
    assertThat(readLatestLog(destination)).isEqualTo(next);
    assertCopyIsIntact();
  }

  /** How the source loses backups. */
  enum Attack {
    DELETE_TENANT,
    DELETE_CATALOG_AND_START_AGAIN,
    DELETE_TENANT_AND_KEY_AND_START_AGAIN,
    DELETE_LOG_AND_VERIFY,
    ERASE,
    SHORTEN_RETENTION,
    EXPIRE_BY_A_WRONG_CLOCK
  }

  @ParameterizedTest
  @EnumSource
  void lossReachesTheCopyOnlyOnceItIsAccepted(Attack attack) throws IOException {
    copy();
    Map<String, Long> copiedFiles = listFiles("copy");
    long time = fixture.time.get();
    applyAttack(attack);
    fixture.time.set(time);

    RepositoryCopier.Result result = copy();

    assertThat(result.matchesSource()).isFalse();
    assertThat(result.tenants().get(0).outcome()).isEqualTo(Outcome.KEPT);
    assertThat(listFiles("copy")).isEqualTo(copiedFiles);
    assertThat(copy(source, destination, Set.of(TENANT.name())).matchesSource()).isTrue();
    assertThat(listFiles("copy")).isNotEqualTo(copiedFiles);
    assertThat(copy().matchesSource()).isTrue();
  }

  private void applyAttack(Attack attack) throws IOException {
    switch (attack) {
      case DELETE_TENANT -> source.delete(TENANT_DIRECTORY);
      case DELETE_CATALOG_AND_START_AGAIN -> startAgainWithout(TENANT_DIRECTORY + "/catalog");
      case DELETE_TENANT_AND_KEY_AND_START_AGAIN -> {
        source.delete("keys/" + TENANT);
        startAgainWithout(TENANT_DIRECTORY);
      }
      case DELETE_LOG_AND_VERIFY -> {
        source.delete(TENANT_DIRECTORY + "/log");
        new Verifier(fixture.repository).verify(TENANT, Verifier.Depth.DECODE);
      }
      case ERASE ->
          fixture.storage.objects().create(RepositoryLayout.getTombstone(TENANT), Cell.EMPTY);
      case SHORTEN_RETENTION -> fixture.collect(Map.of("policy.retention", "6d"));
      case EXPIRE_BY_A_WRONG_CLOCK -> expireFirstChain();
    }
  }

  private void startAgainWithout(String name) throws IOException {
    source.delete(name);
    long time = fixture.time.get();
    fixture = openRepository(source);
    fixture.time.set(time);
    fixture.completeFull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyKeepsWhatItsHoldOrItsKeptFullsRetain(boolean isHeld) throws IOException {
    if (isHeld) {
      fixture.repository.open(TENANT).setHold(new Controls.Hold(fixture.time.get(), "case"));
    } else {
      fixture.collect(Map.of("policy.retention", "7d", "policy.keep-yearly", "3"));
    }
    copy();
    fixture.repository.open(TENANT).setHold(null);
    expireFirstChain();

    assertThat(copy().tenants().get(0).outcome()).isEqualTo(Outcome.KEPT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"hold", "policy.keep-weekly", "policy.keep-monthly", "policy.keep-yearly"})
  void weakerProtectionNeedsAcceptanceBeforeAnythingExpires(String protection) throws IOException {
    boolean isHold = protection.equals("hold");
    if (isHold) {
      fixture.repository.open(TENANT).setHold(new Controls.Hold(fixture.time.get(), "case"));
    } else {
      fixture.collect(Map.of("policy.retention", "7d", protection, "3"));
    }
    copy();
    if (isHold) {
      fixture.repository.open(TENANT).setHold(null);
    } else {
      fixture.collect(Map.of("policy.retention", "7d", protection, "2"));
    }

    RepositoryCopier.TenantResult result = copy().tenants().get(0);

    assertThat(result.outcome()).isEqualTo(Outcome.KEPT);
    assertThat(result.message()).contains(protection);
    assertThat(copy(source, destination, Set.of(TENANT.name())).matchesSource()).isTrue();
    assertThat(copy().matchesSource()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "/catalog"})
  void pastStateWhoseCatalogHasExpiredNamesItsTenant(String expiredPath) throws IOException {
    RepositoryCopier copier =
        new RepositoryCopier(source, openFiles("early"), masterKeys, Runnable::run, fixture.clock);
    assertThat(copier.copyPastState(Set.of()).matchesSource()).isTrue();
    source.delete(TENANT_DIRECTORY + expiredPath);

    RepositoryCopier.Result result =
        new RepositoryCopier(source, destination, masterKeys, Runnable::run, fixture.clock)
            .copyPastState(Set.of());

    assertThat(result.matchesSource()).isFalse();
    assertThat(result.tenants())
        .extracting(RepositoryCopier.TenantResult::id)
        .containsExactly(TENANT);
  }

  @Test
  void sharedRecordWithoutAReplicaStopsNoTenant() throws IOException {
    String path = "access/audit/entry";
    fixture.storage.objects().create(path, new byte[1]);
    ObjectStore failing =
        intercept(
            source,
            "read",
            name -> {
              if (name.equals(path) || name.matches("keys/.*/000001")) {
                throw new UnreadableObjectException(name, new IOException("no live DataNode"));
              }
            });

    RepositoryCopier.Result result = copy(failing, destination, Set.of());

    assertThat(result.corruptPaths()).containsExactly(path);
    assertThat(readLatestLog(destination)).isEqualTo(readLatestLog(source));
  }

  @Test
  void objectThatAFullSharesWithACancelledAttemptIsCopied() throws IOException {
    String attemptId = fixture.catalog.startFull(Backup.Reason.OPERATOR, false).id();
    String path = fixture.catalog.getFullDirectory(attemptId) + "/pack";
    fixture.storage.objects().create(path, new byte[1]);
    fixture.catalog.abortFull(attemptId, Backup.State.CANCELLED, "by the test");
    String id = fixture.catalog.startFull(Backup.Reason.OPERATOR, false).id();
    long cut = fixture.appendRow();
    var extent = new FullManifest.Extent(attemptId, 0, 1, KeyRange.ALL, 1, null);
    var chunk =
        new FullManifest.Chunk(KeyRange.ALL, List.of(new ObjectRef("pack", 1, 0, 1)), null, extent);
    var table =
        new FullManifest.TableBaseline(
            new TableSchema("t", Cell.EMPTY, List.of()),
            true,
            cut,
            cut,
            List.of(),
            List.of(),
            List.of(chunk));
    fixture
        .storage
        .objects()
        .create(
            fixture.catalog.getFullDirectory(id) + "/manifest",
            fixture
                .storage
                .documents()
                .encode(new FullManifest(cut, cut, NamespaceSettings.DEFAULT, List.of(table))));
    Set<String> holders = Set.of(attemptId);
    fixture.catalog.storeFull(
        id, new Backup.Stored("manifest", cut, cut, null, new Sharing(holders, holders)), 1, 1);

    assertThat(copy().tenants().get(0).message()).isNull();

    assertThat(destination.read(path)).isNotEmpty();
  }

  @Test
  void overwrittenObjectIsNotCopied() throws IOException {
    copy();
    List<Long> expected = readLatestLog(destination);
    fixture.appendRow();
    for (String name : listNames(source, TENANT_DIRECTORY + "/log")) {
      source.replace(TENANT_DIRECTORY + "/log/" + name, new byte[100]);
    }

    RepositoryCopier.TenantResult result = copy().tenants().get(0);

    assertThat(result.outcome()).isEqualTo(Outcome.FAILED);
    assertThat(result.message()).contains("missing or corrupt in the source");
    assertThat(readLatestLog(destination)).isEqualTo(expected);
  }

  @Test
  void copyOfAnotherRepositoryAndAUsedDestinationAreRefused() throws IOException {
    copy();
    ObjectStore other = openFiles("other");
    assertThatThrownBy(() -> copy(other, destination, Set.of()))
        .hasMessageContaining("holds no repository");
    openRepository(other).completeFull();
    assertThatThrownBy(() -> copy(other, destination, Set.of()))
        .hasMessageContaining("another repository");
    assertThatThrownBy(() -> copy(source, other, Set.of()))
        .hasMessageContaining("neither empty nor a copy");
    new KeyHolders(destination).publishKeys("server", masterKeys);
    assertThatThrownBy(this::copy).hasMessageContaining("servers have started");
  }

  @Test
  void copyFollowsARotationOfTheMasterKey() throws IOException {
    copy();
    masterKeys = MasterKeys.generate().concat(masterKeys);
    new KeyRing(source, () -> masterKeys).rewrapKeys();
    masterKeys = masterKeys.retainFirst();

    assertThat(copy().matchesSource()).isTrue();

    assertThat(listNames(destination, "keys/" + TENANT))
        .isEqualTo(listNames(source, "keys/" + TENANT));
    assertCopyIsIntact();
  }

  @Test
  void sharedCommitLogIsCopiedAcrossItsTrimming() throws IOException {
    var log = fixture.storage.logs().open("access/tokens", CatalogMachine.INSTANCE);
    for (long floor = 1; floor <= 60; floor++) {
      List<CatalogChange> changes = List.of(new CatalogChange.RaiseOrphanFloor(floor));
      log.commit(state -> changes);
      if (floor < 20 || floor == 60) {
        copy();
        Storage copied = openRepository(destination).storage;
        assertThat(copied.logs().open("access/tokens", CatalogMachine.INSTANCE).refresh())
            .isEqualTo(log.refresh());
      }
    }
    assertThat(listNames(destination, "access/tokens"))
        .isEqualTo(listNames(source, "access/tokens"))
        .hasSizeLessThan(30);
  }

  private void expireFirstChain() throws IOException {
    fixture.time.addAndGet(10 * DAY_MILLIS);
    fixture.completeFull();
    fixture.time.addAndGet(10 * DAY_MILLIS);
    fixture.appendRow();
    fixture.collect(Map.of("policy.retention", "7d", "policy.keep-yearly", "0"));
  }

  /** Returns the commit time of the frame's cell. */
  private long sendFrame() throws IOException {
    long to = fixture.time.addAndGet(1_000);
    ObjectRef part = fixture.storeRow(to);
    String path = TENANT_DIRECTORY + "/" + part.name();
    byte[] content = fixture.storage.objects().read(path);
    source.delete(path);
    Segment segment =
        new Segment(fixture.catalog.refresh().logEnd(), to, List.of(part), List.of(), null);
    new LogReceiver(fixture.repository, fixture.clock, Runnable::run)
        .receiveFrames(Map.of(TENANT, LogFrame.encode(0, segment, List.of(content))))
        .join();
    return to;
  }

  private RepositoryCopier.Result copy() throws IOException {
    return copy(source, destination, Set.of());
  }

  private RepositoryCopier.Result copy(ObjectStore from, ObjectStore to, Set<String> acceptedLosses)
      throws IOException {
    return new RepositoryCopier(from, to, masterKeys, Runnable::run, fixture.clock)
        .copyRepository(acceptedLosses);
  }

  private void assertCopyIsIntact() throws IOException {
    Verifier verifier = new Verifier(openRepository(destination).repository);
    assertThat(verifier.verify(TENANT, Verifier.Depth.DECODE).problems()).isEmpty();
  }

  private List<Long> readLatestLog(ObjectStore store) throws IOException {
    RepositoryFixture reader = openRepository(store);
    return reader.readLog(Chains.planLatest(TENANT, reader.catalog.refresh()));
  }

  private ObjectStore openFiles(String name) {
    return new RedundantLogStore(new FileObjectStore(directory.resolve(name)));
  }

  private RepositoryFixture openRepository(ObjectStore store) throws IOException {
    return new RepositoryFixture(
        new EncryptedObjectStore(store, new KeyRing(store, () -> masterKeys)));
  }

  private static List<String> listNames(ObjectStore store, String name) throws IOException {
    return store.list(name).stream().map(ObjectStore.Entry::name).toList();
  }

  /** Returns each file's checksum. */
  private Map<String, Long> listFiles(String name) throws IOException {
    Map<String, Long> checksums = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(directory.resolve(name))) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        checksums.put(file.toString(), Checksums.compute(Files.readAllBytes(file)));
      }
    }
    return checksums;
  }

  @FunctionalInterface
  private interface Hook {
    void runBefore(String name) throws IOException;
  }

  private static ObjectStore intercept(ObjectStore store, String methodPattern, Hook hook) {
    return Reflection.newProxy(
        ObjectStore.class,
        (proxy, method, arguments) -> {
          if (method.getName().replace("UpTo", "").matches(methodPattern)) {
            hook.runBefore(arguments[0].toString());
          }
          try {
            return method.invoke(store, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        });
  }
}
