package dev.tallow.source.spool;

import com.google.common.base.Functions;
import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.collect.Ordering;
import dev.tallow.common.config.CaptureSettings;
import dev.tallow.common.config.LinkSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.store.SharedRefresh;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The spool as an agent's sequencer and shipper see it: a segment of a caught-up tenant is shipped
 * from memory, and written to the spool only if the remote site is slow to confirm it. Its capture
 * batches stay until then, so a crash only repeats the seal. Thread-safe.
 */
public final class BufferedSpool implements Spool {
  /** Beyond this many unconfirmed segments, a slow link or server lengthens a tenant's frames. */
  public static final int MAX_LIVE_SEGMENT_COUNT = 3;

  private static final long MAX_BUFFERED_BYTES = 128 << 20;
  private static final Duration MAX_BUFFER_TIME = Duration.ofSeconds(5);

  private final CappedSpool spool;
  private final Supplier<Settings> settings;
  private final InstantSource clock;
  private final Map<String, BufferedQueue> queues = new ConcurrentSkipListMap<>();
  private final SharedRefresh sharedWrite = new SharedRefresh();
  private final AtomicLong bufferedBytes = new AtomicLong();
  private volatile BooleanSupplier linkUp = () -> false;
  private volatile Supplier<Duration> frameInterval = () -> Duration.ZERO;
  private volatile Consumer<String> logListener = tenant -> {};
  private volatile Consumer<String> releaseListener = tenant -> {};

  public BufferedSpool(CappedSpool spool, Supplier<Settings> settings, InstantSource clock) {
    this.spool = spool;
    this.settings = settings;
    this.clock = clock;
  }

  /**
   * Buffers segments while {@code linkUp} holds, one per tenant and {@code frameInterval}. Passes
   * the tenant to {@code logListener} after each seal and each idle range.
   */
  public void connectShipper(
      BooleanSupplier linkUp, Supplier<Duration> frameInterval, Consumer<String> logListener) {
    this.linkUp = linkUp;
    this.frameInterval = frameInterval;
    this.logListener = logListener;
  }

  /** Passes {@code listener} each tenant whose log was confirmed, so that a frame may be due. */
  public void setReleaseListener(Consumer<String> listener) {
    releaseListener = listener;
  }

  @Override
  public List<String> listTenants() throws IOException {
    return spool.listTenants();
  }

  @Override
  public TenantSpool open(String tenant) {
    return openQueue(tenant);
  }

  private BufferedQueue openQueue(String tenant) {
    return queues.computeIfAbsent(
        tenant, name -> new BufferedQueue(this, name, spool.open(name), clock));
  }

  /** Lists the tenants to pass to {@link #flushSegments}. */
  public List<String> listOverdueTenants() {
    long deadline =
        linkUp.getAsBoolean() ? clock.millis() - getBufferTime().toMillis() : Long.MAX_VALUE;
    return queues.entrySet().stream()
        .filter(entry -> entry.getValue().hasSegmentSealedBefore(deadline))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Writes the tenant's buffered segments to its queue. */
  public void flushSegments(String tenant) throws IOException {
    openQueue(tenant).flushSegments();
  }

  /**
   * Makes the progress of all tenants durable in one object, which frees their capture batches.
   * Concurrent callers share a write, because every tenant that falls back to its queue calls this.
   */
  public void recordWatermarks() throws IOException {
    sharedWrite.runOrJoin(this::writeWatermarks);
  }

  private void writeWatermarks() throws IOException {
    Map<String, Watermark> advanced = new TreeMap<>();
    for (Map.Entry<String, BufferedQueue> entry : queues.entrySet()) {
      Watermark current = entry.getValue().findWatermark();
      Watermark durable = spool.getWatermarks().findCached(entry.getKey());
      if (current != null && (durable == null || !durable.mergeWith(current).equals(durable))) {
        advanced.put(entry.getKey(), current);
      }
    }
    if (!advanced.isEmpty()) {
      spool.getWatermarks().recordFacts(advanced);
    }
  }

  /** Returns the raw bytes per second that this process has recently sealed, by tenant. */
  public Map<String, Long> measureSealRates() {
    return new TreeMap<>(Maps.transformValues(queues, BufferedQueue::measureSealRate));
  }

  /** The busiest tenant comes first, because its seal takes longest. */
  public List<String> sortBySealRate(List<String> tenants) {
    Map<String, Long> rates = Maps.toMap(tenants, tenant -> openQueue(tenant).measureSealRate());
    return Ordering.natural().onResultOf(Functions.forMap(rates)).reverse().sortedCopy(tenants);
  }

  private Duration getBufferTime() {
    return Comparators.min(MAX_BUFFER_TIME, settings.get().get(CaptureSettings.SEAL_INTERVAL));
  }

  /** Returns what the link can send in half the buffer time. */
  private long getLimitBytes() {
    return Math.min(
        MAX_BUFFERED_BYTES,
        settings.get().get(LinkSettings.BANDWIDTH).getRate(clock.millis())
            * getBufferTime().toMillis()
            / 2000);
  }

  /** A frame that finds no memory would cost the spool files of its own. */
  boolean acceptsFrames() {
    return linkUp.getAsBoolean() && bufferedBytes.get() < getLimitBytes() / 2;
  }

  /** Frames end with passes, so their interval is rounded to the nearest number of those. */
  long getMinFrameMillis() {
    return Math.max(
        CaptureSettings.computePassSpreadMillis(settings.get()),
        frameInterval
            .get()
            .minus(settings.get().get(CaptureSettings.INTERVAL).dividedBy(2))
            .toMillis());
  }

  boolean tryReserveBytes(long byteCount) {
    if (bufferedBytes.addAndGet(byteCount) <= getLimitBytes() && linkUp.getAsBoolean()) {
      return true;
    }
    releaseBytes(byteCount);
    return false;
  }

  void releaseBytes(long byteCount) {
    bufferedBytes.addAndGet(-byteCount);
  }

  void reportRelease(String tenant) {
    releaseListener.accept(tenant);
  }

  void wakeShipper(String tenant) {
    logListener.accept(tenant);
  }
}
