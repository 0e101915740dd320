package dev.tallow.common.group;

import com.google.common.collect.Lists;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.store.Trash;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the packs whose frames are folded. A commit releases a pack before it is deleted, and no
 * later commit can refer to it. Any process may collect any log. Thread-safe.
 */
public final class GroupCollector {
  private static final Logger LOG = LoggerFactory.getLogger(GroupCollector.class);

  /** A tenant whose catalog is slower keeps its packs until a later pass. */
  private static final Duration CATALOG_TIMEOUT = Duration.ofSeconds(10);

  private static final int MAX_SKIP_COUNT = 1_000;

  /** On S3, one deletion after another would barely keep pace with the packs and their copies. */
  private static final int DELETE_BATCH_SIZE = 4;

  private final GroupLogs logs;
  private final TailCatalog catalog;
  private final Executor executor;
  private final IsolatedCalls calls;

  /** By log, the sequence at which the last pass found a pack that was not committed. */
  private final Map<String, Long> pendingSequences = new ConcurrentHashMap<>();

  /** {@code executor} runs the reads of the tenants' catalogs, and the deletions. */
  public GroupCollector(GroupLogs logs, TailCatalog catalog, Executor executor) {
    this.logs = logs;
    this.catalog = catalog;
    this.executor = executor;
    this.calls = new IsolatedCalls(executor, CATALOG_TIMEOUT);
  }

  public void collectLog(String log) throws IOException {
    releaseFoldedFrames(log);
    deleteGarbage(log);
    logs.openLog(log).checkpointIfDue();
  }

  /**
   * The marker follows the folds that the cached catalogs show, and the second read of a catalog
   * follows the marker. If an older copy replaces the store, either that read lacks the fold or the
   * release lacks the marker, so the copy keeps its only version of the frames.
   */
  private void releaseFoldedFrames(String log) throws IOException {
    GroupState state = logs.refreshStoredState(log);
    Map<Long, Candidate> candidates =
        calls.callEach(
            state.tails(),
            (tailId, tail) -> findCandidate(log, state, tailId, tail),
            (tail, failure) -> logFailure(log, tail, failure));
    if (candidates.isEmpty()) {
      return;
    }
    long marker = logs.commitMarker(log);
    Map<Long, Long> firstPacks = new TreeMap<>();
    Set<Long> removedIds = new TreeSet<>();
    calls
        .callEach(
            candidates,
            (tailId, candidate) ->
                isConfirmed(candidate) ? Optional.of(candidate) : Optional.empty(),
            (candidate, failure) -> logFailure(log, candidate.tail(), failure))
        .forEach(
            (tailId, candidate) -> {
              if (candidate.folded() == null) {
                removedIds.add(tailId);
              } else {
                firstPacks.put(tailId, candidate.firstPack());
              }
            });
    logs.commitChanges(
        log,
        current ->
            current.marker() == marker && removedIds.stream().noneMatch(current::isOpen)
                ? List.of(new GroupChange.Release(firstPacks, removedIds))
                : List.of());
  }

  /**
   * A tail with packs to release.
   *
   * @param folded the position that makes the packs before {@code firstPack} obsolete; null for a
   *     closed tail that its catalog does not refer to
   */
  private record Candidate(long tailId, Tail tail, @Nullable TailPosition folded, long firstPack) {}

  private Optional<Candidate> findCandidate(String log, GroupState state, long tailId, Tail tail)
      throws IOException {

    Attachments attachments = catalog.getCachedAttachments(tail.tenant());
    if (attachments.findTail(tailId).isEmpty()) {
      attachments = catalog.refreshAttachments(tail.tenant());
    }
    Attachment attachment = attachments.findTail(tailId).orElse(null);
    if (attachment == null) {
      if (!tail.closed()) {
        // The tenant is erased or its catalog went back, so no reader would find a later frame. If
        // the attachment is only about to be committed, the tenant's next frame repeats it.
        logs.closeTails(log, List.of(tailId));
      }
      return tail.isCoveredBy(attachments)
          ? Optional.of(new Candidate(tailId, tail, null, 0))
          : Optional.empty();
    }
    if (!tail.needsSharedPacks() || state.findTail(attachment).isEmpty()) {
      return Optional.empty();
    }
    Map.Entry<Long, TailScan.Location> first =
        TailScan.locateFrames(logs, attachment, state, tail).firstEntry();
    long firstPack;
    if (attachment.folded().frameCount() == tail.end().frameCount()) {
      firstPack = tail.lastPack() + 1;
    } else if (first != null && first.getKey() == attachment.folded().frameCount() + 1) {
      firstPack = first.getValue().pack().number();
    } else {
      // The pack with the next frame is lost, and stays needed in case it is put back.
      return Optional.empty();
    }
    return firstPack > tail.firstPack()
        ? Optional.of(new Candidate(tailId, tail, attachment.folded(), firstPack))
        : Optional.empty();
  }

  private boolean isConfirmed(Candidate candidate) throws IOException {
    TailPosition folded = candidate.folded();
    Attachments attachments = catalog.refreshAttachments(candidate.tail().tenant());
    return attachments
        .findTail(candidate.tailId())
        .map(stored -> folded != null && stored.folded().frameCount() >= folded.frameCount())
        .orElse(folded == null && candidate.tail().isCoveredBy(attachments));
  }

  private static void logFailure(String log, Tail tail, Exception failure) {
    LOG.warn(
        "cannot release the frames of tenant {} in group log {}: {}",
        tail.tenant(),
        log,
        failure.toString());
  }

  private void deleteGarbage(String log) throws IOException {
    String directory = PackStore.getDirectory(log);
    Set<String> names = PackStore.listNames(logs.getUnencryptedStore(), directory);
    expirePendingPacks(log, names);
    GroupState cached = logs.openLog(log).getCached().state();
    logs.getPacks().evictPacks(log, cached);
    if (!cached.isFinished() && cached.selectGarbage(names).isEmpty()) {
      return;
    }
    try (Trash trash = Trash.open(logs.getUnencryptedStore())) {
      GroupState state = logs.refreshStoredState(log);
      if (state.isFinished()) {
        trash.delete(directory);
        return;
      }
      for (List<String> batch : Lists.partition(state.selectGarbage(names), DELETE_BATCH_SIZE)) {
        List<Callable<Boolean>> deletions =
            Lists.transform(batch, name -> () -> trash.deleteObject(directory + "/" + name));
        if (IoFutures.callAll(deletions, executor).contains(false)) {
          return;
        }
      }
    }
  }

  /** The pack of a failed commit is garbage only after later appends, which may never come. */
  private void expirePendingPacks(String log, Set<String> names) throws IOException {
    long sequence = logs.openLog(log).getCached().state().sequence();
    long lastPack =
        names.stream()
            .mapToLong(name -> Pack.Kind.SHARED.parseNumber(name).orElse(-1))
            .max()
            .orElse(-1);
    if (lastPack < sequence) {
      pendingSequences.remove(log);
    } else if (Long.valueOf(sequence).equals(pendingSequences.put(log, sequence))) {
      List<GroupChange> skips =
          Collections.nCopies(
              (int) Math.min(lastPack - sequence + 1, MAX_SKIP_COUNT),
              new GroupChange.Append(null, Map.of(), Map.of(), Map.of(), null));
      logs.commitChanges(log, state -> state.sequence() == sequence ? skips : List.of());
    }
  }
}
