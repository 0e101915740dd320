package dev.tallow.common.store;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.common.work.HeapBudget;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Merges consecutive segments into one, whose parts have disjoint key ranges. Keeps every cell. */
public final class SegmentMerger {
  private static final long DEFAULT_MAX_OPEN_BYTES = 100L << 20;

  private final long maxOpenBytes;
  private final ObjectStore store;
  private final String directory;
  private final RunFormat format;
  private final HeapBudget budget;

  /** Stores a part of the merged segment, and returns its reference. */
  @FunctionalInterface
  public interface PartSink {
    ObjectRef store(RunFormat.Encoded part) throws IOException;
  }

  /** Reads the segments' parts from {@code directory}. */
  public SegmentMerger(ObjectStore store, String directory, RunFormat format) {
    this(store, directory, format, DEFAULT_MAX_OPEN_BYTES);
  }

  /**
   * Runs whose open blocks would exceed {@code maxOpenBytes} raw bytes are merged on disk first.
   */
  public SegmentMerger(ObjectStore store, String directory, RunFormat format, long maxOpenBytes) {
    this(store, directory, format, maxOpenBytes, new HeapBudget(Long.MAX_VALUE));
  }

  /** Each merge reserves the raw size of its open blocks in {@code budget}. */
  public SegmentMerger(ObjectStore store, String directory, RunFormat format, HeapBudget budget) {
    this(store, directory, format, DEFAULT_MAX_OPEN_BYTES, budget);
  }

  private SegmentMerger(
      ObjectStore store, String directory, RunFormat format, long maxOpenBytes, HeapBudget budget) {
    this.budget = budget;
    this.maxOpenBytes = maxOpenBytes;
    this.store = store;
    this.directory = directory;
    this.format = format;
  }

  /** Merges contiguous segments, none of them a gap, into parts of about {@code maxPartBytes}. */
  public Segment merge(
      List<Segment> segments, RunFormat.Effort effort, long maxPartBytes, PartSink sink)
      throws IOException {
    PartSplitter splitter = new PartSplitter(format, effort, maxPartBytes, sink);
    readCells(segments, splitter::append);
    return joinSegments(segments, splitter.finish());
  }

  /**
   * Returns the longest prefix of {@code segments} whose merge needs no disk, but at least two
   * segments. A merge decodes one block of each run.
   */
  public List<Segment> selectPrefix(List<Segment> segments) throws IOException {
    if (segments.stream().mapToLong(Segment::getRawBytes).sum() <= maxOpenBytes) {
      return segments;
    }
    Map<String, Long> openBytesByTable = new HashMap<>();
    for (int index = 0; index < segments.size(); index++) {
      for (Map.Entry<String, List<LogPart>> table :
          listPartsByTable(segments.subList(index, index + 1)).entrySet()) {
        long openBytes =
            openBytesByTable.merge(table.getKey(), computeOpenBytes(table.getValue()), Long::sum);
        if (openBytes > maxOpenBytes && index >= 2) {
          return segments.subList(0, index);
        }
      }
    }
    return segments;
  }

  private static long computeOpenBytes(List<LogPart> parts) {
    return findMaxBlockBytes(parts) * arrangeRuns(parts).size();
  }

  private static long findMaxBlockBytes(List<LogPart> parts) {
    return parts.stream().mapToLong(LogPart::maxBlockBytes).max().orElse(0);
  }

  private static List<SortedRun> arrangeRuns(List<LogPart> parts) {
    return SortedRun.arrange(parts.stream().map(LogPart::toPiece).toList());
  }

  /** Receives cells in the order of a run. */
  @FunctionalInterface
  public interface CellSink {
    void accept(String table, Cell cell) throws IOException;
  }

  /** Passes every cell of {@code segments} to {@code sink}. */
  public void readCells(List<Segment> segments, CellSink sink) throws IOException {
    for (Map.Entry<String, List<LogPart>> table : listPartsByTable(segments).entrySet()) {
      // A merge holds at least two blocks, however large they are.
      long openBytes =
          Math.min(
              computeOpenBytes(table.getValue()),
              Math.max(maxOpenBytes, 2 * findMaxBlockBytes(table.getValue())));
      HeapBudget.Reservation reservation = budget.reserveBytes(openBytes);
      try (reservation;
          SpillFile spill = new SpillFile();
          CellCursor cells =
              new TableLog(
                      table.getValue(),
                      KeyRange.ALL,
                      format,
                      spill,
                      maxOpenBytes,
                      Integer.MAX_VALUE)
                  .read(KeyRange.ALL)) {
        for (Cell cell = cells.next(); cell != null; cell = cells.next()) {
          sink.accept(table.getKey(), cell);
        }
      }
    }
  }

  /** Returns one segment with the range and the operations of contiguous {@code segments}. */
  public static Segment joinSegments(List<Segment> segments, List<ObjectRef> parts) {
    List<TimedOperation> operations =
        segments.stream().flatMap(segment -> segment.operations().stream()).toList();
    // An idle range has no commit time that could be wrong, so it need not be measured.
    Long clockErrorMillis =
        segments.stream().anyMatch(input -> input.clockErrorMillis() == null && !input.isIdle())
            ? null
            : segments.stream()
                .flatMap(input -> Stream.ofNullable(input.clockErrorMillis()))
                .max(Long::compare)
                .orElse(null);
    return new Segment(
        segments.get(0).from(),
        segments.get(segments.size() - 1).to(),
        parts,
        operations,
        null,
        null,
        clockErrorMillis);
  }

  private Map<String, List<LogPart>> listPartsByTable(List<Segment> segments) throws IOException {
    Map<String, List<LogPart>> inputs = new TreeMap<>();
    for (Segment segment : segments) {
      for (ObjectRef part : segment.parts()) {
        for (LogPart table :
            LogPart.splitByTable(
                format.open(store, directory, part), segment.from(), segment.to())) {
          inputs.computeIfAbsent(table.getTable(), key -> new ArrayList<>()).add(table);
        }
      }
    }
    return inputs;
  }
}
