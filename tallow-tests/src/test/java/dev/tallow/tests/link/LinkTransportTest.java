package dev.tallow.tests.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.Settings;
import dev.tallow.common.link.BarrierRequests;
import dev.tallow.common.link.DrainMessages;
import dev.tallow.common.link.LinkDownException;
import dev.tallow.common.link.Priorities;
import dev.tallow.common.link.TrafficClass;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.store.Checksums;
import dev.tallow.common.store.DocumentFormat;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.work.Ownership;
import dev.tallow.rpc.LinkClient;
import dev.tallow.rpc.RpcMethod;
import dev.tallow.rpc.full.FailoverMethods;
import dev.tallow.rpc.link.Certificates;
import dev.tallow.rpc.link.LinkSender;
import dev.tallow.rpc.link.Request;
import dev.tallow.rpc.link.ServerLink;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Requests over real sockets and TLS, through the link emulator. */
class LinkTransportTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final RpcMethod<Query, Answer> ECHO =
      new RpcMethod<>("echo", Query.class, Answer.class);

  @TempDir Path directory;
  private LinkRig rig;
  private final ExecutorService callers = Executors.newCachedThreadPool();
  private final List<String> handledTexts = new CopyOnWriteArrayList<>();

  record Query(String text, int responseBytes) {}

  record Answer(String server, long checksum, byte[] filler) {}

  @BeforeEach
  void startServers() throws IOException {
    rig = new LinkRig(directory, 80);
    rig.setSetting("link.timeout", "3s");
    rig.startServers(2);
    for (LinkRig.RigServer server : rig.servers) {
      server
          .link()
          .register(
              ECHO,
              (query, payload) -> {
                if (query.text().equals("refuse")) {
                  throw new RefusedException("refused by the handler");
                }
                handledTexts.add(query.text());
                return new Answer(
                    server.name(),
                    Checksums.compute(payload),
                    LinkRig.createBytes(query.responseBytes()));
              });
    }
  }

  @AfterEach
  void stopRig() throws IOException {
    callers.shutdownNow();
    rig.close();
  }

  private LinkClient connectAgents(int count) {
    rig.startAgents(count);
    for (LinkRig.RigAgent agent : rig.agents) {
      await()
          .atMost(TIMEOUT)
          .until(() -> agent.link().broadcast(ECHO, new Query("", 0)).size() == 2);
    }
    handledTexts.clear();
    return rig.agents.get(0).link();
  }

  /** The third byte of a document is its version, and release 0.5.0 refuses any above 5. */
  @Test
  void agentOfFormat5CanReadTheResponsesThatFenceAndDrainTheSource() throws Exception {
    for (LinkRig.RigServer server : rig.servers) {
      server
          .link()
          .register(
              FailoverMethods.POLL_DRAINS,
              (poll, payload) -> new DrainMessages.Tasks(Set.of(), Set.of()));
      server
          .link()
          .register(
              ServerLink.POLL_BARRIERS,
              (poll, payload) -> new BarrierRequests.Pending(List.of(), List.of()));
    }
    connectAgents(1);

    assertThat(
            fetchResponse(
                FailoverMethods.POLL_DRAINS, new DrainMessages.Poll("a", List.of("a"), Map.of())))
        .startsWith('T', 'D', 5);
    assertThat(fetchResponse(ServerLink.POLL_BARRIERS, new BarrierRequests.Poll(List.of())))
        .startsWith('T', 'D', 5);
    assertThat(fetchResponse(ECHO, new Query("", 0))).startsWith('T', 'D', DocumentFormat.VERSION);
  }

  private <Q> byte[] fetchResponse(RpcMethod<Q, ?> method, Q request) throws Exception {
    byte[] header = rig.spoolStorage.documents().encode(request);
    return rig.agents
        .get(0)
        .sender()
        .broadcast(new Request(method.name(), header, new byte[0]))
        .get(0)
        .get();
  }

  private static Answer callEcho(LinkClient client, String tenant, byte[] payload)
      throws IOException, InterruptedException {
    return client.call(ECHO, tenant, TrafficClass.FULL, new Query(tenant, 0), payload);
  }

  private static Answer retryEcho(LinkClient client, String tenant, byte[] payload) {
    return await()
        .atMost(TIMEOUT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(() -> callEcho(client, tenant, payload), Objects::nonNull);
  }

  @Test
  void requestsReachTheOwnerWholeAndFailOverWhenItStops() throws Exception {
    LinkClient client = connectAgents(1);
    List<String> names = List.of("server-0", "server-1");
    for (int size : new int[] {0, 1, 65_535, 65_536, 65_537, 3_000_000}) {
      byte[] payload = LinkRig.createBytes(size);
      Answer answer =
          client.call(ECHO, "t" + size, TrafficClass.BASELINE, new Query("", size), payload);
      assertThat(answer.server()).isEqualTo(Ownership.selectOwner(names, "t" + size));
      assertThat(answer.checksum()).isEqualTo(Checksums.compute(payload));
      assertThat(answer.filler()).hasSize(size);
    }
    rig.servers.get(names.indexOf(Ownership.selectOwner(names, "acme"))).close();
    assertThat(retryEcho(client, "acme", new byte[100_000]).server())
        .isNotEqualTo(Ownership.selectOwner(names, "acme"));
  }

  @Test
  void refusalsAndLimitsNameTheirCause() throws Exception {
    rig.setSetting("link.receive-buffer", "2MB");
    LinkClient client = connectAgents(1);
    assertThatThrownBy(() -> callEcho(client, "refuse", Cell.EMPTY))
        .isInstanceOf(RefusedException.class)
        .hasMessage("refused by the handler");
    RpcMethod<Query, Answer> unknown = new RpcMethod<>("absent", Query.class, Answer.class);
    assertThatThrownBy(
            () -> client.call(unknown, "a", TrafficClass.CONTROL, new Query("", 0), Cell.EMPTY))
        .hasMessageContaining("no method 'absent'");
    assertThatThrownBy(() -> callEcho(client, "a", new byte[1_500_000]))
        .hasMessageContaining("link.receive-buffer");
    assertThatThrownBy(() -> callEcho(client, "a", new byte[(128 << 20) + 1]))
        .hasMessageContaining("over the link's limit");
    for (int index = 0; index < 5; index++) {
      assertThat(callEcho(client, "a", new byte[900_000])).isNotNull();
    }
  }

  @Test
  void interruptedPayloadResumesWhereItStopped() throws Exception {
    LinkClient client = connectAgents(1);
    rig.setSetting("link.bandwidth", "8Mbps");
    byte[] payload = LinkRig.createBytes(6_000_000);
    Future<Answer> first = callers.submit(() -> callEcho(client, "acme", payload));
    await().atMost(TIMEOUT).until(() -> rig.toRemote.getDeliveredBytes() > 3_000_000);
    rig.setLinkUp(false);
    assertThatThrownBy(first::get).hasCauseInstanceOf(LinkDownException.class);
    await().atMost(TIMEOUT).until(() -> !client.isUp());
    rig.setLinkUp(true);
    await().atMost(TIMEOUT).until(() -> client.broadcast(ECHO, new Query("", 0)).size() == 2);

    assertThat(retryEcho(client, "acme", payload).checksum()).isEqualTo(Checksums.compute(payload));
    assertThat(rig.toRemote.getDeliveredBytes()).isLessThan(7_000_000);
  }

  @Test
  void logOfOneAgentOvertakesTheFullOfAnother() throws Exception {
    LinkClient fullSender = connectAgents(2);
    rig.setConditions(16, 80);
    CompletableFuture<Answer> full =
        IoFutures.call(() -> callEcho(fullSender, "full", new byte[12_000_000]), callers);
    await().atMost(TIMEOUT).until(() -> rig.toRemote.getDeliveredBytes() > 1_000_000);
    long startBytes = getFullBytes();
    rig.agents
        .get(1)
        .link()
        .call(ECHO, "log", TrafficClass.LIVE_LOG, new Query("log", 0), new byte[8_000_000]);
    // An equal share of the link would have sent 8 MB of the full meanwhile.
    assertThat(getFullBytes() - startBytes).isBetween(100_000L, 4_000_000L);
    full.get();
    assertThat(handledTexts).containsExactly("log", "full");
  }

  @Test
  void logDoesNotWaitForTheWindowOfALinkThatCollapsed() throws Exception {
    rig.setSetting("link.bandwidth", "800Mbps");
    rig.setConditions(400, 80);
    LinkClient client = connectAgents(1);
    byte[] payload = new byte[120_000_000];
    String tenant = "acme";
    callers.submit(() -> retryEcho(client, tenant, payload));
    await().atMost(TIMEOUT).until(() -> rig.toRemote.getDeliveredBytes() > 60_000_000);
    rig.setConditions(2, 80);
    long startBytes = rig.toRemote.getDeliveredBytes();
    await().atMost(TIMEOUT).until(() -> rig.toRemote.getDeliveredBytes() > startBytes + 200_000);
    Query query = new Query("log", 0);
    await()
        .atMost(TIMEOUT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(
            () ->
                client.call(ECHO, tenant, TrafficClass.LIVE_LOG, query, new byte[50_000]) != null);
    // The window held up to 25 MB when the link slowed.
    assertThat(rig.toRemote.getDeliveredBytes() - startBytes).isLessThan(8_000_000);
  }

  private long getFullBytes() {
    return rig.agents.get(0).sender().getTotals().sentBytes().get(TrafficClass.FULL);
  }

  @Test
  void onlyAgentCertificatesOfTheSameAuthorityConnect() throws Exception {
    Path own = directory.resolve("tls");
    Path foreign = directory.resolve("foreign");
    Certificates.generate(foreign);
    copyFile(own.resolve("ca.pem"), foreign.resolve("ca.pem"));
    assertThat(tryToConnect(foreign, "true")).as("another authority's agent").isFalse();
    copyFile(own.resolve("server.pem"), foreign.resolve("agent.pem"));
    copyFile(own.resolve("server.key"), foreign.resolve("agent.key"));
    assertThat(tryToConnect(foreign, "true")).as("a server's certificate").isFalse();
    assertThat(tryToConnect(own, "false")).as("plain text").isFalse();
    await().atMost(TIMEOUT).until(() -> tryToConnect(own, "true"));
    assertThatThrownBy(() -> tryToConnect(directory.resolve("absent"), "true"))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("link.tls-directory");
  }

  @Test
  void runningServersTakeUpReplacedCertificates() throws Exception {
    connectAgents(1);
    Path renewed = directory.resolve("renewed");
    Certificates.generate(renewed);
    assertThat(tryToConnect(renewed, "true")).isFalse();
    for (String name : List.of("ca.pem", "server.pem", "server.key")) {
      copyFile(renewed.resolve(name), directory.resolve("tls").resolve(name));
    }
    await().atMost(TIMEOUT).until(() -> tryToConnect(renewed, "true"));
  }

  private static void copyFile(Path source, Path target) throws IOException {
    Files.copy(source, target, StandardCopyOption.REPLACE_EXISTING);
  }

  private boolean tryToConnect(Path tlsDirectory, String tls) throws InterruptedException {
    Settings settings =
        new Settings(
            Map.of(
                "node.name",
                "probe",
                "link.bandwidth",
                "8Mbps",
                "link.servers",
                "127.0.0.1:" + rig.servers.get(0).port(),
                "link.tls",
                tls,
                "link.tls-directory",
                tlsDirectory.toString()));
    Priorities priorities = new Priorities(() -> settings, LinkRig.CLOCK);
    try (LinkSender sender = new LinkSender(() -> settings, LinkRig.CLOCK, priorities)) {
      for (int attempt = 0; attempt < 40 && !sender.isUp(); attempt++) {
        Thread.sleep(100);
      }
      return sender.isUp();
    }
  }
}
