package dev.tallow.common.group;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.tallow.common.format.LogFrame;
import dev.tallow.common.group.GroupBatch.FrameRequest;
import dev.tallow.common.group.GroupBatch.StepRequest;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.CommitLog.Versioned;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.OverlappingStore;
import dev.tallow.common.store.UnknownOutcomeException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Commits the waiting frames of the tenants that a {@link TailAttacher} has attached. It reads no
 * catalog and no key, so no tenant's storage can delay another's frames, and it holds at most one
 * frame per tenant. Commits of different tenants' frames may overlap: their packs are written
 * concurrently, and either may take effect first. Thread-safe.
 */
public final class GroupWriter {
  /** Frames beyond this size wait for the next commit, in which they come first. */
  private static final int MAX_PACK_BYTES = 64 << 20;

  /** Far below the time after which an unreadable log counts as lost. */
  private static final long FENCE_CHECK_INTERVAL_MILLIS = FailureTimer.MAX_STEP.toMillis();

  private final GroupLogs logs;
  private final String log;
  private final Executor packExecutor;
  private final CloseRequests closeRequests;
  private final Map<TenantId, AttachedTail> tails = new ConcurrentHashMap<>();
  private final Map<Long, FrameRequest> frames = new ConcurrentHashMap<>();
  private final Map<Long, StepRequest> steps = new ConcurrentHashMap<>();
  private final AtomicLong round = new AtomicLong();
  private volatile boolean closed;
  private volatile boolean opened;
  private volatile boolean corrupt;
  private volatile long fenceCheckTime;

  /** The batches between their start and their answers. Guarded by this writer. */
  private final Set<GroupBatch> runningBatches = new HashSet<>();

  /** The pack numbers of {@link #runningBatches}. Guarded by this writer. */
  private final Map<GroupBatch, Long> packNumbers = new HashMap<>();

  /** Guarded by this writer. */
  private long nextPackNumber;

  /** Held from a commit until its listener has returned. */
  private final CommitLock commitLock = new CommitLock();

  /**
   * The last pack, from its commit until it is known to be in the store that has that commit.
   * Guarded by {@link #commitLock}.
   */
  private PackBuilder.@Nullable Built uncheckedPack;

  /** Whether {@link #uncheckedPack} was found missing. Guarded by {@link #commitLock}. */
  private boolean isPackMissing;

  /** A tail that its tenant's catalog is known to have referred to. */
  record AttachedTail(long id, FrameEncryption cipher) {}

  /** Writes a new log, whose name is {@code process}, a dot and a random number. */
  public GroupWriter(GroupLogs logs, String process) {
    this(logs, process, Runnable::run);
  }

  /** {@code packExecutor} runs three tasks for each pack, and should run nothing else. */
  public GroupWriter(GroupLogs logs, String process, Executor packExecutor) {
    this.packExecutor = packExecutor;
    this.logs = logs;
    this.fenceCheckTime = logs.getClock().millis();
    this.log = logs.createLogName(process);
    this.closeRequests = logs.subscribeToCloseRequests(log);
  }

  public String getLogName() {
    return log;
  }

  /**
   * Whether this process has seen its log sealed, corrupt or removed. It then needs a new writer.
   */
  public boolean isSealed() throws IOException {
    return corrupt || (opened && isFenced(logs.openLog(log).getCached().state()));
  }

  private boolean isFenced(GroupState state) {
    return state.sealed() || (opened && state.equals(GroupState.EMPTY));
  }

  /** Commits the opening of tails, unless this writer is fenced. Calls must not overlap. */
  GroupState commitOpening(Function<GroupState, List<GroupChange>> decision) throws IOException {
    if (!opened) {
      logs.markActive(log);
    }
    GroupState state =
        commitChanges(stored -> isFenced(stored) ? List.of() : decision.apply(stored));
    opened = true;
    return state;
  }

  private GroupState commitChanges(Function<GroupState, List<GroupChange>> decision)
      throws IOException {
    try {
      return logs.commitChanges(log, decision).state();
    } catch (CorruptObjectException e) {
      corrupt = true;
      throw e;
    }
  }

