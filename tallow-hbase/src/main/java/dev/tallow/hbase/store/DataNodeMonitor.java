package dev.tallow.hbase.store;

import com.google.common.base.Stopwatch;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.tallow.common.store.IoFutures;
import dev.tallow.plugin.source.DataNodeClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.ipc.RemoteException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds silent DataNodes for all HDFS clients of a process. The NameNode offers one for 10 minutes
 * more, and Hadoop's client remembers a failure only within one stream.
 *
 * <p>A slow call has its replicas pinged; see {@link PingSelection}. One that does not answer while
 * another does is <em>suspect</em> until it answers. A wrong suspicion costs a repeated call;
 * {@link FileUnderConstruction} keeps it from costing redundancy. A suspect is <em>unreachable</em>
 * while {@link TransferPortProbe} times out too. A DataNode with a hung disk answers pings, so it
 * is found by the writes that stall. Thread-safe.
 */
public final class DataNodeMonitor {
  public static final DataNodeMonitor PROCESS =
      new DataNodeMonitor(DataNodeMonitor::pingNode, TransferPortProbe::pingNode);

  private static final Logger LOG = LoggerFactory.getLogger(DataNodeMonitor.class);
  private static final long SLOW_CALL_MILLIS = 500;
  private static final long PING_TIMEOUT_MILLIS = 1_000;
  private static final long POLL_INTERVAL_MILLIS = 100;

  /**
   * In an overloaded process every ping is slow. So a DataNode also gets this multiple of the time
   * that the slowest answer has taken.
   */
  private static final int PING_LATENCY_FACTOR = 4;

  /** The last attempt is awaited, so that changing suspicions cannot starve a call. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  /** No ping shows that a disk has recovered, so the next write after this time has to. */
  private static final Duration STALL_SUSPICION_DURATION = Duration.ofSeconds(30);

