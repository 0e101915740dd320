package dev.tallow.common.group;

import dev.tallow.common.model.TenantId;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Folds the tails of one group log when they are due. It reads no storage while none is. Not
 * thread-safe.
 */
public final class FoldScheduler {
  private static final Logger LOG = LoggerFactory.getLogger(FoldScheduler.class);

  /** After this many consecutive failures, a tail's frames are copied out of the shared packs. */
  private static final int MAX_FAILURE_COUNT = 3;

  /** Operations are part of the log's state, which every checkpoint stores. */
  private static final int DUE_OPERATION_BYTES = 32 << 10;

  /** A fold that has run for this long counts as failed, because its catalog may never answer. */
  private static final Duration FOLD_TIMEOUT = Duration.ofMinutes(5);

  /** After this time, a tail's server folds the predecessors that their own server has not. */
  private static final Duration PREDECESSOR_TIMEOUT = Duration.ofMinutes(1);

  private final GroupLogs logs;
  private final String log;
  private final TailCatalog catalog;
  private final TailFolder folder;
  private final Policy policy;
  private final InstantSource clock;
  private final IsolatedCalls calls;

  /** By tail id, since when it has had unfolded frames after one position. */
  private final Map<Long, Backlog> backlogs = new ConcurrentHashMap<>();

  /** By tail id, when its running fold began. */
  private final Map<Long, Long> foldStartTimes = new ConcurrentHashMap<>();

  private final Map<Long, Integer> failureCounts = new ConcurrentHashMap<>();
  private final Map<TenantId, Exception> failures = new ConcurrentHashMap<>();
  private boolean prefetched;

  private record Backlog(@Nullable Attachment attachment, long startTime) {}

  /**
   * An open tail is due when it has {@code dueBytes}, or a frame that is up to a tenth older than
   * {@code interval}. A periodic commit that folds at the same interval thus needs no second fold.
   */
  public record Policy(Duration interval, long dueBytes) {}

  /** {@code executor} runs the folds, and bounds their number. */
  public FoldScheduler(
      GroupLogs logs,
      String log,
      TailCatalog catalog,
      TailFolder folder,
      Policy policy,
      InstantSource clock,
      Executor executor) {
    this.logs = logs;
    this.log = log;
    this.catalog = catalog;
    this.folder = folder;
    this.policy = policy;
    this.clock = clock;
    this.calls = new IsolatedCalls(executor, Duration.ZERO);
  }

  /**
   * Starts the due folds, and waits for none. Returns the failures of single tenants since the last
   * call, which prevent no other tenant's fold or release.
   */
  public Map<TenantId, Exception> foldDueTails() throws IOException {
    GroupState state = logs.openLog(log).getCached().state();
    backlogs.keySet().retainAll(state.tails().keySet());
    failureCounts.keySet().retainAll(state.tails().keySet());
    if (state.sealed() && !prefetched) {
      logs.getPacks().cachePacks(log, state.packs());
      prefetched = true;
    }
    calls.callEach(
        state.tails(), this::foldIfDue, (tail, failure) -> failures.put(tail.tenant(), failure));
    state
        .tails()
        .forEach(
            (tailId, tail) -> {
              if (tail.needsSharedPacks() && isUnfoldable(tailId)) {
                try {
                  relocateFrames(tailId);
                } catch (IOException | RuntimeException e) {
                  LOG.warn(
                      "cannot relocate the frames of tenant {} in group log {}: {}",
                      tail.tenant(),
                      log,
                      e.toString());
                }
              }
            });
    Map<TenantId, Exception> reported = new TreeMap<>(failures);
    reported.forEach(failures::remove);
    return reported;
  }

  private boolean isUnfoldable(long tailId) {
    long now = clock.millis();
    return failureCounts.getOrDefault(tailId, 0) >= MAX_FAILURE_COUNT
        || now - foldStartTimes.getOrDefault(tailId, now) >= FOLD_TIMEOUT.toMillis();
  }