  /** The commit takes effect only after the write of the batch's pack, and has no copy yet. */
  private Versioned<GroupState> appendBatch(GroupBatch batch) throws IOException {
    PackStore.PackWrite write = batch.getPackWrite();
    long nextSequence = computeNextSequence(batch);
    OverlappingStore.Prerequisite prerequisite =
        () -> {
          if (write != null) {
            commitLock.awaitPack(write);
            uncheckedPack = write.built();
          }
        };
    try {
      return logs.openLog(log)
          .commitAfter(prerequisite, state -> batch.buildChanges(state, nextSequence));
    } catch (CorruptObjectException e) {
      corrupt = true;
      throw e;
    }
  }

  /** Whether the tenant's tail was open at the last commit. */
  public boolean isAttached(TenantId tenant) {
    return tails.containsKey(tenant);
  }

  /** As {@link #isAttached}, and forgets a tail that this process has since seen closed. */
  public boolean checkAttachment(TenantId tenant) throws IOException {
    AttachedTail tail = tails.get(tenant);
    if (tail != null && !logs.openLog(log).getCached().state().isOpen(tail.id())) {
      tails.remove(tenant, tail);
    }
    return isAttached(tenant);
  }

  void addTail(TenantId tenant, AttachedTail tail) {
    tails.put(tenant, tail);
  }

  boolean hasTail(TenantId tenant, long tailId) {
    AttachedTail tail = tails.get(tenant);
    return tail != null && tail.id() == tailId;
  }

  /**
   * Adds the part of {@code frame} after the tail's end to the next commit. It replaces a waiting
   * frame that is idle, or has overtaken it. A failed result means that the outcome is unknown.
   */
  public CompletableFuture<FrameReceipt> submitFrame(TenantId tenant, LogFrame frame) {
    AttachedTail tail = tails.get(tenant);
    if (tail == null) {
      return CompletableFuture.completedFuture(FrameReceipt.DETACHED);
    }
    FrameRequest request =
        new FrameRequest(tenant, tail, frame, round.get(), new CompletableFuture<>());
    FrameRequest waiting = frames.putIfAbsent(tail.id(), request);
    if (waiting != null) {
      boolean isOvertaken = waiting.frame().getFrom() >= frame.getTo();
      if (!(waiting.frame().isIdle() || isOvertaken)
          || frame.isIdle()
          || !frames.replace(tail.id(), waiting, request)) {
        return CompletableFuture.completedFuture(FrameReceipt.BUSY);
      }
      waiting.receipt().complete(FrameReceipt.BUSY);
    }
    refuseIfClosed();
    return request.receipt();
  }

  /**
   * Adds the standby's completed {@code step} to the next commit. The result is false if the tenant
   * has no open tail here, or another step waits; the caller then commits it to the catalog.
   */
  public CompletableFuture<Boolean> submitStandbyStep(TenantId tenant, byte[] step) {
    AttachedTail tail = tails.get(tenant);
    StepRequest request = new StepRequest(step, new CompletableFuture<>());
    if (tail == null || steps.putIfAbsent(tail.id(), request) != null) {
      return CompletableFuture.completedFuture(false);
    }
    refuseIfClosed();
    return request.result();
  }

  public boolean hasRequests() {
    return !frames.isEmpty() || !steps.isEmpty();
  }

  /** Refuses all requests, also those that a running commit may yet make durable. */
  public void close() {
    closed = true;
    logs.abandonLog(log);
    refuseIfClosed();
  }

  /** A submission calls this last, so either it or {@link #close} sees the other. */
  private void refuseIfClosed() {
    if (closed) {
      tails.clear();
      frames.values().forEach(request -> request.receipt().complete(FrameReceipt.DETACHED));
      steps.values().forEach(request -> request.result().complete(false));
    }
  }

  /**
   * Makes one group commit, and answers its requests. A frame that did not fit, or was built on an
   * outdated state, stays for the next call.
   */
  public void commitRequests() throws IOException {
    Optional<GroupBatch> batch = startCommit();
    if (batch.isPresent()) {
      finishCommit(batch.get(), committed -> {});
    }
  }

