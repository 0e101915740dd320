package dev.tallow.tests.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import dev.tallow.common.config.Settings;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.HeapBudget;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.hbase.SchemaConverter;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.restore.DestructiveOperation;
import dev.tallow.remote.restore.RestoreContext;
import dev.tallow.remote.restore.RestoreJob;
import dev.tallow.remote.restore.RestoreRequest;
import dev.tallow.remote.restore.RestoreRunner;
import dev.tallow.remote.restore.RestoreScheduler;
import dev.tallow.remote.restore.RestoreSpec;
import dev.tallow.remote.restore.RestoreStatus;
import dev.tallow.remote.restore.RestoreStore;
import dev.tallow.remote.restore.RestoreTarget;
import dev.tallow.remote.restore.Restores;
import dev.tallow.remote.restore.TenantRestoreLimit;
import dev.tallow.tests.harness.FixedOwnership;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Restores into targets that hold no data, while a site or the repository fails. */
@Timeout(300)
class RestoreFaultTest {
  private final CountDownLatch sourceLoadStarted = new CountDownLatch(1);
  private Predicate<String> failsBeforeWrite = name -> false;
  private Predicate<String> failsAfterWrite = name -> false;
  private RestoreContext context;
  private Restores restores;
  private ChainBuilder chain;
  private Storage overflow;
  private boolean isSourceBlocked = true;
  private RestoreRequest.Site blockedSite = RestoreRequest.Site.SOURCE;
  private final Set<String> existingNamespaces = ConcurrentHashMap.newKeySet();
  private final Set<String> publishedNamespaces = ConcurrentHashMap.newKeySet();

  @BeforeEach
  void storeFull(@TempDir Path directory, @TempDir Path overflowDirectory) throws IOException {
    ObjectStore files = new FileObjectStore(directory);
    Storage storage =
        Storages.open(
            Reflection.newProxy(
                ObjectStore.class,
                (proxy, method, arguments) -> {
                  boolean isWrite = method.getName().matches("(create|replace).*");
                  if (isWrite && failsBeforeWrite.test((String) arguments[0])) {
                    throw new IOException("no space left");
                  }
                  try {
                    Object result = method.invoke(files, arguments);
                    if (isWrite && failsAfterWrite.test((String) arguments[0])) {
                      throw new IOException("the response is lost");
                    }
                    return result;
                  } catch (InvocationTargetException e) {
                    throw e.getCause();
                  }
                }));
    chain = new ChainBuilder(storage, "acme");
    chain.addTable(
        TableDescriptorBuilder.newBuilder(TableName.valueOf("acme:t"))
            .setColumnFamily(ColumnFamilyDescriptorBuilder.of("f"))
            .build(),
        List.of(),
        List.of(
            chain.storeChunk(
                "t",
                KeyRange.ALL,
                List.of(ChainBuilder.createPut("r", "f", "q", 1, new byte[1])))));
    chain.storeFull(NamespaceSettings.DEFAULT);
    overflow = Storages.open(new FileObjectStore(overflowDirectory));
    context = createContext(storage);
    restores = new Restores(context);
  }

  private RestoreContext createContext(Storage storage) {
    return new RestoreContext(
        () -> new Settings(Map.of("restore.threads", "1", "restore.tenant-limit", "2")),
        InstantSource.system(),
        FixedOwnership.ofSingleMember("test"),
        storage,
        new Repository(storage, InstantSource.system()),
        new RestoreStore(storage, overflow),
        this::createTarget);
  }

  @ParameterizedTest
  @EnumSource(names = {"SOURCE", "HFILE_EXPORT"})
  void blockedRestoreToTheSourceDelaysNoRestoreToTheRemoteSite(RestoreRequest.Site site)
      throws Exception {
    blockedSite = site;
    TaskRunner tasks = new TaskRunner();
    try (tasks) {
      RestoreScheduler scheduler =
          new RestoreScheduler(context, new RestoreRunner(context, Runnable::run), tasks);
      tasks.repeat("listing", () -> Duration.ofMillis(50), scheduler::wakeOwnedSteps);
      submitRestore(site);
      sourceLoadStarted.await();

      String id = submitRestore(RestoreRequest.Site.REMOTE);
      while (context.store().getDirectory().listActive().contains(id)) {
        Thread.sleep(50);
      }

      assertThat(restores.getJob(id).state()).isEqualTo(RestoreStatus.State.COMPLETE);
    } finally {
      assertThat(tasks.newExecutor("termination", 1).awaitTermination(1, TimeUnit.MINUTES))
          .isTrue();
    }
  }

