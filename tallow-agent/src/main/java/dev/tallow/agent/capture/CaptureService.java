package dev.tallow.agent.capture;

import com.google.common.base.Stopwatch;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.tallow.agent.AgentContext;
import dev.tallow.common.link.BarrierRequests;
import dev.tallow.common.work.Job;
import dev.tallow.common.work.KeyedJob;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.rpc.LinkClient;
import dev.tallow.rpc.link.ServerLink;
import dev.tallow.source.capture.BatchExchange;
import dev.tallow.source.capture.BatchSpiller;
import dev.tallow.source.capture.CaptureClock;
import dev.tallow.source.capture.CaptureStatus;
import dev.tallow.source.capture.CaptureView;
import dev.tallow.source.capture.FileHolds;
import dev.tallow.source.capture.HoldCollector;
import dev.tallow.source.capture.Progress;
import dev.tallow.source.capture.RequestedBarriers;
import dev.tallow.source.capture.Shard;
import dev.tallow.source.capture.ShardCapture;
import dev.tallow.source.capture.ShardFollower;
import dev.tallow.source.capture.Shards;
import dev.tallow.source.capture.Slice;
import dev.tallow.source.capture.WalSource;
import dev.tallow.source.sequence.BatchCollector;
import dev.tallow.source.sequence.PartExchange;
import dev.tallow.source.sequence.SealExecutors;
import dev.tallow.source.sequence.Sequencer;
import dev.tallow.source.sequence.ShardWorker;
import dev.tallow.source.spool.BufferedSpool;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;

/** Runs this agent's share of WAL capture and sequencing. */
public final class CaptureService implements CaptureClock {
  /** Notifies this process while a client waits for the log of a tenant that it owns. */
  public static final String SEAL_REQUEST_TOPIC = "seal-request";

  private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(500);

  /** A pass and a receipt wake the sequencer. This interval is for stalled and new tenants. */
  private static final Duration SEALER_INTERVAL = Duration.ofSeconds(1);

  /** Half the timeout of {@link PeerService}. */
  private static final Duration FEED_TIMEOUT = Duration.ofSeconds(1);

  private static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(5);
  private static final Duration NAMESPACE_INTERVAL = Duration.ofSeconds(2);

  /** Each pass orders all slices of its tenant, so the results of a burst share one. */
  private static final Duration RESULT_WAKE_DELAY = Duration.ofMillis(25);

  private static final String HOLD_JOB = "file-holds";
  private static final Duration HOLD_INTERVAL = Duration.ofSeconds(5);
  private static final int SEALER_THREADS = 16;
  private static final Duration SEAL_POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration BARRIER_POLL_INTERVAL = Duration.ofMillis(250);
  private static final int ENCODER_THREADS =
      Ints.constrainToRange(Runtime.getRuntime().availableProcessors(), 2, 7);

  /** A worker holds about a third of this: slices, their sorted cells and the encoded part. */
  private static final long HEAP_BYTES_PER_WORKER = 220 << 20;

  /** Two more than the cores, because a worker also waits for storage. */
  private static final int WORKER_THREADS =
      (int)
          Longs.constrainToRange(
              Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_WORKER,
              1,
              Runtime.getRuntime().availableProcessors() + 2L);

  private static final int WRITER_THREADS = 7;
  private static final int READER_THREADS = 48;
  private static final int SHARD_READER_THREADS = 24;
  private static final int SOURCE_THREADS = 128;

  /** The CPU time to capture a byte, over that to seal and ship it. */
  private static final double CAPTURE_COST_RATIO = 0.5;

  private final AgentContext context;
  private final Shards shards;
  private final Sequencer sequencer;
  private final Executor queueReaders;
  private final Stopwatch sinceMeasurement = Stopwatch.createStarted();
  private CaptureView measuredView;
  private volatile int tenantCount;

  private CaptureService(AgentContext context, WalSource source, BufferedSpool buffered)
      throws IOException {
    this.context = context;
    this.queueReaders = context.tasks().newExecutor("queue-reader", READER_THREADS);
    this.shards =
        Shards.open(
            context.storage(),
            context.settings(),
            context.tasks().newExecutor("shard-reader", SHARD_READER_THREADS));
    this.measuredView = shards.getView();
    this.sequencer =
        new Sequencer(
            context.storage(),
            shards,
            buffered,
            source,
            context.settings(),
            context.ownership(),
            context.clock(),
            new SealExecutors(
                context.tasks().newExecutor("slice-reader", READER_THREADS),
                createUnqueuedExecutor("segment-encoder", ENCODER_THREADS),
                createUnqueuedExecutor("part-writer", WRITER_THREADS),
                context.tasks().newExecutor("part-worker", WORKER_THREADS),
                WORKER_THREADS));
  }