  /**
   * Takes the requests that no running commit has, and starts to write their pack. The caller must
   * pass the result to {@link #finishCommit}.
   */
  public Optional<GroupBatch> startCommit() throws IOException {
    GroupBatch batch = selectBatch();
    if (batch == null) {
      return Optional.empty();
    }
    try {
      GroupState base = logs.openLog(log).getCached().state();
      long number = assignPackNumber(batch, base);
      PackBuilder builder = batch.encryptFrames(base, number);
      if (!builder.isEmpty()) {
        PackBuilder.Built built = logs.buildPack(builder, Pack.Kind.SHARED, number);
        batch.setPackWrite(logs.getPacks().startWrite(log, built, packExecutor));
      }
      return Optional.of(batch);
    } catch (IOException | RuntimeException e) {
      failBatch(batch, e);
      throw e;
    }
  }

  private synchronized @Nullable GroupBatch selectBatch() {
    round.incrementAndGet();
    Map<Long, StepRequest> stepBatch = new TreeMap<>(steps);
    runningBatches.forEach(running -> stepBatch.keySet().removeAll(running.steps.keySet()));
    GroupBatch batch = new GroupBatch(selectFrames(), stepBatch);
    if (batch.frames.isEmpty() && stepBatch.isEmpty()) {
      return null;
    }
    runningBatches.add(batch);
    return batch;
  }

  /** Numbers never repeat, so a tail's later frame is in a pack with a greater one. */
  private synchronized long assignPackNumber(GroupBatch batch, GroupState base) {
    long number = Math.max(nextPackNumber, base.sequence());
    nextPackNumber = number + 1;
    packNumbers.put(batch, number);
    return number;
  }

  /** Returns the least number with which a batch other than {@code batch} may commit a pack. */
  private synchronized long computeNextSequence(GroupBatch batch) {
    return Maps.filterKeys(packNumbers, other -> !other.equals(batch)).values().stream()
        .reduce(nextPackNumber, Math::min);
  }

  /**
   * Commits {@code batch}, passes its durable frames to {@code listener}, and answers its requests.
   *
   * @return whether a frame has stayed for the next commit
   */
  public boolean finishCommit(GroupBatch batch, FrameListener listener) throws IOException {
    GroupState state;
    try {
      state = commitBatch(batch, listener);
    } catch (IOException | RuntimeException e) {
      failBatch(batch, e);
      throw e;
    }
    // Only the tails of the batch: one that was attached meanwhile is missing from this state.
    Set<Long> closedIds = Sets.filter(batch.listTailIds(), id -> !state.isOpen(id));
    tails.values().removeIf(tail -> closedIds.contains(tail.id()));
    Map<FrameRequest, FrameReceipt> receipts = new LinkedHashMap<>();
    for (FrameRequest request : batch.frames) {
      batch.findAnswer(state, request).ifPresent(receipt -> receipts.put(request, receipt));
    }
    boolean hasStayed = removeBatch(batch, receipts.keySet());
    // The answers run their callbacks, which must not hold this writer's locks.
    receipts.forEach((request, receipt) -> request.receipt().complete(receipt));
    batch.steps.forEach((id, request) -> request.result().complete(state.isOpen(id)));
    return hasStayed;
  }

  private void failBatch(GroupBatch batch, Exception failure) {
    removeBatch(batch, batch.frames);
    batch.frames.forEach(request -> request.receipt().completeExceptionally(failure));
    batch.steps.values().forEach(request -> request.result().completeExceptionally(failure));
  }

  /** Returns whether a frame that has missed a commit can be in the next. */
  private synchronized boolean removeBatch(GroupBatch batch, Collection<FrameRequest> answered) {
    answered.forEach(request -> frames.remove(request.tail().id(), request));
    steps.keySet().removeAll(batch.steps.keySet());
    runningBatches.remove(batch);
    packNumbers.remove(batch);
    return listSelectableFrames().stream().anyMatch(request -> request.round() < round.get());
  }

  /** Returns once the listeners have the frames of every commit that was visible before. */
  public void awaitRunningCommit() {
    commitLock.awaitHolder();
  }

