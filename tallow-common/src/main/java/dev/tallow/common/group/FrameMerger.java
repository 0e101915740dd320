package dev.tallow.common.group;

import dev.tallow.common.format.LogFrame;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.Segment;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.RunFormat;
import dev.tallow.common.store.SegmentMerger;
import dev.tallow.common.work.HeapBudget;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges one tenant's frames into segments, whose parts go to {@code sink}. */
record FrameMerger(
    RunFormat format, SegmentMerger.PartSink sink, @Nullable Long idleClockErrorMillis) {
  /** Above the raw size of most merges, so that a segment has one part. */
  private static final long MAX_PART_BYTES = 128 << 20;

  /** Returns contiguous segments for {@code (from, to]}, whose only changes are {@code frames}. */
  List<Segment> mergeFrames(long from, long to, List<LogFrame> frames) throws IOException {
    if (frames.isEmpty()) {
      return from < to
          ? List.of(Segment.ofIdle(from, to).withClockError(idleClockErrorMillis))
          : List.of();
    }
    FrameParts parts = new FrameParts(frames);
    List<Segment> prefix;
    Segment merged;
    try {
      // Frames that compress well can exceed a merge's memory, and a merge on disk would encode
      // their cells twice. They become several segments instead.
      prefix = createMerger(parts).selectPrefix(parts.listSegments());
      merged = createMerger(parts).merge(prefix, RunFormat.Effort.REPOSITORY, MAX_PART_BYTES, sink);
    } catch (CorruptObjectException e) {
      return mergeAroundCorruptFrame(from, to, frames, e);
    }
    List<Segment> segments = new ArrayList<>(mergeFrames(from, merged.from(), List.of()));
    segments.add(merged);
    segments.addAll(mergeFrames(merged.to(), to, frames.subList(prefix.size(), frames.size())));
    return segments;
  }

  /** A writer does not decode runs, so a frame can have been corrupt when it was received. */
  private List<Segment> mergeAroundCorruptFrame(
      long from, long to, List<LogFrame> frames, CorruptObjectException failure)
      throws IOException {
    List<Segment> segments = new ArrayList<>();
    long start = from;
    int startIndex = 0;
    for (int index = 0; index < frames.size(); index++) {
      LogFrame frame = frames.get(index);
      FrameParts parts = new FrameParts(List.of(frame));
      try {
        createMerger(parts).readCells(parts.listSegments(), (table, cell) -> {});
      } catch (CorruptObjectException e) {
        segments.addAll(mergeFrames(start, frame.getFrom(), frames.subList(startIndex, index)));
        Gap gap = new Gap(Gap.Cause.CORRUPTION, "a frame cannot be decoded: " + e.getMessage());
        segments.add(Segment.ofGap(frame.getFrom(), frame.getTo(), gap));
        start = frame.getTo();
        startIndex = index + 1;
      }
    }
    if (startIndex == 0) {
      throw failure;
    }
    segments.addAll(mergeFrames(start, to, frames.subList(startIndex, frames.size())));
    return segments;
  }

  private SegmentMerger createMerger(FrameParts parts) {
    return new SegmentMerger(parts, FrameParts.DIRECTORY, format, HeapBudget.MERGES);
  }
}
