package dev.tallow.common.group;

import com.google.common.primitives.Ints;
import dev.tallow.common.format.LogFrame;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.work.HeapBudget;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Turns a tenant's frames into segments of its catalog. Any process may fold at any time: a fold
 * commits only if the attachment that it started from is unchanged. Thread-safe.
 */
public final class TailFolder {
  private static final Gap LOST_FRAMES =
      new Gap(Gap.Cause.CORRUPTION, "frames in a group log are missing or corrupt");
  private static final Gap LOST_TAIL =
      new Gap(Gap.Cause.REPOSITORY_LOSS, "a group log lacks frames that it had confirmed");

  /**
   * Bounds the stored frames that folds hold. Their decoded cells count in {@link
   * HeapBudget#MERGES}.
   */
  private static final int FOLD_BUDGET_KIB =
      Ints.saturatedCast(Runtime.getRuntime().maxMemory() / 16 >> 10);

  private final GroupLogs logs;
  private final TailCatalog catalog;

  private final long maxFoldBytes;

  /** In kibibytes of frames. It is not fair, so small folds pass large ones that wait. */
  private final Semaphore foldBudget = new Semaphore(FOLD_BUDGET_KIB);

  /** One commit folds at most {@code maxFoldBytes} of frames, and one frame more. */
  public TailFolder(GroupLogs logs, TailCatalog catalog, long maxFoldBytes) {
    this.logs = logs;
    this.catalog = catalog;

    this.maxFoldBytes = maxFoldBytes;
  }

  /** Extends the catalog's log by every frame that was acknowledged before this call. */
  public void foldTenant(TenantId tenant) throws IOException {
    Optional<Attachment> last = catalog.refreshAttachments(tenant).findLastTail();
    if (last.isPresent()) {
      foldThrough(tenant, last.get().log(), last.get().tailId());
    }
  }

  /**
   * Blocks attachments, closes the tenant's last tail and folds all of them. The catalog then has
   * no tail, unless the block has timed out, so the commit that needs this must check it.
   */
  public void detachTenant(TenantId tenant) throws IOException {
    Optional<Attachment> last = catalog.blockAttachments(tenant).findLastTail();
    if (last.isPresent()) {
      logs.closeTails(last.get().log(), List.of(last.get().tailId()));
      foldThrough(tenant, last.get().log(), last.get().tailId());
    }
  }

  /** Folds a tail up to its present end, after the tails that precede it. */
  void foldThrough(TenantId tenant, String log, long tailId) throws IOException {
    // An outdated state only makes the fold's commit fail.
    Attachments attachments = catalog.getCachedAttachments(tenant);
    if (attachments.findTail(tailId).isEmpty()) {
      attachments = catalog.refreshAttachments(tenant);
    }
    Tail target = logs.readFrameState(log, GroupLogs.Freshness.CURRENT).tails().get(tailId);
    while (!isFolded(attachments, tailId, target)) {
      Optional<AttachmentChange.Fold> fold = buildFold(attachments);
      if (fold.isPresent() && fold.get().attachment().folded().equals(fold.get().folded())) {
        // The group log has gone back since the target was read.
        return;
      }
      attachments =
          fold.isPresent() && catalog.commitChange(tenant, fold.get())
              ? catalog.getCachedAttachments(tenant)
              : catalog.refreshAttachments(tenant);
    }
  }

  private static boolean isFolded(Attachments attachments, long tailId, @Nullable Tail target) {
    return attachments
        .findTail(tailId)
        .map(
            attachment ->
                target != null
                    && !target.closed()
                    && attachment.equals(attachments.tails().get(0))
                    && attachment.folded().time() >= target.end().time())
        .orElse(true);
  }