  @Test
  void blockedExportDelaysNoExportToAnotherFileSystem() throws Exception {
    blockedSite = RestoreRequest.Site.HFILE_EXPORT;
    try (TaskRunner tasks = new TaskRunner()) {
      RestoreScheduler scheduler =
          new RestoreScheduler(context, new RestoreRunner(context, Runnable::run), tasks);
      tasks.repeat("listing", () -> Duration.ofMillis(50), scheduler::wakeOwnedSteps);
      submitRestore(blockedSite, "hdfs://silent/export");
      sourceLoadStarted.await();

      String id = submitRestore(RestoreRequest.Site.JSONL_EXPORT, "hdfs://healthy/export");

      await()
          .atMost(Duration.ofMinutes(2))
          .until(() -> restores.getJob(id).state() == RestoreStatus.State.COMPLETE);
    }
  }

  @Test
  void onlyARangeWithHugeCellsWaitsForTheServersHeapBudget() throws Exception {
    RestoreRunner runner = new RestoreRunner(context, Runnable::run);
    String smallId = submitRestore(RestoreRequest.Site.REMOTE);
    chain.appendCells("t", List.of(ChainBuilder.createPut("r", "f", "q", 2, new byte[5_000_000])));
    String largeId = submitRestore(RestoreRequest.Site.REMOTE);
    runner.advanceJob(smallId);
    runner.advanceJob(largeId);
    FutureTask<?> largeLoad =
        new FutureTask<>(
            () -> {
              runner.loadRange(new RestoreRunner.Step(largeId, RestoreJob.Phase.LOADING, 0));
              return null;
            });
    Thread thread = new Thread(largeLoad);

    try (var unused = HeapBudget.RANGES.reserveBytes(Long.MAX_VALUE)) {
      thread.start();
      await().forever().until(() -> largeLoad.isDone() || isWaitingForHeap(thread));
      runner.loadRange(new RestoreRunner.Step(smallId, RestoreJob.Phase.LOADING, 0));
      assertThat(restores.getJob(smallId).rowCount()).isOne();
      assertThat(restores.getJob(largeId).rowCount()).isZero();
    }

    largeLoad.get();
    assertThat(restores.getJob(largeId).rowCount()).isOne();
  }