  private Optional<Void> foldIfDue(long tailId, Tail tail) throws IOException {
    foldStartTimes.put(tailId, clock.millis());
    try {
      // Another process may have folded the tail that this one cannot.
      Attachments attachments =
          failureCounts.containsKey(tailId)
              ? catalog.refreshAttachments(tail.tenant())
              : catalog.getCachedAttachments(tail.tenant());
      if (isDue(tailId, tail, attachments)) {
        folder.foldThrough(tail.tenant(), log, tailId);
      }
      if (tail.closed() && tail.needsSharedPacks()) {
        requireFolded(tailId, tail);
      }
      failureCounts.remove(tailId);
      return Optional.empty();
    } catch (IOException | RuntimeException e) {
      failureCounts.merge(tailId, 1, Integer::sum);
      throw e;
    } finally {
      foldStartTimes.remove(tailId);
    }
  }

  /** The collector keeps a tail that its catalog has lost, so that must not keep shared packs. */
  private void requireFolded(long tailId, Tail tail) throws IOException {
    if (!tail.isCoveredBy(catalog.getCachedAttachments(tail.tenant()))) {
      Attachments stored = catalog.refreshAttachments(tail.tenant());
      if (stored.findTail(tailId).isEmpty() && !tail.isCoveredBy(stored)) {
        throw new IOException(
            "the catalog ends at %d, and does not refer to the frames up to %d in group log %s"
                .formatted(stored.logEnd(), tail.end().time(), log));
      }
    }
  }

  private boolean isDue(long tailId, Tail tail, Attachments attachments) {
    Attachment attachment = attachments.findTail(tailId).orElse(null);
    if (tail.closed()) {
      return attachment != null;
    }
    if (attachment != null && tail.releasedTo() > attachment.folded().time()) {
      // The catalog may have gone back. Its readers see no later frame until a fold records the
      // gap.
      return true;
    }
    TailPosition folded = attachment == null ? TailPosition.startAt(0) : attachment.folded();
    long unfoldedBytes = tail.end().byteCount() - folded.byteCount();
    boolean hasPredecessor = attachment != null && !attachment.equals(attachments.tails().get(0));
    if (unfoldedBytes <= 0 && !hasPredecessor) {
      return false;
    }
    long now = clock.millis();
    Backlog backlog =
        backlogs.merge(
            tailId,
            new Backlog(attachment, now),
            (known, next) -> Objects.equals(known.attachment(), attachment) ? known : next);
    // The random id spreads the folds of tails that began together.
    long maxAgeMillis = policy.interval().toMillis() * (1_000 + tailId % 100) / 1_000;
    if (hasPredecessor) {
      maxAgeMillis = Math.min(maxAgeMillis, PREDECESSOR_TIMEOUT.toMillis());
    }
    return Math.abs(now - backlog.startTime()) >= maxAgeMillis
        || unfoldedBytes >= policy.dueBytes()
        || tail.listSummaries(folded).stream().mapToInt(FrameSummary::getOperationBytes).sum()
            >= DUE_OPERATION_BYTES;
  }

  /**
   * Closes a tail that cannot be folded, and copies its frames into a pack of their own. It needs
   * neither the tenant's catalog nor its key, since either may be the cause.
   */
  private void relocateFrames(long tailId) throws IOException {
    GroupState base = logs.closeTails(log, List.of(tailId));
    Tail tail = base.tails().get(tailId);
    if (tail == null || !tail.needsSharedPacks()) {
      return;
    }
    PackBuilder builder = new PackBuilder();
    Attachment whole = new Attachment(log, tailId, TailPosition.startAt(0));
    for (TailScan.Location location : TailScan.locateFrames(logs, whole, base, tail).values()) {
      logs.getPacks()
          .readEncryptedFrame(log, location.pack(), location.entry())
          .ifPresent(bytes -> builder.addFrame(tailId, location.entry().number(), bytes));
    }
    logs.requirePackDirectory(log);
    Pack pack = logs.storePack(log, builder, Pack.Kind.RELOCATED, tailId).pack();
    // The commit releases the shared packs. If an older copy without the new pack replaces the
    // store, either this check fails or the commit lacks the marker.
    long marker = logs.commitMarker(log);
    logs.getPacks().requireStored(log, pack);
    logs.commitChanges(
        log,
        state -> {
          // With the same first pack, none of the packs was deleted while they were read.
          Tail current = state.tails().get(tailId);
          return state.marker() == marker
                  && current != null
                  && current.closed()
                  && current.end().equals(tail.end())
                  && current.firstPack() == tail.firstPack()
              ? List.of(new GroupChange.Relocate(pack))
              : List.of();
        });
  }
}
