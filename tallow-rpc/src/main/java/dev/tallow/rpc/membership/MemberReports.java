package dev.tallow.rpc.membership;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Maps;
import com.google.common.io.BaseEncoding;
import dev.tallow.common.format.CborDocumentFormat;
import dev.tallow.common.store.DocumentFormat;
import dev.tallow.common.work.MemberReport;
import dev.tallow.common.work.SlowdownDetector;
import dev.tallow.common.work.SpeedMeter;
import java.io.IOException;
import java.util.Collections;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link MemberReport}s in the members' heartbeats. The thread that writes a heartbeat also
 * builds its report, so a member is either silent or reports its current state. Thread-safe.
 */
final class MemberReports {
  private static final Logger LOG = LoggerFactory.getLogger(MemberReports.class);
  private static final DocumentFormat DOCUMENTS = new CborDocumentFormat();
  private static final int ROUND_TRIP_COUNT = 6;

  /** Notifications cause more heartbeats, whose periods would be too short to contain a pass. */
  private static final long MIN_REPORT_MILLIS = MemberHeartbeats.INTERVAL.toMillis() * 4 / 5;

  private final Supplier<Map<String, MemberReport>> peers;
  private final Runnable listener;
  private final SlowdownDetector detector;
  private final Queue<Long> roundTripsMillis = EvictingQueue.create(ROUND_TRIP_COUNT);
  private final Map<String, MemberReport> reportsByPath = new ConcurrentHashMap<>();
  private volatile @Nullable Supplier<SpeedMeter.Measurement> meter;
  private String ownText = "";
  private long reportMillis;

  /**
   * @param peers returns the reports of the other members that own work, by name
   * @param listener runs after a report has changed
   */
  MemberReports(
      SlowdownDetector detector, Supplier<Map<String, MemberReport>> peers, Runnable listener) {
    this.detector = detector;
    this.listener = listener;
    this.peers = peers;
  }

  void setMeter(Supplier<SpeedMeter.Measurement> meter) {
    this.meter = meter;
  }

  /**
   * Returns this member's report as one word; empty without a meter. For the heartbeats' thread.
   */
  String formatOwnReport() {
    Supplier<SpeedMeter.Measurement> current = meter;
    long nowMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    if (current != null && (ownText.isEmpty() || nowMillis - reportMillis >= MIN_REPORT_MILLIS)) {
      reportMillis = nowMillis;
      // The least round trip omits single delays, such as ZooKeeper's slow syncs.
      long roundTripMillis =
          roundTripsMillis.size() < ROUND_TRIP_COUNT ? 0 : Collections.min(roundTripsMillis);
      MemberReport report =
          detector.updateReport(
              current.get(), roundTripMillis, peers.get(), nowMillis, System.currentTimeMillis());
      LOG.debug("{}", report);
      ownText = BaseEncoding.base64().encode(DOCUMENTS.encode(report));
    }
    return ownText;
  }

  /** For the heartbeats' thread. */
  void recordRoundTrip(long millis) {
    roundTripsMillis.add(millis);
  }

  /** Keeps the previous report if {@code text} is empty, as in the first node of a new session. */
  void recordReport(String path, String text) {
    if (text.isEmpty()) {
      return;
    }
    try {
      MemberReport report =
          DOCUMENTS.decode(path, BaseEncoding.base64().decode(text), MemberReport.class);
      if (!report.equals(reportsByPath.put(path, report))) {
        listener.run();
      }
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("the report in {} is unreadable: {}", path, e.toString());
    }
  }

  /** Returns the reports of {@code paths}, and forgets the others that have no slowdown. */
  Map<String, MemberReport> retainReports(Set<String> paths) {
    reportsByPath
        .entrySet()
        .removeIf(entry -> !paths.contains(entry.getKey()) && entry.getValue().slowdown() == null);
    return Map.copyOf(Maps.filterKeys(reportsByPath, paths::contains));
  }
}
