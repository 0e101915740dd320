package dev.tallow.source.ship;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.tallow.common.config.Settings;
import dev.tallow.common.format.LogFrame;
import dev.tallow.common.group.FrameReceipt;
import dev.tallow.common.link.LinkDownException;
import dev.tallow.common.link.Priorities;
import dev.tallow.common.link.Shipment;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.Checksums;
import dev.tallow.common.store.RunFormat;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Ownership;
import dev.tallow.source.spool.BufferedSpool;
import dev.tallow.source.spool.CappedSpool;
import dev.tallow.source.spool.TenantSpool;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FrameShippingTest {
  private final AtomicLong time = new AtomicLong(1_000_000);
  private final InstantSource clock = () -> Instant.ofEpochMilli(time.get());
  private final RecordingTransport transport = new RecordingTransport();
  private Settings settings = createSettings("800Mbps");
  private CappedSpool storedSpool;
  private BufferedSpool spool;
  private Shipper shipper;

  private record SoleAgent(String getSelf, List<String> getMembers) implements Ownership {}

  private static Settings createSettings(String bandwidth) {
    return new Settings(Map.of("link.bandwidth", bandwidth, "log.cap", "10GB"));
  }

  @BeforeEach
  void startAgent(@TempDir Path directory) {
    Supplier<Settings> current = () -> settings;
    Storage storage = Storages.open(new FileObjectStore(directory));
    storedSpool = new CappedSpool(storage, current, clock);
    spool = new BufferedSpool(storedSpool, current, clock);
    shipper =
        new Shipper(
            spool,
            new SoleAgent("agent", List.of("agent")),
            transport,
            new Priorities(current, clock),
            current,
            clock,
            Runnable::run);
    spool.connectShipper(transport::isUp, shipper::getFrameInterval, shipper::reportChange);
  }

  private List<TenantSpool> registerTenants(int count) throws IOException {
    List<TenantSpool> queues = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      queues.add(spool.open("t" + index));
      queues.get(index).register();
    }
    time.addAndGet(1000);
    shipper.updateTenants();
    shipper.runOnce();
    return queues;
  }

  private Segment sealSegment(TenantSpool queue, int byteCount, Operation... operations)
      throws IOException {
    byte[] content = new byte[byteCount];
    ObjectRef part =
        new ObjectRef(UUID.randomUUID() + ".run", byteCount, Checksums.compute(content), byteCount);
    assertThat(queue.storePart(new RunFormat.Encoded(part, content))).isTrue();
    long to = time.incrementAndGet();
    Segment segment =
        new Segment(
            queue.getState().sealedTo(),
            to,
            List.of(part),
            Stream.of(operations).map(operation -> new TimedOperation(to, operation)).toList(),
            null);
    assertThat(queue.append(segment)).isTrue();
    return segment;
  }

  private void confirmLastShipment() {
    Segment last = Iterables.getLast(Iterables.getLast(transport.shipments).segments());
    Iterables.getLast(transport.receipts).complete(new Shipment.Receipt(last.to(), false));
  }

  private LogFrame getOnlyFrame(int requestIndex) {
    return Iterables.getOnlyElement(transport.frameRequests.get(requestIndex).values());
  }

  @Test
  void smallFramesShareARequestAndALargeOneHasItsOwn() throws IOException {
    List<TenantSpool> queues = registerTenants(3);
    sealSegment(queues.get(0), 1 << 20);
    sealSegment(queues.get(1), 200);
    sealSegment(queues.get(2), 100);

    shipper.runOnce();

    assertThat(transport.frameRequests)
        .map(frames -> frames.keySet().stream().map(TenantId::name).toList())
        .containsExactly(List.of("t2", "t1"), List.of("t0"));
    assertThat(transport.shipments).isEmpty();
  }

  @Test
  void aVisitOfTheChangedTenantsSendsTheirFramesAndIdleRanges() throws IOException {
    List<TenantSpool> queues = registerTenants(3);
    sealSegment(queues.get(0), 100);
    shipper.visitChangedTenants();
    Segment second = sealSegment(queues.get(0), 100);
    shipper.visitChangedTenants();
    transport.answerFrames(0, FrameReceipt.Status.DURABLE);
    queues
        .get(1)
        .reportIdle(Segment.ofIdle(queues.get(1).getState().sealedTo(), time.addAndGet(1000)));

    shipper.visitChangedTenants();

    assertThat(getOnlyFrame(1).getTo()).isEqualTo(second.to());
    assertThat(transport.idleRequests).hasSize(1);
  }

  @Test
  void theSpreadOfTheShardsSampleTimesIsNoFrame() throws IOException {
    TenantSpool queue = registerTenants(1).get(0);
    long sealedTo = sealSegment(queue, 100).to();

    assertThat(queue.isFrameDue(sealedTo + 20)).isFalse();
    assertThat(queue.isFrameDue(sealedTo + 200)).isTrue();
  }

  @Test
  void tenantsFirstFrameIsAloneInFlightAndItsNextHasAllLaterSegments() throws IOException {
    TenantSpool queue = registerTenants(1).get(0);
    Segment first = sealSegment(queue, 100);
    shipper.runOnce();
    assertThat(queue.isFrameDue(time.get() + 750)).isTrue();
    sealSegment(queue, 100, new Operation.DropTable("t"));
    Segment last = sealSegment(queue, 100);
    assertThat(queue.isFrameDue(time.get() + 750)).isFalse();
    shipper.runOnce();
    assertThat(transport.frameRequests).hasSize(1);

    transport.answerFrames(0, FrameReceipt.Status.DURABLE);
    shipper.runOnce();
    transport.answerFrames(1, FrameReceipt.Status.DURABLE);

    Segment joined = getOnlyFrame(1).toSegment();
    assertThat(List.of(joined.from(), joined.to())).containsExactly(first.to(), last.to());
    assertThat(joined.parts()).hasSize(2);
    assertThat(joined.operations()).hasSize(1);
    assertThat(queue.getState().releasedTo()).isEqualTo(last.to());
    assertThat(queue.isFrameDue(time.get() + 750)).isTrue();
  }

  /** Returns a tenant whose first frame, in request 0, was durable. */
  private TenantSpool registerAcceptedTenant() throws IOException {
    TenantSpool queue = registerTenants(1).get(0);
    sendSegment(queue);
    transport.answerFrames(0, FrameReceipt.Status.DURABLE);
    return queue;
  }

  private Segment sendSegment(TenantSpool queue, Operation... operations) throws IOException {
    Segment segment = sealSegment(queue, 100, operations);
    shipper.runOnce();
    return segment;
  }

  @Test
  void oneFrameFollowsAnotherBeforeItsReceipt() throws IOException {
    TenantSpool queue = registerAcceptedTenant();
    Segment first = sendSegment(queue);
    Segment second = sendSegment(queue);
    Segment third = sendSegment(queue);
    assertThat(transport.frameRequests).hasSize(3);
    assertThat(getOnlyFrame(2).getFrom()).isEqualTo(first.to());

    transport.answerFrames(1, FrameReceipt.Status.DURABLE);
    shipper.runOnce();
    assertThat(queue.getState().releasedTo()).isEqualTo(first.to());
    assertThat(getOnlyFrame(3).getFrom()).isEqualTo(second.to());
    transport.answerFrames(3, FrameReceipt.Status.DURABLE);
    transport.answerFrames(2, FrameReceipt.Status.DURABLE);
    shipper.runOnce();

    assertThat(queue.getState().releasedTo()).isEqualTo(third.to());
    assertThat(transport.frameRequests).hasSize(4);
    assertThat(transport.shipments).isEmpty();
  }

  @Test
  void successorThatOvertookItsPredecessorIsSentAgainAsAFrame() throws IOException {
    TenantSpool queue = registerAcceptedTenant();
    sendSegment(queue);
    sendSegment(queue);
    transport.answerFrames(2, FrameReceipt.Status.DISCONTIGUOUS);
    time.addAndGet(1000);
    shipper.runOnce();
    assertThat(transport.frameRequests).hasSize(3);

    transport.answerFrames(1, FrameReceipt.Status.DURABLE);
    shipper.runOnce();

    assertThat(getOnlyFrame(3).getContent()).isEqualTo(getOnlyFrame(2).getContent());
    assertThat(transport.shipments).isEmpty();
  }

  @Test
  void noFrameOvertakesTheStartOfAMaster() throws IOException {
    TenantSpool queue = registerAcceptedTenant();
    sendSegment(queue, new Operation.StartMaster(time.get()));
    sendSegment(queue);

    assertThat(transport.frameRequests).hasSize(2);
  }

  @ParameterizedTest
  @EnumSource(names = {"DISCONTIGUOUS", "WRONG_TERM", "DETACHED"})
  void refusedFrameReleasesNothingAndFollowsAsAShipment(FrameReceipt.Status status)
      throws IOException {
    TenantSpool queue = registerTenants(1).get(0);
    Segment segment = sealSegment(queue, 100);
    shipper.runOnce();

    transport.answerFrames(0, status);
    shipper.runOnce();

    assertThat(transport.shipments)
        .containsExactly(
            new Shipment(queue.getState().tenant(), 0, segment.parts(), List.of(segment)));
    confirmLastShipment();
    sealSegment(queue, 100);
    shipper.runOnce();
    assertThat(transport.frameRequests).hasSize(2);
  }

  @Test
  void frameThatWasSpooledInAShortOutageIsStillAFrame() throws IOException {
    TenantSpool queue = registerTenants(1).get(0);
    Segment segment = sealSegment(queue, 100);
    shipper.runOnce();
    transport.up = false;
    transport.frameReceipts.get(0).completeExceptionally(new LinkDownException("lost the server"));
    spool.flushSegments("t0");
    assertThat(queue.isFrameDue(time.addAndGet(5000))).isFalse();

    transport.up = true;
    shipper.runOnce();
    transport.answerFrames(1, FrameReceipt.Status.DURABLE);

    assertThat(getOnlyFrame(1).getContent()).isEqualTo(getOnlyFrame(0).getContent());
    assertThat(queue.refresh().releasedTo()).isEqualTo(segment.to());
    assertThat(transport.shipments).isEmpty();
  }

  @Test
  void invalidationIsAShipment() throws IOException {
    sealSegment(registerTenants(1).get(0), 100, new Operation.InvalidateTable("t", "test"));

    shipper.runOnce();

    assertThat(transport.frameRequests).isEmpty();
    assertThat(transport.shipments).hasSize(1);
  }

  @Test
  void largeRangeIsAShipmentHoweverWellItCompresses() throws IOException {
    TenantSpool queue = registerTenants(1).get(0);
    byte[] content = new byte[100];
    ObjectRef part = new ObjectRef("a.run", 100, Checksums.compute(content), 25 << 20);
    queue.storePart(new RunFormat.Encoded(part, content));
    queue.append(new Segment(0, time.get(), List.of(part), List.of(), null));

    shipper.runOnce();

    assertThat(transport.frameRequests).isEmpty();
    assertThat(transport.shipments).hasSize(1);
  }

  @Test
  void liveSegmentsThatExceedOneFrameAreSentAsSeveral() throws IOException {
    TenantSpool queue = registerTenants(1).get(0);
    Segment first = sealSegment(queue, 13 << 20);
    Segment second = sealSegment(queue, 13 << 20);

    shipper.runOnce();
    transport.answerFrames(0, FrameReceipt.Status.DURABLE);
    shipper.runOnce();

    assertThat(List.of(getOnlyFrame(0).getTo(), getOnlyFrame(1).getTo()))
        .containsExactly(first.to(), second.to());
    assertThat(transport.shipments).isEmpty();
  }

  @Test
  void tenantReturnsToFramesAfterThreeSmallRanges() throws IOException {
    TenantSpool queue = registerTenants(1).get(0);
    for (int byteCount : new int[] {25 << 20, 100, 13 << 20, 100, 100, 100}) {
      sealSegment(queue, byteCount);
      shipper.runOnce();
      assertThat(transport.frameRequests).isEmpty();
      confirmLastShipment();
    }

    sealSegment(queue, 13 << 20);
    shipper.runOnce();

    assertThat(transport.frameRequests).hasSize(1);
  }

  /** Stores one segment for each of {@code byteCounts} during an outage, each 3 s long. */
  private void spoolBacklog(TenantSpool queue, int... byteCounts) throws IOException {
    transport.up = false;
    for (int byteCount : byteCounts) {
      time.addAndGet(3000);
      sealSegment(queue, byteCount);
    }
    transport.up = true;
  }

  @Test
  void rangeThatIsSealedDuringAShipmentFollowsItAsAFrame() throws IOException {
    TenantSpool queue = registerTenants(1).get(0);
    sendSegment(queue, new Operation.InvalidateTable("t", "test"));
    Segment next = sendSegment(queue);
    assertThat(transport.shipments).hasSize(1);

    confirmLastShipment();
    shipper.runOnce();

    assertThat(getOnlyFrame(0).getTo()).isEqualTo(next.to());
  }

  @Test
  void onlyOneFrameOfRangesWaitsForAShipment() throws IOException {
    TenantSpool queue = registerTenants(1).get(0);
    sendSegment(queue, new Operation.InvalidateTable("t", "test"));
    Segment first = sealSegment(queue, 13 << 20);
    sealSegment(queue, 13 << 20);

    shipper.runOnce();

    assertThat(transport.shipments).hasSize(2);
    assertThat(transport.shipments.get(1).uploads()).isEqualTo(first.parts());
  }

  @Test
  void passesAreSealedInMemoryWhileTheEndOfABacklogIsInFlight() throws IOException {
    TenantSpool queue = registerTenants(1).get(0);
    spoolBacklog(queue, 100);
    assertThat(queue.isFrameDue(time.get() + 750)).isFalse();
    shipper.runOnce();
    assertThat(queue.isFrameDue(time.get() + 750)).isTrue();

    Segment next = sendSegment(queue);
    assertThat(storedSpool.open("t0").refresh().sealedTo()).isEqualTo(next.from());
    transport.answerFrames(0, FrameReceipt.Status.DURABLE);
    shipper.runOnce();
    transport.answerFrames(1, FrameReceipt.Status.DURABLE);

    assertThat(queue.getState().releasedTo()).isEqualTo(next.to());
    assertThat(storedSpool.open("t0").refresh().queue()).isEmpty();
  }

  @Test
  void rangeInMemoryIsStoredBehindABacklogThatIsNotConfirmed() throws IOException {
    TenantSpool queue = registerTenants(1).get(0);
    spoolBacklog(queue, 100);
    shipper.runOnce();
    Segment next = sendSegment(queue);
    time.addAndGet(5001);
    assertThat(spool.listOverdueTenants()).containsExactly("t0");

    spool.flushSegments("t0");

    assertThat(storedSpool.open("t0").refresh().queue())
        .map(queued -> queued.segment().to())
        .containsExactly(next.from(), next.to());
  }

  @Test
  void longRangesOfABacklogCountAsSmallByTheirRate() throws IOException {
    TenantSpool queue = registerTenants(1).get(0);
    for (int byteCount : new int[] {25 << 20, 16 << 20, 16 << 20, 16 << 20}) {
      spoolBacklog(queue, byteCount);
      shipper.runOnce();
      confirmLastShipment();
    }

    sendSegment(queue);

    assertThat(transport.frameRequests).hasSize(1);
  }

  @Test
  void thinLinkLengthensFramesUntilTheirOverheadFitsItsShare() throws IOException {
    List<TenantSpool> queues = registerTenants(30);
    for (TenantSpool queue : queues) {
      sealSegment(queue, 100);
    }
    shipper.runOnce();
    transport.answerFrames(0, FrameReceipt.Status.DURABLE);
    shipper.updateTenants();
    assertThat(queues.get(0).isFrameDue(time.get() + 750)).isTrue();

    settings = createSettings("4Mbps");
    shipper.updateTenants();

    assertThat(shipper.getFrameInterval()).isEqualTo(Duration.ofSeconds(4));
    assertThat(queues.get(0).isFrameDue(time.get() + 3000)).isFalse();
    assertThat(queues.get(0).isFrameDue(time.get() + 3750)).isTrue();
  }

  @Test
  void idleRangeFollowsAConfirmedFrameBeforeItsWatermarkIsStored() throws IOException {
    TenantSpool queue = registerTenants(1).get(0);
    Segment idle = Segment.ofIdle(sealSegment(queue, 100).to(), time.addAndGet(750));
    shipper.runOnce();
    queue.reportIdle(idle);
    shipper.runOnce();
    assertThat(transport.idleRequests).isEmpty();

    transport.answerFrames(0, FrameReceipt.Status.DURABLE);
    shipper.runOnce();

    assertThat(transport.idleRequests).containsExactly(Map.of(queue.getState().tenant(), idle));
  }

  @Test
  void idleRangeIsSentWhenItGrowsAndRepeatedOnlyByTheHeartbeat() throws IOException {
    TenantSpool queue = registerTenants(1).get(0);
    queue.reportIdle(Segment.ofIdle(0, time.get()));
    shipper.runOnce();
    time.addAndGet(750);
    shipper.runOnce();
    assertThat(transport.idleRequests).hasSize(1);

    queue.reportIdle(Segment.ofIdle(0, time.get()));
    shipper.runOnce();
    shipper.sendHeartbeat();

    assertThat(transport.idleRequests).hasSize(3);
  }
}
