package dev.tallow.plugin.source;

import dev.tallow.plugin.source.JournalRecord.Kind;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.coprocessor.MasterCoprocessorEnvironment;
import org.apache.hadoop.hbase.coprocessor.MasterObserver;
import org.apache.hadoop.hbase.coprocessor.ObserverContext;

/** Writes splits and merges to the journal. */
abstract class RegionBoundaryHooks implements MasterObserver {
  abstract MasterJournal getJournal();

  @Override
  public void postCompletedSplitRegionAction(
      ObserverContext<MasterCoprocessorEnvironment> context, RegionInfo first, RegionInfo second) {
    recordRegion(second);
  }

  @Override
  public void postCompletedMergeRegionsAction(
      ObserverContext<MasterCoprocessorEnvironment> context,
      RegionInfo[] parents,
      RegionInfo merged) {
    recordRegion(merged);
  }

  /** No row depends on the record, so a failure is no loss. */
  private void recordRegion(RegionInfo region) {
    if (ServerRecorder.isProtected(region)) {
      Hook.runGuarded(
          () ->
              getJournal()
                  .appendOptional(
                      Kind.DEFINE_REGION,
                      region.getTable(),
                      region.getStartKey(),
                      region.getEndKey()),
          cause -> {});
    }
  }
}
