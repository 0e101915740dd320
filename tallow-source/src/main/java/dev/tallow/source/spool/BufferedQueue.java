package dev.tallow.source.spool;

import dev.tallow.common.link.RateMeter;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.RunFormat;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A tenant's queue, followed by the segments that this process holds in memory. Those are dropped
 * whenever the queue no longer leads up to them. No storage operation runs under this object's
 * monitor, once the queue has been read.
 *
 * <pre>
 * sealed   -> buffered   the tenant is caught up, the link is up, and the segment fits in memory
 * sealed   -> queued     otherwise, and for a gap or the drop of the namespace
 * buffered -> confirmed  the remote site has it; the next {@link Watermark} records that
 * buffered -> queued     it is overdue, or a later segment must be queued
 * buffered -> dropped    another process has changed the queue; its range is sealed again
 * </pre>
 */
final class BufferedQueue implements TenantSpool {
  private final BufferedSpool spool;
  private final String name;
  private final TenantQueue queue;
  private final InstantSource clock;

  /** Orders the writes to {@link #queue}; taken before this object's monitor. */
  private final Object writeLock = new Object();

  private final Map<String, RunFormat.Encoded> parts = new ConcurrentHashMap<>();
  private final Deque<Buffered> segments = new ArrayDeque<>();
  private final RateMeter sealRate = new RateMeter(Duration.ofMinutes(1));
  private @Nullable Watermark watermark;

  /** The queue's state from which {@link #state} was derived; null after a change in memory. */
  private @Nullable SpoolState queueState;

  private SpoolState state = SpoolState.EMPTY;

  private record Buffered(TenantId tenant, Segment segment, long sealTime) {}

