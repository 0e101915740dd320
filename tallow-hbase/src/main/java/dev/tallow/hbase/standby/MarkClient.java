package dev.tallow.hbase.standby;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.work.LogStage;
import dev.tallow.hbase.CellConverter;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.plugin.standby.WalLossNotice;
import dev.tallow.remote.standby.StandbyCluster;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.apache.hadoop.hbase.client.Durability;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.Table;
import org.slf4j.LoggerFactory;

/**
 * Writes the {@link StandbyMarks} that each step needs. All of a process's steps share their
 * requests, and so one disk sync. Thread-safe.
 */
final class MarkClient implements Closeable {
  /** Keeps the requests of a thousand steps from counting as full. */
  private static final int ROW_BYTES = 1 << 7;

  private final HBaseSite site;
  private final Session session;
  private final RequestCoalescer<Get, Result> reads = new RequestCoalescer<>(this::readRows);
  private final RequestCoalescer<Put, Put> writes = new RequestCoalescer<>(this::writeRows);

  /** {@code site} has no session, which may write only to fenced namespaces. */
  MarkClient(HBaseSite site) {
    this.site = site;
    this.session = new Session(site);
  }

  void recordTarget(TenantId tenant, long epoch, StandbyCluster.Target target) throws IOException {
    long startNanos = System.nanoTime();
    writes.sendItem(StandbyMarks.createTargetPut(tenant, epoch, target), ROW_BYTES);
    LogStage.STEP_MARK.recordSince(startNanos);
  }

  /** Raises the mark to {@code time}, unless that would hide that the standby has gone back. */
  void advanceMark(TenantId tenant, long epoch, long expectedTime, long time) throws IOException {
    long startNanos = System.nanoTime();
    Result row = reads.sendItem(new Get(StandbyMarks.formatRow(tenant)), ROW_BYTES);
    StandbyMarks marks = new StandbyMarks(tenant, epoch, row);
    if (marks.getMark() < expectedTime) {
      throw new IOException(
          "the standby of %s has mark %d, but acknowledged %d"
              .formatted(tenant, marks.getMark(), expectedTime));
    }
    writes.sendItem(marks.createMarkPut(time), ROW_BYTES);
    LogStage.STEP_MARK.recordSince(startNanos);
  }

  long readWalLossTime(String namespace) throws IOException {
    return WalLossNotice.parseTime(reads.sendItem(WalLossNotice.createGet(namespace), ROW_BYTES));
  }

  private List<Result> readRows(List<Get> gets) throws IOException {
    try (Table table = site.getConnection().getTable(StandbyMarks.TABLE)) {
      return List.of(table.get(gets));
    }
  }

  private List<Put> writeRows(List<Put> puts) throws IOException {
    if (!tryWriteBlock(puts)) {
      puts.forEach(put -> put.setDurability(Durability.FSYNC_WAL));
      try (Table table = site.getConnection().getTable(StandbyMarks.TABLE)) {
        table.put(puts);
      }
    }
    return puts;
  }

  /**
   * A cell block shares its disk sync with the RegionServer's other blocks. Unlike a tenant's
   * cells, marks may be repeated after an unknown outcome, or after the refusal of an older plugin.
   */
  boolean tryWriteBlock(List<Put> puts) throws IOException {
    List<Cell> cells =
        puts.stream()
            .flatMap(put -> put.getFamilyCellMap().values().stream().flatMap(List::stream))
            .map(cell -> CellConverter.fromHBase(cell, 0))
            .sorted(Cell::compareKeys)
            .toList();
    try {
      if (session.getBlockClient().writeCells(StandbyMarks.TABLE, cells).isEmpty()) {
        return true;
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(MarkClient.class).debug("a cell block of marks failed", e);
    }
    session.getAsyncConnection().getRegionLocator(StandbyMarks.TABLE).clearRegionLocationCache();
    return false;
  }

  @Override
  public void close() throws IOException {
    session.release();
  }
}
