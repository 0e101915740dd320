package dev.tallow.remote.full;

import com.google.common.primitives.Bytes;
import dev.tallow.common.full.Candidate;
import dev.tallow.common.full.Comparison;
import dev.tallow.common.full.FullRemote;
import dev.tallow.common.full.Rows;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.TableSchema;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** Checks the chunks of one snapshot range against the chain. */
record ChainCheck(CandidateSource source, FullState state, FullRemote.RangeId range) {
  /**
   * Whether the chain would restore other puts in {@code keys} than {@code snapshotRows} has. After
   * a truncated {@code candidate}, it reads the rest of the chain's rows in parts of that size.
   */
  boolean contradictsChain(Candidate candidate, KeyRange keys, Rows snapshotRows)
      throws IOException {
    Candidate part = candidate;
    KeyRange remaining = keys;
    Rows rows = snapshotRows;
    while (!contradictsPart(part, remaining, rows)) {
      if (!part.truncated() || !part.exact()) {
        return false;
      }
      byte[] start = findNextStart(part.rows().getCells());
      if (!keys.endsAfter(start)) {
        return false;
      }
      KeyRange rest = new KeyRange(start, keys.end());
      remaining = rest;
      part = source.buildOffer(state, range, rest).candidate();
      rows = new Rows(rows.getCells().stream().filter(cell -> rest.contains(cell.row())).toList());
    }
    return true;
  }

  private boolean contradictsPart(Candidate part, KeyRange keys, Rows rows) throws IOException {
    if (!part.exact()) {
      return false;
    }
    TableProgress table = state.requireTable(range);
    TableSchema schema = source.getComparedSchema(state, table);
    return new Comparison(part, () -> source.readAtCut(state, range, keys))
        .contradictsChain(rows, schema, table.cut(), () -> source.openHistory(state, range, keys));
  }

  /** Returns the incomplete last row, or its successor if it exceeds the limit by itself. */
  private static byte[] findNextStart(List<Cell> cells) {
    byte[] lastRow = cells.get(cells.size() - 1).row();
    return Arrays.equals(cells.get(0).row(), lastRow)
        ? Bytes.concat(lastRow, new byte[1])
        : lastRow;
  }
}
