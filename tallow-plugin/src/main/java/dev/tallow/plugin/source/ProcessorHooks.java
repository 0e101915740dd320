package dev.tallow.plugin.source;

import dev.tallow.plugin.ProcessorWriteCounter;
import java.io.IOException;
import java.util.Set;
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

  /** The threads whose processor has mutations, and has not logged them yet. */
  private final Set<Thread> unloggedWriters = ConcurrentHashMap.newKeySet();

  ProcessorHooks(HRegion region) {
    super(region);
    ProcessorWriteCounter.addListener(
        region, ProcessorHooks.class, () -> beginProcessorWrite(region));
  }

  abstract void runIfEnabled(Hook hook);

  abstract void recordLoss(String cause);

  private void beginProcessorWrite(HRegion region) throws IOException {
    RegionFence.checkEdit(recorder, region);
    unloggedWriters.add(Thread.currentThread());
  }

  /** Must run before the WAL append of each edit. */
  final void trackLoggedEdit() {
    unloggedWriters.remove(Thread.currentThread());
  }

  /** Runs before the processor's caller can acknowledge the write. */
  @Override
  public void postCloseRegionOperation(
      ObserverContext<RegionCoprocessorEnvironment> context, Region.Operation operation) {
    if (unloggedWriters.contains(Thread.currentThread())
        && ProcessorWriteCounter.isClosingProcessor()) {
      unloggedWriters.remove(Thread.currentThread());
      runIfEnabled(() -> recordLoss("a row processor wrote cells without a WAL edit"));
    }
  }
}