  /** Starts the tasks, which stop with the context's {@link TaskRunner}. */
  public static CaptureService start(AgentContext context, WalSource source, BufferedSpool buffered)
      throws IOException {
    CaptureService service = new CaptureService(context, source, buffered);
    TaskRunner tasks = context.tasks();
    Executor sourceCalls = tasks.newExecutor("wal-source", SOURCE_THREADS);
    service.shards.listShards().forEach(shard -> service.startShard(shard, source, sourceCalls));
    tasks.repeat(
        "capture-checkpoints",
        () -> CHECKPOINT_INTERVAL,
        () -> service.shards.checkpointOwnedShards(context.ownership()));
    tasks.repeat(
        "namespace-listing",
        () -> NAMESPACE_INTERVAL,
        () -> {
          service.sequencer.refreshNamespaces();
          service.tenantCount = buffered.listTenants().size();
        });
    // Tenants are in this order in a batch, so consecutive seals share its blocks.
    KeyedJob<String> sealing =
        tasks.repeatInKeyOrder(
            "sequencer",
            () -> SEALER_INTERVAL,
            SEALER_THREADS,
            service.sequencer::listTenantsToSeal,
            service.sequencer::runOnce);
    sealing.timePasses(tasks.getOperationTimer(), "seal");
    Job waking =
        tasks.repeat(
            "sequencer-waking",
            () -> MAX_POLL_INTERVAL,
            () ->
                buffered
                    .sortBySealRate(service.sequencer.listAdvancedTenants())
                    .forEach(sealing::wake));
    service.shards.listShards().forEach(shard -> service.startFollowing(shard, waking));
    buffered.setReleaseListener(sealing::wake);
    tasks.repeat(
        "watermarks", service::getInterval, new WatermarkTask(context, service.shards, buffered));
    PartExchange exchange = service.sequencer.getExchange();
    Job receiving = tasks.repeat("part-exchange", () -> MAX_POLL_INTERVAL, exchange::runOnce);
    exchange.subscribe(receiving::wake, tenant -> sealing.wakeAfter(tenant, RESULT_WAKE_DELAY));
    tasks.repeat("message-expiry", () -> Duration.ofHours(1), exchange::deleteAbandonedMessages);
    return service;
  }

  /** Starts to release the files whose WAL marker was lost, on one of the agents. */
  public void startHoldCollection(FileHolds holds) {
    HoldCollector collector = new HoldCollector(holds, this::readSlices, this, context.clock());
    context
        .tasks()
        .repeat(
            HOLD_JOB,
            () -> HOLD_INTERVAL,
            () -> {
              if (context.ownership().owns(HOLD_JOB)) {
                collector.runOnce();
              }
            });
  }

  private List<Slice> readSlices() throws IOException {
    CaptureView view = shards.refresh();
    return view.listTenants().stream().flatMap(tenant -> view.listSlices(tenant).stream()).toList();
  }

  private void startShard(Shard shard, WalSource source, Executor sourceCalls) {
    ShardCapture capture =
        new ShardCapture(
            shards,
            shard,
            source,
            context.ownership(),
            context.clock(),
            context.stalls(),
            sourceCalls);
    BatchCollector collector =
        new BatchCollector(
            shards,
            shard,
            context.spool(),
            source,
            context.settings(),
            context.clock(),
            queueReaders);
    ShardWorker worker =
        new ShardWorker(
            shards,
            shard,
            context.ownership(),
            capture,
            collector,
            new BatchSpiller(shards, shard, source, context.settings(), sourceCalls));
    PassSchedule schedule = new PassSchedule(this::getInterval, capture::readReferenceTime);
    Job passes =
        context
            .tasks()
            .repeat(
                "capture-" + shard.getIndex(),
                schedule::computeDelay,
                () -> {
                  schedule.recordStart();
                  worker.runOnce();
                });
    passes.timePasses(context.tasks().getOperationTimer(), "capture pass");
    context
        .storage()
        .notifications()
        .subscribe(
            Sequencer.PASS_REQUEST_TOPIC,
            topic -> {
              if (schedule.requestBarrier()) {
                passes.wake();
              }
            });
  }