  /** Folds the oldest tail. Returns nothing if the states that it read were outdated. */
  private Optional<AttachmentChange.Fold> buildFold(Attachments attachments) throws IOException {
    Attachment attachment = attachments.tails().get(0);
    boolean hasSuccessor = attachments.tails().size() > 1;
    long maxEnd = attachments.findSuccessorStart(attachment);
    GroupState state = logs.readFrameState(attachment.log(), GroupLogs.Freshness.CURRENT);
    if (state.findTail(attachment).isEmpty()) {
      // A writer reads its own log from memory, but an older copy of the repository may have the
      // tail.
      state = logs.refreshState(attachment.log());
    }
    if (logs.needsRevocation(attachment.log(), state)) {
      state = logs.commitChanges(attachment.log(), current -> List.of()).state();
    }
    if (state.isOpen(attachment.tailId())
        && (hasSuccessor || state.findTail(attachment).isEmpty())) {
      // The group log has gone back. Its writer must not extend a tail that the catalog leaves.
      state = logs.closeTails(attachment.log(), List.of(attachment.tailId()));
    }
    Tail tail = state.findTail(attachment).orElse(null);
    List<Segment> segments = new ArrayList<>();
    TailPosition end = attachment.folded();
    boolean isLast = true;
    if (tail != null) {
      int permitCount = acquireBudget(tail.end().byteCount() - end.byteCount());
      try {
        TailScan scan = TailScan.readTail(logs, attachment, state, tail, maxFoldBytes, maxEnd);
        if (!scan.areLossesConfirmed(logs, attachment, tail)
            || (!scan.losses().isEmpty()
                && !catalog.refreshAttachments(tail.tenant()).tails().contains(attachment))) {
          return Optional.empty();
        }
        if (!scan.losses().isEmpty()) {
          logs.requirePackDirectory(attachment.log());
        }
        segments.addAll(buildSegments(tail, end.time(), scan));
        end = scan.end();
        isLast = tail.closed() && !scan.isPrefix();
      } finally {
        foldBudget.release(permitCount);
      }
    }

    // Without a successor, the source's next shipment reveals what is lost.
    if (isLast && hasSuccessor && end.time() < maxEnd) {
      segments.add(Segment.ofGap(end.time(), maxEnd, LOST_TAIL));
    }
    return Optional.of(
        new AttachmentChange.Fold(
            attachment, segments, isLast ? null : end, tail == null ? null : tail.standbyStep()));
  }

  private int acquireBudget(long unfoldedBytes) throws InterruptedIOException {
    int permitCount = (int) Math.min(FOLD_BUDGET_KIB, Math.min(unfoldedBytes, maxFoldBytes) >> 10);
    try {
      foldBudget.acquire(permitCount);
      return permitCount;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for other folds");
    }
  }

  private List<Segment> buildSegments(Tail tail, long from, TailScan scan) throws IOException {
    TenantId tenant = tail.tenant();
    List<LogFrame> frames = scan.frames();
    FrameMerger merger =
        new FrameMerger(
            logs.getStorage().getRunFormat(tenant),
            part -> catalog.storePart(tenant, part),
            tail.idleClockErrorMillis());
    List<Segment> segments = new ArrayList<>();
    long start = from;
    for (TailScan.Loss loss : scan.losses()) {
      Segment gap = Segment.ofGap(loss.start().time(), loss.end().time(), LOST_FRAMES);
      segments.addAll(
          merger.mergeFrames(start, gap.from(), selectFrames(frames, start, gap.from())));
      segments.add(gap);
      start = gap.to();
    }
    long idleEnd = findIdleEnd(frames, catalog.findStandbyWatermark(tenant));
    if (idleEnd > start) {
      segments.addAll(merger.mergeFrames(start, idleEnd, selectFrames(frames, start, idleEnd)));
      start = idleEnd;
    }
    long to = scan.end().time();
    segments.addAll(merger.mergeFrames(start, to, selectFrames(frames, start, to)));
    return segments;
  }

  /**
   * Returns the start of the first frame after {@code watermark} if an idle range precedes it, or
   * zero. The standby's sync point has passed that range, and would go back if a merge hid it.
   */
  private static long findIdleEnd(List<LogFrame> frames, long watermark) {
    return frames.stream()
        .filter(frame -> frame.getTo() > watermark)
        .findFirst()
        .map(LogFrame::getFrom)
        .filter(from -> from > watermark)
        .orElse(0L);
  }

  private static List<LogFrame> selectFrames(List<LogFrame> frames, long from, long to) {
    return frames.stream().filter(frame -> frame.getFrom() >= from && frame.getTo() <= to).toList();
  }
}
