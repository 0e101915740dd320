package dev.tallow.common.link;

import com.google.common.primitives.Longs;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One agent's unsent transfers. Spends credit on them in order of rank, and within a tenant in
 * order of arrival, except that a transfer overtakes those whose destinations are full, and that
 * the largest frame gets half. Not thread-safe.
 */
public final class SendQueue {
  /** Later demands are reported as one, which keeps a report small. */
  private static final int MAX_DEMAND_COUNT = 6;

  /** Adjacent ranks that differ by less than one part in this many are reported as one. */
  private static final int RANK_RESOLUTION = 1 << 4;

  /** A full's transfer takes turns with others until at most this much of it is unsent. */
  private static final long MAX_UNINTERRUPTED_BYTES = 32 << 20;

  public static final Duration RATE_DECAY = Duration.ofSeconds(10);

  /** Longer than connections need to speed up for a burst of live log. */
  private static final long MAX_LOG_BLOCKED_MILLIS = 1000;

  /** The initial windows of one server's connections carry a smaller frame in a round trip. */
  private static final long MIN_EARLY_FRAME_BYTES = 256 << 10;

  /** A frame that needs the link for longer waits for its rank, so that it delays no other. */
  private static final long MAX_EARLY_FRAME_MILLIS = 250;

  /** For this long, new log takes the credit of fulls. Its own arrives only after a round trip. */
  private static final long NEW_LOG_MILLIS = 80;

  private final Priorities priorities;
  private final InstantSource clock;
  private final List<Transfer> transfers = new ArrayList<>();

  /**
   * A full's rank rises with each byte, so its transfer keeps the rank of its first slice.
   * Otherwise all waiting transfers would take turns, and all would occupy the servers' buffers at
   * once.
   */
  private final Map<Transfer, Long> startRanks = new HashMap<>();

  private final Map<TrafficClass, Long> sentBytes = new EnumMap<>(TrafficClass.class);
  private final RateMeter sendRate = new RateMeter(RATE_DECAY);
  private long busySince;

  /** The last time at which log arrived while none was waiting. */
  private long logStartTime = -NEW_LOG_MILLIS;

  private long logUnblockedTime;
  private long linkDownTime;

  /** A server, as far as its connections limit the data that it takes. */
  public interface Destination {
    /** Returns how many more bytes of all its transfers in {@code lane} may be sent now. */
    long getAvailableBytes(Lane lane);
  }

  /** A request that is sent in slices. */
  public interface Transfer {
    String getTenant();

    /** Returns the fraction of the bytes that counts toward each tenant's usage. */
    default Map<String, Double> getShares() {
      return Map.of(getTenant(), 1.0);
    }

    /** Log is classified again whenever a slice is sent. */
    TrafficClass getTrafficClass();

    /** Returns the unsent bytes, or zero while the position to resume at is unknown. */
    long getSendableBytes();

    default Destination getDestination() {
      return lane -> Integer.MAX_VALUE;
    }

    void sendSlice(int byteCount);

    /** Whether every byte was sent, or the transfer failed. */
    boolean isFinished();
  }

  private record Ranked(Transfer transfer, long rank, long byteCount) {}

  private record Flow(String tenant, TrafficClass trafficClass) {}

  public SendQueue(Priorities priorities, InstantSource clock) {
    this.priorities = priorities;
    this.clock = clock;
  }

  public void add(Transfer transfer) {
    busySince = transfers.isEmpty() ? clock.millis() : busySince;
    if (isLog(transfer) && transfers.stream().allMatch(each -> !isLog(each) || each.isFinished())) {
      logStartTime = clock.millis();
    }
    transfers.add(transfer);
  }

  private static boolean isLog(Transfer transfer) {
    return transfer.getTrafficClass().getLane() == Lane.LOG;
  }

  /** Sends up to {@code creditBytes}, and returns the rest, which is given up. */
  public long spendCredit(Lane lane, long creditBytes) {
    boolean isLogNew = Math.abs(clock.millis() - logStartTime) < NEW_LOG_MILLIS;
    return sendTransfers(
        lane, lane == Lane.FULL && isLogNew ? sendTransfers(Lane.LOG, creditBytes) : creditBytes);
  }

  private long sendTransfers(Lane lane, long creditBytes) {
    long remainingBytes = creditBytes - (lane == Lane.LOG ? sendLargestFrame(creditBytes / 2) : 0);
    for (Ranked ranked : listSendable(lane)) {
      if (remainingBytes <= 0) {
        break;
      }
      int byteCount = (int) Math.min(remainingBytes, ranked.byteCount());
      if (lane == Lane.FULL && ranked.transfer().getSendableBytes() <= MAX_UNINTERRUPTED_BYTES) {
        startRanks.putIfAbsent(ranked.transfer(), ranked.rank());
      }
      sendSlice(ranked.transfer(), lane, byteCount);
      remainingBytes -= byteCount;
    }
    return remainingBytes;
  }

  /**
   * Sends up to {@code maxBytes} of the live transfer with the most unsent bytes, and returns their
   * number. It needs several round trips on one server's connections, which would otherwise start
   * only after all smaller ones.
   */
  private long sendLargestFrame(long maxBytes) {
    long maxFrameBytes = priorities.getLinkRate() * MAX_EARLY_FRAME_MILLIS / 1000;
    Set<String> tenants = new HashSet<>();
    Transfer largest = null;
    for (Ranked ranked : listWaiting(Lane.LOG)) {
      if (Priorities.isLiveRank(ranked.rank())
          && tenants.add(ranked.transfer().getTenant())
          && ranked.byteCount() >= MIN_EARLY_FRAME_BYTES
          && ranked.byteCount() <= maxFrameBytes
          && (largest == null || ranked.byteCount() > largest.getSendableBytes())) {
        largest = ranked.transfer();
      }
    }
    if (largest == null) {
      return 0;
    }
    long byteCount =
        Longs.min(
            maxBytes,
            largest.getSendableBytes(),
            largest.getDestination().getAvailableBytes(Lane.LOG));
    if (byteCount > 0) {
      sendSlice(largest, Lane.LOG, (int) byteCount);
    }
    return byteCount;
  }