  BufferedQueue(BufferedSpool spool, String name, TenantQueue queue, InstantSource clock) {
    this.name = name;
    this.spool = spool;
    this.queue = queue;
    this.clock = clock;
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public SpoolState getState() throws IOException {
    queue.getState();
    synchronized (this) {
      SpoolState current = queue.getState();
      if (current != queueState) {
        state = appendBuffered(watermark == null ? current : watermark.advanceState(current));
        queueState = current;
      }
      return state;
    }
  }

  private SpoolState appendBuffered(SpoolState base) {
    SpoolState extended = base;
    for (Iterator<Buffered> iterator = segments.iterator(); iterator.hasNext(); ) {
      Buffered buffered = iterator.next();
      if (buffered.tenant().equals(extended.tenant())
          && !extended.isDiscarding()
          && buffered.segment().from() == extended.sealedTo()) {
        extended =
            SpoolMachine.INSTANCE.apply(extended, new SpoolChange.Append(buffered.segment()));
      } else {
        iterator.remove();
        dropParts(buffered.segment().parts());
      }
    }
    return extended;
  }

  /** Returns those of {@code references} that were not in memory. */
  private List<ObjectRef> dropParts(List<ObjectRef> references) {
    List<ObjectRef> stored = new ArrayList<>();
    for (ObjectRef part : references) {
      if (parts.remove(part.name()) == null) {
        stored.add(part);
      } else {
        spool.releaseBytes(part.size());
      }
    }
    return stored;
  }

  @Override
  public SpoolState refresh() throws IOException {
    queue.refresh();
    return getState();
  }

  @Override
  public SpoolState getRecent() throws IOException {
    queue.getRecent();
    return getState();
  }

  @Override
  public long getSealedTime() throws IOException {
    return queue.getSealedTime();
  }

  @Override
  public SpoolState register(OptionalLong recordedIncarnation) throws IOException {
    queue.register(recordedIncarnation);
    return getState();
  }

  @Override
  public SpoolState registerAgain(TenantId tenant) throws IOException {
    queue.registerAgain(tenant);
    return getState();
  }

  @Override
  public void registerWithGap(long incarnation, Gap gap, long time, boolean namespaceDropped)
      throws IOException {
    queue.registerWithGap(incarnation, gap, time, namespaceDropped);
  }

  /**
   * The end of a backlog counts once all of it is on its way. A busy tenant stores its next segment
   * every few seconds, so its queue may otherwise never be empty.
   */
  private boolean isCaughtUp() throws IOException {
    SpoolState stored = queue.getRecent();
    return stored.queue().size() < BufferedSpool.MAX_LIVE_SEGMENT_COUNT
        && stored.queue().stream().allMatch(queued -> queue.isShipping(queued.segment()))
        && stored.mode() == SpoolState.Mode.ACTIVE
        && !stored.isDiscarding();
  }

  /** Ranges are sealed while a frame is in flight, so that the next can leave at its receipt. */
  @Override
  public boolean isFrameDue(long time) throws IOException {
    if (!spool.acceptsFrames() || !isCaughtUp()) {
      return false;
    }
    synchronized (this) {
      SpoolState current = getState();
      return current.queue().size() < BufferedSpool.MAX_LIVE_SEGMENT_COUNT
          && time - current.sealedTo() >= spool.getMinFrameMillis();
    }
  }

  @Override
  public boolean storePart(RunFormat.Encoded part) throws IOException {
    if (isCaughtUp() && spool.tryReserveBytes(part.object().size())) {
      parts.put(part.object().name(), part);
      return true;
    }
    return queue.storePart(part);
  }

  @Override
  public PartReservations getReservations() {
    return queue.getReservations();
  }

  @Override
  public void deleteParts(List<ObjectRef> references) throws IOException {
    List<ObjectRef> stored = dropParts(references);
    if (!stored.isEmpty()) {
      queue.deleteParts(stored);
    }
  }

  @Override
  public boolean append(Segment segment) throws IOException {
    synchronized (this) {
      sealRate.add(segment.getRawBytes(), clock.millis());
    }
    boolean buffered = false;
    try {
      synchronized (writeLock) {
        buffered =
            segment.gap() == null
                && !segment.dropsNamespace()
                && isCaughtUp()
                && tryBuffer(segment);
        if (buffered) {
          return true;
        }
        flushSegments();
        return writeSegment(segment);
      }
    } finally {
      if (!buffered) {
        dropParts(segment.parts());
      }
      spool.wakeShipper(name);
    }
  }

  private synchronized boolean tryBuffer(Segment segment) throws IOException {
    SpoolState current = getState();
    if (current.tenant() == null
        || current.sealedTo() != segment.from()
        || !segment.parts().stream().allMatch(part -> parts.containsKey(part.name()))) {
      return false;
    }
    segments.add(new Buffered(current.tenant(), segment, clock.millis()));
    queueState = null;
    return true;
  }

  synchronized long measureSealRate() {
    return sealRate.getBytesPerSecond(clock.millis());
  }

  synchronized boolean hasSegmentSealedBefore(long time) {
    return !segments.isEmpty() && segments.element().sealTime() < time;
  }

  /** Brings the queue up to {@link #getState}. */
  void flushSegments() throws IOException {
    synchronized (writeLock) {
      while (true) {
        Buffered oldest;
        long confirmedTo;
        synchronized (this) {
          confirmedTo = getState().releasedTo();
          oldest = segments.peek();
        }
        if (queue.getState().sealedTo() < confirmedTo) {
          spool.recordWatermarks();
          commitUnrecordedWatermark();
        }
        if (oldest == null) {
          return;
        }
        try {
          writeSegment(oldest.segment());
        } finally {
          // After a failure the range is sealed again, because a part's name is never reused.
          synchronized (this) {
            segments.remove(oldest);
            dropParts(oldest.segment().parts());
            queueState = null;
          }
        }
      }
    }
  }

  /**
   * Only a namespace's last id has a recorded watermark. An older copy of the spool can bring back
   * an earlier id, whose queue would refuse every segment after {@link #watermark}.
   */
  private void commitUnrecordedWatermark() throws IOException {
    Watermark current = findWatermark();
    if (current != null && !current.listChanges(queue.getState()).isEmpty()) {
      queue.commit(current::listChanges);
    }
  }

  /**
   * The queue refuses a segment with a part that was dropped, since it has not stored that part.
   */
  private boolean writeSegment(Segment segment) throws IOException {
    TenantId tenant = queue.getState().tenant();
    for (ObjectRef reference : segment.parts()) {
      RunFormat.Encoded part = parts.get(reference.name());
      if (part != null && !queue.storePart(part)) {
        queue.deleteParts(segment.parts());
        return false;
      }
    }
    boolean appended = queue.append(segment);
    if (appended && tenant != null) {
      advanceWatermark(new Watermark(tenant, 0, segment.to()));
    }
    return appended;
  }

  private synchronized void advanceWatermark(Watermark advanced) {
    watermark = watermark == null ? advanced : watermark.mergeWith(advanced);
    queueState = null;
  }

  synchronized @Nullable Watermark findWatermark() {
    return watermark;
  }

  @Override
  public byte[] readPart(ObjectRef reference, int offset, int maxLength) throws IOException {
    RunFormat.Encoded part = parts.get(reference.name());
    return part == null
        ? queue.readPart(reference, offset, maxLength)
        : ObjectStore.slice(part.content(), offset, maxLength);
  }

  @Override
  public void reportShipping(long time) {
    queue.reportShipping(time);
  }

  @Override
  public void release(TenantId tenant, long time) throws IOException {
    if (!queue.getState().queue().isEmpty()) {
      queue.release(tenant, time);
    }
    synchronized (this) {
      while (!segments.isEmpty()
          && segments.element().tenant().equals(tenant)
          && segments.element().segment().to() <= time) {
        Segment confirmed = segments.remove().segment();
        dropParts(confirmed.parts());
        advanceWatermark(new Watermark(tenant, confirmed.to(), confirmed.to()));
      }
    }
    spool.reportRelease(name);
  }

  @Override
  public void discard(long time, boolean namespaceDropped) throws IOException {
    flushSegments();
    queue.discard(time, namespaceDropped);
    SpoolState stored = queue.getState();
    if (stored.tenant() != null) {
      advanceWatermark(new Watermark(stored.tenant(), 0, stored.sealedTo()));
    }
  }

  @Override
  public void reportIdle(Segment idle) {
    queue.reportIdle(idle);
    spool.wakeShipper(name);
  }

  @Override
  public Optional<Segment> findIdleRange() throws IOException {
    return queue.findIdleRange(getState());
  }

  @Override
  public void evict(Gap gap) throws IOException {
    flushSegments();
    queue.evict(gap);
  }

  @Override
  public void endTenant(TenantId tenant) throws IOException {
    flushSegments();
    queue.endTenant(tenant);
  }

  @Override
  public SpoolState admitBaseline() throws IOException {
    queue.admitBaseline();
    return getState();
  }

  @Override
  public void setMode(SpoolState.Mode mode) throws IOException {
    queue.setMode(mode);
  }

  @Override
  public void recordAnsweredGenerations(Map<String, Integer> generations) throws IOException {
    queue.recordAnsweredGenerations(generations);
  }
}
