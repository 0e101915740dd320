package dev.tallow.hbase.snapshot;

import com.google.common.collect.Sets;
import dev.tallow.plugin.source.StoreMarker;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.mob.MobUtils;
import org.apache.hadoop.hbase.util.CommonFSUtils;

/**
 * The files that snapshots of {@code table} keep from deletion.
 *
 * @param archives the directories to which HBase moves those files
 * @param hasLinks whether the table referred to any of them by a link
 */
record SnapshotFootprint(
    TableName table, Set<String> fileNames, Set<Path> archives, boolean hasLinks) {
  SnapshotFootprint merge(SnapshotFootprint other) {
    return new SnapshotFootprint(
        table,
        Sets.union(fileNames, other.fileNames).immutableCopy(),
        Sets.union(archives, other.archives).immutableCopy(),
        hasLinks || other.hasLinks);
  }

  /** Omits the files that HBase keeps for the table's own links. */
  long measureArchivedBytes(Configuration configuration, FileSystem fileSystem) throws IOException {
    Set<String> names = new HashSet<>(fileNames);
    if (hasLinks) {
      for (Path root :
          List.of(CommonFSUtils.getRootDir(configuration), MobUtils.getMobHome(configuration))) {
        SnapshotFiles.listFilesUnder(fileSystem, CommonFSUtils.getTableDir(root, table)).stream()
            .map(file -> file.getPath().getName())
            .filter(SnapshotFiles::isLinkName)
            .forEach(name -> names.remove(StoreMarker.resolveFileName(name)));
      }
    }
    long bytes = 0;
    for (Path archive : archives) {
      bytes += SnapshotFiles.measureFiles(fileSystem, archive, names);
    }
    return bytes;
  }
}
