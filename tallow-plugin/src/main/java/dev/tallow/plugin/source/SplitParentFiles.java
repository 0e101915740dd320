package dev.tallow.plugin.source;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FileUtil;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.io.HFileLink;
import org.apache.hadoop.hbase.master.MasterServices;
import org.apache.hadoop.hbase.master.assignment.RegionStates;
import org.apache.hadoop.hbase.regionserver.StoreFileInfo;
import org.apache.hadoop.hbase.shaded.protobuf.generated.SnapshotProtos.SnapshotDescription;
import org.apache.hadoop.hbase.snapshot.SnapshotDescriptionUtils;
import org.apache.hadoop.hbase.snapshot.SnapshotReferenceUtil;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.apache.hadoop.hbase.util.FSUtils;
import org.apache.hadoop.hbase.util.HFileArchiveUtil;

/**
 * A truncation deletes the directories of the table's split parents without archiving them, even if
 * a snapshot, a clone or capture needs their files. Those files are copied to the archive first. A
 * move would break the daughters' references if the truncation rolled back.
 */
final class SplitParentFiles {
  private final MasterServices master;
  private final TableName table;
  private final Configuration configuration;
  private final FileSystem fileSystem;
  private final Path root;

  SplitParentFiles(MasterServices master, TableName table) {
    this.master = master;
    this.table = table;
    this.configuration = master.getConfiguration();
    this.fileSystem = master.getFileSystem();
    this.root = master.getMasterFileSystem().getRootDir();
  }

  void archiveNeededFiles() throws IOException {
    List<Path> files = listFiles();
    if (files.isEmpty() || new ClusterFlags(configuration).isDisabled()) {
      return;
    }
    Set<String> neededNames =
        listSnapshotFileNames(files.stream().map(Path::getName).collect(Collectors.toSet()));
    neededNames.addAll(ControlDirectory.open(configuration).listHeldStoreFiles());
    for (Path file : files) {
      Path family = file.getParent();
      Path archive =
          HFileArchiveUtil.getStoreArchivePath(
              configuration, table, family.getParent().getName(), family.getName());
      Path target = new Path(archive, file.getName());
      if ((neededNames.contains(file.getName()) || isLinkedByClone(target))
          && !fileSystem.exists(target)) {
        copyFile(file, target);
      }
    }
  }

  private List<Path> listFiles() throws IOException {
    RegionStates states = master.getAssignmentManager().getRegionStates();
    Set<RegionInfo> parents = new HashSet<>(states.getRegionsOfTableForDeleting(table));
    states.getRegionsOfTable(table).forEach(parents::remove);
    List<Path> files = new ArrayList<>();
    for (RegionInfo parent : parents) {
      Path directory = FSUtils.getRegionDirFromRootDir(root, parent);
      if (fileSystem.exists(directory)) {
        for (Path family : FSUtils.getFamilyDirs(fileSystem, directory)) {
          for (FileStatus file : fileSystem.listStatus(family, StoreFileInfo::isHFile)) {
            files.add(file.getPath());
          }
        }
      }
    }
    return files;
  }

  /** A snapshot of a clone links to this table's files, also after the clone is dropped. */
  private Set<String> listSnapshotFileNames(Set<String> candidates) throws IOException {
    Set<String> names = new HashSet<>();
    for (SnapshotDescription snapshot : master.getSnapshotManager().getCompletedSnapshots()) {
      Path directory = SnapshotDescriptionUtils.getCompletedSnapshotDir(snapshot, root);
      try {
        SnapshotReferenceUtil.getHFileNames(configuration, fileSystem, directory).stream()
            .filter(candidates::contains)
            .forEach(names::add);
      } catch (IOException e) {
        // An unreadable snapshot may need any file, unless it was just deleted.
        if (fileSystem.exists(directory)) {
          names.addAll(candidates);
        }
      }
    }
    return names;
  }

  private boolean isLinkedByClone(Path archivedFile) throws IOException {
    Path directory =
        HFileLink.getBackReferencesDir(archivedFile.getParent(), archivedFile.getName());
    for (FileStatus link :
        Objects.requireNonNullElse(
            CommonFSUtils.listStatus(fileSystem, directory), new FileStatus[0])) {
      if (!HFileLink.parseBackReferenceName(link.getPath().getName()).getFirst().equals(table)) {
        return true;
      }
    }
    return false;
  }

  /** A master empties its temporary directory when it starts. */
  private void copyFile(Path source, Path target) throws IOException {
    Path temporary =
        new Path(master.getMasterFileSystem().getTempDir(), "tallow-" + UUID.randomUUID());
    FileUtil.copy(fileSystem, source, fileSystem, temporary, false, configuration);
    if (!fileSystem.mkdirs(target.getParent()) || !fileSystem.rename(temporary, target)) {
      throw new IOException("cannot rename " + temporary + " to " + target);
    }
  }
}
