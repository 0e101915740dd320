package dev.tallow.common.link;

import com.google.common.primitives.Longs;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * One agent's unsent transfers. Spends credit on them in order of rank, and within a tenant in
 * order of arrival, except that a transfer overtakes those whose connections are backed up. Not
 * thread-safe.
 */
public final class SendQueue {
  /** Later demands are reported as one, which keeps a report small. */
  private static final int MAX_DEMAND_COUNT = 6;

  /** Adjacent ranks that differ by less than one part in this many are reported as one. */
  private static final int RANK_RESOLUTION = 1 << 4;

  /** With less than this unacknowledged, a connection is not limited by its socket buffers. */
  private static final long UNLIMITED_BACKLOG_BYTES = 1 << 20;

  private static final int MAX_SLICE_BYTES = 256 << 10;

  private static final Comparator<Transfer> LEAST_BACKED_UP =
      Comparator.comparingLong(
          transfer -> Math.max(UNLIMITED_BACKLOG_BYTES, transfer.getConnectionBacklogBytes()));

  private static final Duration RATE_DECAY = Duration.ofSeconds(10);

  private final Priorities priorities;
  private final InstantSource clock;
  private final List<Transfer> transfers = new ArrayList<>();
  private final Map<TrafficClass, Long> sentBytes = new EnumMap<>(TrafficClass.class);
  private final RateMeter sendRate = new RateMeter(RATE_DECAY);

  /** A request that is sent in slices. */
  public interface Transfer {
    String getTenant();

    /** Log is classified again whenever a slice is sent. */
    TrafficClass getTrafficClass();

    /** Returns the unsent bytes, or zero while the destination cannot take any. */
    long getSendableBytes();

    /** Returns the unacknowledged bytes of all transfers on this one's connection. */
    default long getConnectionBacklogBytes() {
      return 0;
    }

    void sendSlice(int byteCount);

    /** Whether every byte was sent, or the transfer failed. */
    boolean isFinished();
  }

  private record Ranked(Transfer transfer, long rank) {}

  public SendQueue(Priorities priorities, InstantSource clock) {
    this.priorities = priorities;
    this.clock = clock;
  }

  public void add(Transfer transfer) {
    transfers.add(transfer);
  }

  /** Sends up to {@code creditBytes}. Credit that nothing waits for is given up. */
  public void spendCredit(Lane lane, long creditBytes) {
    long remainingBytes = creditBytes;
    Map<String, List<Transfer>> groups = new LinkedHashMap<>();
    for (Ranked ranked : listSendable(lane)) {
      String key = ranked.rank() + "/" + ranked.transfer().getTenant();
      groups.computeIfAbsent(key, ignored -> new ArrayList<>()).add(ranked.transfer());
    }
    for (List<Transfer> group : groups.values()) {
      while (remainingBytes > 0 && !group.isEmpty()) {
        Transfer transfer = Collections.min(group, LEAST_BACKED_UP);
        int byteCount =
            (int) Longs.min(remainingBytes, transfer.getSendableBytes(), MAX_SLICE_BYTES);
        if (byteCount == 0) {
          group.remove(transfer);
        } else {
          sendSlice(transfer, lane, byteCount);
          remainingBytes -= byteCount;
        }
      }
    }
  }

  private void sendSlice(Transfer transfer, Lane lane, int byteCount) {
    transfer.sendSlice(byteCount);
    TrafficClass trafficClass = transfer.getTrafficClass();
    if (trafficClass != TrafficClass.CONTROL) {
      priorities.recordSent(transfer.getTenant(), lane, byteCount);
      trafficClass = lane == Lane.LOG ? priorities.classifyLog(transfer.getTenant()) : trafficClass;
    }
    recordSent(trafficClass, byteCount);
  }

  public List<SenderReport.Demand> listDemands(Lane lane) {
    List<SenderReport.Demand> demands = new ArrayList<>();
    for (Ranked ranked : listSendable(lane)) {
      long rank = ranked.rank();
      long byteCount = ranked.transfer().getSendableBytes();
      if (!demands.isEmpty()) {
        SenderReport.Demand last = demands.get(demands.size() - 1);
        if (demands.size() == MAX_DEMAND_COUNT
            || rank - last.rank() <= Priorities.getRankInClass(rank) / RANK_RESOLUTION) {
          demands.remove(demands.size() - 1);
          rank = last.rank();
          byteCount += last.byteCount();
        }
      }
      demands.add(new SenderReport.Demand(rank, byteCount));
    }
    return demands;
  }

  /** Counts bytes for status. {@link #spendCredit} counts its own. */
  public void recordSent(TrafficClass trafficClass, long byteCount) {
    sentBytes.merge(trafficClass, byteCount, Long::sum);
    sendRate.add(byteCount, clock.millis());
  }

  public Map<TrafficClass, Long> getSentBytes() {
    return new EnumMap<>(sentBytes);
  }

  public long getSendRate() {
    return sendRate.getBytesPerSecond(clock.millis());
  }

  private List<Ranked> listSendable(Lane lane) {
    transfers.removeIf(Transfer::isFinished);
    // One rank per tenant, so that the stable sort keeps a tenant's transfers in order.
    Map<String, Long> ranks = new HashMap<>();
    List<Ranked> sendable = new ArrayList<>();
    for (Transfer transfer : transfers) {
      if (transfer.getTrafficClass().getLane() == lane && transfer.getSendableBytes() > 0) {
        long rank =
            transfer.getTrafficClass() == TrafficClass.CONTROL
                ? 0
                : ranks.computeIfAbsent(
                    transfer.getTenant(),
                    tenant ->
                        lane == Lane.LOG
                            ? priorities.getLogRank(tenant)
                            : priorities.getFullRank(tenant, transfer.getTrafficClass()));
        sendable.add(new Ranked(transfer, rank));
      }
    }
    sendable.sort(Comparator.comparingLong(Ranked::rank));
    return sendable;
  }
}
