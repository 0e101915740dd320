package dev.tallow.plugin.source;

import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.protocol.QuotaExceededException;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hbase.thirdparty.com.google.common.base.Suppliers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes one process's records to the spool, in order, on its own thread, and polls the kill
 * switch.
 *
 * <p>A hook waits for its write only until a deadline, or until HDFS reports an exhausted quota,
 * which waiting does not cure. After that HBase proceeds, the write is retried until it succeeds,
 * and a flag outside the spool says that the process is backlogged. No sample succeeds meanwhile,
 * and a process that dies with the flag set counts as a loss. Later hooks do not wait until a write
 * has completed again. From then on they do, so they cannot outpace the writer and prolong the
 * backlog.
 *
 * <p>The writer runs until the process exits. HBase stops its coprocessors at the start of a
 * shutdown, and goes on rolling WALs, opening regions and accepting writes afterwards.
 */
final class RecordWriter {
  private static final Logger LOG = LoggerFactory.getLogger(RecordWriter.class);
  private static final long DEADLINE_MILLIS = 10_000;

  /** Bounds a wait behind writes that complete. Below HBase's RPC timeout of 60 s. */
  private static final long MAX_WAIT_MILLIS = 50_000;

  private static final long READ_DEADLINE_MILLIS = 3_000;
  private static final long FLAG_DEADLINE_MILLIS = 1_000;
  private static final long WAIT_STEP_MILLIS = 500;
  private static final long RETRY_MILLIS = 500;
  private static final int MAX_PENDING_WRITES = 10_000;

  /** A write that may run more than once. */
  interface Write {
    void run(ControlDirectory control) throws IOException;
  }

  private final Configuration configuration;
  private final String process;
  private final Function<String, Write> lossFactory;
  private final @Nullable MasterFence fence;
  private final ClusterFlags flags;
  private final SpoolContinuity continuity;
  private final WriteFences writeFences;
  private final FlagPollSchedule pollSchedule = new FlagPollSchedule(System::nanoTime);
  private final ScheduledExecutorService writeExecutor = createExecutor("tallow-records");
  private final ExecutorService readExecutor = createExecutor("tallow-record-reader");
  private final ScheduledExecutorService pollExecutor = createExecutor("tallow-kill-switch");
  private volatile Consumer<ClusterFlags.State> flagListener = state -> {};
  private volatile boolean disabled;
  private volatile boolean spoolFull;
  private volatile boolean readOverdue;
  private final WriteBacklog backlog;
  private final Queue<Runnable> queries = new ConcurrentLinkedQueue<>();

  /** The number of the last write in the queue. Guarded by this writer. */
  private long lastNumber;

  /** The queued loss that will follow every write dropped so far. Guarded by this writer. */
  private @Nullable QueuedWrite overflowLoss;

  private record QueuedWrite(long number, Future<?> result) {}

  RecordWriter(
      Configuration configuration,
      String process,
      Function<String, Write> lossFactory,
      Write repair)
      throws IOException {
    this(configuration, process, lossFactory, repair, null);
  }

  /**
   * @param lossFactory given a cause, returns the write that records a loss of all the process's
   *     tenants
   * @param repair runs when the spool lacks records that this process wrote
   * @param fence null on a RegionServer. A fenced master discards its writes and leaves its backlog
   *     flag as it is, for its successor to read.
   */
  RecordWriter(
      Configuration configuration,
      String process,
      Function<String, Write> lossFactory,
      Write repair,
      @Nullable MasterFence fence)
      throws IOException {
    this.fence = fence;
    this.configuration = configuration;
    this.process = process;
    this.lossFactory = lossFactory;
    this.flags = new ClusterFlags(configuration);
    this.backlog = new WriteBacklog(flags, process);
    this.continuity = new SpoolContinuity(flags, process, repair);
    this.writeFences = new WriteFences(flags, this::isDisabled);
    writeFences.tryReadFences();
    pollExecutor.scheduleWithFixedDelay(
        this::pollFlags,
        FlagPollSchedule.TICK_MILLIS,
        FlagPollSchedule.TICK_MILLIS,
        TimeUnit.MILLISECONDS);
  }

  /** Passes the result of each poll to {@code listener}, on the polling thread. */
  void setFlagListener(Consumer<ClusterFlags.State> listener) {
    flagListener = listener;
  }

  /** Only a {@link Write} or a query of {@link #callAfterWrites} may use the result. */
  SpoolContinuity getContinuity() {
    return continuity;
  }

  /** Postpones the next poll if an agent has just found the flags that the last one found. */
  void confirmFlags(String digest) {
    // The poll also repairs the backlog flag.
    if (!backlog.isFlagOutdated()) {
      pollSchedule.confirmDigest(digest);
    }
  }

