package dev.tallow.plugin.standby;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.regionserver.Region;
import org.apache.hadoop.hbase.regionserver.Store;
import org.apache.hadoop.hbase.regionserver.StoreFile;
import org.apache.hadoop.hbase.util.EnvironmentEdgeManager;

/**
 * Accounts for the files of a region's stores that have a TTL. {@link ExpiredFileHold} cannot stop
 * a removal that has already read its switch, and no hook reports one. A file leaves a store only
 * by such a removal or by a compaction, so a file that is gone without an output was removed. Files
 * are recorded between cuts too, because a flush's or compaction's hook precedes its commit.
 */
final class StoreFileLedger {
  /** The last time at which each file has a cell that has not expired. */
  private final Map<String, Long> expiryByFile = new HashMap<>();

  private final Map<String, String> outputByInput = new HashMap<>();

  /** The files of the current cut's bulk loads, whose timestamps no hook reports. */
  private final Set<String> loadedFiles = new HashSet<>();

  private OptionalLong cutId = OptionalLong.empty();

  synchronized void beginCut(Region region, long id) {
    cutId = OptionalLong.of(id);
    for (Store store : region.getStores()) {
      store.getStorefiles().forEach(file -> addFile(region, store, file));
    }
  }

  synchronized void endCut(long id) {
    if (cutId.equals(OptionalLong.of(id))) {
      cutId = OptionalLong.empty();
      loadedFiles.clear();
    }
  }

  synchronized void addFile(Region region, Store store, StoreFile file) {
    if (!hasTtl(store)) {
      return;
    }
    if (cutId.isEmpty()) {
      forgetReplacedFiles(region);
    }
    long ttlMillis = store.getColumnFamilyDescriptor().getTimeToLive() * 1000L;
    long timestamp = file.getMaximumTimestamp().orElse(Long.MAX_VALUE);
    expiryByFile.put(
        file.getPath().getName(), Math.min(timestamp, Long.MAX_VALUE - ttlMillis) + ttlMillis);
  }

  synchronized void addLoadedFiles(Store store, List<Path> files) {
    if (cutId.isPresent() && hasTtl(store)) {
      files.forEach(file -> loadedFiles.add(file.getName()));
    }
  }

  synchronized void addCompaction(
      Region region, Store store, Collection<? extends StoreFile> inputs, StoreFile output) {
    if (hasTtl(store)) {
      addFile(region, store, output);
      inputs.forEach(
          input -> outputByInput.put(input.getPath().getName(), output.getPath().getName()));
    }
  }

  /** Whether a file that expired between {@code cutTime} and now may have been removed. */
  synchronized boolean hasLostFile(Region region, long cutTime) {
    Set<String> liveFiles = listLiveFiles(region);
    long now = EnvironmentEdgeManager.currentTime();
    Stream<String> expiredFiles =
        expiryByFile.entrySet().stream()
            .filter(file -> file.getValue() >= cutTime && file.getValue() < now)
            .map(Map.Entry::getKey);
    return Stream.concat(expiredFiles, loadedFiles.stream())
        .anyMatch(file -> !hasLiveContent(file, liveFiles) && !isUncommitted(file, liveFiles));
  }

  /** A compaction's output replaces its inputs atomically. */
  private boolean isUncommitted(String output, Set<String> liveFiles) {
    return liveFiles.stream().anyMatch(input -> output.equals(outputByInput.get(input)));
  }

  private boolean hasLiveContent(String file, Set<String> liveFiles) {
    String output = outputByInput.get(file);
    return liveFiles.contains(file) || (output != null && hasLiveContent(output, liveFiles));
  }

  private void forgetReplacedFiles(Region region) {
    Set<String> liveFiles = listLiveFiles(region);
    long now = EnvironmentEdgeManager.currentTime();
    expiryByFile
        .entrySet()
        .removeIf(
            file ->
                !liveFiles.contains(file.getKey())
                    && (file.getValue() < now || outputByInput.containsKey(file.getKey())));
    outputByInput.keySet().retainAll(liveFiles);
  }

  private static boolean hasTtl(Store store) {
    return store.getColumnFamilyDescriptor().getTimeToLive() != HConstants.FOREVER;
  }

  private static Set<String> listLiveFiles(Region region) {
    return region.getStores().stream()
        .flatMap(store -> store.getStorefiles().stream())
        .map(file -> file.getPath().getName())
        .collect(Collectors.toSet());
  }
}
