package dev.tallow.common.full;

import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.TableSchema;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The full of a frozen promoted copy, as the agent that rebuilds the source reads it. */
public interface FailbackRemote {
  Description describeRange(Range range) throws IOException, InterruptedException;

  Page readSymbols(SymbolRequest request) throws IOException, InterruptedException;

  Page readRows(RowRequest request) throws IOException, InterruptedException;

  /** The tables of the full. */
  record Plan(long cut, NamespaceSettings settings, List<Table> tables) {}

  /** One table; {@code ranges} cover its rows, and each fits in memory. */
  record Table(
      TableSchema schema, boolean enabled, List<byte[]> splitKeys, List<KeyRange> ranges) {}

  /** Names some rows of the full. */
  record Range(FullRemote.FullId full, String table, KeyRange keys) {}

  /** What the rows of a range must be. */
  record Description(int rowCount, byte[] digest) {}

  /** Asks for the symbols {@code [from, to)} of a range's {@link RowSketch}. */
  record SymbolRequest(Range range, int from, int to) {}

  /**
   * Asks for rows, starting at their cell {@code cellIndex}.
   *
   * @param rowIds packed; null for every row
   */
  record RowRequest(Range range, byte @Nullable [] rowIds, int cellIndex) {}

  /** Packed symbols or a run; {@code more} tells whether further cells follow. */
  record Page(byte[] content, boolean more) {}
}
