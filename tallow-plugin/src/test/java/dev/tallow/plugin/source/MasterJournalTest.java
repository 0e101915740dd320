package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Throwables;
import com.google.common.io.Closer;
import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Futures;
import dev.tallow.plugin.PluginSettings;
import dev.tallow.plugin.source.JournalRecord.Kind;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.RegionInfoBuilder;
import org.apache.hadoop.hbase.master.MasterServices;
import org.apache.hadoop.hbase.master.region.MasterRegion;
import org.apache.hadoop.hbase.master.region.MasterRegionFactory;
import org.apache.hadoop.hbase.regionserver.MemStoreLAB;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.apache.hadoop.hbase.wal.WALFactory;
import org.apache.hadoop.hdfs.protocol.DSQuotaExceededException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MasterJournalTest {
  private static final TableName TABLE = TableName.valueOf("a:t");
  private static final AtomicReference<Callable<?>> PAUSE = new AtomicReference<>();

  private static final long NAMESPACE_VERSION = 50;
  private static final String START_CODE_KEY = "test.start-code";
  private static final AtomicInteger DISCONNECTED_MASTER = new AtomicInteger();

  private final Configuration configuration = new Configuration();
  private final Closer resources = Closer.create();
  private final AtomicInteger stopCheckCount = new AtomicInteger();
  private volatile boolean stopped;
  @TempDir private File directory;

  /** Runs {@link #PAUSE} once, just before the rename that commits a file of the journal. */
  public static final class PausingFileSystem extends RawLocalFileSystem {
    @Override
    public boolean mkdirs(Path path) throws IOException {
      requireConnection();
      return super.mkdirs(path);
    }

    /** A hook does not wait out its deadline after this exception. */
    private void requireConnection() throws IOException {
      if (getConf().getInt(START_CODE_KEY, -1) == DISCONNECTED_MASTER.get()) {
        throw new DSQuotaExceededException("no write succeeds");
      }
    }

    @Override
    public boolean rename(Path source, Path target) throws IOException {
      requireConnection();
      Callable<?> pause =
          target.getParent().getName().equals("journal") ? PAUSE.getAndSet(null) : null;
      try {
        if (pause != null) {
          pause.call();
        }
      } catch (Exception e) {
        Throwables.throwIfInstanceOf(e, IOException.class);
        throw new IOException(e);
      }
      return super.rename(source, target);
    }
  }

  @BeforeEach
  void configureDirectories() {
    configuration.set(HConstants.HBASE_DIR, new File(directory, "hbase").toURI().toString());
    configuration.set(PluginSettings.SPOOL_KEY, new File(directory, "spool").toURI().toString());
    configuration.set("fs.file.impl", PausingFileSystem.class.getName());
    configuration.setBoolean("fs.file.impl.disable.cache", true);
    configuration.set(WALFactory.WAL_PROVIDER, "filesystem");
    configuration.setBoolean(CommonFSUtils.UNSAFE_STREAM_CAPABILITY_ENFORCE, false);
    configuration.setBoolean(MemStoreLAB.USEMSLAB_KEY, false);
  }

  @AfterEach
  void closeRegions() throws IOException {
    resources.close();
  }

  @Test
  void resumedMasterChangesNothing() throws IOException {
    MasterJournal former = startMaster(1, false);
    MasterJournal successor = startMaster(2, false);
    successor.append(Kind.DISABLE_TABLE, TABLE);
    JournalFiles files = ControlDirectory.open(configuration).getJournal();
    files.addNamespace("a", 1);

    former.append(Kind.TRUNCATE_TABLE, TABLE);
    former.dropNamespace("a");
    successor.append(Kind.ENABLE_TABLE, TABLE);

    assertThat(listKinds()).containsExactly(Kind.DISABLE_TABLE, Kind.ENABLE_TABLE);
    assertThat(files.hasNamespace("a")).isTrue();
    assertThat(MasterJournal.isBacklogged(configuration)).isFalse();
    assertThatThrownBy(() -> former.takeSample(SampleService.Purpose.CAPTURE))
        .hasMessageContaining("no longer active");
  }

  @Test
  void masterThatPausesJustBeforeItsCommitAppendsNothing() throws IOException {
    MasterJournal former = startMaster(1, false);
    AtomicReference<MasterJournal> successor = new AtomicReference<>();
    PAUSE.set(() -> successor.getAndSet(startMaster(2, false)));

    former.append(Kind.TRUNCATE_TABLE, TABLE);
    successor.get().append(Kind.ENABLE_TABLE, TABLE);

    assertThat(listKinds()).containsExactly(Kind.ENABLE_TABLE);
  }

  @Test
  void onlyAMasterWithoutThePluginIsALoss() throws IOException {
    ProcessMarkers processes = new ProcessMarkers(configuration);
    processes.addActiveMaster(getName(0).getServerName());
    startMaster(1, false);
    processes.addActiveMaster(getName(1).getServerName());
    startMaster(2, false);
    assertThat(listKinds()).as("the installation and a failover").isEmpty();

    processes.addActiveMaster(getName(3).getServerName());
    startMaster(4, false);
    startMaster(5, false);

    assertThat(listKinds()).containsExactly(Kind.LOSS);
  }

  @Test
  void silentMasterIsALossOnlyIfItWroteItsNamespaces() throws IOException {
    ProcessMarkers processes = new ProcessMarkers(configuration);
    startMaster(1, false);
    processes.addActiveMaster(
        new MasterElection(getName(2).getServerName(), NAMESPACE_VERSION).formatName());
    startMaster(3, false);
    assertThat(listKinds()).isEmpty();

    processes.addActiveMaster(
        new MasterElection(getName(4).getServerName(), NAMESPACE_VERSION - 1).formatName());
    startMaster(5, false);

    assertThat(listKinds()).containsExactly(Kind.LOSS);
    assertThat(processes.listActiveMasters()).isEmpty();
  }

  @Test
  void masterThatLoadsThePluginAfterItsStartIsALoss() throws IOException {
    startMaster(1, false);
    startMaster(2, true);

    assertThat(listKinds()).containsExactly(Kind.LOSS);
  }

  /** These masters have no ZooKeeper either. */
  @Test
  void masterThatDiesWithARecordThatHdfsRefusedIsALoss() throws IOException {
    MasterJournal former = startMaster(100, false);
    DISCONNECTED_MASTER.set(100);
    Future<?> hook = startBlockedHook(former);
    assertThat(MasterJournal.isBacklogged(configuration)).isFalse();
    stopped = true;
    Futures.getUnchecked(hook);

    startMaster(101, false);
    startMaster(102, false);

    assertThat(listKinds()).containsExactly(Kind.LOSS);
  }

  @Test
  void masterThatStoresAnOverdueRecordIsNoLoss() throws IOException {
    MasterJournal former = startMaster(300, false);
    DISCONNECTED_MASTER.set(300);
    Future<?> hook = startBlockedHook(former);
    DISCONNECTED_MASTER.set(0);
    Futures.getUnchecked(hook);
    waitForWrites(former, Duration.ofSeconds(10));

    startMaster(301, false);

    assertThat(listKinds()).containsExactly(Kind.DISABLE_TABLE);
  }

  @Test
  void storedJournalHoldsOnlyTenantsWithAnIntent() throws IOException {
    MasterJournal journal = startMaster(700, false);
    journal.append(Kind.DISABLE_TABLE, TableName.valueOf("b:t"));
    waitForWrites(journal);
    ControlDirectory.open(configuration)
        .getJournal()
        .addIntent(new DdlIntent(TABLE, 1, true).formatName());

    assertThat(readStoredJournal()).isEqualTo(new StoredJournal(1, Set.of("a")));
  }

  @Test
  void storedJournalProvesNothingIfAMasterMayHaveUnrecordedOperations() throws IOException {
    waitForWrites(startMaster(800, false));
    ClusterFlags flags = new ClusterFlags(configuration);
    flags.setDisabled(true);
    assertThatThrownBy(this::readStoredJournal).hasMessageContaining("kill switch");
    flags.setDisabled(false);

    flags.getCounter(MasterJournal.PROCESS_PREFIX + getName(802)).setValue(0);
    assertThatThrownBy(this::readStoredJournal).hasMessageContaining("older release");

    new ProcessMarkers(configuration).addActiveMaster(getName(801).getServerName());
    assertThatThrownBy(this::readStoredJournal).hasMessageContaining("without the plugin");

    flags.markBacklogged(MasterJournal.PROCESS_PREFIX + getName(799));
    assertThatThrownBy(this::readStoredJournal).hasMessageContaining("has not accepted");
  }

  @Test
  void journalThatNoAgentReadsStaysUnderTheCap() throws IOException {
    long capBytes = 4_000_000;
    ControlDirectory control = ControlDirectory.open(configuration);
    control.publishBudget(capBytes / 100 * 15);
    MasterJournal journal = startMaster(400, false);
    for (int index = 0; index < 5; index++) {
      journal.append(Kind.ALTER_TABLE, TABLE, new byte[1_000_000]);
    }
    waitForWrites(journal);

    Path spool = new Path(configuration.get(PluginSettings.SPOOL_KEY));
    assertThat(spool.getFileSystem(configuration).getContentSummary(spool).getLength())
        .isLessThan(capBytes);
  }

  @Test
  void splitOnAFullSpoolLeavesNoBacklog() throws IOException {
    MasterJournal journal = startMaster(500, false);
    RegionInfo daughter = RegionInfoBuilder.newBuilder(TABLE).setStartKey(new byte[1]).build();
    PAUSE.set(
        () -> {
          throw new DSQuotaExceededException("the spool is full");
        });

    createHooks(journal).postCompletedSplitRegionAction(null, daughter, daughter);
    journal.append(Kind.DISABLE_TABLE, TABLE);
    waitForWrites(journal);

    assertThat(listKinds()).as("no record is retried").containsExactly(Kind.DISABLE_TABLE);
  }

  @Test
  void dropOfANamespaceIsRecordedAlthoughItsDirectoryIsUnreadable() throws IOException {
    MasterJournal journal = startMaster(600, false);
    ControlDirectory.open(configuration).getJournal().addNamespace("a", 1);

    createHooks(journal).postDeleteNamespace(null, "a");
    waitForWrites(journal);

    assertThat(listKinds()).containsExactly(Kind.DROP_NAMESPACE);
  }

  @Test
  void standbyHasNoDefinitionButItsDropAsAPrimaryIsRecorded() throws IOException {
    new RoleStore(configuration)
        .tryAppend("a", RoleStore.Entry.INITIAL, "1:STANDBY:1:REMOTE:", /* isApplied= */ true);
    MasterJournal journal = startMaster(650, false);

    journal.defineNamespaces(List.of(NamespaceDescriptor.create("a").build()));
    createHooks(journal).postDeleteNamespace(null, "a");
    waitForWrites(journal);

    assertThat(listKinds()).containsExactly(Kind.DROP_NAMESPACE);
  }

  /** Starts a hook whose record and flag HDFS refuses, and requires that it does not return. */
  private Future<?> startBlockedHook(MasterJournal journal) {
    FutureTask<?> hook = new FutureTask<>(() -> journal.append(Kind.DISABLE_TABLE, TABLE), null);
    int initialCount = stopCheckCount.get();
    new Thread(hook).start();
    await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> hook.isDone() || stopCheckCount.get() > initialCount + 1);
    assertThat(hook).isNotDone();
    return hook;
  }

  private StoredJournal readStoredJournal() throws IOException {
    return StoredJournal.read(
        ControlDirectory.open(configuration),
        new ClusterFlags(configuration),
        new ProcessMarkers(configuration));
  }

  /** Every call to the hooks' master fails. */
  private static MasterHooks createHooks(MasterJournal journal) {
    MasterServices master =
        Reflection.newProxy(
            MasterServices.class,
            (proxy, method, arguments) -> {
              throw new UnsupportedOperationException(method.getName());
            });
    return new MasterHooks(master, journal);
  }

  private static void waitForWrites(MasterJournal journal) {
    waitForWrites(journal, Duration.ofMinutes(2));
  }

  private static void waitForWrites(MasterJournal journal, Duration timeout) {
    await()
        .atMost(timeout)
        .ignoreExceptions()
        .until(() -> journal.takeSample(SampleService.Purpose.CAPTURE) != null);
  }

  /** Opening the local region fences the predecessor and replays its WAL. */
  private MasterJournal startMaster(int startCode, boolean initialized) throws IOException {
    Configuration own = new Configuration(configuration);
    own.setInt(START_CODE_KEY, startCode);
    MasterServices master =
        Reflection.newProxy(
            MasterServices.class,
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "getConfiguration" -> own;
                  case "getServerName" -> getName(startCode);
                  case "isInitialized" -> initialized;
                  case "isStopped" -> {
                    stopCheckCount.incrementAndGet();
                    yield stopped;
                  }
                  case "isAborted" -> false;
                  case "hashCode" -> System.identityHashCode(proxy);
                  default -> throw new UnsupportedOperationException(method.getName());
                });
    MasterRegion region = MasterRegionFactory.create(master);
    resources.register(() -> region.close(/* abort= */ true));
    return new MasterJournal(master, new BacklogFlags.InMasterRegion(region), NAMESPACE_VERSION);
  }

  private static ServerName getName(int startCode) {
    return ServerName.valueOf("host", 1, startCode);
  }

  private List<Kind> listKinds() throws IOException {
    JournalFiles files = ControlDirectory.open(configuration).getJournal();
    List<Kind> kinds = new ArrayList<>();
    for (long number : files.listNumbers()) {
      files.findFile(number).orElseThrow().forEach(record -> kinds.add(record.kind()));
    }
    return kinds;
  }
}
