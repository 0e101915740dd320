package dev.tallow.hbase.snapshot;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.snapshot.CorruptedSnapshotException;
import org.apache.hadoop.hbase.snapshot.SnapshotDescriptionUtils;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lists completed snapshots with one NameNode call, and one more for each new snapshot. The
 * master's listing makes three for every snapshot of the cluster, whatever its name. Thread-safe.
 */
final class SnapshotDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotDirectory.class);

  private final Configuration configuration;
  private final Pattern namePattern;
  private volatile Map<String, String> lastListing = Map.of();

  /** A name that matches {@code namePattern} must never be reused. */
  SnapshotDirectory(Configuration configuration, Pattern namePattern) {
    this.configuration = configuration;
    this.namePattern = namePattern;
  }

  /** Returns the namespace of each matching snapshot, by the snapshot's name. */
  Map<String, String> listSnapshots() throws IOException {
    Path root = CommonFSUtils.getRootDir(configuration);
    FileSystem fileSystem = root.getFileSystem(configuration);
    FileStatus[] entries;
    try {
      entries =
          fileSystem.listStatus(
              SnapshotDescriptionUtils.getSnapshotsDir(root),
              path -> namePattern.matcher(path.getName()).matches());
    } catch (FileNotFoundException e) {
      return Map.of();
    }
    Map<String, String> namespaces = new HashMap<>();
    for (FileStatus entry : entries) {
      String name = entry.getPath().getName();
      String known = lastListing.get(name);
      try {
        namespaces.put(name, known != null ? known : readNamespace(fileSystem, entry.getPath()));
      } catch (CorruptedSnapshotException e) {
        if (!(e.getCause() instanceof FileNotFoundException)) {
          LOG.warn("cannot read the description of snapshot {}: {}", name, e.toString());
        }
      }
    }
    lastListing = Map.copyOf(namespaces);
    return namespaces;
  }

  private static String readNamespace(FileSystem fileSystem, Path snapshot)
      throws CorruptedSnapshotException {
    return TableName.valueOf(
            SnapshotDescriptionUtils.readSnapshotInfo(fileSystem, snapshot).getTable())
        .getNamespaceAsString();
  }
}
