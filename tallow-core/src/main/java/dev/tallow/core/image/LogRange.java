package dev.tallow.core.image;

import com.google.common.util.concurrent.MoreExecutors;
import dev.tallow.core.catalog.CatalogState;
import dev.tallow.core.catalog.TenantCatalog;
import dev.tallow.core.model.CellCursor;
import dev.tallow.core.model.KeyRange;
import dev.tallow.core.model.Segment;
import dev.tallow.core.store.RunFormat;
import dev.tallow.core.store.Storage;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/** The raw cells that a tenant committed in {@code (from, to]}, merged per table. */
public final class LogRange implements Closeable {
  private final RunOpener opener;
  private final LogIndex index;
  private final SpillFile spill = new SpillFile();

  /** A missing or corrupt part is reported to {@code catalog}, unless it was collected. */
  public LogRange(Storage storage, TenantCatalog catalog, CatalogState state, long from, long to) {
    opener = new RunOpener(storage, catalog);
    List<Segment> log =
        state.listSegments(from, to).stream().map(segment -> segment.trimTo(from)).toList();
    index = new LogIndex(opener, catalog.getDirectory(), log, to, MoreExecutors.directExecutor());
  }

  /** Returns an upper bound on the raw bytes of the table's cells; zero if it has none. */
  public long getRawBytes(String table) throws IOException {
    return index.listParts(table, 0).stream()
        .flatMap(part -> part.blocks().stream())
        .mapToLong(RunFormat.Block::rawBytes)
        .sum();
  }

  public CellCursor read(String table) throws IOException {
    List<SortedRun.Piece> pieces =
        index.listParts(table, 0).stream().map(LogIndex.Part::toPiece).toList();
    return new TableLog(table, pieces, opener.getFormat(), spill).read(KeyRange.ALL);
  }

  @Override
  public void close() throws IOException {
    spill.close();
  }
}