  /** Runs {@code task}, which must not throw, on the writer's thread. */
  void scheduleTask(Runnable task, long delayMillis) {
    writeExecutor.schedule(task, delayMillis, TimeUnit.MILLISECONDS);
  }

  WriteFences getWriteFences() {
    return writeFences;
  }

  boolean isDisabled() {
    return disabled;
  }

  /**
   * Returns whether the write became durable before the deadline. Otherwise it returns after an
   * attempt to set the backlog flag, which lasts as long as HBase's own calls to the NameNode.
   */
  boolean write(Write write) {
    boolean durable = waitForWrite(write);
    if (!durable) {
      backlog.updateFlag().join();
    }
    return durable;
  }

  /**
   * As {@link #write}, with a deadline for the flag too. It is for a client's write, which needs no
   * NameNode; the caller must store other evidence if this returns false.
   */
  boolean writeWithinDeadline(Write write) {
    boolean wasStalled = backlog.isStalled();
    boolean durable = waitForWrite(write);
    if (!durable) {
      try {
        waitForResult(
            backlog.updateFlag(), wasStalled ? 0 : FLAG_DEADLINE_MILLIS, () -> 0, () -> false);
      } catch (ExecutionException | TimeoutException e) {
        LOG.debug("The backlog flag of {} missed its deadline", process, e);
      }
    }
    return durable;
  }

  /** Queues a write on which no change of HBase depends. Returns false if the queue is full. */
  synchronized boolean submitWrite(Write write) {
    if (isQueueFull()) {
      return false;
    }
    enqueue(write);
    return true;
  }

  private boolean waitForWrite(Write write) {
    QueuedWrite queued;
    synchronized (this) {
      if (isQueueFull()) {
        recordOverflow();
        return false;
      }
      queued = enqueue(write);
    }
    boolean waits = !backlog.isStalled() && !disabled;
    try {
      waitForResult(
          queued.result(),
          waits ? DEADLINE_MILLIS : 0,
          backlog::getCompletedNumber,
          () -> spoolFull);
      return true;
    } catch (ExecutionException | TimeoutException e) {
      LOG.debug("A record of {} missed its deadline", process, e);
    }
    if (!hasSuccessor()) {
      backlog.markOverdue(queued.number());
    }
    if (waits) {
      backlog.markStalled(queued.number());
    }
    return false;
  }

  /** Whether a record is overdue, and HDFS has neither it nor the backlog flag. */
  boolean isBacklogUnflagged() {
    return backlog.isUnflagged();
  }

  /**
   * Runs {@code read} ahead of the pending writes; a full spool is still readable. Returns whether
   * it succeeded in time, and the backlog flag stalls capture until those writes are durable.
   */
  boolean readWhileBacklogged(Write read) {
    if (disabled || backlog.isFlagOutdated() || readOverdue) {
      return false;
    }
    Future<?> result =
        readExecutor.submit(
            () -> {
              read.run(ControlDirectory.open(configuration));
              return null;
            });
    try {
      waitForResult(result, READ_DEADLINE_MILLIS, () -> 0, () -> false);
      return true;
    } catch (TimeoutException e) {
      readOverdue = true;
      readExecutor.execute(() -> readOverdue = false);
    } catch (ExecutionException e) {
      LOG.debug("{} cannot read the spool", process, e);
    }
    return false;
  }

  /**
   * Runs {@code query} on the writer's thread, after every write whose hook has returned. It passes
   * the writes whose hooks still wait, as if those had not begun, so a burst of them delays no
   * sample.
   */
  <T> T callAfterWrites(Callable<T> query) throws IOException {
    // A check just after the kill switch was cleared must not wait for the next poll.
    if (disabled && !flags.isDisabled()) {
      disabled = false;
    }
    requireNoBacklog();
    FutureTask<T> task =
        new FutureTask<>(
            () -> {
              requireNoBacklog();
              return query.call();
            });
    queries.add(task);
    writeExecutor.execute(this::runQueries);
    try {
      return waitForResult(task, DEADLINE_MILLIS, () -> 0, () -> spoolFull);
    } catch (ExecutionException | TimeoutException e) {
      task.cancel(false);
      throw new IOException("the plugin on " + process + " cannot use the spool: " + e, e);
    }
  }

  private void requireNoBacklog() throws IOException {
    if (disabled || backlog.isBacklogged()) {
      throw new IOException(
          disabled
              ? "the plugin's kill switch is set"
              : "the plugin on " + process + " cannot write to the spool; see that server's log");
    }
  }