  private final Pinger pinger;
  private final Pinger transferPortPinger;
  private final ExecutorService executor =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("hdfs-call-%d").build());
  private final Cache<String, Target> recentNodes =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofSeconds(10)).build();

  /** By default, the NameNode declares a silent DataNode dead after this time. */
  private final Cache<String, Target> suspects =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofSeconds(630)).build();

  /** The addresses of the suspects that Hadoop's client has removed from a write's pipeline. */
  private final Set<String> failedAddresses = ConcurrentHashMap.newKeySet();

  /** The addresses of the suspects whose last probe of the data transfer port timed out. */
  private final Set<String> unreachableAddresses = ConcurrentHashMap.newKeySet();

  /** By address, the {@link System#nanoTime} at which the last write to a DataNode completed. */
  private final Map<String, Long> completionNanos = new ConcurrentHashMap<>();

  private final AtomicLong suspicionCount = new AtomicLong();
  private final PingSelection pings = new PingSelection();
  private final AtomicBoolean checking = new AtomicBoolean();

  /** A DataNode, with a block whose token authenticates a call. */
  record Target(DatanodeInfo node, LocatedBlock block, Configuration configuration) {}

  interface Pinger {
    /** Returns whether the DataNode answered. It may block for some seconds. */
    boolean pingNode(Target target);
  }

  interface Attempt<T> extends Callable<T> {
    /** Whether a new suspect may be what delays this attempt. */
    default boolean mayUseSuspect() {
      return true;
    }

    /** Lists the DataNodes that this attempt may be waiting for. */
    default List<DatanodeInfo> listReplicas() {
      return List.of();
    }
  }

  /** Prepares one attempt of a call, on the caller's thread. */
  interface AttemptFactory<T> {
    Attempt<T> createAttempt(boolean isRepetition) throws IOException;
  }

  DataNodeMonitor(Pinger pinger, Pinger transferPortPinger) {
    this.pinger = pinger;
    this.transferPortPinger = transferPortPinger;
  }

  /** Records that a client is about to use the DataNodes of {@code block}. */
  public void recordBlock(LocatedBlock block, Configuration configuration) {
    for (DatanodeInfo node : block.getLocations()) {
      recentNodes.put(node.getXferAddr(), new Target(node, block, configuration));
    }
  }

  /** Counts the recently used DataNodes that are neither suspect nor in {@code excludedNodes}. */
  long countOtherNodes(List<DatanodeInfo> excludedNodes) {
    return List.copyOf(recentNodes.asMap().values()).stream()
        .filter(each -> !isSuspect(each.node()) && !excludedNodes.contains(each.node()))
        .count();
  }

  void recordCompletedWrite(List<DatanodeInfo> targets) {
    long now = System.nanoTime();
    targets.forEach(node -> completionNanos.put(node.getXferAddr(), now));
  }

  /**
   * Suspects the one of {@code targets} that has completed no write since {@code startNanos}. If
   * there are several, the stalled write proves nothing.
   */
  synchronized void recordStalledWrite(List<DatanodeInfo> targets, long startNanos) {
    List<DatanodeInfo> candidates =
        targets.stream()
            .filter(
                node ->
                    completionNanos.getOrDefault(node.getXferAddr(), startNanos) - startNanos <= 0)
            .toList();
    if (candidates.size() == 1 && !isSuspect(candidates.get(0))) {
      Target target = recentNodes.getIfPresent(candidates.get(0).getXferAddr());
      if (target != null) {
        addSuspect(target, "completes no write", STALL_SUSPICION_DURATION);
      }
    }
  }

  public boolean isSuspect(DatanodeInfo node) {
    return suspects.getIfPresent(node.getXferAddr()) != null;
  }

  /** Confirms a suspicion: the node has also failed in a pipeline, by Hadoop's own timeouts. */
  void recordFailedWrite(DatanodeInfo node) {
    if (isSuspect(node)) {
      failedAddresses.add(node.getXferAddr());
    }
  }

  boolean hasFailedWrite(DatanodeInfo suspect) {
    return failedAddresses.contains(suspect.getXferAddr());
  }

  boolean isUnreachable(DatanodeInfo node) {
    return unreachableAddresses.contains(node.getXferAddr());
  }

  /**
   * Whether {@code node} is unreachable and no other is. Several at once suggest a fault of the
   * network, which is no reason to write a single replica before Hadoop's own timeouts.
   */
  boolean isOnlyUnreachableNode(DatanodeInfo node) {
    return isUnreachable(node) && unreachableAddresses.size() == 1;
  }

  List<DatanodeInfo> listSuspects() {
    // A stream of the view has a fixed size, and fails if a suspect is added or removed meanwhile.
    return List.copyOf(suspects.asMap().values()).stream().map(Target::node).toList();
  }

  /** Increases whenever a DataNode becomes suspect or unreachable. */
  long getSuspicionCount() {
    return suspicionCount.get();
  }

  /**
   * Runs an attempt on another thread. If it is slow and a DataNode that it may use has become
   * suspect since it began, it is interrupted and replaced. An abandoned attempt may still take
   * effect.
   */
  <T> T callWithFailover(AttemptFactory<T> factory) throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      long initialCount = suspicionCount.get();
      Attempt<T> call = factory.createAttempt(attemptCount > 1);
      Future<T> attempt = executor.submit(call);
      try {
        boolean done = IoFutures.waitForCompletion(attempt, SLOW_CALL_MILLIS);
        while (!done
            && (suspicionCount.get() == initialCount
                || !call.mayUseSuspect()
                || attemptCount == MAX_ATTEMPT_COUNT)) {
          checkRecentNodes(call.listReplicas().toArray(DatanodeInfo[]::new));
          done = IoFutures.waitForCompletion(attempt, POLL_INTERVAL_MILLIS);
        }
        if (done) {
          return IoFutures.getResult(attempt);
        }
      } finally {
        attempt.cancel(true);
      }
    }
  }

  /**
   * Reports the {@code replicas} of a slow call, and starts a round of pings, unless one is running
   * or has just ended.
   */
  public void checkRecentNodes(DatanodeInfo... replicas) {
    for (DatanodeInfo node : replicas) {
      pings.reportSlowCall(node.getXferAddr());
    }
    if (checking.compareAndSet(false, true)) {
      executor.execute(
          () -> {
            try {
              Map<String, Target> candidates = new HashMap<>(recentNodes.asMap());
              candidates.values().removeIf(each -> isSuspect(each.node()));
              candidates.keySet().retainAll(pings.selectRound(candidates.keySet()));
              findSuspects(candidates.values());
              Thread.sleep(SLOW_CALL_MILLIS);
            } catch (InterruptedException | ExecutionException e) {
              LOG.warn("Cannot ping the DataNodes", e);
            } finally {
              checking.set(false);
            }
          });
    }
  }

  private void findSuspects(Collection<Target> targets)
      throws InterruptedException, ExecutionException {

    CompletionService<Boolean> completions = new ExecutorCompletionService<>(executor);
    Map<Future<Boolean>, Target> pendingPings = new HashMap<>();
    Stopwatch stopwatch = Stopwatch.createStarted();
    targets.forEach(
        each -> pendingPings.put(completions.submit(() -> pinger.pingNode(each)), each));
    List<Target> silent = new ArrayList<>();
    long timeoutMillis = PING_TIMEOUT_MILLIS;
    while (!pendingPings.isEmpty()) {
      Future<Boolean> ping =
          completions.poll(
              timeoutMillis - stopwatch.elapsed(TimeUnit.MILLISECONDS), TimeUnit.MILLISECONDS);
      if (ping == null) {
        break;
      }
      Target target = Objects.requireNonNull(pendingPings.remove(ping));
      if (ping.get()) {
        pings.recordAnswer(target.node().getXferAddr());
        timeoutMillis =
            Math.max(timeoutMillis, PING_LATENCY_FACTOR * stopwatch.elapsed(TimeUnit.MILLISECONDS));
      } else {
        silent.add(target);
      }
    }
    pendingPings.keySet().forEach(ping -> ping.cancel(true));
    silent.addAll(pendingPings.values());
    // If none answers, the fault is in this process or its network.
    if (silent.size() < targets.size()) {
      silent.stream()
          .filter(target -> !isSuspect(target.node()))
          .forEach(target -> addSuspect(target, "does not answer", Duration.ZERO));
    }
  }

  private void addSuspect(Target target, String symptom, Duration minDuration) {
    LOG.warn("DataNode {} {}; reads and writes avoid it", target.node(), symptom);
    failedAddresses.remove(target.node().getXferAddr());
    suspects.put(target.node().getXferAddr(), target);
    suspicionCount.incrementAndGet();
    executor.execute(() -> waitForAnswer(target, minDuration));
  }

  private void waitForAnswer(Target target, Duration minDuration) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    try {
      while (isSuspect(target.node())) {
        probeTransferPort(target);
        if (pinger.pingNode(target) && stopwatch.elapsed().compareTo(minDuration) >= 0) {
          break;
        }
        Thread.sleep(PING_TIMEOUT_MILLIS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      unreachableAddresses.remove(target.node().getXferAddr());
      suspects.invalidate(target.node().getXferAddr());
    }
  }

  private void probeTransferPort(Target target) {
    String address = target.node().getXferAddr();
    if (transferPortPinger.pingNode(target)) {
      unreachableAddresses.remove(address);
    } else if (unreachableAddresses.add(address)) {
      LOG.warn("DataNode {} does not answer on its data transfer port either", target.node());
      suspicionCount.incrementAndGet();
    }
  }

  private static boolean pingNode(Target target) {
    try (DataNodeClient client =
        new DataNodeClient(target.node(), target.block(), target.configuration())) {
      client.readUptimeMillis();
      return true;
    } catch (IOException e) {
      // A refusal, as of an expired token, is an answer.
      return e instanceof RemoteException;
    }
  }
}
