package dev.tallow.plugin.source;

import dev.tallow.plugin.ProcessorWriteCounter;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.hbase.coprocessor.ObserverContext;
import org.apache.hadoop.hbase.coprocessor.RegionCoprocessorEnvironment;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.Region;
import org.jspecify.annotations.Nullable;

/** Fences the write of a row processor that logs nothing, and records it as the table's loss. */
abstract class ProcessorHooks extends ReadHooks {
  /** Null until the region has opened. */
  volatile @Nullable ServerRecorder recorder;

  private final HRegion region;

  /** The region's write point, by each thread whose processor has mutations that are not logged. */
  private final Map<Thread, Long> unloggedWriters = new ConcurrentHashMap<>();

  ProcessorHooks(HRegion region) {
    super(region);
    this.region = region;
    ProcessorWriteCounter.addListener(region, ProcessorHooks.class, this::beginProcessorWrite);
  }

  abstract void runIfEnabled(Hook hook);

  abstract void recordLoss(String cause);

  private void beginProcessorWrite() throws IOException {
    RegionFence.checkEdit(recorder, region);
    unloggedWriters.put(Thread.currentThread(), region.getMVCC().getWritePoint());
  }

  /** Must run before the WAL append of each edit. */
  final void trackLoggedEdit() {
    unloggedWriters.remove(Thread.currentThread());
  }

  /**
   * Runs before the processor's caller can acknowledge the write. An unchanged write point proves
   * that the processor was refused before it applied a cell.
   */
  @Override
  public void postCloseRegionOperation(
      ObserverContext<RegionCoprocessorEnvironment> context, Region.Operation operation) {
    Long writePoint = unloggedWriters.get(Thread.currentThread());
    if (writePoint != null && ProcessorWriteCounter.isClosingProcessor()) {
      unloggedWriters.remove(Thread.currentThread());
      if (writePoint != region.getMVCC().getWritePoint()) {
        runIfEnabled(() -> recordLoss("a row processor wrote cells without a WAL edit"));
      }
    }
  }
}
