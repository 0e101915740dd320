package dev.tallow.remote.receive;

import com.google.common.collect.Maps;
import dev.tallow.common.format.LogFrame;
import dev.tallow.common.group.FrameListener;
import dev.tallow.common.group.FrameReceipt;
import dev.tallow.common.group.GroupBatch;
import dev.tallow.common.group.GroupWriter;
import dev.tallow.common.group.TailAttacher;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.work.LogStage;
import dev.tallow.remote.catalog.CompletedStep;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.RepositoryTails;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the frames that agents send in this process's group log, and attaches their tenants when
 * needed. It has no thread: each request commits by itself, unless {@link #setWakeUp} leaves that
 * to a job. Thread-safe.
 */
public final class FrameReceiver {
  private static final Logger LOG = LoggerFactory.getLogger(FrameReceiver.class);

  /** How long one tenant's attachment may delay the receipts of its request. */
  private static final long ATTACHMENT_TIMEOUT_MILLIS = 1_000;

  /** A tail's operations are part of a state that all tenants of the group log share. */
  private static final int MAX_OPERATION_BYTES = 64 << 10;

  private static final FrameReceipt WRONG_TERM =
      new FrameReceipt(FrameReceipt.Status.WRONG_TERM, 0);

  private final Repository repository;
  private final String process;
  private final Predicate<String> isOwned;
  private final InstantSource clock;
  private final Executor executor;
  private final Executor packExecutor;
  private final List<FrameListener> listeners = new CopyOnWriteArrayList<>();
  private final Map<TenantId, WaitingFrame> attaching = new ConcurrentHashMap<>();

  /** The tenants whose catalog an attachment has read, so that their record costs no storage. */
  private final Set<TenantId> loadedTenants = ConcurrentHashMap.newKeySet();

  private final FrameChains chains = new FrameChains();
  private final CommitPacer pacer = new CommitPacer();
  private volatile Session session;
  private volatile Runnable wakeUp = this::commitAtOnce;

  private record Session(GroupWriter writer, TailAttacher attacher) {}

  private record WaitingFrame(
      Site site, LogFrame frame, long time, CompletableFuture<FrameReceipt> receipt) {}

  /** Writes each pack and its copy on the committing thread. */
  public FrameReceiver(
      Repository repository,
      String process,
      Predicate<String> isOwned,
      InstantSource clock,
      Executor executor) {
    this(repository, process, isOwned, clock, executor, Runnable::run);
  }

  /**
   * @param process this process's name among the servers
   * @param isOwned whether this process runs the jobs of a namespace
   * @param executor runs the attachments
   * @param packExecutor writes the packs
   */
  public FrameReceiver(
      Repository repository,
      String process,
      Predicate<String> isOwned,
      InstantSource clock,
      Executor executor,
      Executor packExecutor) {
    this.repository = repository;
    this.process = process;
    this.isOwned = isOwned;
    this.clock = clock;
    this.executor = executor;
    this.packExecutor = packExecutor;
    this.session = createSession();
  }

  private Session createSession() {
    RepositoryTails tails = repository.getTails();
    GroupWriter writer = new GroupWriter(tails.getLogs(), process, packExecutor);
    return new Session(writer, new TailAttacher(tails.getLogs(), tails, writer, executor));
  }

  /** {@code wakeUp} must cause a call of {@link #commitIfDue}, and must not block. */
  public void setWakeUp(Runnable wakeUp) {
    this.wakeUp = wakeUp;
  }

  /** {@code listener} runs after each group commit, before the catalogs' listeners are woken. */
  public void subscribe(FrameListener listener) {
    listeners.add(listener);
  }

  public String getLogName() {
    return session.writer().getLogName();
  }

  /** As {@link #receiveFrames(Site, Map)}, from the source. */
  public CompletableFuture<Map<TenantId, FrameReceipt>> receiveFrames(
      Map<TenantId, LogFrame> frames) throws IOException {
    return receiveFrames(Site.SOURCE, frames);
  }

  /** Completes after the frames' commit. A failed result means that the outcome is unknown. */
  public CompletableFuture<Map<TenantId, FrameReceipt>> receiveFrames(
      Site site, Map<TenantId, LogFrame> frames) throws IOException {
    Session current = session;
    Map<TenantId, CompletableFuture<FrameReceipt>> receipts = new TreeMap<>();
    Map<TenantId, WaitingFrame> detached = new TreeMap<>();
    try {
      for (Map.Entry<TenantId, LogFrame> entry : frames.entrySet()) {
        receipts.put(
            entry.getKey(),
            receiveFrame(current, site, entry.getKey(), entry.getValue(), detached));
      }
    } finally {
      requestAttachments(current, detached);
      wakeUp.run();
    }
    return CompletableFuture.allOf(receipts.values().toArray(CompletableFuture[]::new))
        .thenApply(done -> new TreeMap<>(Maps.transformValues(receipts, CompletableFuture::join)));
  }

  private CompletableFuture<FrameReceipt> receiveFrame(
      Session current,
      Site site,
      TenantId tenant,
      LogFrame frame,
      Map<TenantId, WaitingFrame> detached)
      throws IOException {
    // The shipment that follows a refusal reports its cause to the agent.
    if (frame.getOperationBytes() > MAX_OPERATION_BYTES
        || !LogReceiver.isPlausibleTime(frame.getTo(), clock.millis())
        || repository.isErased(tenant)) {
      return CompletableFuture.completedFuture(FrameReceipt.DETACHED);
    }
    if (current.writer().checkAttachment(tenant)) {
      return chains.submitInOrder(tenant, frame, () -> submitFrame(current, site, tenant, frame));
    }
    // An attachment would take the tail from the server that receives the primary's log.
    if (loadedTenants.contains(tenant)
        && !repository.open(tenant).getCachedPrimary().acceptsLog(site)) {
      return CompletableFuture.completedFuture(WRONG_TERM);
    }
    WaitingFrame waiting = new WaitingFrame(site, frame, clock.millis(), new CompletableFuture<>());
    if (attaching.putIfAbsent(tenant, waiting) != null) {
      return CompletableFuture.completedFuture(FrameReceipt.BUSY);
    }
    detached.put(tenant, waiting);
    return waiting.receipt();
  }

  /** The tail refuses the frame if the cached term has ended. */
  private CompletableFuture<FrameReceipt> submitFrame(
      Session current, Site site, TenantId tenant, LogFrame frame) {
    PrimaryRecord record;
    try {
      record = repository.open(tenant).getCachedPrimary();
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
    if (!record.acceptsLog(site) || frame.getTo() <= record.getLogBoundary()) {
      return CompletableFuture.completedFuture(WRONG_TERM);
    }
    CompletableFuture<FrameReceipt> receipt =
        current
            .writer()
            .submitFrame(
                tenant, frame.moveToTerm(record.getTerm().number(), record.getLogBoundary()));
    pacer.recordFrame(tenant, frame.getTo(), clock.millis());
    LogStage.AGE_AT_ARRIVAL.recordMillis(clock.millis() - frame.getTo());
    // Another process has closed the tail. The tenant's next frame attaches it again.
    return receipt.thenApply(
        result -> result.status() == FrameReceipt.Status.DETACHED ? FrameReceipt.BUSY : result);
  }

  private void requestAttachments(Session current, Map<TenantId, WaitingFrame> detached) {
    if (!detached.isEmpty()) {
      Map<TenantId, CompletableFuture<Boolean>> results =
          current.attacher().requestAttachments(detached.keySet());
      detached.forEach(
          (tenant, waiting) ->
              Objects.requireNonNull(results.get(tenant))
                  .exceptionally(
                      failure -> {
                        LOG.warn(
                            "cannot attach {}: {}", tenant, IoFutures.unwrap(failure).toString());
                        return false;
                      })
                  .thenAccept(attached -> finishAttachment(current, tenant, waiting, attached)));
    }
  }

  private void finishAttachment(
      Session current, TenantId tenant, WaitingFrame waiting, boolean attached) {
    attaching.remove(tenant);
    if (attached) {
      loadedTenants.add(tenant);
      submitFrame(current, waiting.site(), tenant, waiting.frame())
          .whenComplete(
              (receipt, failure) -> {
                if (failure == null) {
                  waiting.receipt().complete(receipt);
                } else {
                  waiting.receipt().completeExceptionally(failure);
                }
              });
    } else {
      waiting.receipt().complete(FrameReceipt.DETACHED);
    }
    wakeUp.run();
  }

  /** See {@link GroupWriter#submitStandbyStep}. */
  public CompletableFuture<Boolean> submitStandbyStep(TenantId tenant, byte[] step) {
    CompletableFuture<Boolean> result = session.writer().submitStandbyStep(tenant, step);
    if (!result.isDone()
        && pacer.recordStep(tenant, CompletedStep.parse(step).to(), clock.millis())) {
      wakeUp.run();
    }
    return result;
  }

  /**
   * Makes a group commit if one is due. It overlaps that of a concurrent call.
   *
   * @return the delay after which another call is needed, unless a wake-up comes first
   */
  public Optional<Duration> commitIfDue() throws IOException {
    long now = clock.millis();
    long delayMillis = Long.MAX_VALUE;
    for (WaitingFrame waiting : attaching.values()) {
      long remainingMillis = ATTACHMENT_TIMEOUT_MILLIS - Math.abs(now - waiting.time());
      if (remainingMillis <= 0) {
        waiting.receipt().complete(FrameReceipt.BUSY);
      } else {
        delayMillis = Math.min(delayMillis, remainingMillis);
      }
    }
    if (pacer.claimCommit(now)) {
      commitRequests(session.writer());
    }
    replaceSealedWriter();
    delayMillis = Math.min(delayMillis, pacer.computeDelayMillis(clock.millis()));
    return delayMillis == Long.MAX_VALUE
        ? Optional.empty()
        : Optional.of(Duration.ofMillis(delayMillis));
  }

  private void commitRequests(GroupWriter writer) throws IOException {
    long startNanos = System.nanoTime();
    Optional<GroupBatch> batch = writer.startCommit();
    if (batch.isPresent()) {
      if (writer.finishCommit(batch.get(), this::announceFrames)) {
        pacer.requestCommit();
      }
      LogStage.GROUP_COMMIT.recordSince(startNanos);
    }
  }

  private synchronized void replaceSealedWriter() throws IOException {
    GroupWriter writer = session.writer();
    if (writer.isSealed()) {
      session = createSession();
      writer.close();
    }
  }

  /** See {@link GroupWriter#awaitRunningCommit}. */
  public void awaitRunningCommit() {
    session.writer().awaitRunningCommit();
  }

  private synchronized void commitAtOnce() {
    try {
      while (session.writer().hasRequests()) {
        pacer.requestCommit();
        commitIfDue();
      }
    } catch (IOException e) {
      LOG.debug("a group commit failed, and its requests have the cause", e);
    }
  }

  private void announceFrames(Map<TenantId, LogFrame> frames) {
    listeners.forEach(listener -> listener.onCommit(frames));
    frames.forEach(
        (tenant, frame) -> {
          if (!frame.isIdle()) {
            repository.announceFrames(tenant, isOwned.test(tenant.name()));
          }
        });
  }
}
