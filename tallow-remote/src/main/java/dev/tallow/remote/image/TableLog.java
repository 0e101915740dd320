package dev.tallow.remote.image;

import com.google.common.collect.Lists;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellCursors;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.store.RunFormat;
import dev.tallow.common.store.SortedRun;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * One table's log as at most {@link #MAX_FAN_IN} sorted runs. More runs are merged once, into a
 * spill file: a cursor holds one block per run, and a small part has a block that every key range
 * would decode again. Threads that read at the same time share that work.
 */
final class TableLog {
  private static final int MAX_FAN_IN = 32;
  private static final long SPILL_PIECE_BYTES = 16 << 20;
  private static final String SPILL_DIRECTORY = "spill";

  private final String table;
  private final RunFormat format;
  private final SpillFile spill;
  private final List<Node> roots;
  private final ResumingSource resumingSource;

  TableLog(String table, List<SortedRun.Piece> pieces, RunFormat format, SpillFile spill) {
    this(table, pieces, format, spill, MAX_FAN_IN);
  }

  /**
   * A cursor opens at most {@code partFanIn} runs of {@code pieces}, whose blocks are larger than a
   * spill's.
   */
  TableLog(
      String table,
      List<SortedRun.Piece> pieces,
      RunFormat format,
      SpillFile spill,
      int partFanIn) {
    this.table = table;
    this.format = format;
    this.spill = spill;
    List<Node> nodes =
        SortedRun.arrange(pieces).stream()
            .sorted(Comparator.comparingLong(SortedRun::getRawBytes))
            .map(run -> new Node(List.of(), run))
            .toList();
    for (int fanIn = partFanIn; nodes.size() > fanIn; fanIn = MAX_FAN_IN) {
      nodes =
          Lists.partition(nodes, fanIn).stream()
              .map(group -> group.size() == 1 ? group.get(0) : new Node(group, null))
              .toList();
    }
    this.roots = nodes;
    resumingSource = new ResumingSource(this::read);
  }

  CellCursor read(KeyRange range) throws IOException {
    return mergeNodes(roots, range);
  }

  /** As {@link #read}, for a caller that will probably read the following rows next. */
  CellCursor readSequentially(KeyRange range) throws IOException {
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
        writer.append(table, cell);
      }
      RunFormat.Encoded encoded = writer.finish();
      spill.replace(SPILL_DIRECTORY + "/" + encoded.object().name(), encoded.content());
      RunFormat.Reader reader = format.open(spill, SPILL_DIRECTORY, encoded.object());
      pieces.add(SortedRun.Piece.of(reader.getBlocks(), range -> reader.read(table, range)));
    }
    return new SortedRun(pieces);
  }

  /** A sorted run, or the merge of {@code children}, computed on first use. */
  private final class Node {
    private final ReentrantLock lock = new ReentrantLock();
    private final List<Node> children;
    private @Nullable SortedRun run;

    Node(List<Node> children, @Nullable SortedRun run) {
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