  /**
   * Leaves the queries that arrive meanwhile to the next call, so they cannot starve the writes.
   */
  private void runQueries() {
    for (int count = queries.size(); count > 0; count--) {
      queries.remove().run();
    }
  }

  /**
   * Waits in steps, so that a pause of this process uses up one step and not the whole timeout. An
   * interrupt is deferred: HBase interrupts hooks when it stops, and that is no missed deadline.
   *
   * @param progress each change restarts the timeout, so a long queue slows its callers down and
   *     does not count as an unreachable spool
   */
  static <T> T waitForResult(
      Future<T> result, long timeoutMillis, LongSupplier progress, BooleanSupplier abortCondition)
      throws ExecutionException, TimeoutException {
    boolean interrupted = false;
    long lastProgress = progress.getAsLong();
    long waitedMillis = 0;
    try {
      for (long remaining = timeoutMillis; ; ) {
        try {
          return result.get(Math.min(remaining, WAIT_STEP_MILLIS), TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
          interrupted = true;
        } catch (TimeoutException e) {
          long currentProgress = progress.getAsLong();
          remaining =
              currentProgress == lastProgress ? remaining - WAIT_STEP_MILLIS : timeoutMillis;
          lastProgress = currentProgress;
          waitedMillis += WAIT_STEP_MILLIS;
          if (remaining <= 0 || waitedMillis >= MAX_WAIT_MILLIS || abortCondition.getAsBoolean()) {
            throw e;
          }
        }
      }
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private boolean isQueueFull() {
    return lastNumber - backlog.getCompletedNumber() >= MAX_PENDING_WRITES;
  }

  private synchronized QueuedWrite enqueue(Write write) {
    Future<?> result =
        writeExecutor.submit(
            () -> {
              runQueries();
              runWithRetries(
                  control -> {
                    continuity.incrementCounter(control);
                    write.run(control);
                  });
              runWithRetries(
                  control -> {
                    continuity.incrementCounter(control);
                    continuity.copyCounter();
                  });
              backlog.completeWrite();
              backlog.updateFlag().join();
              return null;
            });
    return new QueuedWrite(++lastNumber, result);
  }

  /** Fails on a master that has a successor. */
  ControlDirectory openControl() throws IOException {
    ControlDirectory control = ControlDirectory.open(configuration);
    if (fence == null) {
      return control;
    }
    fence.checkActive();
    return control.withFence(fence);
  }

  private boolean hasSuccessor() {
    return fence != null && fence.isFenced();
  }

  private void runWithRetries(Write write) throws IOException, InterruptedException {
    for (long attempt = 0; ; attempt++) {
      try {
        write.run(openControl());
        spoolFull = false;
        return;
      } catch (IOException | RuntimeException | Error e) {
        if (hasSuccessor()) {
          throw e;
        }
        spoolFull = isQuotaExceeded(e);
        if (attempt % 120 == 0) {
          LOG.warn("Tallow cannot write to the spool and will retry", e);
        }
        Thread.sleep(RETRY_MILLIS);
      }
    }
  }

  static boolean isQuotaExceeded(Throwable failure) {
    Throwable cause =
        failure instanceof RemoteException remote ? remote.unwrapRemoteException() : failure;
    return cause instanceof QuotaExceededException;
  }

  /** Keeps the process backlogged until a loss that begins after the dropped write is durable. */
  private synchronized void recordOverflow() {
    // A loss at the end of a full queue has not begun. Anywhere else, it precedes later writes.
    if (overflowLoss == null || overflowLoss.number() < lastNumber) {
      String cause = "more than " + MAX_PENDING_WRITES + " records awaited the spool";
      Supplier<Write> loss = Suppliers.memoize(() -> lossFactory.apply(cause));
      overflowLoss = enqueue(control -> loss.get().run(control));
    }
    if (!hasSuccessor()) {
      backlog.markOverdue(overflowLoss.number());
    }
  }

  private void pollFlags() {
    if (!pollSchedule.startPollIfDue()) {
      return;
    }
    backlog.updateFlag().join();
    try {
      ClusterFlags.State state = writeFences.pollFlags();
      if (state.disabled() && !disabled) {
        write(lossFactory.apply("the plugin's kill switch was set"));
      }
      disabled = state.disabled();
      flagListener.accept(state);
      pollSchedule.recordState(state);
    } catch (IOException | RuntimeException | Error e) {
      LOG.warn("Tallow cannot read its kill switch and fences, and keeps their previous state", e);
    }
  }

  static ScheduledExecutorService createExecutor(String threadName) {
    return Executors.newSingleThreadScheduledExecutor(
        task -> {
          Thread thread = new Thread(task, threadName);
          thread.setDaemon(true);
          return thread;
        });
  }
}
