package dev.tallow.common.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tallow.common.format.LogFrame;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.RunFormat;
import dev.tallow.common.work.Task;
import dev.tallow.common.work.TaskRunner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** The counterexamples of journal/audit-group-log.md. */
class GroupLogFaultTest extends GroupLogFixture {
  /** Returns a scheduler of the first log whose next call relocates both tails. */
  private FoldScheduler failTwoFolds() throws IOException {
    SegmentCatalog catalog =
        new SegmentCatalog(Storages.open(store)) {
          @Override
          public ObjectRef storePart(TenantId tenant, RunFormat.Encoded part) throws IOException {
            throw new IOException("the quota of " + tenant + " is exceeded");
          }
        };
    FoldScheduler scheduler =
        new FoldScheduler(
            first.logs,
            first.writer.getLogName(),
            catalog,
            new TailFolder(first.logs, catalog, 1 << 20),
            new FoldScheduler.Policy(Duration.ofMinutes(15), 1),
            InstantSource.fixed(Instant.EPOCH),
            Runnable::run);
    for (int count = 0; count < 2; count++) {
      assertThat(scheduler.foldDueTails()).containsOnlyKeys(ACME, BETA);
    }
    return scheduler;
  }

  /** Runs {@code task} while the store lacks the directory {@code name}. */
  private void runWithoutDirectory(String name, Task task) throws Exception {
    Path path = directory.resolve("store").resolve(name);
    Path moved = Files.move(path, directory.resolve("moved"));
    task.run();
    Files.move(moved, path);
  }

  /** Copies the store before the next pack, and returns to that copy before the next commit. */
  private void rollBackNextPack() {
    first.pauseBefore(
        "createUnique",
        PackStore.DIRECTORY,
        () -> {
          Path copy = copyStore();
          time.addAndGet(60_000);
          first.pauseBefore("list", "groups/", () -> store = new FileObjectStore(copy));
        });
  }

  @Test
  void relocationKeepsTheSharedPacksOfACopyThatLacksItsPack() throws IOException {
    first.commitRound(10);
    FoldScheduler scheduler = failTwoFolds();
    rollBackNextPack();

    scheduler.foldDueTails();
    second.collectLog(first);

    assertThat(foldAndDescribe(ACME)).containsExactly("15");
    assertThat(foldAndDescribe(BETA)).containsExactly("15");
  }

  @Test
  void failedRelocationDoesNotPreventAnotherTenantsRelocation() throws IOException {
    first.commitRound(10);
    FoldScheduler scheduler = failTwoFolds();
    first.pauseBefore(
        "createUnique",
        PackStore.DIRECTORY,
        () -> {
          throw new IOException("the first relocated pack cannot be stored");
        });

    assertThat(scheduler.foldDueTails()).containsOnlyKeys(ACME, BETA);

    assertThat(first.logs.refreshState(first.writer.getLogName()).tails().values())
        .extracting(Tail::needsSharedPacks)
        .containsExactly(true, false);
  }

  @Test
  void detachmentSucceedsWhileTheSourceSendsFrames() throws IOException {
    first.commitRound(10);
    for (long from = 20; from < 70; from += 10) {
      long frameStart = from;
      second.pauseBefore(
          "createUnique",
          "tenants/",
          () -> {
            first.attachTenants(ACME);
            first.commitFrame(ACME, createFrame(ACME, frameStart));
          });
      second.folder.detachTenant(ACME);
    }

    assertThat(second.catalog.refreshAttachments(ACME).tails()).isEmpty();
  }

  @Test
  void framesSurviveATemporarilyMissingCatalog() throws Exception {
    first.commitFrame(ACME, createFrame(ACME, 10));

    runWithoutDirectory("tenants/" + ACME, () -> second.collectLog(first));

    assertThat(foldAndDescribe(ACME)).containsExactly("15");
  }

