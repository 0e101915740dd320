package dev.tallow.plugin.source;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;

/**
 * Tells the lifetimes of a namespace apart by the inode id of its directory, which HDFS never
 * reuses. The tenant id and the mode of each lifetime are kept under HBase's root directory, so
 * that they survive the spool.
 */
public final class NamespaceDirectories {
  private final Path root;
  private final FileSystem fileSystem;
  private final RecordDirectory tenants;
  private final RecordDirectory modes;
  private final RecordDirectory drops;

  public NamespaceDirectories(Configuration configuration) throws IOException {
    this.root = CommonFSUtils.getRootDir(configuration);
    this.fileSystem = root.getFileSystem(configuration);
    this.tenants = new RecordDirectory(new Path(root, ".tallow/tenants"), configuration);
    this.modes = new RecordDirectory(new Path(root, ".tallow/modes"), configuration);
    this.drops = new RecordDirectory(new Path(root, ".tallow/drops"), configuration);
  }

  /** Lists all but {@code hbase}. Unlike table hbase:namespace, this needs no RegionServer. */
  public Set<String> listNamespaces() throws IOException {
    return Stream.of(fileSystem.listStatus(new Path(root, HConstants.BASE_NAMESPACE_DIR)))
        .map(status -> status.getPath().getName())
        .filter(NamespaceDirectories::isUserNamespace)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  public boolean hasNamespace(String name) throws IOException {
    return isUserNamespace(name) && fileSystem.exists(CommonFSUtils.getNamespaceDir(root, name));
  }

  private static boolean isUserNamespace(String name) {
    return !name.isEmpty()
        && !name.startsWith(".")
        && !name.equals(NamespaceDescriptor.SYSTEM_NAMESPACE_NAME_STR);
  }

  /** Returns empty if the namespace does not exist, or its filesystem is not HDFS. */
  public OptionalLong findDirectoryId(String namespace) throws IOException {
    try {
      return fileSystem.getFileStatus(CommonFSUtils.getNamespaceDir(root, namespace))
              instanceof HdfsFileStatus status
          ? OptionalLong.of(status.getFileId())
          : OptionalLong.empty();
    } catch (FileNotFoundException e) {
      return OptionalLong.empty();
    }
  }

  /** Returns the incarnation of the lifetime's tenant id, if one was recorded. */
  public OptionalLong findIncarnation(String namespace, long directoryId) throws IOException {
    String prefix = directoryId + ".";
    return tenants.listNames(namespace).stream()
        .filter(name -> name.startsWith(prefix))
        .mapToLong(NamespaceDirectories::parseIncarnation)
        .max();
  }

  /** Lists the names that have a recorded incarnation, whether or not the namespace exists. */
  public Set<String> listRecordedNamespaces() throws IOException {
    return tenants.listNames(Path.CUR_DIR);
  }

  /** Returns the greatest incarnation that was recorded for any lifetime of {@code namespace}. */
  public OptionalLong findLastIncarnation(String namespace) throws IOException {
    return tenants.listNames(namespace).stream()
        .mapToLong(NamespaceDirectories::parseIncarnation)
        .max();
  }

  private static long parseIncarnation(String markerName) {
    return Long.parseLong(markerName.substring(markerName.indexOf('.') + 1));
  }

  /** Records the lifetime's incarnation, and deletes the records of smaller ones. */
  public void recordIncarnation(String namespace, long directoryId, long incarnation)
      throws IOException {
    tenants.createMarker(namespace + "/" + directoryId + "." + incarnation);
    for (String name : tenants.listNames(namespace)) {
      if (parseIncarnation(name) < incarnation) {
        tenants.delete(namespace + "/" + name);
      }
    }
  }

  /** Records an incarnation that was dropped or succeeded, and deletes the records of both. */
  public void restoreIncarnation(String namespace, long directoryId, long incarnation)
      throws IOException {
    drops.delete(namespace);
    recordIncarnation(namespace, directoryId, incarnation);
    for (String name : tenants.listNames(namespace)) {
      if (parseIncarnation(name) > incarnation) {
        tenants.delete(namespace + "/" + name);
      }
    }
  }

  /** Returns the greatest incarnation whose drop was shipped, or zero. */
  public long readDroppedIncarnation(String namespace) throws IOException {
    return drops.readNumber(namespace);
  }

  public void writeDroppedIncarnation(String namespace, long incarnation) throws IOException {
    drops.writeNumber(namespace, incarnation, incarnation);
  }

  /** Returns zero if no code was written for {@code tenantId}. */
  public long readModeCode(String tenantId) throws IOException {
    return modes.readNumber(tenantId);
  }

  /** Returns when each code was last written, by tenant id, in one listing. */
  public Map<String, Long> listModeTimes() throws IOException {
    return modes.listModificationTimes(Path.CUR_DIR);
  }

  public void writeModeCode(String tenantId, long code) throws IOException {
    modes.writeNumber(tenantId, code);
  }
}
