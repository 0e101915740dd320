package dev.tallow.hbase;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.snapshot.SnapshotDescriptionUtils;
import org.apache.hadoop.hbase.util.CommonFSUtils;

/**
 * Finds a site's completed snapshots with one call to the NameNode. The master's listing reads a
 * file of every snapshot.
 */
public record SnapshotDirectory(HBaseSite site) {
  public Set<String> listNames(String prefix) throws IOException {
    Path directory =
        SnapshotDescriptionUtils.getSnapshotsDir(CommonFSUtils.getRootDir(site.getConfiguration()));
    try {
      return Stream.of(directory.getFileSystem(site.getConfiguration()).listStatus(directory))
          .map(entry -> entry.getPath().getName())
          .filter(name -> name.startsWith(prefix))
          .collect(Collectors.toSet());
    } catch (FileNotFoundException e) {
      return Set.of();
    }
  }

  /** Returns the namespace of the table that the snapshot {@code name} was taken of. */
  public String readNamespace(String name) throws IOException {
    Path directory =
        SnapshotDescriptionUtils.getCompletedSnapshotDir(
            name, CommonFSUtils.getRootDir(site.getConfiguration()));
    return TableName.valueOf(
            SnapshotDescriptionUtils.readSnapshotInfo(
                    directory.getFileSystem(site.getConfiguration()), directory)
                .getTable())
        .getNamespaceAsString();
  }

  public boolean hasSnapshot(String name) throws IOException {
    Path directory =
        SnapshotDescriptionUtils.getCompletedSnapshotDir(
            name, CommonFSUtils.getRootDir(site.getConfiguration()));
    return directory.getFileSystem(site.getConfiguration()).exists(directory);
  }
}
