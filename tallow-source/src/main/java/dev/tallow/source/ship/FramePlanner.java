package dev.tallow.source.ship;

import dev.tallow.common.format.LogFrame;
import dev.tallow.common.link.Shipment;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Segment;
import dev.tallow.source.spool.BufferedSpool;
import dev.tallow.source.spool.SpoolState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether one namespace's whole queue crosses the link as a frame. A shipment makes the
 * server fold the tenant's frames first, so a tenant must not alternate between the two. Not
 * thread-safe.
 */
final class FramePlanner {
  /** Leaves room for a frame's operations. */
  private static final long MAX_PART_BYTES = LogFrame.MAX_BYTES - (256 << 10);

  /** After a range that was too large, this many must be under half of the limit. */
  private static final int SMALL_RANGE_COUNT = 3;

  /** A longer range, as in a backlog, counts against that half with its bytes in this time. */
  private static final long LIVE_RANGE_MILLIS = 1500;

  private static final long MAX_OMITTED_AGE_MILLIS = 6000;

  /** Folds and the standby take a frame's raw size to be a small multiple of its stored size. */
  private static final int MAX_COMPRESSION_RATIO = 8;

  /** Bounds a frame's raw size, as a multiple of its limit. */
  private static final int MAX_RAW_RATIO = 3;

  private static final int MAX_REFUSAL_SHIFT = 6;

  /** A server holds one frame for its next commit, and one successor. */
  private static final int MAX_IN_FLIGHT_COUNT = 2;

  /** The number of appending shipments that must precede the next frame. */
  private int requiredShipmentCount;

  private int refusalCount;

  private int inFlightCount;

  /** Whether the last frame that ended was durable. */
  private boolean isAccepted;

  /** The newest frame in flight, while another may follow it before its receipt. */
  private @Nullable Shipment openFrame;

  /**
   * Returns all of {@code queue}, if it may be a frame. The recovery point advances only at a
   * frame's end, so several segments are joined only up to {@code maxJoinedBytes}. A queue as short
   * as a live tenant's may be several frames, of which this is the first.
   */
  @Nullable Shipment findFrame(List<SpoolState.Queued> queue, long maxJoinedBytes) {
    if (requiredShipmentCount > 0) {
      return null;
    }
    boolean isLive = queue.size() <= BufferedSpool.MAX_LIVE_SEGMENT_COUNT;
    List<Segment> segments = new ArrayList<>();
    List<ObjectRef> parts = new ArrayList<>();
    long byteCount = 0;
    for (SpoolState.Queued queued : queue) {
      Segment segment = queued.segment();
      Segment first = queue.get(0).segment();
      byteCount += weighSegment(segment);
      if (segment.gap() != null
          || segment.isNet()
          || (segment.clockErrorMillis() == null) != (first.clockErrorMillis() == null)
          || !segment.operations().stream()
              .allMatch(timed -> LogFrame.canHold(timed.operation()))) {
        return null;
      }
      if (byteCount
              <= (segments.isEmpty() ? MAX_PART_BYTES : Math.min(MAX_PART_BYTES, maxJoinedBytes))
          && parts.size() + segment.parts().size() <= LogFrame.MAX_PART_COUNT) {
        segments.add(segment);
        parts.addAll(segment.parts());
      } else if (isLive) {
        break;
      } else {
        return null;
      }
    }
    return segments.isEmpty()
        ? null
        : new Shipment(queue.get(0).tenant(), segments.get(0).from(), parts, segments);
  }

  /** Returns the frame that continues those in flight, if it need not wait for their receipts. */
  @Nullable Shipment findSuccessor(List<SpoolState.Queued> queue, long maxJoinedBytes) {
    Shipment previous = openFrame;
    if (previous == null
        || inFlightCount >= MAX_IN_FLIGHT_COUNT
        || queue.size() > BufferedSpool.MAX_LIVE_SEGMENT_COUNT
        || !queue.stream().allMatch(queued -> queued.tenant().equals(previous.tenant()))) {
      return null;
    }
    long from = previous.segments().get(previous.segments().size() - 1).to();
    return findFrame(
        queue.stream().dropWhile(queued -> queued.segment().from() != from).toList(),
        maxJoinedBytes);
  }