  /** Wakes {@code waking} after each commit of {@code shard}, from its writer or from the spool. */
  private void startFollowing(Shard shard, Job waking) {
    Job reading =
        context
            .tasks()
            .repeat(
                "shard-reading-" + shard.getIndex(),
                () -> MAX_POLL_INTERVAL,
                () -> {
                  shards.readRecent(shard);
                  waking.wake();
                });
    context
        .storage()
        .notifications()
        .subscribe(shard.getDirectory() + "/", topic -> reading.wake());
    ShardFollower follower = new ShardFollower(shards, shard);
    context
        .tasks()
        .repeat(
            "shard-feed-" + shard.getIndex(),
            () -> FEED_TIMEOUT,
            () -> {
              while (!Thread.currentThread().isInterrupted()
                  && follower.fetchCommit(FEED_TIMEOUT)) {
                waking.wake();
              }
            });
  }

  /** Returns an executor that runs a task on the calling thread when all its threads are busy. */
  private Executor createUnqueuedExecutor(String name, int threadCount) {
    Executor threads = context.tasks().newExecutor(name, threadCount);
    Semaphore idleThreads = new Semaphore(threadCount);
    return task -> {
      if (!idleThreads.tryAcquire()) {
        task.run();
        return;
      }
      threads.execute(
          () -> {
            try {
              task.run();
            } finally {
              idleThreads.release();
            }
          });
    };
  }

  /** Returns the WAL rate of this agent's shards since the last call, weighted against sealing. */
  public synchronized long measureCaptureLoad() {
    CaptureView view = shards.getView();
    long byteCount = 0;
    for (Shard shard : shards.listOwnedShards(context.ownership())) {
      long previousBytes = measuredView.getState(shard).walBytes();
      byteCount +=
          previousBytes == 0 ? 0 : Math.max(0, view.getState(shard).walBytes() - previousBytes);
    }
    long millis = Math.max(1000, sinceMeasurement.elapsed().toMillis());
    measuredView = view;
    sinceMeasurement.reset().start();
    return (long) (CAPTURE_COST_RATIO * byteCount * 1000 / millis);
  }

  private Duration getInterval() {
    return PassSchedule.selectInterval(
        context.settings().get(), shards.getView().countServers(), tenantCount);
  }

  public BatchExchange getBatchExchange() {
    return shards.getExchange();
  }

  /** Returns cluster-wide figures, up to a second old. */
  public CaptureStatus getStatus() {
    return shards.getView().getStatus();
  }

  /** Returns the tenant's resolved time and the server that delays it, up to a second old. */
  public Progress getProgress(String tenant) {
    return shards.getView().getProgress(tenant);
  }

  /**
   * Polls the servers for tenants whose log an operator waits for. It runs the requested barriers
   * of those that it owns, and seals them early.
   */
  public void startSealPolling(LinkClient link) {
    RequestedBarriers barriers = new RequestedBarriers(this);
    AtomicBoolean hasRequests = new AtomicBoolean();
    context
        .tasks()
        .repeat(
            "seal-poll",
            () -> hasRequests.get() ? BARRIER_POLL_INTERVAL : SEAL_POLL_INTERVAL,
            () -> hasRequests.set(pollServers(link, barriers)));
  }

  /** Returns whether a barrier is requested from this agent, or may follow a seal request. */
  private boolean pollServers(LinkClient link, RequestedBarriers barriers)
      throws IOException, InterruptedException {
    Set<BarrierRequests.Request> requests = new HashSet<>();
    boolean hasSealRequest = false;
    for (BarrierRequests.Pending pending :
        link.broadcast(ServerLink.POLL_BARRIERS, barriers.pollResults())) {
      requests.addAll(pending.requests());
      requestSeals(pending.sealTenants());
      hasSealRequest |= !pending.sealTenants().isEmpty();
    }
    requests.removeIf(request -> !context.ownership().owns(request.tenant()));
    barriers.setRequests(requests);
    return hasSealRequest || !requests.isEmpty();
  }

  /** Seals early those of {@code tenants} that this process owns. */
  public void requestSeals(List<String> tenants) throws IOException {
    for (String tenant : tenants) {
      if (context.ownership().owns(tenant)) {
        sequencer.requestSeal(tenant);
        context.storage().notifications().wakeListeners(SEAL_REQUEST_TOPIC);
      }
    }
  }

  @Override
  public OptionalLong getResolvedTime(String tenant) throws IOException {
    return sequencer.getResolvedTime(tenant);
  }

  @Override
  public Barrier startBarrier(String tenant) throws IOException {
    return sequencer.startBarrier(tenant);
  }
}
