package dev.tallow.tests.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tallow.common.link.LogTransport;
import dev.tallow.common.link.Shipment;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.Checksums;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.receive.LogReceiver;
import dev.tallow.source.spool.Evictions;
import dev.tallow.source.spool.SpoolState;
import dev.tallow.source.spool.TenantSpool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The path from a spool to a repository, over real sockets and files. */
class LogShippingTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  @TempDir Path directory;
  private LinkRig rig;

  @BeforeEach
  void startServers() throws IOException {
    rig = new LinkRig(directory, 80);
    rig.setSetting("link.timeout", "3s");
    rig.startServers(2);
  }

  @AfterEach
  void stopRig() throws IOException {
    rig.close();
  }

  private void waitUntilDrained(String tenant) {
    await().atMost(TIMEOUT).until(() -> rig.isDrained(tenant));
  }

  /** Checks that the repository's log has the expected ranges, and bytes with their checksums. */
  private void assertLogEquals(String tenant, List<Segment> expected) throws IOException {
    TenantCatalog catalog = rig.openCatalog(tenant);
    List<Segment> log = catalog.refresh().log();
    assertThat(log).hasSameSizeAs(expected);
    for (int index = 0; index < log.size(); index++) {
      Segment segment = log.get(index);
      assertThat(segment.to()).isEqualTo(expected.get(index).to());
      List<Long> checksums = new ArrayList<>();
      for (ObjectRef part : segment.parts()) {
        String name = catalog.getDirectory() + "/" + part.name();
        checksums.add(Checksums.compute(rig.repositoryStorage.objects().read(name)));
      }
      assertThat(checksums)
          .isEqualTo(expected.get(index).parts().stream().map(ObjectRef::checksum).toList());
    }
  }

  @Test
  void everySegmentArrivesOnceThroughAnOutageAndTheLossOfAServer() throws Exception {
    Random random = new Random(1);
    Map<String, List<Segment>> expected = new TreeMap<>();
    for (int index = 0; index < 120; index++) {
      String tenant = "t" + random.nextInt(6);
      int[] sizes =
          IntStream.range(0, 1 + random.nextInt(3)).map(part -> 64 << random.nextInt(15)).toArray();
      expected
          .computeIfAbsent(tenant, key -> new ArrayList<>())
          .add(rig.appendSegment(tenant, sizes));
    }
    rig.startAgents(2);
    await().atMost(TIMEOUT).until(() -> rig.toRemote.getDeliveredBytes() > 5_000_000);
    rig.setLinkUp(false);
    await().atMost(TIMEOUT).until(() -> !rig.agents.get(0).link().isUp());
    rig.setLinkUp(true);
    await().atMost(TIMEOUT).until(() -> rig.toRemote.getDeliveredBytes() > 15_000_000);
    rig.servers.get(0).close();
    for (String tenant : expected.keySet()) {
      waitUntilDrained(tenant);
      assertLogEquals(tenant, expected.get(tenant));
    }
  }

  @Test
  void corruptPartBecomesAGapAfterTheIntactSegments() throws Exception {
    Segment intact = rig.appendSegment("acme", 1000);
    Segment damaged = rig.appendSegment("acme", 1000);
    Files.write(
        directory.resolve("spool/tenants/acme/parts").resolve(damaged.parts().get(0).name()),
        new byte[1000]);
    rig.startAgents(1);
    waitUntilDrained("acme");

    List<Segment> log = rig.openCatalog("acme").refresh().log();
    assertThat(log.get(0).to()).isEqualTo(intact.to());
    assertThat(log.get(0).gap()).isNull();
    assertThat(log.get(1).gap().cause()).isEqualTo(Gap.Cause.CORRUPTION);
    assertThat(rig.spool.open("acme").getState().events())
        .extracting(Event::type)
        .contains(Event.Type.CORRUPTION);
  }

  @Test
  void partOfSeveralReadRangesArrivesWholeUnlessItIsTruncated() throws Exception {
    Segment intact = rig.appendSegment("intact", 5_000_000);
    String name = rig.appendSegment("truncated", 5_000_000).parts().get(0).name();
    Path file = directory.resolve("spool/tenants/truncated/parts").resolve(name);
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 3_000_000));
    rig.startAgents(1);
    waitUntilDrained("intact");
    waitUntilDrained("truncated");

    assertLogEquals("intact", List.of(intact));
    assertThat(rig.openCatalog("truncated").refresh().log().get(0).gap().cause())
        .isEqualTo(Gap.Cause.CORRUPTION);
  }

  @Test
  void tenantThatCannotBeStoredKeepsItsLogAndDelaysNoOther() throws Exception {
    List<Segment> blocked = List.of(rig.appendSegment("blocked", 1000));
    Path conflictingFile =
        directory.resolve("repository").resolve(rig.openCatalog("blocked").getDirectory() + "/log");
    Files.createDirectories(conflictingFile.getParent());
    Files.createFile(conflictingFile);
    rig.appendSegment("paused", 1000);
    rig.spool.open("paused").setMode(SpoolState.Mode.PAUSED);
    rig.startAgents(1);
    for (int index = 0; index < 5; index++) {
      rig.appendSegment("other", 500_000);
      waitUntilDrained("other");
    }
    assertThat(rig.isDrained("blocked")).isFalse();
    assertThat(rig.isDrained("paused")).isFalse();

    Files.delete(conflictingFile);
    rig.spool.open("paused").setMode(SpoolState.Mode.ACTIVE);
    waitUntilDrained("blocked");
    waitUntilDrained("paused");
    assertLogEquals("blocked", blocked);
  }

  @Test
  void heartbeatRegistersAndAdvancesATenantWithoutWrites() throws Exception {
    rig.spool.open("quiet").register();
    rig.startAgents(1);
    for (long time : new long[] {5000, 9000}) {
      rig.spool.open("quiet").reportIdle(Segment.ofIdle(0, time));
      await().atMost(TIMEOUT).until(() -> rig.openCatalog("quiet").refresh().logEnd() == time);
    }
  }

  @Test
  void heartbeatReportsLogThatTheRepositoryLost() throws Exception {
    TenantId tenant = new TenantId("acme", 1);
    LogReceiver receiver = new LogReceiver(rig.openRepository(), LinkRig.CLOCK, Runnable::run);
    receiver.receiveIdleRanges(Map.of(tenant, Segment.ofIdle(0, 1000)));
    receiver.receiveIdleRanges(Map.of(tenant, Segment.ofIdle(4000, 5000)));
    CatalogState state = rig.openRepository().open(tenant).refresh();
    assertThat(state.logEnd()).isEqualTo(5000);
    assertThat(state.log().get(1).gap().cause()).isEqualTo(Gap.Cause.REPOSITORY_LOSS);
  }

  @Test
  void shipmentsCannotReplaceOrShareWhatTheRepositoryHolds() throws Exception {
    Segment original = rig.appendSegment("acme", 1000);
    rig.startAgents(1);
    waitUntilDrained("acme");
    TenantId tenant = rig.openCatalog("acme").getTenant();
    List<ObjectRef> stored = rig.openCatalog("acme").refresh().log().get(0).parts();
    LogTransport link = rig.agents.get(0).link();

    byte[] content = LinkRig.createBytes(10);
    List<ObjectRef> parts = List.of(new ObjectRef("x", 10, Checksums.compute(content), 10));
    Segment replacement = new Segment(0, 1000, parts, List.of(), null);
    link.sendShipment(new Shipment(tenant, 0, parts, List.of(replacement)), content).get();
    Segment sharing = new Segment(1000, 2000, stored, List.of(), null);
    assertThat(
            link.sendShipment(new Shipment(tenant, 0, List.of(), List.of(sharing)), Cell.EMPTY)
                .get())
        .isEqualTo(new Shipment.Receipt(1000, true));
    assertThatThrownBy(
            () -> link.sendShipment(new Shipment(tenant, 0, parts, List.of()), new byte[10]).get())
        .hasMessageContaining("checksum");
    assertThatThrownBy(
            () -> link.sendIdleRanges(Map.of(tenant, Segment.ofIdle(1000, 1L << 50))).get())
        .hasMessageContaining("correct the clocks");
    assertThatThrownBy(
            () -> link.sendIdleRanges(Map.of(new TenantId("a/b", 1), Segment.ofIdle(0, 1))).get())
        .hasMessageContaining("is not NAMESPACE@NUMBER");
    assertLogEquals("acme", List.of(original));
  }

  @Test
  void secondDropFromAnOlderSpoolIsConfirmed() throws Exception {
    TenantSpool queue = rig.spool.open("dropped");
    Gap gap = new Gap(Gap.Cause.CAPTURE_LOSS, "the spool was replaced");
    TenantCatalog catalog = rig.openRepository().open(queue.register().tenant());
    catalog.appendSegments(Evictions.listGapSegments(0, 10, gap, true), 0);
    for (Segment segment : Evictions.listGapSegments(0, 20, gap, true)) {
      queue.append(segment);
    }

    rig.startAgents(1);
    waitUntilDrained("dropped");
    assertThat(catalog.refresh().logEnd()).isEqualTo(10);
  }

  @Test
  void idThatTheRemoteSiteKnowsAsDroppedEndsAtTheSource() throws Exception {
    TenantSpool queue = rig.spool.open("dropped");
    TenantId droppedId = queue.register().tenant();
    Gap gap = new Gap(Gap.Cause.CAPTURE_LOSS, "the spool was replaced");
    TenantCatalog catalog = rig.openRepository().open(droppedId);
    catalog.appendSegments(Evictions.listGapSegments(0, 10, gap, true), 0);
    queue.append(Segment.ofGap(0, 20, gap));
    rig.appendSegment("dropped", 1000);

    rig.startAgents(1);
    waitUntilDrained("dropped");

    assertThat(catalog.refresh().logEnd()).isEqualTo(10);
    assertThat(queue.refresh().tenant()).isNull();
    assertThat(queue.register().tenant()).isGreaterThan(droppedId);
  }
}
