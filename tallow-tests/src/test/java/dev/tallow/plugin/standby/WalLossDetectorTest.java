package dev.tallow.plugin.standby;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.common.reflect.Reflection;
import dev.tallow.tests.plugin.LocalRegions;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.commons.lang3.reflect.MethodUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.MemoryCompactionPolicy;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.coprocessor.RegionCoprocessorEnvironment;
import org.apache.hadoop.hbase.coprocessor.RegionObserver;
import org.apache.hadoop.hbase.ipc.RpcCall;
import org.apache.hadoop.hbase.ipc.RpcServer;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.RegionServerServices;
import org.apache.hadoop.hbase.wal.WALEdit;
import org.apache.hadoop.hbase.wal.WALKey;
import org.apache.hadoop.hbase.zookeeper.ZKWatcher;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The record in ZooKeeper must require exactly what a split of a real region's WALs recovers. */
class WalLossDetectorTest {
  private static final byte[] KEY = {'k'};
  private static final byte[] OTHER_ROW = {'o'};

  private final Closer resources = Closer.create();

  @TempDir private Path directory;
  private ZKWatcher zooKeeper;
  private HRegion region;

  @BeforeEach
  void startZooKeeper() throws Exception {
    File dataDirectory = directory.resolve("zookeeper").toFile();
    ServerCnxnFactory connections =
        ServerCnxnFactory.createFactory(new InetSocketAddress("127.0.0.1", 0), 10);
    resources.register(connections::shutdown);
    connections.startup(new ZooKeeperServer(dataDirectory, dataDirectory, 5_000));
    Configuration configuration = LocalRegions.createConfiguration(directory);
    configuration.set(HConstants.ZOOKEEPER_QUORUM, "127.0.0.1:" + connections.getLocalPort());
    zooKeeper = resources.register(new ZKWatcher(configuration, "test", null));
  }

  @AfterEach
  void closeResources() throws IOException {
    resources.close();
  }

  @Test
  void inMemoryCompactionRemovesOnlyTheEditsThatASplitOmits() throws Exception {
    createRegion(
        ColumnFamilyDescriptorBuilder.newBuilder(KEY)
            .setInMemoryCompaction(MemoryCompactionPolicy.EAGER));
    writeEditAndRollWal(KEY, 1);
    long oldestLiveId = writeEditAndRollWal(OTHER_ROW, 1);
    long overwritingId = writeEditAndRollWal(KEY, 2);

    Object memStore = FieldUtils.readField(region.getStore(KEY), "memstore", true);
    MethodUtils.invokeMethod(memStore, true, "flushInMemory");

    assertRequiredEdits(oldestLiveId, overwritingId);
  }

  private void assertRequiredEdits(long... expectedIds) throws IOException {
    var record = EditRecordStore.getInstance(zooKeeper).createRecord(region.getRegionInfo());
    RequiredEdits edits = record.readPrevious().orElseThrow();
    for (long id : expectedIds) {
      assertThat(edits.describeEdit()).as("the record before the removal of %d", id).isPresent();
      byte[] previousRecord = edits.formatRecord();
      edits.removeRecoveredEdit(KEY, id);
      assertThat(edits.formatRecord()).as("the record without %d", id).isNotEqualTo(previousRecord);
    }
    assertThat(edits.describeEdit()).isEmpty();
  }

  /** Returns the sequence id of the acknowledged edit. */
  private long writeEditAndRollWal(byte[] row, long timestamp) throws IOException {
    region.put(new Put(row).addColumn(KEY, KEY, timestamp, KEY));
    region.getWAL().sync();
    WalLossDetector.Append append = WalLossDetector.takeAppend().orElseThrow();
    WalLossDetector.recordAppends(List.of(append));
    region.getWAL().rollWriter();
    return append.key().getSequenceId();
  }

  /** Bypasses the plugin's {@code preWALAppend}, which needs a master for the fence. */
  private void createRegion(ColumnFamilyDescriptorBuilder descriptor) throws Exception {
    region = LocalRegions.createRegion(directory, descriptor, resources);
    RegionObserver plugin = new StandbyRegionObserver();
    WalLossDetector detector = (WalLossDetector) FieldUtils.readField(plugin, "walLoss", true);
    RegionCoprocessorEnvironment environment = createEnvironment();
    RpcCall applierCall =
        Reflection.newProxy(
            RpcCall.class, (proxy, method, arguments) -> Map.of(Fence.SECRET_ATTRIBUTE, KEY));
    RegionObserver defaults = new RegionObserver() {};
    LocalRegions.loadObserver(
        region,
        Reflection.newProxy(
            RegionObserver.class,
            (proxy, hook, arguments) -> {
              if (hook.getName().equals("preWALAppend")) {
                RpcServer.setCurrentCall(applierCall);
                try {
                  detector.beginAppend(environment, (WALKey) arguments[1], (WALEdit) arguments[2]);
                } finally {
                  RpcServer.unsetCurrentCall();
                }
              }
              return hook.invoke(
                  hook.getName().equals("postMemStoreCompaction") ? plugin : defaults, arguments);
            }));
  }

  private RegionCoprocessorEnvironment createEnvironment() {
    RegionServerServices server =
        Reflection.newProxy(RegionServerServices.class, (proxy, method, arguments) -> zooKeeper);
    return Reflection.newProxy(
        RegionCoprocessorEnvironment.class,
        (proxy, method, arguments) ->
            switch (method.getName()) {
              case "getOnlineRegions" -> server;
              case "getRegion" -> region;
              case "getRegionInfo" -> region.getRegionInfo();
              default -> throw new UnsupportedOperationException(method.getName());
            });
  }
}