  @Test
  void blockedRestoreOfHugeCellsToTheSourceDelaysNoOtherReservation() throws Exception {
    chain.appendCells("t", List.of(ChainBuilder.createPut("r", "f", "q", 2, new byte[5_000_000])));
    RestoreRunner runner = new RestoreRunner(context, Runnable::run);
    String id = submitRestore(RestoreRequest.Site.SOURCE);
    runner.advanceJob(id);
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      Future<?> load =
          threads.submit(
              () -> {
                runner.loadRange(new RestoreRunner.Step(id, RestoreJob.Phase.LOADING, 0));
                return null;
              });
      sourceLoadStarted.await();

      // As a standby's range that needs more than the restore has left.
      threads
          .submit(() -> HeapBudget.RANGES.reserveBytes(Long.MAX_VALUE))
          .get(1, TimeUnit.MINUTES)
          .close();

      assertThat(load).isNotDone();
    } finally {
      threads.shutdownNow();
      assertThat(threads.awaitTermination(1, TimeUnit.MINUTES)).isTrue();
    }
  }

  private static boolean isWaitingForHeap(Thread thread) {
    return Stream.of(thread.getStackTrace())
        .anyMatch(frame -> frame.getClassName().equals(HeapBudget.class.getName()));
  }

  @Test
  void submissionSucceedsIfTheResponseToItsActivationIsLost() throws IOException {
    AtomicBoolean hasFailed = new AtomicBoolean();
    failsAfterWrite = name -> name.contains("restores/active/") && !hasFailed.getAndSet(true);

    String id = submitRestore(RestoreRequest.Site.REMOTE);

    assertThat(hasFailed).isTrue();
    assertThat(restores.listJobs()).extracting(RestoreStatus::id).containsExactly(id);
  }

  @Test
  void failedSubmissionLeavesNeitherAPinNorARunningJob() throws IOException {
    failsAfterWrite = name -> name.contains("/plan");

    assertThatThrownBy(() -> submitRestore(RestoreRequest.Site.REMOTE))
        .hasMessage("the response is lost");

    assertThat(countPins()).isZero();
    assertThat(restores.listJobs()).noneMatch(job -> job.state() == RestoreStatus.State.RUNNING);
  }

  @Test
  void jobWhoseActivationIsNeverConfirmedKeepsItsPinUntilItCompletes() throws IOException {
    failsAfterWrite = name -> name.contains("restores/active/");

    assertThatThrownBy(() -> submitRestore(RestoreRequest.Site.REMOTE))
        .hasMessage("the response is lost");
    assertThat(countPins()).isOne();

    failsAfterWrite = name -> false;
    runJobs(context);
    assertThat(restores.listJobs())
        .extracting(RestoreStatus::state)
        .containsExactly(RestoreStatus.State.COMPLETE);
    assertThat(countPins()).isZero();
  }

  private int countPins() throws IOException {
    var catalog = context.catalog().open(context.catalog().findTenant("acme").orElseThrow());
    return catalog.refresh().garbage().pins().size();
  }

  @Test
  void fullRepositoryAcceptsARestoreThatAnotherServerCompletes() throws IOException {
    failsBeforeWrite = name -> true;

    String id = submitRestore(RestoreRequest.Site.REMOTE);
    RestoreContext other = createContext(context.storage());
    other.store().getDirectory().detectOverflowJobs();
    runJobs(other);

    assertThat(restores.getJob(id).state()).isEqualTo(RestoreStatus.State.COMPLETE);
    assertThat(restores.listJobs()).extracting(RestoreStatus::id).containsExactly(id);
    assertThat(restores.listRemoteTargets()).containsExactly("copy");
    assertThat(other.store().getDirectory().listActive()).isEmpty();
  }

  @Test
  void runningRestoreCompletesWithAFullRepository() throws IOException {
    String id = submitRestore(RestoreRequest.Site.REMOTE);
    failsBeforeWrite = name -> true;

    assertThatCode(() -> runJobs(context)).doesNotThrowAnyException();

    assertThat(restores.getJob(id).state()).isEqualTo(RestoreStatus.State.COMPLETE);
  }

  @Test
  void otherServerContinuesARelocatedJobAndUnpinsOnceThereIsSpace() throws IOException {
    String id = submitRestore(RestoreRequest.Site.REMOTE);
    RestoreContext other = createContext(context.storage());
    new RestoreRunner(other, Runnable::run).advanceJob(id);
    failsBeforeWrite = name -> true;
    RestoreRunner runner = new RestoreRunner(context, Runnable::run);
    runner.loadRange(runner.listOwnedRanges().get(0));

    assertThat(new Restores(other).getJob(id).progress()).isOne();
    runJobs(other);
    assertThat(restores.getJob(id).state()).isEqualTo(RestoreStatus.State.COMPLETE);
    assertThat(countPins()).isOne();

    failsBeforeWrite = name -> false;
    runJobs(other);
    assertThat(countPins()).isZero();
    assertThat(other.store().getDirectory().listActive()).isEmpty();
    assertThat(new Restores(createContext(context.storage())).listJobs())
        .extracting(RestoreStatus::state)
        .containsExactly(RestoreStatus.State.COMPLETE);
  }

  @Test
  void cancellationInAFullRepositoryOutlastsTheReturnOfSpace() throws IOException {
    String id = submitRestore(RestoreRequest.Site.REMOTE);
    failsBeforeWrite = name -> true;
    restores.cancel(id);
    failsBeforeWrite = name -> false;

    runJobs(createContext(context.storage()));

    assertThat(restores.getJob(id).state()).isEqualTo(RestoreStatus.State.CANCELLED);
    assertThat(publishedNamespaces).isEmpty();
  }

  @Test
  void restoreOfAFullRepositoryPinsItsBackupOnceThereIsSpace() throws IOException {
    failsBeforeWrite = name -> true;
    String id = submitRestore(RestoreRequest.Site.REMOTE);
    RestoreRunner runner = new RestoreRunner(context, Runnable::run);
    runner.advanceJob(id);

    failsBeforeWrite = name -> false;
    runner.advanceJob(id);

    assertThat(chain.getCatalog().refresh().garbage().pins()).containsOnlyKeys(id);
    runJobs(context);
    assertThat(chain.getCatalog().refresh().garbage().pins()).isEmpty();
  }

  @Test
  void tenantLimitCountsRunningJobsAndExistingCopies() throws IOException {
    TenantRestoreLimit limit = new TenantRestoreLimit(context);
    submitWithinLimit(limit, "acme_1");
    runJobs(context);
    submitWithinLimit(limit, "acme_2");

    assertThatThrownBy(() -> submitWithinLimit(limit, "acme_3"))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("restore.tenant-limit=2");
    submitWithinLimit(limit, "beta_1");
    publishedNamespaces.remove("acme_1");
    submitWithinLimit(limit, "acme_3");
  }

  @Test
  void droppedFamilyIsListedWithTheCutBeforeIt() throws IOException {
    alterFamilies("g");
    long firstTime = chain.getLogEnd();
    alterFamilies("g", "h");
    alterFamilies("h");

    assertThat(restores.listDestructiveOperations("acme"))
        .containsExactly(
            new DestructiveOperation(firstTime, "drop_family", "t", firstTime - 1),
            new DestructiveOperation(firstTime + 2, "drop_family", "t", firstTime + 1));
  }

  @Test
  void restoreToTheSourceRefusesANamespaceThatAppearedMeanwhile() throws IOException {
    isSourceBlocked = false;
    String id = submitRestore(RestoreRequest.Site.SOURCE);
    existingNamespaces.add("copy");

    runJobs(context);

    assertThat(restores.getJob(id).error()).contains("--allow-other-tenant");
    assertThat(publishedNamespaces).isEmpty();
  }

  @Test
  void concurrentRestoresOfOneTenantShareANewNamespaceAtTheSource() throws IOException {
    isSourceBlocked = false;
    submitRestore(RestoreRequest.Site.SOURCE);
    restores.submit(
        new RestoreRequest(
            "acme", null, null, "copy", "t", "u", KeyRange.ALL, false, RestoreRequest.Site.SOURCE));
    RestoreRunner runner = new RestoreRunner(context, Runnable::run);
    for (String id : runner.listOwnedJobs()) {
      runner.advanceJob(id);
    }

    runJobs(context);

    assertThat(restores.listJobs())
        .extracting(RestoreStatus::state)
        .containsExactly(RestoreStatus.State.COMPLETE, RestoreStatus.State.COMPLETE);
  }

  private void alterFamilies(String... families) throws IOException {
    TableDescriptorBuilder table = TableDescriptorBuilder.newBuilder(TableName.valueOf("acme:t"));
    for (String family : families) {
      table.setColumnFamily(ColumnFamilyDescriptorBuilder.of(family));
    }
    chain.appendOperation(new Operation.AlterTable(SchemaConverter.fromHBase(table.build())));
  }

  private void submitWithinLimit(TenantRestoreLimit limit, String namespace) throws IOException {
    limit.submitWithinLimit(
        namespace.substring(0, 5),
        () -> restores.submit(RestoreClient.createRequest("acme", null, namespace)));
  }

  private static void runJobs(RestoreContext server) throws IOException {
    RestoreRunner runner = new RestoreRunner(server, Runnable::run);
    for (String id : runner.listOwnedJobs()) {
      runner.advanceJob(id);
      for (RestoreRunner.Step step : runner.listOwnedRanges()) {
        runner.loadRange(step);
      }
      runner.advanceJob(id);
    }
  }

  private String submitRestore(RestoreRequest.Site site) throws IOException {
    return submitRestore(site, "copy");
  }

  private String submitRestore(RestoreRequest.Site site, String target) throws IOException {
    return restores
        .submit(
            new RestoreRequest("acme", null, null, target, null, null, KeyRange.ALL, false, site))
        .id();
  }

  private RestoreTarget createTarget(RestoreRequest.Site site) {
    return Reflection.newProxy(
        RestoreTarget.class,
        (proxy, method, arguments) -> {
          if (isSourceBlocked && site == blockedSite && method.getName().equals("load")) {
            sourceLoadStarted.countDown();
            Thread.sleep(Long.MAX_VALUE);
          }
          if (method.getName().equals("publish")) {
            publishedNamespaces.add(((RestoreSpec) arguments[0]).request().toNamespace());
            existingNamespaces.addAll(publishedNamespaces);
          } else if (method.getName().equals("checkTarget")
              && !arguments[1].equals(List.of())
              && publishedNamespaces.contains(arguments[0])) {
            throw new RefusedException("the table exists");
          }
          return switch (method.getName()) {
            case "checkTarget" -> existingNamespaces.contains(arguments[0]);
            case "hasCreatedNamespace" -> false;
            case "load" -> new RestoreTarget.Totals(1, 1);
            case "publish" -> List.of();
            default -> null;
          };
        });
  }
}
