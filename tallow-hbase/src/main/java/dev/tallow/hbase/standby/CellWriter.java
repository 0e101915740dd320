package dev.tallow.hbase.standby;

import com.google.common.base.Throwables;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.work.LogStage;
import dev.tallow.hbase.CellConverter;
import dev.tallow.hbase.restore.TableLoader;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.hbase.CallQueueTooBigException;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.NotServingRegionException;
import org.apache.hadoop.hbase.RegionTooBusyException;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.AsyncTable;
import org.apache.hadoop.hbase.client.Durability;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.exceptions.FailedSanityCheckException;
import org.apache.hadoop.hbase.util.FutureUtils;

/** Writes cells to one standby table. */
final class CellWriter {
  /** A request holds less than twice this, and HBase's limit is 256 MB. */
  private static final int MAX_REQUEST_BYTES = 64 << 20;

  /** HBase's default limit is 10 MiB, including the cell's length fields. */
  private static final int MAX_PUT_CELL_BYTES = 10_000_000;

  /** Two delimiters and the greatest region id. */
  private static final int LOOKUP_KEY_OVERHEAD_BYTES = 2 + HConstants.NINES.length();

  private static final Duration REJECTION_TIMEOUT = Duration.ofMinutes(1);
  private static final long RETRY_DELAY_MS = 100;

  private final Session session;
  private final TableName table;

  CellWriter(Session session, TableName table) {
    this.session = session;
    this.table = table;
  }

  /**
   * Writes each row atomically: in a cell block, as a put if it is large or its block is declined,
   * or as an HFile if a put cannot carry it unchanged.
   */
  void writeCells(List<Cell> changes) throws IOException {
    List<Cell> cells = DiscardEncoder.encodeCells(changes);
    List<Cell> blockCells = new ArrayList<>(cells.size());
    List<Cell> putCells = new ArrayList<>();
    List<Cell> fileCells = new ArrayList<>();
    for (int start = 0, end = 0; start < cells.size(); start = end) {
      byte[] row = cells.get(start).row();
      long rowBytes = 0;
      boolean fitsPut = row.length > 0;
      for (; end < cells.size() && Arrays.equals(cells.get(end).row(), row); end++) {
        rowBytes += cells.get(end).rawSize();
        fitsPut &= fitsPut(cells.get(end));
      }
      List<Cell> target =
          !fitsPut || rowBytes >= MAX_REQUEST_BYTES
              ? fileCells
              : rowBytes >= CellBlockClient.MAX_BLOCK_BYTES ? putCells : blockCells;
      for (int index = start; index < end; index++) {
        target.add(cells.get(index));
      }
    }
    putCells.addAll(session.getBlockClient().writeCells(table, blockCells));
    session.acquireBudget(putCells);
    session.acquireBudget(fileCells);
    if (!putCells.isEmpty()) {
      long startNanos = System.nanoTime();
      fileCells.addAll(writePuts(putCells));
      LogStage.STEP_PUTS.recordSince(startNanos);
    }
    if (!fileCells.isEmpty()) {
      fileCells.sort(Cell.ORDER);
      new TableLoader(session.getSite()).load(table, CellCursor.of(fileCells));
    }
  }

  /** Writes one put for each row. Returns the cells that only an HFile can carry. */
  private List<Cell> writePuts(List<Cell> cells) throws IOException {
    List<Cell> refusedCells = new ArrayList<>();
    List<Put> puts = new ArrayList<>();
    long requestBytes = 0;
    for (Cell cell : cells) {
      if (puts.isEmpty() || !Arrays.equals(puts.get(puts.size() - 1).getRow(), cell.row())) {
        if (requestBytes >= MAX_REQUEST_BYTES) {
          refusedCells.addAll(sendPuts(puts));
          puts = new ArrayList<>();
          requestBytes = 0;
        }
        puts.add(new Put(cell.row(), true).setDurability(Durability.FSYNC_WAL));
      }
      // A Put carries tombstones too. Unlike a Delete, the server stores its cells as they are.
      puts.get(puts.size() - 1).add(CellConverter.toHBase(cell));
      requestBytes += cell.rawSize();
    }
    if (!puts.isEmpty()) {
      refusedCells.addAll(sendPuts(puts));
    }
    return refusedCells;
  }

  /** HBase replaces a put's timestamp {@link Long#MAX_VALUE} with the current time. */
  private static boolean fitsPut(Cell cell) {
    return cell.timestamp() >= 0
        && cell.timestamp() != Long.MAX_VALUE
        && cell.rawSize() <= MAX_PUT_CELL_BYTES;
  }

  /**
   * Sends each put with the client's retries off: a request that timed out may still execute, so
   * only one that the server has rejected is repeated under the same epoch.
   *
   * @return the cells of the puts that the server refused under a limit that bulk loads do not have
   */
  private List<Cell> sendPuts(List<Put> puts) throws IOException {
    List<Cell> refusedCells = new ArrayList<>();
    AsyncTable<?> client =
        session.getAsyncConnection().getTableBuilder(table).setMaxAttempts(1).build();
    long deadline = System.nanoTime() + REJECTION_TIMEOUT.toNanos();
    List<Put> pending = puts;
    while (!pending.isEmpty()) {
      cacheLocationsOfLongRows(pending);
      List<CompletableFuture<Void>> results = client.put(pending);
      List<Put> rejected = new ArrayList<>();
      for (int index = 0; index < results.size(); index++) {
        try {
          FutureUtils.get(results.get(index));
        } catch (IOException e) {
          if (exceedsPutLimit(e)) {
            pending
                .get(index)
                .getFamilyCellMap()
                .values()
                .forEach(
                    family ->
                        family.forEach(cell -> refusedCells.add(CellConverter.fromHBase(cell, 0))));
            continue;
          }
          if (!isRejection(e) || System.nanoTime() - deadline > 0) {
            throw new IOException(
                "writing to standby table " + table + " failed: " + Throwables.getRootCause(e), e);
          }
          rejected.add(pending.get(index));
        }
      }
      pending = rejected;
      if (!pending.isEmpty()) {
        CellClient.sleep(RETRY_DELAY_MS);
      }
    }
    return refusedCells;
  }

  private void cacheLocationsOfLongRows(List<Put> puts) throws IOException {
    for (Put put : puts) {
      byte[] prefix = truncateForLookup(table, put.getRow());
      if (prefix.length < put.getRow().length) {
        FutureUtils.get(
            session.getAsyncConnection().getRegionLocator(table).getRegionLocation(prefix));
      }
    }
  }

  /**
   * Returns as much of {@code row} as fits in a lookup key of hbase:meta, which is a row key too.
   * Every region boundary is shorter, so the result lies in the region of {@code row}.
   */
  static byte[] truncateForLookup(TableName table, byte[] row) {
    int maxLength = HConstants.MAX_ROW_LENGTH - table.getName().length - LOOKUP_KEY_OVERHEAD_BYTES;
    return row.length > maxLength ? Arrays.copyOf(row, maxLength) : row;
  }

  /** The limit on timestamps has an exception type; the one on a cell's size has only a message. */
  private static boolean exceedsPutLimit(IOException failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(
            cause ->
                cause instanceof FailedSanityCheckException
                    || (cause instanceof DoNotRetryIOException
                        && String.valueOf(cause.getMessage()).contains(" exceeds limit of ")));
  }

  private static boolean isRejection(IOException failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(
            cause ->
                cause instanceof NotServingRegionException
                    || cause instanceof RegionTooBusyException
                    || cause instanceof CallQueueTooBigException);
  }
}
