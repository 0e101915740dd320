package dev.tallow.common.group;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.tallow.common.format.LogFrame;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.OverlappingStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Commits the waiting frames of the tenants that a {@link TailAttacher} has attached. It reads no
 * catalog and no key, so no tenant's storage can delay another's frames, and it holds at most one
 * frame per tenant. Thread-safe.
 */
public final class GroupWriter {
  /** Frames beyond this size wait for the next commit, in which they come first. */
  private static final int MAX_PACK_BYTES = 64 << 20;

  private final GroupLogs logs;
  private final String log;
  private final CloseRequests closeRequests;
  private final Map<TenantId, AttachedTail> tails = new ConcurrentHashMap<>();
  private final Map<Long, FrameRequest> frames = new ConcurrentHashMap<>();
  private final Map<Long, StepRequest> steps = new ConcurrentHashMap<>();
  private final AtomicLong round = new AtomicLong();
  private volatile boolean closed;
  private volatile boolean opened;
  private volatile boolean corrupt;

  /** The last pack, from its write until it is known to be in the store that has its commit. */
  private PackBuilder.@Nullable Built uncheckedPack;

  /** A tail that its tenant's catalog is known to have referred to. */
  record AttachedTail(long id, FrameEncryption cipher) {}

  /** {@code round} is the number of commits that had begun at the submission. */
  private record FrameRequest(
      TenantId tenant,
      AttachedTail tail,
      LogFrame frame,
      long round,
      CompletableFuture<FrameReceipt> receipt) {}

  /** A frame that starts at the end of its tail. An idle one has no {@code summary}. */
  private record Addition(LogFrame frame, TailPosition end, @Nullable FrameSummary summary) {}

  private record StepRequest(byte[] step, CompletableFuture<Boolean> result) {}

  /** Writes a new log, whose name is {@code process}, a dot and a random number. */
  public GroupWriter(GroupLogs logs, String process) {
    this.logs = logs;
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
        commitChanges(null, stored -> isFenced(stored) ? List.of() : decision.apply(stored));
    opened = true;
    return state;
  }

