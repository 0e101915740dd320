package dev.tallow.plugin.source;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.io.FileLink;
import org.apache.hadoop.hbase.mob.MobConstants;
import org.apache.hadoop.hbase.mob.MobUtils;
import org.apache.hadoop.hbase.regionserver.StoreFileInfo;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.apache.hadoop.hbase.util.EnvironmentEdgeManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an archived MOB file that has ever had a link, while a store file of a table or a snapshot
 * refers to it. HBase keeps it only while a link exists, but RegionServers archive such links, and
 * snapshots omit them. A read needs no link: it searches the archive of the table that wrote the
 * file.
 *
 * <p>One back reference stays as long as its target, as the evidence of a link. Thread-safe.
 */
final class LinkedMobFiles {
  private static final Logger LOG = LoggerFactory.getLogger(LinkedMobFiles.class);

  private final Configuration configuration;
  private final MobReferenceSearch search;
  private final Map<String, SearchResult> resultsByFamily = new HashMap<>();

  /** The families whose search has begun in this pass. */
  private final Set<String> searchedFamilies = new HashSet<>();

  private record SearchResult(Set<String> referencedNames, long startMillis) {}

  LinkedMobFiles(Configuration configuration, MobReferenceSearch.TableLister tables) {
    this.configuration = configuration;
    search = new MobReferenceSearch(configuration, tables);
  }

  /** A result keeps files for one period of the MOB cleaner, and releases them only in its pass. */
  synchronized void beginPass() {
    long periodMillis =
        TimeUnit.SECONDS.toMillis(
            configuration.getInt(
                MobConstants.MOB_CLEANER_PERIOD, MobConstants.DEFAULT_MOB_CLEANER_PERIOD));
    long minStartMillis = EnvironmentEdgeManager.currentTime() - periodMillis;
    resultsByFamily.values().removeIf(result -> result.startMillis() < minStartMillis);
    searchedFamilies.clear();
  }

  /** Omits a MOB file or back reference whose check fails. It never throws. */
  List<FileStatus> selectDeletable(Iterable<FileStatus> files) {
    List<FileStatus> deletable = new ArrayList<>();
    Set<Path> backReferenceDirectories = new HashSet<>();
    for (FileStatus file : files) {
      Path parent = file.getPath().getParent();
      try {
        boolean isNeeded =
            FileLink.isBackReferencesDir(parent)
                ? backReferenceDirectories.add(parent) && hasMobTarget(parent)
                : StoreFileInfo.isMobFile(file.getPath()) && isReferenced(file.getPath());
        if (!isNeeded) {
          deletable.add(file);
        }
      } catch (IOException | RuntimeException e) {
        LOG.warn("Tallow keeps {} because it cannot check its MOB references", file.getPath(), e);
      }
    }
    return deletable;
  }

  private boolean hasMobTarget(Path backReferenceDirectory) throws IOException {
    Path family = backReferenceDirectory.getParent();
    Path archived = new Path(family, FileLink.getBackReferenceFileName(backReferenceDirectory));
    if (!StoreFileInfo.isMobFile(archived)) {
      return false;
    }
    TableName owner = CommonFSUtils.getTableName(family.getParent().getParent());
    Path origin = MobUtils.getMobFamilyPath(configuration, owner, family.getName());
    FileSystem fileSystem = archived.getFileSystem(configuration);
    // The file moves only in this order.
    return fileSystem.exists(new Path(origin, archived.getName())) || fileSystem.exists(archived);
  }

  private boolean isReferenced(Path file) throws IOException {
    Path backReferences = FileLink.getBackReferencesDir(file.getParent(), file.getName());
    return file.getFileSystem(configuration).exists(backReferences)
        && mayBeReferenced(file.getParent().getName(), file.getName());
  }

  private synchronized boolean mayBeReferenced(String family, String name) throws IOException {
    SearchResult result = resultsByFamily.get(family);
    if ((result == null || !result.referencedNames().contains(name))
        && searchedFamilies.add(family)) {
      resultsByFamily.remove(family);
      long startMillis = EnvironmentEdgeManager.currentTime();
      result = new SearchResult(search.readReferencedNames(family), startMillis);
      resultsByFamily.put(family, result);
    }
    // The result is null if this pass's search has failed.
    return result == null || result.referencedNames().contains(name);
  }
}