  @Test
  void framesSurviveATemporarilyMissingGroupLog() throws Exception {
    first.commitFrame(ACME, createFrame(ACME, 10));

    runWithoutDirectory(
        "groups",
        () -> {
          assertThatThrownBy(() -> second.folder.foldTenant(ACME))
              .hasMessageContaining("its commits are missing");
          assertThatThrownBy(() -> second.logs.sealLog(first.writer.getLogName()))
              .hasMessageContaining("its commits are missing");
        });
    second.collectLog(first);

    assertThat(foldAndDescribe(ACME)).containsExactly("15");
  }

  @Test
  void framesSurviveTemporarilyMissingPacks() throws Exception {
    first.commitRound(10);
    FoldScheduler scheduler =
        new FoldScheduler(
            second.logs,
            first.writer.getLogName(),
            second.catalog,
            second.folder,
            new FoldScheduler.Policy(Duration.ofMinutes(15), 1),
            clock,
            Runnable::run);

    runWithoutDirectory(
        PackStore.DIRECTORY,
        () -> {
          for (int count = 0; count < 4; count++) {
            scheduler.foldDueTails();
          }
        });

    assertThat(foldAndDescribe(ACME)).containsExactly("15");
  }

  @Test
  void packsThatStayMissingBecomeAGap() throws Exception {
    first.commitRound(10);
    store.delete(PackStore.DIRECTORY);

    runAfterTimeout(() -> second.folder.foldTenant(ACME));

    assertThat(foldAndDescribe(ACME)).containsExactly("CORRUPTION (10, 20]");
  }

  @Test
  void packWriteThatHangsDoesNotDelayAnotherTenantsFrame() throws Exception {
    FutureTask<FrameReceipt> commit =
        new FutureTask<>(() -> first.commitFrame(BETA, createFrame(BETA, 10)));
    Thread thread = new Thread(commit);
    AtomicBoolean confirmedDuringTheWrite = new AtomicBoolean();
    first.pauseBefore(
        "createUnique",
        PackStore.DIRECTORY,
        () -> {
          thread.start();
          await()
              .forever()
              .until(() -> commit.isDone() || thread.getState() == Thread.State.BLOCKED);
          confirmedDuringTheWrite.set(commit.isDone());
        });

    first.commitFrame(ACME, createFrame(ACME, 10));
    commit.get();

    assertThat(confirmedDuringTheWrite).isTrue();
  }

  @Test
  void tenantMovesAlthoughItsFormerWriterWinsEveryRace() throws IOException {
    second.storage.notifications().subscribe("", first.storage.notifications()::publishLocally);
    AtomicInteger raceCount = new AtomicInteger();
    commitBeforeEachClose(raceCount);

    second.attachTenants(ACME);

    assertThat(raceCount).hasValue(2);
    assertThat(second.commitFrame(ACME, createFrame(ACME, 10)).status())
        .isEqualTo(FrameReceipt.Status.DURABLE);
    assertThat(foldAndDescribe(ACME)).containsExactly("15");
    assertThat(foldAndDescribe(BETA)).containsExactly("15", "25");
  }

  /** Makes the first server win up to 10 races against the second for its log's next commit. */
  private void commitBeforeEachClose(AtomicInteger raceCount) {
    second.pauseBefore(
        "create",
        "groups/" + first.writer.getLogName(),
        () -> {
          first.commitFrame(BETA, createFrame(BETA, 10L * raceCount.incrementAndGet()));
          if (raceCount.get() < 10) {
            commitBeforeEachClose(raceCount);
          }
        });
  }

  @Test
  void lostCloseCommitCostsNoEarlierFrame() throws IOException {
    first.commitRound(10);
    second.attachTenants(ACME);
    String log = "groups/" + first.writer.getLogName();
    List<String> names =
        store.list(log).stream()
            .map(ObjectStore.Entry::name)
            .filter(name -> name.endsWith(".commit"))
            .sorted()
            .toList();
    String close = log + "/" + names.get(names.size() - 1);
    store.delete(close);
    store.delete(close.replace(".commit", ".copy"));

    first.commitFrame(ACME, createFrame(ACME, 20));

    assertThat(foldAndDescribe(ACME)).contains("15");
  }