  private void sendSlice(Transfer transfer, Lane lane, int byteCount) {
    transfer.sendSlice(byteCount);
    TrafficClass trafficClass = transfer.getTrafficClass();
    if (trafficClass != TrafficClass.CONTROL) {
      transfer
          .getShares()
          .forEach(
              (tenant, share) ->
                  priorities.recordSent(tenant, lane, Math.round(share * byteCount)));
      trafficClass = lane == Lane.LOG ? priorities.classifyLog(transfer.getTenant()) : trafficClass;
    }
    recordSent(trafficClass, byteCount);
  }

  public List<SenderReport.Demand> listDemands(Lane lane) {
    List<SenderReport.Demand> demands = new ArrayList<>();
    for (Ranked ranked : listSendable(lane)) {
      long rank = ranked.rank();
      long byteCount = ranked.byteCount();
      if (!demands.isEmpty()) {
        SenderReport.Demand last = demands.get(demands.size() - 1);
        if (demands.size() == MAX_DEMAND_COUNT
            || rank - last.rank() <= Priorities.getRankInTier(rank) / RANK_RESOLUTION) {
          demands.remove(demands.size() - 1);
          rank = last.rank();
          byteCount += last.byteCount();
        }
      }
      demands.add(new SenderReport.Demand(rank, byteCount));
    }
    if (lane == Lane.LOG && updateLogBlocked(demands)) {
      demands.add(
          new SenderReport.Demand(
              demands.isEmpty() ? 0 : demands.get(demands.size() - 1).rank(), 0));
    }
    return demands;
  }

  /** Returns whether log beyond {@code demands} has waited for its destinations for too long. */
  private boolean updateLogBlocked(List<SenderReport.Demand> demands) {
    long waitingBytes =
        transfers.stream().filter(SendQueue::isLog).mapToLong(Transfer::getSendableBytes).sum();
    if (waitingBytes <= demands.stream().mapToLong(SenderReport.Demand::byteCount).sum()) {
      logUnblockedTime = clock.millis();
    }
    return clock.millis() - logUnblockedTime > MAX_LOG_BLOCKED_MILLIS;
  }

  /** Counts bytes for status. {@link #spendCredit} counts its own. */
  public void recordSent(TrafficClass trafficClass, long byteCount) {
    sentBytes.merge(trafficClass, byteCount, Long::sum);
    sendRate.add(byteCount, clock.millis());
  }

  public Map<TrafficClass, Long> getSentBytes() {
    return new EnumMap<>(sentBytes);
  }

  /** Returns for how long some transfer has been waiting without a break. */
  public long getBusyMillis() {
    return transfers.isEmpty() ? 0 : clock.millis() - busySince;
  }

  /** Restarts the measurement of the send rate, so that an outage does not lower it afterward. */
  public void recordLinkDown() {
    sendRate.reset();
    linkDownTime = clock.millis();
  }

  public long getSendRate() {
    return sendRate.getBytesPerSecond(clock.millis(), linkDownTime);
  }

  /** Lists, in order of rank, the bytes of each transfer that its destination can take. */
  private List<Ranked> listSendable(Lane lane) {
    Map<Destination, Long> availableBytes = new HashMap<>();
    List<Ranked> sendable = new ArrayList<>();
    for (Ranked ranked : listWaiting(lane)) {
      Destination destination = ranked.transfer().getDestination();
      long byteCount =
          Math.min(
              ranked.byteCount(),
              availableBytes.computeIfAbsent(destination, key -> key.getAvailableBytes(lane)));
      if (byteCount > 0) {
        availableBytes.merge(destination, -byteCount, Long::sum);
        sendable.add(new Ranked(ranked.transfer(), ranked.rank(), byteCount));
      }
    }
    return sendable;
  }

  private List<Ranked> listWaiting(Lane lane) {
    transfers.removeIf(Transfer::isFinished);
    startRanks.keySet().removeIf(Transfer::isFinished);
    // One rank per flow, so that the stable sort keeps a flow's transfers in order.
    Map<Flow, Long> ranks = new HashMap<>();
    List<Ranked> waiting = new ArrayList<>();
    for (Transfer transfer : transfers) {
      if (transfer.getTrafficClass().getLane() == lane && transfer.getSendableBytes() > 0) {
        long rank =
            ranks.computeIfAbsent(
                new Flow(transfer.getTenant(), transfer.getTrafficClass()), this::computeRank);
        waiting.add(
            new Ranked(
                transfer,
                Math.min(rank, startRanks.getOrDefault(transfer, rank)),
                transfer.getSendableBytes()));
      }
    }
    waiting.sort(Comparator.comparingLong(Ranked::rank));
    return waiting;
  }

  private long computeRank(Flow flow) {
    if (flow.trafficClass() == TrafficClass.CONTROL) {
      return 0;
    }
    return flow.trafficClass().getLane() == Lane.LOG
        ? priorities.getLogRank(flow.tenant())
        : priorities.getFullRank(flow.tenant(), flow.trafficClass());
  }
}
