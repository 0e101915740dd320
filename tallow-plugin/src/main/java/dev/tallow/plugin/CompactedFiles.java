package dev.tallow.plugin;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.hbase.client.RegionReplicaUtil;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.HStore;
import org.apache.hadoop.hbase.regionserver.HStoreFile;
import org.apache.hadoop.hbase.regionserver.Store;
import org.apache.hadoop.hbase.regionserver.StoreFile;

/**
 * Archives the compacted files that a closing region leaves in its directory, because a scanner
 * references them. HBase ignores such a file when the same region opens again. A split, merge or
 * clone gives it to the new region under another name, and its deleted cells return.
 */
public final class CompactedFiles {
  /** The family of each file that was in a store since the region began to close. */
  private final Map<HStoreFile, String> families = new ConcurrentHashMap<>();

  private volatile boolean closing;

  /** Must precede the closing of the stores, which empties their lists of files. */
  public void beginClose(HRegion region) {
    // A secondary replica shares the primary's files.
    closing = RegionReplicaUtil.isDefaultReplica(region.getRegionInfo());
    for (HStore store : region.getStores()) {
      // A committing compaction moves files from the first list to the second.
      store.getStoreEngine().readLock();
      try {
        trackFiles(store, store.getStorefiles());
        trackFiles(store, store.getCompactedFiles());
      } finally {
        store.getStoreEngine().readUnlock();
      }
    }
  }

  /** Must receive the input of each compaction, which may be newer than {@link #beginClose}. */
  public void trackFiles(Store store, Collection<? extends StoreFile> files) {
    if (closing) {
      files.forEach(file -> families.put((HStoreFile) file, store.getColumnFamilyName()));
    }
  }

  /** Must follow the closing of the stores. */
  public void archiveFiles(HRegion region) throws IOException {
    for (HStoreFile file : new ArrayList<>(families.keySet())) {
      String family = families.remove(file);
      if (file.isCompactedAway() && region.getFilesystem().exists(file.getPath())) {
        region.getRegionFileSystem().removeStoreFiles(family, List.of(file));
      }
    }
  }
}