  @Test
  void frameThatIsConfirmedAfterARollbackIsReadable() throws IOException {
    rollBackNextPack();

    FrameReceipt receipt = first.commitFrame(ACME, createFrame(ACME, 10));

    assertThat(new TailReader(second.logs, second.catalog).readUnfoldedLog(ACME, 1 << 20).to())
        .isGreaterThanOrEqualTo(receipt == null ? 0 : receipt.logEnd());
  }

  @Test
  void secondProcessDoesNotWaitForALogThatCountsAsLost() throws Exception {
    first.commitRound(10);
    store.delete("groups");
    runAfterTimeout(() -> second.folder.detachTenant(ACME));
    Server third = new Server("third");

    third.folder.detachTenant(BETA);

    assertThat(third.catalog.refreshAttachments(BETA).tails()).isEmpty();
  }

  @Test
  void blockedCatalogDoesNotDelayAnotherTenantsMove() throws IOException {
    second.pauseBefore(
        "list",
        "tenants/" + ACME,
        () -> await().atMost(Duration.ofSeconds(2)).until(() -> second.writer.isAttached(BETA)));
    ExecutorService executor = Executors.newCachedThreadPool();
    Map<TenantId, Exception> failures;
    try {
      failures =
          new TailAttacher(second.logs, second.catalog, second.writer, executor)
              .attachTenants(List.of(ACME, BETA));
    } finally {
      executor.shutdown();
    }

    assertThat(failures).isEmpty();
  }

  /** Repeats {@code task}, which must fail until the timeout for unreadable objects has passed. */
  private void runAfterTimeout(Task task) throws IOException, InterruptedException {
    while (time.get() < FailureTimer.TIMEOUT.toMillis()) {
      assertThatThrownBy(task::run).isInstanceOf(IOException.class);
      time.addAndGet(FailureTimer.MAX_STEP.toMillis());
    }
    task.run();
  }

  @Test
  void tenantLeavesALogThatStaysUnreadableAndItsPacksAreKept() throws Exception {
    first.commitRound(10);
    store.delete("groups");

    runAfterTimeout(() -> second.folder.detachTenant(ACME));

    assertThat(second.catalog.refreshAttachments(ACME).tails()).isEmpty();
    assertThatThrownBy(() -> second.collectLog(first)).isInstanceOf(CorruptObjectException.class);
    assertThat(listPacks()).hasSize(1);
  }

  @Test
  void pausedWriterConfirmsNoFrameOfATailThatItsCatalogHasLeft() throws Exception {
    first.commitRound(10);
    runWithoutDirectory("groups", () -> runAfterTimeout(() -> second.folder.detachTenant(ACME)));

    FrameReceipt receipt = first.commitFrame(ACME, createFrame(ACME, 20));

    assertThat(receipt.status()).isNotEqualTo(FrameReceipt.Status.DURABLE);
  }

  @Test
  void writerWhoseLogIsMissingDoesNotStartItAgain() throws IOException {
    first.commitRound(10);
    store.delete("groups");
    time.addAndGet(60_000);

    assertThat(first.commitFrame(ACME, createFrame(ACME, 20))).isEqualTo(FrameReceipt.DETACHED);
    assertThat(first.writer.isSealed()).isTrue();
  }

  @Test
  void packWithoutAReadableReplicaBecomesAGap() throws Exception {
    first.commitRound(10);
    String unreadablePack = deleteCopy(listPacks().get(0));
    first.commitRound(20);
    makeUnreadable(unreadablePack);

    runAfterTimeout(() -> second.folder.foldTenant(ACME));

    assertThat(foldAndDescribe(ACME)).containsExactly("CORRUPTION (10, 20]", "25");
  }

