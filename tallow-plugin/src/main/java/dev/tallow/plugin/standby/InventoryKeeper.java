package dev.tallow.plugin.standby;

import dev.tallow.plugin.StoreFileContent;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.CompoundConfiguration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.RegionReplicaUtil;
import org.apache.hadoop.hbase.coprocessor.RegionCoprocessorEnvironment;
import org.apache.hadoop.hbase.regionserver.Region;
import org.apache.hadoop.hbase.regionserver.Store;
import org.apache.hadoop.hbase.regionserver.StoreFile;
import org.apache.hadoop.hbase.util.EnvironmentEdgeManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maintains the {@link StoreInventory} of each store of one region, and checks it when the region
 * opens and closes. It does so for every user table, because a region must open without reading its
 * fence from the master.
 *
 * <p>HBase calls a flush's or compaction's hook once the output is in the store's directory, and
 * before it archives any input. So every listed file exists at any instant, or has expired.
 */
final class InventoryKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(InventoryKeeper.class);

  private final RegionGate gate;
  private final Map<String, Map<String, Long>> filesByFamily = new HashMap<>();

  /** The inputs of compactions, which stay in their store until after the hook. */
  private final Map<String, Set<String>> inputsByFamily = new HashMap<>();

  InventoryKeeper(RegionGate gate) {
    this.gate = gate;
  }

  /** Gives the clone of a staging region its first lists. A failure only leaves it without them. */
  void inheritFiles(Region region) {
    for (ColumnFamilyDescriptor family : listFamilies(region)) {
      try {
        getInventory(region, family)
            .inheritFiles(List.of(InheritedFiles.getStagingRegion(region.getRegionInfo())));
      } catch (IOException e) {
        LOG.warn("Cannot compare region {} with its staging table", region.getRegionInfo(), e);
      }
    }
  }

  /** Records the loss of a file of {@code region}, whose stores must be closed. */
  void checkFiles(Region region) throws IOException {
    for (ColumnFamilyDescriptor family : listFamilies(region)) {
      StoreInventory inventory = getInventory(region, family);
      Optional<String> missingFile = inventory.findMissingFile();
      if (missingFile.isPresent() && !inventory.maybeEndTruncation()) {
        LOG.warn(missingFile.get());
        inventory.recordLoss(missingFile.get());
      }
    }
  }

  /**
   * Moves each file that would keep a standby's region from opening out of its store, because HBase
   * cannot drop a table with such a region for a reload. Other tables keep their files.
   */
  void sidelineDamagedFiles(RegionCoprocessorEnvironment environment) throws IOException {
    Region region = environment.getRegion();
    for (ColumnFamilyDescriptor family : listFamilies(region)) {
      StoreInventory inventory = getInventory(region, family);
      Configuration configuration =
          new CompoundConfiguration()
              .add(region.getReadOnlyConfiguration())
              .addStringMap(family.getConfiguration())
              .addBytesMap(family.getValues());
      for (String name : inventory.readFiles().keySet()) {
        Path file = inventory.getPath(name);
        var fileSystem = file.getFileSystem(configuration);
        try {
          StoreFileContent.openReader(configuration, file).close();
        } catch (IOException | RuntimeException e) {
          if (StoreFileScrubber.isDamage(e)
              && fileSystem.exists(file)
              && Fence.isStandby(gate.getRecentFence(environment))) {
            LOG.warn("Store file {} of a standby cannot be opened", file, e);
            inventory.recordLoss(StoreFileScrubber.describeFailure(file, e));
            inventory.sidelineFile(name);
          }
        }
      }
    }
  }

  /** Lists the current files of every store of {@code region}. */
  void recordStores(Region region) {
    region.getStores().forEach(store -> recordChange(region, store, List.of(), List.of()));
  }

  /** Lists {@code outputs}, which are about to replace {@code inputs} in {@code store}. */
  synchronized void recordChange(
      Region region,
      Store store,
      Collection<? extends StoreFile> inputs,
      Collection<? extends StoreFile> outputs) {
    if (listFamilies(region).isEmpty()) {
      return;
    }
    String family = store.getColumnFamilyName();
    Map<String, Long> files = new HashMap<>(filesByFamily.getOrDefault(family, Map.of()));
    Set<String> liveFiles = new HashSet<>();
    for (StoreFile file : store.getStorefiles()) {
      liveFiles.add(file.getPath().getName());
      files.put(file.getPath().getName(), getExpiryTime(store, file));
    }
    outputs.forEach(file -> files.put(file.getPath().getName(), getExpiryTime(store, file)));
    Set<String> replacedFiles = inputsByFamily.computeIfAbsent(family, key -> new HashSet<>());
    inputs.forEach(file -> replacedFiles.add(file.getPath().getName()));
    files.keySet().removeAll(replacedFiles);
    replacedFiles.retainAll(liveFiles);
    long now = EnvironmentEdgeManager.currentTime();
    files.values().removeIf(expiryTime -> expiryTime < now);
    if (!files.equals(filesByFamily.put(family, files))) {
      try {
        getInventory(region, store.getColumnFamilyDescriptor()).writeFiles(files);
      } catch (IOException e) {
        // A flush that fails aborts the RegionServer. The next change writes the whole list.
        LOG.warn("Cannot write the list of files of store {}", store, e);
      }
    }
  }

  /** HBase removes a file without any hook once its family's TTL has expired all its cells. */
  private static long getExpiryTime(Store store, StoreFile file) {
    ColumnFamilyDescriptor family = store.getColumnFamilyDescriptor();
    if (family.getTimeToLive() == HConstants.FOREVER || family.getMinVersions() > 0) {
      return Long.MAX_VALUE;
    }
    long ttlMillis = Math.max(0, family.getTimeToLive()) * 1000L;
    long timestamp = file.getMaximumTimestamp().orElse(Long.MAX_VALUE);
    return Math.min(timestamp, Long.MAX_VALUE - ttlMillis) + ttlMillis;
  }

  /** A secondary replica shares the files of its primary. */
  private static List<ColumnFamilyDescriptor> listFamilies(Region region) {
    return region.getRegionInfo().getTable().isSystemTable()
            || !RegionReplicaUtil.isDefaultReplica(region.getRegionInfo())
        ? List.of()
        : List.of(region.getTableDescriptor().getColumnFamilies());
  }

  private static StoreInventory getInventory(Region region, ColumnFamilyDescriptor family)
      throws IOException {
    return new StoreInventory(region.getReadOnlyConfiguration(), region.getRegionInfo(), family);
  }
}
