package dev.tallow.source.ship;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import dev.tallow.common.group.FrameReceipt;
import dev.tallow.common.link.AgentLinkReport;
import dev.tallow.common.link.LinkDownException;
import dev.tallow.common.link.LogTransport;
import dev.tallow.common.link.Priorities;
import dev.tallow.common.link.QueuedLog;
import dev.tallow.common.link.RateMeter;
import dev.tallow.common.link.Shipment;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.common.store.Checksums;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.work.Backoff;
import dev.tallow.common.work.LogStage;
import dev.tallow.source.spool.SpoolState;
import dev.tallow.source.spool.TenantSpool;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ships one namespace's queue, and releases what the remote site confirms. After a failure it backs
 * off and sends one shipment at a time, so a segment that always fails costs other tenants almost
 * nothing. Thread-safe; no storage or link operation runs under its lock.
 */
final class TenantShipper {
  private static final Logger LOG = LoggerFactory.getLogger(TenantShipper.class);

  /** Bounds how long a notified change of another process to the queue goes unnoticed. */
  private static final long REFRESH_MILLIS = 2000;

  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(250), Duration.ofSeconds(8));
  private static final long DROP_REPEAT_MILLIS = 30_000;
  private static final int MAX_SHIPMENT_COUNT = 128;

  /** After this many failures, a range is a shipment, which needs no group log. */
  private static final int MAX_FRAME_FAILURE_COUNT = 3;

  private static final int READ_RANGE_BYTES = 2 << 20;
  private static final Duration WRITE_RATE_DECAY = Duration.ofSeconds(60);

  private final String name;
  private final TenantSpool spool;
  private final LogTransport transport;
  private final FrameBatcher frames;
  private final Priorities priorities;
  private final InstantSource clock;
  private final Executor executor;
  private final Runnable shipmentListener;
  private final ShipmentPlanner planner = new ShipmentPlanner();
  private final FramePlanner framePlanner = new FramePlanner();
  private final RateMeter writeRate = new RateMeter(WRITE_RATE_DECAY);

  private SpoolState state = SpoolState.EMPTY;
  private boolean loaded;
  private boolean refreshing;
  private long refreshTime;
  private final long startTime;
  private long idleTo;
  private long heldBytes;
  private int shipmentCount;
  private long lastWriteTime;
  private int failureCount;
  private long retryTime;
  private long dropRepeatTime;

  /** The start of a segment that could not be read. Only older segments are shipped. */
  private long unreadableFrom;

  /**
   * The queue no longer has a shipment's part, or the server was not ready for a frame. Neither is
   * a reason to send one at a time.
   */
  private static final class RetryException extends IOException {
    private static final long serialVersionUID = 1L;
  }

  /** {@code isSuccessor} is whether a frame starts while an earlier one is in flight. */
  private record Claim(Shipment shipment, boolean isFrame, boolean isSuccessor) {}

  TenantShipper(
      String name,
      TenantSpool spool,
      LogTransport transport,
      FrameBatcher frames,
      Priorities priorities,
      InstantSource clock,
      Executor executor,
      Runnable shipmentListener) {
    this.shipmentListener = shipmentListener;
    this.name = name;
    this.spool = spool;
    this.transport = transport;
    this.frames = frames;
    this.priorities = priorities;
    this.clock = clock;
    this.startTime = clock.millis();
    this.executor = executor;
  }

  String getName() {
    return name;
  }

  /** Takes up the queue's newest known state, and refreshes it in the background when due. */
  void updateState() throws IOException {
    if (claimRefresh()) {
      IoFutures.run(spool::getRecent, executor)
          .whenComplete((ignored, failure) -> recordRefresh(failure));
    }
    synchronized (this) {
      if (loaded) {
        adoptState(spool.getState());
      }
    }
  }

  private synchronized boolean claimRefresh() {
    boolean due = !refreshing && Math.abs(clock.millis() - refreshTime) >= REFRESH_MILLIS;
    refreshing |= due;
    return due;
  }

  private synchronized void recordRefresh(@Nullable Throwable failure) {
    refreshing = false;
    refreshTime = clock.millis();
    loaded |= failure == null;
    if (failure != null) {
      LOG.warn("cannot read the queue of tenant {}: {}", name, IoFutures.unwrap(failure) + "");
    }
  }

  private void adoptState(SpoolState current) {
    if (current == state) {
      return;
    }
    for (SpoolState.Queued queued : current.queue()) {
      if (state != SpoolState.EMPTY && queued.segment().from() >= state.sealedTo()) {
        writeRate.add(queued.segment().getStoredBytes(), clock.millis());
        lastWriteTime = clock.millis();
      }
    }
    state = current;
    planner.retainQueuedParts(state.queue());
    updateBacklog();
  }

  private void updateBacklog() {
    spool.reportShipping(planner.findShippingEnd(state.queue()));
    priorities.setBacklog(
        name,
        QueuedLog.of(
            Lists.transform(state.queue(), SpoolState.Queued::segment),
            planner.getStoredBytes(),
            idleTo));
  }

  synchronized boolean hasWork() {
    return shipmentCount > 0 || !state.queue().isEmpty();
  }

  /** Returns the bytes of the parts that are in memory or about to be read. */
  synchronized long getHeldBytes() {
    return heldBytes;
  }

  synchronized int getShipmentCount() {
    return shipmentCount;
  }

  /**
   * Starts the next shipment. One that uploads nothing starts even if {@code mayUpload} is false.
   *
   * @return false if none was started
   */
  boolean startShipment(boolean mayUpload) {
    Claim claim = claimShipment(mayUpload);
    if (claim == null) {
      return false;
    }
    Shipment shipment = claim.shipment();
    IoFutures.call(() -> readParts(shipment), executor)
        .thenCompose(
            contents ->
                claim.isFrame()
                    ? sendFrame(claim, contents)
                    : transport.sendShipment(shipment, joinParts(contents)))
        .thenCompose(receipt -> release(shipment, receipt))
        .whenComplete(
            (receipt, failure) -> {
              if (failure == null) {
                recordAge(
                    claim.isFrame() ? LogStage.AGE_AT_RECEIPT : LogStage.AGE_AT_SEGMENT_RECEIPT,
                    shipment);
              }
              recordEnd(claim, receipt, failure);
              shipmentListener.run();
            });
    return true;
  }

  private void recordAge(LogStage stage, Shipment shipment) {
    if (!shipment.segments().isEmpty()) {
      stage.recordMillis(
          clock.millis() - shipment.segments().get(shipment.segments().size() - 1).to());
    }
  }

  private CompletableFuture<Shipment.Receipt> sendFrame(Claim claim, List<byte[]> contents) {
    Shipment shipment = claim.shipment();
    recordAge(LogStage.AGE_AT_SEND, shipment);
    return FramePlanner.encodeFrame(shipment, contents)
        .map(frame -> frames.submitFrame(shipment.tenant(), frame))
        .orElseGet(() -> CompletableFuture.completedFuture(FrameReceipt.DETACHED))
        .thenCompose(
            receipt -> IoFutures.call(() -> convertReceipt(claim, receipt), Runnable::run));
  }

  /**
   * A refusal confirms nothing. The range follows as a shipment, which the catalog examines. A
   * successor may only have lacked its predecessor, so it is sent again.
   */
  private synchronized Shipment.Receipt convertReceipt(Claim claim, FrameReceipt receipt)
      throws RetryException {
    if (receipt.status() == FrameReceipt.Status.DURABLE) {
      framePlanner.recordAcceptance();
      return new Shipment.Receipt(receipt.logEnd(), false);
    }
    if (receipt.status() == FrameReceipt.Status.BUSY || claim.isSuccessor()) {
      throw new RetryException();
    }
    framePlanner.recordRefusal();
    return new Shipment.Receipt(0, true);
  }

  private synchronized @Nullable Claim claimShipment(boolean mayUpload) {
    if (state.isPaused()
        || clock.millis() < retryTime
        || shipmentCount >= (failureCount > 0 ? 1 : MAX_SHIPMENT_COUNT)) {
      return null;
    }
    List<SpoolState.Queued> queue = state.queue();
    if (state.releasedTo() < unreadableFrom) {
      queue = queue.stream().takeWhile(queued -> queued.segment().from() < unreadableFrom).toList();
    }
    boolean isSuccessor = framePlanner.hasFrameInFlight();
    Shipment frame = findFrame(queue);
    long shippingEnd = planner.findShippingEnd(queue);
    queue =
        framePlanner.omitNextFrame(queue, shippingEnd, priorities.getLinkRate(), clock.millis());
    Shipment shipment = frame != null || isSuccessor ? frame : planner.findNext(queue);
    if (shipment == null || !(mayUpload || shipment.uploads().isEmpty())) {
      return null;
    }
    if (frame != null) {
      framePlanner.recordFrameStart(frame);
    } else {
      framePlanner.recordShipment(shipment);
    }
    planner.recordStart(shipment);
    spool.reportShipping(planner.findShippingEnd(state.queue()));
    shipmentCount++;
    heldBytes += shipment.getUploadBytes();
    return new Claim(shipment, frame != null, isSuccessor);
  }

  private @Nullable Shipment findFrame(List<SpoolState.Queued> queue) {
    if (framePlanner.hasFrameInFlight()) {
      return framePlanner.findSuccessor(queue, priorities.getLinkRate());
    }
    return shipmentCount == 0
            && failureCount < MAX_FRAME_FAILURE_COUNT
            && planner.getStoredBytes() == 0
        ? framePlanner.findFrame(queue, priorities.getLinkRate())
        : null;
  }

  private List<byte[]> readParts(Shipment shipment) throws IOException {
    List<byte[]> contents = new ArrayList<>();
    for (ObjectRef part : shipment.uploads()) {
      try {
        contents.add(readPart(part));
      } catch (FileNotFoundException | CorruptObjectException e) {
        throw handleUnreadablePart(part, e) ? e : new RetryException();
      }
    }
    return contents;
  }

  private static byte[] joinParts(List<byte[]> contents) {
    return contents.size() == 1 ? contents.get(0) : Bytes.concat(contents.toArray(byte[][]::new));
  }

  /** Reads ranges in parallel, since the part occupies the send buffer while it is read. */
  private byte[] readPart(ObjectRef part) throws IOException {
    byte[] content = new byte[Math.toIntExact(part.size())];
    List<Callable<Integer>> reads = new ArrayList<>();
    for (int offset = 0; offset < content.length; offset += READ_RANGE_BYTES) {
      int start = offset;
      reads.add(
          () -> {
            byte[] range =
                spool.readPart(part, start, Math.min(READ_RANGE_BYTES, content.length - start));
            System.arraycopy(range, 0, content, start, range.length);
            return range.length;
          });
    }
    int readBytes = IoFutures.callAll(reads, executor).stream().reduce(0, Integer::sum);
    if (readBytes != part.size() || Checksums.compute(content) != part.checksum()) {
      throw new CorruptObjectException(part.name(), "it does not match its size and checksum");
    }
    return content;
  }

  /**
   * A part that the refreshed queue lacks was merged or released. Otherwise it is lost, and becomes
   * a gap once the intact segments before it are shipped.
   *
   * @return whether the part is lost
   */
  private boolean handleUnreadablePart(ObjectRef part, IOException cause) throws IOException {
    SpoolState current = spool.refresh();
    for (SpoolState.Queued queued : current.queue()) {
      if (!queued.segment().parts().contains(part)) {
        continue;
      }
      if (queued.segment().from() == current.releasedTo()) {
        String message = "part %s in the spool is missing or corrupt: %s";
        spool.evict(
            new Gap(Gap.Cause.CORRUPTION, message.formatted(part.name(), cause.getMessage())));
      } else {
        synchronized (this) {
          unreadableFrom = queued.segment().from();
        }
      }
      return true;
    }
    return false;
  }

  private CompletableFuture<Shipment.Receipt> release(Shipment shipment, Shipment.Receipt receipt) {
    if (shipment.segments().isEmpty()) {
      return CompletableFuture.completedFuture(receipt);
    }
    return IoFutures.call(
        () -> {
          if (receipt.logEnd() >= shipment.segments().get(0).to()) {
            spool.release(shipment.tenant(), findReleaseTime(shipment, receipt));
            if (receipt.dropped()
                && shipment.hasMasterStart()
                && shipment.tenant().equals(spool.getState().tenant())) {
              // A rollback of the source undid the drop. An idle namespace ships nothing further.
              spool.endTenant(shipment.tenant());
            }
          } else if (receipt.dropped() && !receipt.partsMissing()) {
            // The refused log belongs to a later namespace of this name, which needs its own id.
            spool.endTenant(shipment.tenant());
          } else if (!receipt.partsMissing()) {
            throw new IOException(
                "the remote site did not accept the log after %d; its log ends at %d"
                    .formatted(shipment.releasedTo(), receipt.logEnd()));
          }
          SpoolState released = spool.getState();
          synchronized (this) {
            adoptState(released);
          }
          return receipt;
        },
        executor);
  }

  /**
   * The remote log may extend beyond {@code shipment}. A master's start in that range stays queued
   * until a server has examined it, because it reveals a rollback of the source.
   */
  private long findReleaseTime(Shipment shipment, Shipment.Receipt receipt) throws IOException {
    List<TimedOperation> examinedStarts =
        receipt.partsMissing()
            ? List.of()
            : shipment.segments().stream()
                .flatMap(segment -> segment.listMasterStarts().stream())
                .toList();
    SpoolState current = spool.getState();
    return current.queue().stream()
        .map(SpoolState.Queued::segment)
        .filter(segment -> !examinedStarts.containsAll(segment.listMasterStarts()))
        .mapToLong(Segment::from)
        .reduce(Math.min(receipt.logEnd(), current.sealedTo()), Math::min);
  }

  private synchronized void recordEnd(
      Claim claim, Shipment.@Nullable Receipt receipt, @Nullable Throwable failure) {
    Shipment shipment = claim.shipment();
    shipmentCount--;
    if (claim.isFrame()) {
      framePlanner.recordFrameEnd(receipt != null && !receipt.partsMissing());
    }
    heldBytes -= shipment.getUploadBytes();
    planner.recordEnd(shipment, receipt);
    if (!shipment.segments().isEmpty()) {
      planner.retainQueuedParts(state.queue());
    }
    updateBacklog();
    long now = clock.millis();
    if (failure == null) {
      // Uploads that succeed say nothing about an append that keeps failing.
      failureCount =
          receipt == null || receipt.partsMissing() || shipment.segments().isEmpty()
              ? failureCount
              : 0;
    } else if (IoFutures.unwrap(failure) instanceof LinkDownException
        || IoFutures.unwrap(failure) instanceof RetryException) {
      retryTime = Math.max(retryTime, now + BACKOFF.firstDelay().toMillis());
    } else if (now >= retryTime) {
      long delayMillis = BACKOFF.getDelay(++failureCount).toMillis();
      retryTime = now + delayMillis;
      LOG.warn(
          "shipping the log of tenant {} failed and is retried in {} ms: {}",
          name,
          delayMillis,
          IoFutures.unwrap(failure).toString());
    }
  }

  /**
   * Returns the namespace's confirmed drop, at most once per {@link #DROP_REPEAT_MILLIS}. Nothing
   * else tells an older copy of the repository about it.
   */
  synchronized Optional<Shipment> claimConfirmedDrop() {
    if (state.tenant() != null
        || state.lastIncarnation() == 0
        || !state.queue().isEmpty()
        || Math.abs(clock.millis() - dropRepeatTime) < DROP_REPEAT_MILLIS) {
      return Optional.empty();
    }
    dropRepeatTime = clock.millis();
    return Optional.of(
        Shipment.ofConfirmedDrop(new TenantId(name, state.lastIncarnation()), state.sealedTo()));
  }

  synchronized long getDropRepeatTime() {
    return dropRepeatTime;
  }

  /** Whether the tenant has sealed a change within {@code millis}. */
  synchronized boolean hasWrittenWithin(long millis) {
    return clock.millis() - lastWriteTime < millis;
  }

  /**
   * Adds the idle range, if everything before it is confirmed.
   *
   * @param repeats whether to add a range that an earlier call has added
   */
  synchronized void collectIdleRange(Map<TenantId, Segment> ranges, boolean repeats)
      throws IOException {
    TenantId tenant = state.tenant();
    if (tenant != null && state.queue().isEmpty() && state.mode() == SpoolState.Mode.ACTIVE) {
      spool
          .findIdleRange()
          .filter(idle -> idle.from() == state.releasedTo() && (repeats || idle.to() != idleTo))
          .ifPresent(
              idle -> {
                idleTo = idle.to();
                ranges.put(tenant, idle);
              });
    }
  }

  /** Returns the queue's size and growth; empty for a paused tenant, which awaits no link time. */
  synchronized Optional<AgentLinkReport.TenantLoad> findLoad() {
    if (state.isPaused()) {
      return Optional.empty();
    }
    return Optional.of(
        priorities.describeLoad(name, writeRate.getBytesPerSecond(clock.millis(), startTime)));
  }
}
