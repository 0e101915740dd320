package dev.tallow.hbase.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeID;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.ErasureCodingPolicy;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.apache.hadoop.hdfs.protocol.SystemErasureCodingPolicies;
import org.apache.hadoop.ipc.RemoteException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A NameNode that goes on offering a silent DataNode. */
class DataNodeMonitorTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final DatanodeInfo SILENT = createNode(1);
  private static final DatanodeInfo HEALTHY = createNode(2);

  private final Set<String> silentAddresses = ConcurrentHashMap.newKeySet();
  private final Set<DatanodeInfo> unreachableNodes = ConcurrentHashMap.newKeySet();
  private final AtomicInteger probeCount = new AtomicInteger();
  private final List<DatanodeInfo> liveNodes = new ArrayList<>(List.of(SILENT, HEALTHY));
  private final List<ExtendedBlock> abandonedBlocks = new ArrayList<>();
  private short replication = 1;
  private ErasureCodingPolicy erasureCodingPolicy;
  private final DataNodeMonitor monitor =
      new DataNodeMonitor(
          target -> !silentAddresses.contains(target.node().getXferAddr()),
          target -> {
            probeCount.incrementAndGet();
            return !unreachableNodes.contains(target.node());
          });
  private final SuspectAvoidance avoidance =
      new SuspectAvoidance(createNameNode(), new Configuration(false), monitor);
  private final ClientProtocol client = Reflection.newProxy(ClientProtocol.class, avoidance);

  @AfterEach
  void endSuspicions() {
    silentAddresses.clear();
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, true"})
  void blockedWriteIsInterruptedAndRepeatedOnAnotherPipeline(
      short replicationFactor, boolean isUnreachable) throws Exception {
    replication = replicationFactor;
    if (isUnreachable) {
      unreachableNodes.add(SILENT);
    }
    silentAddresses.add(SILENT.getXferAddr());
    CountDownLatch interrupted = new CountDownLatch(1);

    List<Integer> pipeline =
        monitor.callWithFailover(
            isRepetition -> {
              List<Integer> ports = listPorts(addBlock());
              return () -> {
                try {
                  // The pings expire the recent DataNodes after 10 s on an overloaded host.
                  while (ports.contains(SILENT.getXferPort())) {
                    Thread.sleep(100);
                    addBlock();
                  }
                  return ports;
                } finally {
                  interrupted.countDown();
                }
              };
            });

    assertThat(pipeline).containsExactly(HEALTHY.getXferPort());
    interrupted.await();
  }

  @Test
  void stalledWriteMakesASuspectOnlyOfTheSoleTargetWithoutALaterWrite() throws IOException {
    List<DatanodeInfo> targets = List.of(SILENT, HEALTHY);
    monitor.recordBlock(
        new LocatedBlock(new ExtendedBlock("pool", 1), targets.toArray(DatanodeInfo[]::new)),
        new Configuration(false));
    monitor.recordCompletedWrite(targets);
    long startNanos = System.nanoTime();

    monitor.recordStalledWrite(targets, startNanos);
    assertThat(monitor.listSuspects()).isEmpty();

    monitor.recordCompletedWrite(List.of(HEALTHY));
    monitor.recordStalledWrite(targets, startNanos);
    // The second probe follows a ping, whose answer must not end the suspicion.
    await().atMost(TIMEOUT).until(() -> probeCount.get() >= 2);
    assertThat(listPorts(addBlock())).containsExactly(HEALTHY.getXferPort());
  }

  @Test
  void suspectsCanBeListedWhileTheyChange() {
    List<DatanodeInfo> nodes =
        IntStream.range(2, 60).mapToObj(DataNodeMonitorTest::createNode).toList();
    nodes.stream().skip(1).forEach(node -> silentAddresses.add(node.getXferAddr()));
    var block = new LocatedBlock(new ExtendedBlock("pool", 1), nodes.toArray(DatanodeInfo[]::new));
    Configuration configuration = new Configuration(false);

    while (monitor.listSuspects().size() < silentAddresses.size()) {
      monitor.recordBlock(block, configuration);
      monitor.checkRecentNodes(block.getLocations());
    }
    silentAddresses.clear();
    while (!monitor.listSuspects().isEmpty()) {
      assertThatCode(monitor::listSuspects).doesNotThrowAnyException();
    }
  }

  @Test
  void suspectIsReadLastIsTheLastResortOfWritesAndReturnsWhenItAnswers() throws IOException {
    silentAddresses.add(SILENT.getXferAddr());
    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              addBlock();
              monitor.checkRecentNodes();
              return monitor.isSuspect(SILENT);
            });

    assertThat(listPorts(client.getBlockLocations("/file", 0, 1).get(0))).containsExactly(2, 1);
    liveNodes.remove(HEALTHY);
    assertThat(listPorts(addBlock())).containsExactly(1);

    silentAddresses.clear();
    await().atMost(TIMEOUT).until(() -> !monitor.isSuspect(SILENT));
  }

  @Test
  void suspectsAreExcludedOnlyWhileTwoReplicasRemain() throws IOException {
    replication = 3;
    liveNodes.add(createNode(3));

    waitForSuspicion(SILENT);
    assertThat(listPorts(addBlock())).containsExactly(2, 3);
    assertThat(abandonedBlocks).isEmpty();

    waitForSuspicion(HEALTHY);
    abandonedBlocks.clear();
    assertThat(listPorts(addBlock())).containsExactly(1, 2, 3);
    assertThat(abandonedBlocks).hasSize(1);
  }

  @Test
  void suspectThatHadoopHasRemovedFromAPipelineIsAlwaysExcluded() throws IOException {
    replication = 2;
    waitForSuspicion(SILENT);
    LocatedBlock block = addBlock();
    assertThat(listPorts(block)).containsExactly(1, 2);

    client.updatePipeline(
        "client", block.getBlock(), block.getBlock(), new DatanodeID[] {HEALTHY}, new String[1]);

    assertThat(listPorts(addBlock())).containsExactly(2);
  }

  @Test
  void writeIsRepeatedWithoutTheUnreachableOneOfTwoDataNodes() throws IOException {
    replication = 2;
    waitForSuspicion(SILENT);

    List<Integer> pipeline =
        monitor.callWithFailover(
            isRepetition -> {
              List<Integer> ports = listPorts(addBlock());
              unreachableNodes.add(SILENT);
              return new DataNodeMonitor.Attempt<List<Integer>>() {
                @Override
                public List<Integer> call() throws InterruptedException {
                  if (ports.contains(SILENT.getXferPort())) {
                    Thread.sleep(TIMEOUT.toMillis());
                  }
                  return ports;
                }

                @Override
                public boolean mayUseSuspect() {
                  return avoidance.hasAvoidableSuspect(1);
                }
              };
            });

    assertThat(pipeline).containsExactly(2);
  }

  @Test
  void suspectKeepsItsReplicaWhileItsTransferPortAnswers() throws IOException {
    replication = 2;
    waitForSuspicion(SILENT);
    await().atMost(TIMEOUT).until(() -> probeCount.get() >= 2);
    assertThat(listPorts(addBlock())).containsExactly(1, 2);
    assertThat(avoidance.hasAvoidableSuspect(1)).isFalse();

    waitUntilUnreachable(SILENT);
    assertThat(listPorts(addBlock())).containsExactly(2);

    unreachableNodes.clear();
    await().atMost(TIMEOUT).until(() -> !monitor.isUnreachable(SILENT));
    assertThat(monitor.isSuspect(SILENT)).isTrue();
    assertThat(listPorts(addBlock())).containsExactly(1, 2);
  }

  @Test
  void twoUnreachableDataNodesAreNotExcludedBeforeAPipelineFails() throws IOException {
    replication = 3;
    liveNodes.add(createNode(3));
    waitUntilUnreachable(SILENT);
    waitUntilUnreachable(HEALTHY);

    LocatedBlock block = addBlock();
    assertThat(listPorts(block)).containsExactly(1, 2, 3);
    assertThat(listPorts(replaceBlock(block, createNode(3)))).containsExactly(3);
  }

  @Test
  void failedPipelineIsAttributedToItsUnreachableDataNode() throws IOException {
    replication = 2;
    LocatedBlock block = addBlock();
    waitUntilUnreachable(SILENT);

    assertThat(listPorts(replaceBlock(block, HEALTHY))).containsExactly(2);
  }

  @Test
  void failedPipelineIsNotAttributedToAReachableSuspect() throws IOException {
    replication = 2;
    waitForSuspicion(SILENT);

    assertThat(listPorts(replaceBlock(addBlock(), HEALTHY))).containsExactly(1);
  }

  @Test
  void suspicionCostsAnErasureCodedBlockNoParity() throws IOException {
    erasureCodingPolicy =
        SystemErasureCodingPolicies.getByID(SystemErasureCodingPolicies.XOR_2_1_POLICY_ID);
    liveNodes.add(createNode(3));

    waitForSuspicion(SILENT);

    assertThat(listPorts(addBlock())).containsExactly(1, 2, 3);
  }

  @Test
  void slowWriteToOtherDataNodesIsNotRepeated() throws IOException {
    List<Boolean> repetitions = new ArrayList<>();

    monitor.callWithFailover(
        isRepetition -> {
          repetitions.add(isRepetition);
          return new DataNodeMonitor.Attempt<Void>() {
            @Override
            public Void call() throws InterruptedException {
              waitForSuspicion(SILENT);
              Thread.sleep(500);
              return null;
            }

            @Override
            public boolean mayUseSuspect() {
              return false;
            }
          };
        });

    assertThat(repetitions).containsExactly(false);
  }

  @Test
  void dataNodeIsNotSuspectedWhileEveryPingIsSlow() throws InterruptedException {
    CountDownLatch slowestAnswers = new CountDownLatch(2);
    DataNodeMonitor overloaded =
        new DataNodeMonitor(
            target -> {
              boolean isSlowest = target.node().equals(SILENT);
              Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(isSlowest ? 1_300 : 800));
              if (isSlowest) {
                slowestAnswers.countDown();
              }
              return true;
            },
            target -> true);

    // The second ping follows the verdict on the first.
    while (!slowestAnswers.await(100, TimeUnit.MILLISECONDS)) {
      overloaded.recordBlock(createBlock(liveNodes), new Configuration(false));
      overloaded.checkRecentNodes();
    }

    assertThat(overloaded.getSuspicionCount()).isZero();
  }

  @Test
  void slowReadInALargeClusterPingsItsReplicasAndTwoOthersInEachRound() throws IOException {
    Set<DatanodeInfo> pingedNodes = ConcurrentHashMap.newKeySet();
    DataNodeMonitor large =
        new DataNodeMonitor(
            target -> {
              pingedNodes.add(target.node());
              return !target.node().equals(SILENT)
                  || !silentAddresses.contains(SILENT.getXferAddr());
            },
            target -> true);
    silentAddresses.add(SILENT.getXferAddr());
    SuspectAvoidance reader =
        new SuspectAvoidance(createNameNode(), new Configuration(false), large);
    LocatedBlock others =
        createBlock(IntStream.range(3, 120).mapToObj(DataNodeMonitorTest::createNode).toList());

    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              large.recordBlock(others, new Configuration(false));
              Reflection.newProxy(ClientProtocol.class, reader).getBlockLocations("/file", 0, 1);
              large.checkRecentNodes(
                  reader.listReplicas(new Path("hdfs://site:1/file")).toArray(DatanodeInfo[]::new));
              return large.isSuspect(SILENT);
            });

    // A starved test may see several rounds.
    assertThat(pingedNodes).contains(SILENT, HEALTHY).hasSizeLessThan(others.getLocations().length);
  }

  private void waitForSuspicion(DatanodeInfo node) {
    silentAddresses.add(node.getXferAddr());
    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              monitor.recordBlock(createBlock(liveNodes), new Configuration(false));
              monitor.checkRecentNodes();
              return monitor.isSuspect(node);
            });
  }

  private void waitUntilUnreachable(DatanodeInfo node) {
    unreachableNodes.add(node);
    waitForSuspicion(node);
    await().atMost(TIMEOUT).until(() -> monitor.isUnreachable(node));
  }

  /** Makes the calls of a stream that attributes a failed pipeline to {@code excludedNode}. */
  private LocatedBlock replaceBlock(LocatedBlock block, DatanodeInfo excludedNode)
      throws IOException {
    client.abandonBlock(block.getBlock(), 1, "/file", "client");
    return client.addBlock(
        "/file", "client", null, new DatanodeInfo[] {excludedNode}, 1, null, null);
  }

  private LocatedBlock addBlock() throws IOException {
    client.create("/file", null, "client", null, true, replication, 1, null, null, null);
    return client.addBlock("/file", "client", null, null, 1, null, null);
  }

  private ClientProtocol createNameNode() {
    return Reflection.newProxy(
        ClientProtocol.class,
        (proxy, method, arguments) -> {
          List<DatanodeInfo> nodes = new ArrayList<>(liveNodes);
          if (method.getName().equals("getBlockLocations")) {
            return new LocatedBlocks(1, false, List.of(createBlock(nodes)), null, true, null, null);
          }
          if (method.getName().equals("create")) {
            return new HdfsFileStatus.Builder()
                .fileId(1)
                .replication(replication)
                .ecPolicy(erasureCodingPolicy)
                .flags(
                    erasureCodingPolicy == null
                        ? EnumSet.noneOf(HdfsFileStatus.Flags.class)
                        : EnumSet.of(HdfsFileStatus.Flags.HAS_EC))
                .build();
          }
          if (method.getName().equals("abandonBlock")) {
            abandonedBlocks.add((ExtendedBlock) arguments[0]);
          }
          if (!method.getName().equals("addBlock")) {
            return null;
          }
          if (arguments[3] instanceof DatanodeInfo[] excluded) {
            nodes.removeAll(List.of(excluded));
          }
          if (nodes.isEmpty()) {
            throw new RemoteException(IOException.class.getName(), "written to 0 nodes");
          }
          return createBlock(nodes);
        });
  }

  private static LocatedBlock createBlock(List<DatanodeInfo> nodes) {
    return new LocatedBlock(new ExtendedBlock("pool", 1), nodes.toArray(DatanodeInfo[]::new));
  }

  private static List<Integer> listPorts(LocatedBlock block) {
    return List.of(block.getLocations()).stream().map(DatanodeInfo::getXferPort).toList();
  }

  private static DatanodeInfo createNode(int port) {
    return new DatanodeInfo.DatanodeInfoBuilder()
        .setNodeID(new DatanodeID("127.0.0.1", "localhost", "uuid" + port, port, 0, 0, 0))
        .build();
  }
}