  /** Stores {@code pack} before the commit takes effect. */
  private GroupState commitChanges(
      PackBuilder.@Nullable Built pack, Function<GroupState, List<GroupChange>> decision)
      throws IOException {
    try {
      if (pack == null) {
        return logs.openLog(log).commit(decision).state();
      }
      OverlappingStore.Prerequisite packWrite =
          () -> {
            logs.getPacks().storePack(log, pack);
            uncheckedPack = pack;
          };
      return logs.openLog(log).commitAfter(packWrite, decision).state();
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

  /** Refuses the waiting requests and all later ones. No commit may be running. */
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
    commitRequests(committed -> {});
  }

  /**
   * Also passes the durable frames to {@code listener}, before any request is answered.
   *
   * @return whether a frame has stayed for the next call
   */
  public boolean commitRequests(FrameListener listener) throws IOException {
    // The answers run their callbacks, which must not hold this writer's lock.
    List<Runnable> answers = new ArrayList<>();
    try {
      Map<TenantId, LogFrame> committed = commitAndCollectAnswers(answers);
      if (!committed.isEmpty()) {
        listener.onCommit(committed);
      }
      return frames.values().stream().anyMatch(request -> request.round() < round.get());
    } finally {
      answers.forEach(Runnable::run);
    }
  }

  private synchronized Map<TenantId, LogFrame> commitAndCollectAnswers(List<Runnable> answers)
      throws IOException {
    round.incrementAndGet();
    List<FrameRequest> frameBatch = selectFrames();
    Map<Long, StepRequest> stepBatch = new TreeMap<>(steps);
    if (frameBatch.isEmpty() && stepBatch.isEmpty()) {
      return Map.of();
    }
    Map<Long, Addition> additions = new TreeMap<>();
    GroupState state;
    try {
      state = commitBatch(frameBatch, stepBatch, additions);
    } catch (IOException | RuntimeException e) {
      for (FrameRequest request : frameBatch) {
        frames.remove(request.tail().id(), request);
        answers.add(() -> request.receipt().completeExceptionally(e));
      }
      steps.keySet().removeAll(stepBatch.keySet());
      stepBatch
          .values()
          .forEach(request -> answers.add(() -> request.result().completeExceptionally(e)));
      throw e;
    }
    forgetClosedTails(state, frameBatch, stepBatch);
    Map<TenantId, LogFrame> committed = new TreeMap<>();
    for (FrameRequest request : frameBatch) {
      long id = request.tail().id();
      Tail tail = state.tails().get(id);
      Addition addition = additions.get(id);
      Optional<FrameReceipt> receipt;
      if (tail != null && addition != null && tail.end().equals(addition.end())) {
        committed.put(request.tenant(), addition.frame());
        receipt = Optional.of(new FrameReceipt(FrameReceipt.Status.DURABLE, tail.end().time()));
      } else {
        receipt = findAnswer(state, request);
      }
      if (receipt.isPresent()) {
        frames.remove(id, request);
        answers.add(() -> request.receipt().complete(receipt.get()));
      }
    }
    steps.keySet().removeAll(stepBatch.keySet());
    stepBatch.forEach(
        (id, request) -> answers.add(() -> request.result().complete(state.isOpen(id))));
    return committed;
  }

  /** Only the tails of the batch: one that was attached meanwhile is missing from {@code state}. */
  private void forgetClosedTails(
      GroupState state, List<FrameRequest> frameBatch, Map<Long, StepRequest> stepBatch) {
    Set<Long> closedIds = new HashSet<>(stepBatch.keySet());
    frameBatch.forEach(request -> closedIds.add(request.tail().id()));
    closedIds.removeIf(state::isOpen);
    tails.values().removeIf(tail -> closedIds.contains(tail.id()));
  }

  private List<FrameRequest> selectFrames() {
    List<FrameRequest> waiting = new ArrayList<>(frames.values());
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

  /** Fills {@code additions} with the frames that it tries to append, by tail id. */
  private GroupState commitBatch(
      List<FrameRequest> frameBatch,
      Map<Long, StepRequest> stepBatch,
      Map<Long, Addition> additions)
      throws IOException {
    checkPack();
    closeRequestedTails();
    GroupState base = logs.openLog(log).getCached().state();
    PackBuilder builder = new PackBuilder();
    for (FrameRequest request : frameBatch) {
      long id = request.tail().id();
      Tail tail = base.tails().get(id);
      if (tail != null && findAnswer(base, request).isEmpty()) {
        LogFrame frame = request.frame().trimTo(tail.end().time());
        TailPosition end = tail.end().advanceBy(frame);
        FrameSummary summary = null;
        if (!frame.isIdle()) {
          FrameEncryption cipher = request.tail().cipher();
          builder.addFrame(
              id, end.frameCount(), new StoredFrame(tail.end(), frame).encrypt(cipher, id));
          summary = FrameSummary.of(frame, tail, base.sequence(), id, cipher);
        }
        additions.put(id, new Addition(frame, end, summary));
      }
    }
    PackBuilder.Built built =
        builder.isEmpty() ? null : logs.buildPack(builder, Pack.Kind.SHARED, base.sequence());
    Pack pack = built == null ? null : built.pack();
    GroupState committed =
        commitChanges(
            built,
            state -> {
              List<GroupChange> changes = new ArrayList<>();
              // With a later sequence, the collector may have deleted the pack.
              if (state.sequence() == base.sequence()) {
                buildAppend(base, state, pack, additions).ifPresent(changes::add);
              }
              Map<Long, StepRequest> openSteps = Maps.filterKeys(stepBatch, state::isOpen);
              if (!openSteps.isEmpty()) {
                changes.add(
                    new GroupChange.SetStandbySteps(
                        Maps.transformValues(openSteps, StepRequest::step)));
              }
              return changes;
            });
    if (pack != null && committed.sequence() <= pack.number()) {
      uncheckedPack = null;
    }
    checkPack();
    return committed;
  }

  private void closeRequestedTails() throws IOException {
    Set<Long> requestedIds = closeRequests.drainTailIds();
    if (!requestedIds.isEmpty()) {
      commitChanges(
          null,
          state -> {
            Set<Long> openIds = new TreeSet<>(Sets.filter(requestedIds, state::isOpen));
            return openIds.isEmpty() ? List.of() : List.of(new GroupChange.Close(openIds));
          });
    }
  }

  /**
   * If an older copy replaces the store between a pack and its commit, the commit can be valid in
   * that copy. No frame is confirmed before its pack is there too.
   */
  private void checkPack() throws IOException {
    if (uncheckedPack != null) {
      logs.getPacks().restorePack(log, uncheckedPack);
      uncheckedPack = null;
    }
  }

  /** Omits the tails that have changed since {@code base}. Readers ignore their frames. */
  private static Optional<GroupChange> buildAppend(
      GroupState base, GroupState state, @Nullable Pack pack, Map<Long, Addition> additions) {
    Map<Long, TailPosition> ends = new TreeMap<>();
    Map<Long, FrameSummary> summaries = new TreeMap<>();
    Map<Long, GroupChange.IdleEnd> idleEnds = new TreeMap<>();
    additions.forEach(
        (id, addition) -> {
          Tail before = base.tails().get(id);
          Tail tail = state.tails().get(id);
          if (before == null || tail == null || tail.closed() || !tail.end().equals(before.end())) {
            return;
          }
          if (addition.summary() == null) {
            idleEnds.put(
                id,
                new GroupChange.IdleEnd(
                    addition.end().time(), addition.frame().getClockErrorMillis()));
          } else {
            ends.put(id, addition.end());
            summaries.put(id, addition.summary());
          }
        });
    return ends.isEmpty() && idleEnds.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new GroupChange.Append(ends.isEmpty() ? null : pack, ends, summaries, idleEnds));
  }

  /** Returns the answer to a frame that cannot extend its tail in {@code state}. */
  private static Optional<FrameReceipt> findAnswer(GroupState state, FrameRequest request) {
    Tail tail = state.tails().get(request.tail().id());
    if (tail == null || tail.closed()) {
      return Optional.of(FrameReceipt.DETACHED);
    }
    LogFrame frame = request.frame();
    if (frame.getTerm() != tail.term()) {
      // The end of another term's log confirms nothing of the sender's.
      return Optional.of(new FrameReceipt(FrameReceipt.Status.WRONG_TERM, 0));
    }
    long end = tail.end().time();
    // If the log lacks that start of a master, the source has gone back. Only the catalog can tell.
    if (frame.getFrom() > end || frame.hasMasterStartUpTo(end)) {
      return Optional.of(new FrameReceipt(FrameReceipt.Status.DISCONTIGUOUS, end));
    }
    return frame.getTo() <= end
        ? Optional.of(new FrameReceipt(FrameReceipt.Status.DURABLE, end))
        : Optional.empty();
  }
}