  /**
   * Returns the part of {@code queue} from which to plan shipments. The segments after {@code
   * shippingEnd} wait for those in flight if they are recent and can then be one frame. Otherwise a
   * tenant whose shipments take longer than a pass would always have one in flight, and never send
   * a frame.
   */
  List<SpoolState.Queued> omitNextFrame(
      List<SpoolState.Queued> queue, long shippingEnd, long maxJoinedBytes, long now) {
    List<SpoolState.Queued> started =
        queue.stream().takeWhile(queued -> queued.segment().from() < shippingEnd).toList();
    List<SpoolState.Queued> rest = queue.subList(started.size(), queue.size());
    if (started.isEmpty()
        || rest.isEmpty()
        || now - rest.get(0).segment().to() > MAX_OMITTED_AGE_MILLIS) {
      return queue;
    }
    Shipment frame = findFrame(rest, maxJoinedBytes);
    return frame != null && frame.segments().size() == rest.size() ? started : queue;
  }

  boolean hasFrameInFlight() {
    return inFlightCount > 0;
  }

  /** A master's start can reveal a rollback of the source, so no later log may overtake it. */
  void recordFrameStart(Shipment frame) {
    inFlightCount++;
    openFrame = isAccepted && !frame.hasMasterStart() ? frame : null;
  }

  void recordFrameEnd(boolean isDurable) {
    inFlightCount--;
    isAccepted = isDurable;
    if (!isDurable || inFlightCount == 0) {
      openFrame = null;
    }
  }

  /** Returns the bytes that count against a frame's limit. */
  private static long weighSegment(Segment segment) {
    long storedBytes = segment.getStoredBytes();
    long rawBytes = segment.getRawBytes();
    return rawBytes > MAX_COMPRESSION_RATIO * storedBytes
        ? rawBytes
        : Math.max(storedBytes, rawBytes / MAX_RAW_RATIO);
  }

  /** Encodes a result of {@link #findFrame}; empty if its operations exceed a frame's limits. */
  static Optional<LogFrame> encodeFrame(Shipment shipment, List<byte[]> partContents) {
    List<Segment> segments = shipment.segments();
    Segment joined =
        new Segment(
                shipment.releasedTo(),
                segments.get(segments.size() - 1).to(),
                shipment.uploads(),
                segments.stream().flatMap(segment -> segment.operations().stream()).toList(),
                null)
            .withClockError(
                segments.stream()
                    .map(Segment::clockErrorMillis)
                    .filter(Objects::nonNull)
                    .max(Comparator.naturalOrder())
                    .orElse(null));
    try {
      return Optional.of(LogFrame.encode(0, joined, partContents));
    } catch (IllegalArgumentException e) {
      return Optional.empty();
    }
  }

  void recordAcceptance() {
    refusalCount = 0;
  }

  /** A refused frame crosses the link twice, so each refusal in a row doubles the pause. */
  void recordRefusal() {
    requiredShipmentCount = 1 << Math.min(refusalCount++, MAX_REFUSAL_SHIFT);
  }

  /** Records the start of a shipment that is no frame. */
  void recordShipment(Shipment shipment) {
    if (shipment.segments().isEmpty()) {
      return;
    }
    Segment last = shipment.segments().get(shipment.segments().size() - 1);
    long byteCount = weighSegment(last);
    long liveBytes =
        byteCount * LIVE_RANGE_MILLIS / Math.max(LIVE_RANGE_MILLIS, last.to() - last.from());
    boolean isLarge =
        byteCount > MAX_PART_BYTES || (requiredShipmentCount > 0 && liveBytes > MAX_PART_BYTES / 2);
    requiredShipmentCount = Math.max(requiredShipmentCount - 1, isLarge ? SMALL_RANGE_COUNT : 0);
  }
}
