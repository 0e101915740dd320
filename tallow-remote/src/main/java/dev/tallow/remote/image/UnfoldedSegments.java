package dev.tallow.remote.image;

import dev.tallow.common.format.LogFrame;
import dev.tallow.common.group.FrameParts;
import dev.tallow.common.group.TailReader;
import dev.tallow.common.model.Segment;
import dev.tallow.remote.catalog.TenantCatalog;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * Where the cells of a range that was unfolded are now. A reader pins no pack, so it follows a
 * fold.
 *
 * @param folded the segments of the catalog that overlap the range
 * @param frames the frames that overlap the rest of it
 */
record UnfoldedSegments(List<Segment> folded, FrameParts frames) {
  /** Many folds' worth. A longer tail can be read once it is folded. */
  private static final long MAX_FRAME_BYTES = 256L << 20;

  /** Throws unless every write of {@code (from, to]} is found: a missing range is never idle. */
  static UnfoldedSegments locateCells(TenantCatalog catalog, long from, long to)
      throws IOException {
    TailReader.UnfoldedLog tail = catalog.readUnfoldedLog(from, MAX_FRAME_BYTES);
    List<Segment> folded = new ArrayList<>();
    long end = from;
    if (tail.from() > from) {
      for (Segment segment : catalog.refresh().listSegments(from, Math.min(tail.from(), to))) {
        if (segment.from() > end
            || segment.gap() != null
            || segment.isNet()
            || segment.isUnfolded()) {
          break;
        }
        folded.add(segment.trimTo(from));
        end = segment.to();
      }
    }
    // A later fold may have merged frames of the tail with earlier ones.
    long foldedEnd = end;
    if (end < to && (end < tail.from() || tail.to() < to)) {
      throw new IOException(
          "the frames of tenant %s after %s cannot be read, and the log is needed up to %s"
              .formatted(
                  catalog.getTenant(),
                  Instant.ofEpochMilli(end < tail.from() ? end : Math.max(end, tail.to())),
                  Instant.ofEpochMilli(to)));
    }
    List<LogFrame> frames =
        tail.frames().stream()
            .filter(frame -> frame.getTo() > foldedEnd && frame.getFrom() < to && foldedEnd < to)
            .toList();
    return new UnfoldedSegments(folded, new FrameParts(frames));
  }
}
