package dev.tallow.common.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.format.ColumnarRunFormat;
import dev.tallow.common.format.LogFrame;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.Segment;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.RunFormat;
import dev.tallow.common.store.SegmentMerger;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FrameMergerTest {
  private static final RunFormat FORMAT = new ColumnarRunFormat();

  /** Every frame is one block of nearly 2 MiB, and follows five idle milliseconds. */
  private static LogFrame createFrame(long to) {
    byte[] key = {'k'};
    RunFormat.Writer writer = FORMAT.newWriter(RunFormat.Effort.REPOSITORY);
    writer.append(
        "t", new Cell(key, key, key, to, CellType.PUT, new byte[2_000_000], Cell.EMPTY, to, to));
    RunFormat.Encoded part = writer.finish();
    return LogFrame.encode(
        0,
        new Segment(to - 5, to, List.of(part.object()), List.of(), null),
        List.of(part.content()));
  }

  @Test
  void framesBeyondTheMemoryOfOneMergeBecomeContiguousSegments(@TempDir Path directory)
      throws IOException {
    List<Long> times = LongStream.rangeClosed(1, 60).map(index -> 10 * index).boxed().toList();
    ObjectStore store = new FileObjectStore(directory);
    SegmentMerger.PartSink sink =
        part -> {
          store.create("parts/" + part.object().name(), part.content());
          return part.object();
        };

    List<Segment> segments =
        new FrameMerger(FORMAT, sink, null)
            .mergeFrames(0, 610, times.stream().map(FrameMergerTest::createFrame).toList());

    assertThat(segments).extracting(Segment::from).containsExactly(0L, 5L, 520L, 525L, 600L);
    assertThat(segments).extracting(Segment::to).containsExactly(5L, 520L, 525L, 600L, 610L);
    List<Long> commitTimes = new ArrayList<>();
    new SegmentMerger(store, "parts", FORMAT)
        .readCells(segments, (table, cell) -> commitTimes.add(cell.commitTime()));
    assertThat(commitTimes).containsExactlyInAnyOrderElementsOf(times);
  }
}
