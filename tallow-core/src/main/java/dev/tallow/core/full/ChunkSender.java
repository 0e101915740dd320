package dev.tallow.core.full;

import dev.tallow.core.full.ChunkReply.Outcome;
import dev.tallow.core.full.ChunkRequest.Step;
import dev.tallow.core.model.Cell;
import dev.tallow.core.model.KeyRange;
import dev.tallow.core.model.ObjectRef;
import dev.tallow.core.store.RunFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Makes the server store one range's chunks, sending as little as it can. */
final class ChunkSender {
  private static final int MIN_SYMBOL_BATCH = 64;

  /** A sketch is abandoned once it costs a third of the encoded chunk. */
  private static final int SKETCH_BUDGET_DIVISOR = 3;

  private final FullRemote remote;
  private final RunFormat format;
  private final FullRemote.RangeTask task;
  private final List<ObjectRef> earlierRuns = new ArrayList<>();

  ChunkSender(FullRemote remote, RunFormat format, FullRemote.RangeTask task) {
    this.remote = remote;
    this.format = format;
    this.task = task;
  }

  /** Returns once the piece is durable at the remote site. */
  void send(ChunkCutter.Piece piece) throws IOException, InterruptedException {
    Transfer transfer = new Transfer(piece);
    boolean wholeChunk = !piece.continues() && earlierRuns.isEmpty();
    if (task.compare() && wholeChunk && transfer.sendDifferences()) {
      return;
    }
    RunFormat.Encoded run = transfer.getEncoded();
    transfer.sendRun(piece.continues() ? Step.RUN : Step.LAST_RUN, run);
    if (piece.continues()) {
      earlierRuns.add(run.object());
    } else {
      earlierRuns.clear();
    }
  }

  private final class Transfer {
    private final KeyRange keys;
    private final Rows rows;
    private final byte[] digest;
    private RunFormat.@Nullable Encoded encoded;

    Transfer(ChunkCutter.Piece piece) {
      keys = piece.keys();
      rows = new Rows(piece.cells());
      digest = rows.computeDigest();
    }

    RunFormat.Encoded getEncoded() {
      if (encoded == null) {
        encoded = encode(rows.getCells());
      }
      return encoded;
    }

    /** Returns whether the server could build and store the chunk. */
    boolean sendDifferences() throws IOException, InterruptedException {
      ChunkReply reply = call(Step.COMPARE, 0, List.of(), Cell.EMPTY);
      List<ChunkReply.Hole> holes = reply.holes();
      List<Cell> newCells =
          holes.isEmpty()
              ? List.of()
              : rows.getCells().stream()
                  .filter(cell -> holes.stream().anyMatch(hole -> hole.contains(cell.timestamp())))
                  .toList();
      if (!newCells.isEmpty()) {
        if (newCells.size() == rows.getCells().size()) {
          return false;
        }
        reply = sendRun(Step.CELLS, encode(newCells));
      }
      if (reply.outcome() == Outcome.DIFFERS) {
        reply = sendProbedCells();
      }
      if (reply.outcome() == Outcome.DIFFERS) {
        reply = sendSketch(Math.abs(reply.rowCount() - rows.getRowCount()));
      }
      if (reply.outcome() == Outcome.NEEDS_ROWS) {
        Set<Long> ids = RowSketch.unpackIds(reply.missing());
        reply = sendRun(Step.ROWS, encode(rows.selectRows(ids::contains)));
      }
      return reply.outcome() == Outcome.STORED;
    }

    private ChunkReply sendProbedCells() throws IOException, InterruptedException {
      SequenceProbes probes = new SequenceProbes(rows.getCells());
      ChunkReply reply = call(Step.PROBES, 0, List.of(), probes.pack());
      List<Cell> missing = probes.selectMissingCells(reply.missing());
      return missing.isEmpty() ? reply : sendRun(Step.CELLS, encode(missing));
    }

    private ChunkReply sendSketch(int minDifferenceCount) throws IOException, InterruptedException {
      RowSketch sketch = new RowSketch(rows.listRowIds());
      long maxSymbolCount = getEncoded().object().size() / SKETCH_BUDGET_DIVISOR / Long.BYTES;
      int batch = MIN_SYMBOL_BATCH + minDifferenceCount * 4 / 3;
      ChunkReply reply = ChunkReply.of(Outcome.NEEDS_SYMBOLS);
      while (reply.outcome() == Outcome.NEEDS_SYMBOLS
          && sketch.getSymbolCount() + batch <= maxSymbolCount) {
        int index = sketch.getSymbolCount();
        byte[] symbols = RowSketch.packSymbols(sketch.nextSymbols(batch));
        reply = call(Step.SYMBOLS, index, List.of(), symbols);
        batch = MIN_SYMBOL_BATCH + sketch.getSymbolCount() / 6;
      }
      return reply;
    }

    ChunkReply sendRun(Step step, RunFormat.Encoded run) throws IOException, InterruptedException {
      List<ObjectRef> runs = new ArrayList<>(earlierRuns);
      runs.add(run.object());
      return call(step, 0, runs, run.content());
    }

    private ChunkReply call(Step step, int symbolIndex, List<ObjectRef> runs, byte[] payload)
        throws IOException, InterruptedException {
      return remote.sendChunk(
          new ChunkRequest(task.id(), keys, step, digest, symbolIndex, runs, task.baseline()),
          payload);
    }

    private RunFormat.Encoded encode(List<Cell> cells) {
      return Rows.encode(format, task.table(), cells);
    }
  }
}
