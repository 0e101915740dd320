package dev.tallow.plugin.standby;

import dev.tallow.plugin.VersionLimitObserver;
import java.io.IOException;
import java.util.List;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.coprocessor.ObserverContext;
import org.apache.hadoop.hbase.coprocessor.RegionCoprocessorEnvironment;
import org.apache.hadoop.hbase.io.FSDataInputStreamWrapper;
import org.apache.hadoop.hbase.io.Reference;
import org.apache.hadoop.hbase.io.hfile.CacheConfig;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.HStore;
import org.apache.hadoop.hbase.regionserver.Store;
import org.apache.hadoop.hbase.regionserver.StoreFile;
import org.apache.hadoop.hbase.regionserver.StoreFileReader;
import org.apache.hadoop.hbase.regionserver.compactions.CompactionLifeCycleTracker;
import org.apache.hadoop.hbase.regionserver.compactions.CompactionRequest;
import org.apache.hadoop.hbase.util.Pair;
import org.jspecify.annotations.Nullable;

/** The hooks that concern a {@link ClonedRegion}. */
abstract class CloneHooks extends VersionLimitObserver {
  private volatile @Nullable ClonedRegion cloned;

  /** Must precede the region's opening. Null is for any other region. */
  final void setClonedRegion(@Nullable ClonedRegion region) {
    cloned = region;
  }

  @Override
  @SuppressWarnings("deprecation")
  public StoreFileReader postStoreFileReaderOpen(
      ObserverContext<RegionCoprocessorEnvironment> context,
      FileSystem fileSystem,
      Path path,
      FSDataInputStreamWrapper input,
      long size,
      CacheConfig cacheConfig,
      Reference reference,
      StoreFileReader reader)
      throws IOException {
    StoreFileReader replaced =
        super.postStoreFileReaderOpen(
            context, fileSystem, path, input, size, cacheConfig, reference, reader);
    ClonedRegion region = cloned;
    return region == null ? replaced : region.replaceReader(replaced, path);
  }

  @Override
  public void postCompactSelection(
      ObserverContext<RegionCoprocessorEnvironment> context,
      Store store,
      List<? extends StoreFile> selected,
      CompactionLifeCycleTracker tracker,
      CompactionRequest request) {
    if (cloned != null) {
      ClonedRegion.completeSelection((HStore) store, request);
    }
  }

  /** A client's file without a sequence id would count as inherited once a split links to it. */
  @Override
  public void preCommitStoreFile(
      ObserverContext<RegionCoprocessorEnvironment> context,
      byte[] family,
      List<Pair<Path, Path>> files)
      throws IOException {
    if (cloned != null || Fence.findCallerSession() != null) {
      LoadOrder.assignSequenceIds((HRegion) context.getEnvironment().getRegion(), files);
    }
  }
}
