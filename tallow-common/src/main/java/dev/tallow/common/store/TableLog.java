package dev.tallow.common.store;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellCursors;
import dev.tallow.common.model.KeyRange;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * One table's log in a span of rows, as few enough sorted runs that a cursor can hold a block of
 * each. The smallest runs beyond that are merged once, into a spill file. Threads that read at the
 * same time share that work.
 */
public final class TableLog {
  /** A small part has one block, which every key range would decode again. */
  private static final int MAX_FAN_IN = 32;

  /** A larger block is one huge cell, which no merge shrinks. */
  public static final long MAX_BLOCK_BYTES = 4 << 20;

  private static final long SPILL_BLOCK_BYTES = 256 << 10;
  private static final long SPILL_PIECE_BYTES = 16 << 20;
  private static final String SPILL_DIRECTORY = "spill";
  private static final String SPILL_TABLE = "log";

  private final RunFormat format;
  private final SpillFile spill;
  private final List<Node> roots;
  private final ResumingSource resumingSource;

  /** A cursor or a merge holds two blocks, or more of at most {@code maxBlockBytes} raw bytes. */
  public TableLog(
      List<LogPart> parts, KeyRange span, RunFormat format, SpillFile spill, long maxBlockBytes) {
    this(parts, span, format, spill, maxBlockBytes, MAX_FAN_IN);
  }

  /** A log that is read only once needs no limit on {@code maxFanIn}, the number of open runs. */
  TableLog(
      List<LogPart> parts,
      KeyRange span,
      RunFormat format,
      SpillFile spill,
      long maxBlockBytes,
      int maxFanIn) {
    this.format = format;
    this.spill = spill;
    roots = planMerges(arrangeParts(parts, span), maxBlockBytes, maxFanIn);
    resumingSource = new ResumingSource(this::read);
  }

  /** Returns the sorted runs of {@code parts}, smallest first. */
  private List<Node> arrangeParts(List<LogPart> parts, KeyRange span) {
    List<SortedRun.Piece> pieces = new ArrayList<>();
    Map<SortedRun.Piece, Long> blockSizes = new HashMap<>();
    for (LogPart part : parts) {
      SortedRun.Piece whole = part.toPiece();
      if (whole.range().overlaps(span)) {
        SortedRun.Piece piece = whole.restrict(span);
        pieces.add(piece);
        blockSizes.put(piece, part.maxBlockBytes());
      }
    }
    return SortedRun.arrange(pieces).stream()
        .sorted(Comparator.comparingLong(SortedRun::getRawBytes))
        .map(
            run ->
                new Node(
                    List.of(),
                    run,
                    run.pieces().stream()
                        .mapToLong(piece -> blockSizes.getOrDefault(piece, 0L))
                        .max()
                        .orElseThrow()))
        .toList();
  }

  /** Merges the first nodes until the others fit. A merged run joins the end of the queue. */
  private List<Node> planMerges(List<Node> runs, long maxBlockBytes, int maxFanIn) {
    Deque<Node> nodes = new ArrayDeque<>(runs);
    long excessBytes = runs.stream().mapToLong(node -> node.blockBytes).sum() - maxBlockBytes;
    long excessCount = (long) runs.size() - maxFanIn;
    while (nodes.size() > 1 && (excessBytes > 0 || excessCount > 0)) {
      List<Node> group = new ArrayList<>();
      long groupBytes = 0;
      long mergedBlockBytes = SPILL_BLOCK_BYTES;
      while (group.size() < 2
          || (!nodes.isEmpty()
              && group.size() < maxFanIn
              && groupBytes + nodes.element().blockBytes <= maxBlockBytes
              && (groupBytes < excessBytes + mergedBlockBytes || excessCount > 0))) {
        Node node = nodes.remove();
        group.add(node);
        groupBytes += node.blockBytes;
        if (node.blockBytes > MAX_BLOCK_BYTES) {
          mergedBlockBytes = Math.max(mergedBlockBytes, node.blockBytes);
        }
      }
      nodes.add(new Node(group, null, mergedBlockBytes));
      excessBytes -= groupBytes - mergedBlockBytes;
      excessCount -= group.size();
    }
    return List.copyOf(nodes);
  }

  public CellCursor read(KeyRange range) throws IOException {
    return mergeNodes(roots, range);
  }

  /** As {@link #read}, for a caller that will probably read the following rows next. */
  public CellCursor readSequentially(KeyRange range) throws IOException {
    return resumingSource.read(range);
  }

  private static CellCursor mergeNodes(List<Node> nodes, KeyRange range) throws IOException {
    for (Node node : nodes) {
      if (!node.lock.isLocked()) {
        node.getRun();
      }
    }
    List<CellCursor> cursors = new ArrayList<>();
    for (Node node : nodes) {
      cursors.add(node.getRun().read(range));
    }
    return CellCursors.merge(cursors);
  }

  private SortedRun writeSpill(CellCursor cells) throws IOException {
    List<SortedRun.Piece> pieces = new ArrayList<>();
    Cell cell = cells.next();
    while (cell != null) {
      RunFormat.Writer writer = format.newWriter(RunFormat.Effort.FAST);
      for (; cell != null && writer.getRawBytes() < SPILL_PIECE_BYTES; cell = cells.next()) {
        writer.append(SPILL_TABLE, cell);
      }
      RunFormat.Encoded encoded = writer.finish();
      spill.replace(SPILL_DIRECTORY + "/" + encoded.object().name(), encoded.content());
      RunFormat.Reader reader = format.open(spill, SPILL_DIRECTORY, encoded.object());
      pieces.add(SortedRun.Piece.of(reader.getBlocks(), range -> reader.read(SPILL_TABLE, range)));
    }
    return new SortedRun(pieces);
  }

  /** A sorted run, or the merge of {@code children}, computed on first use. */
  private final class Node {
    private final ReentrantLock lock = new ReentrantLock();
    private final List<Node> children;
    private final long blockBytes;
    private @Nullable SortedRun run;

    Node(List<Node> children, @Nullable SortedRun run, long blockBytes) {
      this.blockBytes = blockBytes;
      this.children = children;
      this.run = run;
    }

    SortedRun getRun() throws IOException {
      lock.lock();
      try {
        if (run == null) {
          try (CellCursor cells = mergeNodes(children, KeyRange.ALL)) {
            run = writeSpill(cells);
          }
        }
        return run;
      } finally {
        lock.unlock();
      }
    }
  }
}
