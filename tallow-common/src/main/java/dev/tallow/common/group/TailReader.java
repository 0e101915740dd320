package dev.tallow.common.group;

import dev.tallow.common.format.LogFrame;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.RunFormat;
import dev.tallow.common.store.SegmentMerger;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds a tenant's newest log from any process, and writes nothing. It pins no pack: if a fold
 * overtakes it, it starts again from the catalog, which then has those frames as segments.
 * Thread-safe.
 */
public final class TailReader {
  private final GroupLogs logs;
  private final TailCatalog catalog;

  /**
   * The log {@code (from, to]}. A catalog that is read later has segments up to {@code from}.
   *
   * @param frames in order; the times that they do not cover are idle
   * @param idleClockErrorMillis the clock error of those idle times; the greatest of the tails
   */
  public record UnfoldedLog(
      long from, long to, List<LogFrame> frames, @Nullable Long idleClockErrorMillis) {
    /** Returns this log as contiguous segments, whose parts go to {@code sink}. */
    public List<Segment> mergeFrames(RunFormat format, SegmentMerger.PartSink sink)
        throws IOException {
      return new FrameMerger(format, sink, idleClockErrorMillis).mergeFrames(from, to, frames);
    }
  }

  public TailReader(GroupLogs logs, TailCatalog catalog) {
    this.logs = logs;
    this.catalog = catalog;
  }

  /** Returns a time at or after the end of every frame acknowledged before this call. */
  public long readLogEnd(TenantId tenant) throws IOException {
    while (true) {
      Attachments attachments = catalog.refreshAttachments(tenant);
      Attachment last = attachments.findLastTail().orElse(null);
      if (last == null) {
        return attachments.logEnd();
      }
      GroupState state = logs.refreshState(last.log());
      if (state.findTail(last).isPresent()
          || catalog.refreshAttachments(tenant).equals(attachments)) {
        return state.findEndTime(last);
      }
    }
  }

  /**
   * Reads every frame that was acknowledged before this call and is not folded. The result ends
   * earlier at a lost frame, which the next fold reports, and once it has {@code maxBytes}.
   */
  public UnfoldedLog readUnfoldedLog(TenantId tenant, long maxBytes) throws IOException {
    return readUnfoldedLog(tenant, 0, maxBytes);
  }

  /**
   * As {@link #readUnfoldedLog(TenantId, long)}, but the frames that end by {@code afterTime} may
   * be omitted. The cost then follows the later ones, and not the length of the tail.
   */
  public UnfoldedLog readUnfoldedLog(TenantId tenant, long afterTime, long maxBytes)
      throws IOException {
    while (true) {
      Optional<UnfoldedLog> log = tryRead(tenant, afterTime, maxBytes);
      if (log.isPresent()) {
        return log.get();
      }
    }
  }

  /** Returns nothing if a fold or a relocation has overtaken the read. */
  private Optional<UnfoldedLog> tryRead(TenantId tenant, long afterTime, long maxBytes)
      throws IOException {
    Attachments attachments = catalog.refreshAttachments(tenant);
    List<LogFrame> frames = new ArrayList<>();
    List<Long> idleClockErrors = new ArrayList<>();
    long to = attachments.logEnd();
    long remainingBytes = maxBytes;
    for (Attachment attachment : attachments.tails()) {
      if (attachment.folded().time() != to || remainingBytes <= 0) {
        break;
      }
      GroupState state = logs.refreshState(attachment.log());
      Tail tail = state.findTail(attachment).orElse(null);
      long maxTime = attachments.findSuccessorStart(attachment);
      TailScan scan = null;
      if (tail != null) {
        TailScan.Suffix suffix =
            TailScan.findSuffix(logs, attachment, state, tail, Math.min(afterTime, maxTime));
        scan =
            TailScan.readTail(
                logs, suffix.attachment(), state, suffix.tail(), remainingBytes, maxTime);
        remainingBytes -= scan.end().byteCount() - suffix.attachment().folded().byteCount();
      }
      if ((scan == null || !scan.losses().isEmpty())
          && !catalog.refreshAttachments(tenant).equals(attachments)) {
        return Optional.empty();
      }
      if (tail != null && scan != null) {
        if (!scan.areLossesConfirmed(logs, attachment, tail)) {
          return Optional.empty();
        }
        long end = (scan.losses().isEmpty() ? scan.end() : scan.losses().get(0).start()).time();
        scan.frames().stream().filter(frame -> frame.getTo() <= end).forEach(frames::add);
        to = end;
        Optional.ofNullable(tail.idleClockErrorMillis()).ifPresent(idleClockErrors::add);
      }
    }
    return Optional.of(
        new UnfoldedLog(
            attachments.logEnd(),
            to,
            frames,
            idleClockErrors.stream().max(Long::compare).orElse(null)));
  }
}