  @Test
  void relocationCopiesTheIntactCachedFrames() throws IOException {
    first.commitRound(10);
    String pack = deleteCopy(listPacks().get(0));
    byte[] damaged = store.read(pack);
    damaged[0]++;
    store.replace(pack, damaged);

    failTwoFolds().foldDueTails();

    assertThat(foldAndDescribe(ACME)).containsExactly("15");
    assertThat(foldAndDescribe(BETA)).containsExactly("15");
  }

  @Test
  void blockedFoldDelaysNoOtherAndLosesItsSharedPacks() throws Exception {
    first.commitRound(10);
    CountDownLatch blocked = new CountDownLatch(1);
    CountDownLatch released = new CountDownLatch(1);
    first.pauseBefore(
        "createUnique",
        "tenants/" + ACME,
        () -> {
          blocked.countDown();
          released.await();
        });
    try (TaskRunner tasks = new TaskRunner()) {
      FoldScheduler scheduler =
          new FoldScheduler(
              first.logs,
              first.writer.getLogName(),
              first.catalog,
              first.folder,
              new FoldScheduler.Policy(Duration.ofMinutes(15), 1),
              clock,
              tasks.newExecutor("fold", 2));
      scheduler.foldDueTails();
      blocked.await();
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> first.catalog.getCachedAttachments(BETA).logEnd() == 20);

      time.addAndGet(Duration.ofMinutes(5).toMillis());
      scheduler.foldDueTails();
      second.collectLog(first);

      assertThat(listPacks()).isEmpty();
      assertThat(foldAndDescribe(ACME)).containsExactly("15");
    } finally {
      released.countDown();
    }
  }

  @Test
  void largestFrameWaitsForOneCommitAtMost() throws IOException {
    List<TenantId> tenants = new ArrayList<>();
    for (int index = 0; index < 9; index++) {
      TenantId tenant = new TenantId("large", index);
      TestFrames.createKey(keys, tenant);
      first.catalog.commitChanges(
          tenant, state -> List.of(new SegmentCatalog.Append(Segment.ofIdle(0, 10))));
      tenants.add(tenant);
    }
    first.attachTenants(tenants.toArray(TenantId[]::new));
    CompletableFuture<FrameReceipt> largest =
        first.writer.submitFrame(tenants.get(0), createOpaqueFrame(10, 8_000_000));

    for (long from = 10; from < 30; from += 10) {
      LogFrame smaller = createOpaqueFrame(from, 7_900_000);
      tenants.subList(1, 9).forEach(tenant -> first.writer.submitFrame(tenant, smaller));
      first.writer.commitRequests();
      assertThat(largest.isDone()).isEqualTo(from == 20);
    }
  }

  private static LogFrame createOpaqueFrame(long from, int size) {
    Segment segment =
        new Segment(
            from, from + 10, List.of(new ObjectRef("part", size, 0, size)), List.of(), null);
    return LogFrame.encode(0, segment, List.of(new byte[size]));
  }

  @Test
  void olderCatalogReportsItsReleasedFramesAtOnce() throws IOException {
    first.commitRound(10);
    ObjectStore copy = new FileObjectStore(copyStore());
    first.folder.foldTenant(ACME);
    first.folder.foldTenant(BETA);
    first.collectLog(first);
    first.commitRound(20);
    String catalog = "tenants/" + ACME + "/catalog";
    store.delete(catalog);
    for (ObjectStore.Entry entry : copy.list(catalog)) {
      store.create(catalog + "/" + entry.name(), copy.read(catalog + "/" + entry.name()));
    }
    first.catalog.refreshAttachments(ACME);

    new FoldScheduler(
            first.logs,
            first.writer.getLogName(),
            first.catalog,
            first.folder,
            new FoldScheduler.Policy(Duration.ofMinutes(15), 1 << 20),
            clock,
            Runnable::run)
        .foldDueTails();

    assertThat(first.catalog.refreshAttachments(ACME).logEnd()).isEqualTo(30);
    assertThat(foldAndDescribe(ACME)).containsExactly("CORRUPTION (10, 20]", "25");
  }
}