  private List<FrameRequest> listSelectableFrames() {
    Map<Long, FrameRequest> selectable = new HashMap<>(frames);
    runningBatches.forEach(
        running -> running.frames.forEach(request -> selectable.remove(request.tail().id())));
    return new ArrayList<>(selectable.values());
  }

  private List<FrameRequest> selectFrames() {
    List<FrameRequest> waiting = listSelectableFrames();
    waiting.sort(
        Comparator.comparingLong(FrameRequest::round)
            .thenComparingInt(request -> request.frame().getContent().length)
            .thenComparingLong(request -> request.tail().id()));
    long byteCount = 0;
    for (int count = 0; count < waiting.size(); count++) {
      byteCount += waiting.get(count).frame().getContent().length;
      if (byteCount > MAX_PACK_BYTES) {
        return waiting.subList(0, count);
      }
    }
    return waiting;
  }

  /** Returns a state whose frames may be confirmed. */
  private GroupState commitBatch(GroupBatch batch, FrameListener listener) throws IOException {
    Versioned<GroupState> committed;
    try {
      committed = publishBatch(batch, listener);
    } catch (UnknownOutcomeException e) {
      if (!(e.getCause() instanceof CommitLock.PreemptedException)) {
        throw e;
      }
      Objects.requireNonNull(batch.getPackWrite()).await();
      committed = publishBatch(batch, listener);
    }
    if (!committed.state().isFinished()) {
      logs.openLog(log).copyCommits(committed.version());
    }
    return isMarkedLost() ? GroupState.EMPTY : committed.state();
  }

  /** Whether tenants may have left the log while it was unreadable, without closing their tails. */
  private boolean isMarkedLost() throws IOException {
    long now = logs.getClock().millis();
    if (Math.abs(now - fenceCheckTime) < FENCE_CHECK_INTERVAL_MILLIS) {
      return false;
    }
    if (logs.isMarkedLost(log)) {
      corrupt = true;
      return true;
    }
    fenceCheckTime = now;
    return false;
  }

  private Versioned<GroupState> publishBatch(GroupBatch batch, FrameListener listener)
      throws IOException {
    PackStore.PackWrite write = batch.getPackWrite();
    commitLock.acquire(write);
    try {
      checkPack();
      closeRequestedTails();
      Versioned<GroupState> committed = appendBatch(batch);
      if (write != null && !committed.state().packs().contains(write.built().pack())) {
        uncheckedPack = null;
      }
      if (checkPack()) {
        committed = logs.openLog(log).getCached();
      }
      Map<TenantId, LogFrame> appended = new TreeMap<>();
      for (FrameRequest request : batch.frames) {
        batch
            .findAppendedFrame(committed.state(), request)
            .ifPresent(frame -> appended.put(request.tenant(), frame));
      }
      if (!appended.isEmpty()) {
        listener.onCommit(appended);
      }
      return committed;
    } finally {
      commitLock.release();
    }
  }

  private void closeRequestedTails() throws IOException {
    Set<Long> requestedIds = closeRequests.drainTailIds();
    if (!requestedIds.isEmpty()) {
      commitChanges(
          state -> {
            Set<Long> openIds = new TreeSet<>(Sets.filter(requestedIds, state::isOpen));
            return openIds.isEmpty() ? List.of() : List.of(new GroupChange.Close(openIds));
          });
    }
  }

  /**
   * If an older copy replaces the store between a pack and its commit, the commit can be valid in
   * that copy. No frame is confirmed before its pack is there too. Returns whether the pack was
   * stored again. The commit that then follows excludes a later {@link GroupChange.Revoke}.
   */
  private boolean checkPack() throws IOException {
    if (uncheckedPack == null) {
      return false;
    }
    isPackMissing |= !logs.getPacks().hasObject(log, uncheckedPack.pack().formatName());
    boolean wasMissing = isPackMissing;
    if (wasMissing) {
      logs.getPacks().restorePack(log, uncheckedPack);
      logs.commitMarker(log);
    }
    isPackMissing = false;
    uncheckedPack = null;
    return wasMissing;
  }
}
