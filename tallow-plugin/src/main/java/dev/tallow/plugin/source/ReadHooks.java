package dev.tallow.plugin.source;

import dev.tallow.plugin.ExpiredCellFilter;
import dev.tallow.plugin.FlushProbe;
import dev.tallow.plugin.VersionLimitObserver;
import java.util.List;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.RegionTooBusyException;
import org.apache.hadoop.hbase.client.CheckAndMutate;
import org.apache.hadoop.hbase.client.CheckAndMutateResult;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.coprocessor.ObserverContext;
import org.apache.hadoop.hbase.coprocessor.RegionCoprocessorEnvironment;
import org.apache.hadoop.hbase.regionserver.HRegion;

/** The hooks of one protected region's reads, including the read of a conditional write. */
abstract class ReadHooks extends VersionLimitObserver {
  private final HRegion region;

  ReadHooks(HRegion region) {
    this.region = region;
  }

  /** Logs what the region's opening has uncovered, unless that is done. */
  abstract void completeRecovery() throws RegionTooBusyException;

  abstract RecentLoads getRecentLoads();

  /**
   * No metadata reveals the markers in a file that was flushed under FIFO compaction, and the file
   * outlives that policy. HBase would take each for a tombstone of a live put.
   */
  @Override
  protected final boolean appliesDiscards() {
    return true;
  }

  /** A read may show what the opening has uncovered, so a cut after it must hold that too. */
  @Override
  public void preGetOp(
      ObserverContext<RegionCoprocessorEnvironment> context, Get get, List<Cell> result)
      throws DoNotRetryIOException, RegionTooBusyException {
    RegionFence.checkRead(region, get);
    completeRecovery();
    Hook.runGuarded(() -> FlushProbe.answerRequest(context, get, result), cause -> {});
    Hook.runGuarded(() -> RevertCondition.addReadPoint(region, get, result), cause -> {});
  }

  @Override
  public void preScannerOpen(ObserverContext<RegionCoprocessorEnvironment> context, Scan scan)
      throws DoNotRetryIOException, RegionTooBusyException {
    RegionFence.checkRead(region, scan);
    Hook.runGuarded(() -> ExpiredCellFilter.addIfRequested(scan, region), cause -> {});
    Hook.runGuarded(() -> hideDiscards(scan), cause -> {});
    completeRecovery();
  }

  @Override
  public CheckAndMutateResult preCheckAndMutateAfterRowLock(
      ObserverContext<RegionCoprocessorEnvironment> context,
      CheckAndMutate write,
      CheckAndMutateResult result)
      throws DoNotRetryIOException {
    return RevertCondition.checkWrite(context, region, getRecentLoads(), write, result);
  }
}
