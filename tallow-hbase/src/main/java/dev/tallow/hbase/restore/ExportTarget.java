package dev.tallow.hbase.restore;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tallow.common.config.ConfigException;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TableSchema;
import dev.tallow.hbase.SchemaConverter;
import dev.tallow.operations.status.Times;
import dev.tallow.remote.image.TenantImage;
import dev.tallow.remote.restore.LaterGrants;
import dev.tallow.remote.restore.RestoreRequest;
import dev.tallow.remote.restore.RestoreSpec;
import dev.tallow.remote.restore.RestoreTarget;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSError;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.exceptions.DeserializationException;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.security.AccessControlException;
import org.slf4j.LoggerFactory;

/**
 * Writes a restore's tables as files into the directory that its request names. They hold the puts
 * that a scan of all versions returned, and need nothing of Tallow.
 *
 * <p>A key range is written under {@code _temporary}, and its files are then renamed to names that
 * its content determines, so a repeated range adds nothing. {@code manifest.json} is written last.
 *
 * <p>Hadoop's jobs use {@code _temporary} too, so each name in it starts with the export's job id,
 * and an export deletes no other.
 */
public final class ExportTarget implements RestoreTarget {
  private static final String TEMPORARY = "_temporary";
  private static final String CLAIM = "claim";
  private static final String OWNER = "owner";
  private static final Pattern STAGED_NAME = Pattern.compile("tallow-r[0-9a-f]+\\..+");
  private static final String TABLES = "tables";
  private static final String MANIFEST = "manifest.json";
  private static final FsPermission PERMISSION = FsPermission.valueOf("drwxr-x---");
  private static final FsPermission FILE_PERMISSION = FsPermission.valueOf("-rw-r-----");
  private static final JsonMapper JSON = new JsonMapper();

  private final Configuration configuration;

  /** What the ranges of a table need to know of it. */
  private record Definition(byte[] descriptor, List<byte[]> splitKeys) {}

  /** {@code siteConfiguration} resolves HDFS nameservices. */
  public ExportTarget(Configuration siteConfiguration) {
    configuration = new Configuration(siteConfiguration);
    // The default would add a checksum file beside each file.
    configuration.setClass("fs.file.impl", RawLocalFileSystem.class, FileSystem.class);
    configuration.setBoolean("fs.file.impl.disable.cache", true);
  }

  /** Only an operator exports, and only the servers' user and group can read the files. */
  @Override
  public void requireProtection(NamespaceSettings settings) {}

  @Override
  public Grants removeRevokedGrants(byte[] permissions, LaterGrants later) {
    return new Grants(Cell.EMPTY, List.of("the tenant's grants and quotas are not exported"));
  }

  @Override
  public boolean checkTarget(String uri, List<String> tables, int regionCount) throws IOException {
    try {
      requireOnlyStagedFiles(uri, STAGED_NAME.asMatchPredicate());
    } catch (IllegalArgumentException e) {
      throw new ConfigException("an export's directory cannot be '" + uri + "': " + e.getMessage());
    }
    return false;
  }

  private void requireOnlyStagedFiles(String uri, Predicate<String> isStagedName)
      throws IOException {
    Path root = parseRoot(uri);
    if (!listNames(root).stream().allMatch(TEMPORARY::equals)
        || !listNames(new Path(root, TEMPORARY)).stream().allMatch(isStagedName)) {
      throw new RefusedException(
          uri + " is not empty, and an export never overwrites; choose another directory");
    }
  }

  private List<String> listNames(Path directory) throws IOException {
    try {
      return Stream.of(directory.getFileSystem(configuration).listStatus(directory))
          .map(child -> child.getPath().getName())
          .toList();
    } catch (FileNotFoundException e) {
      return List.of();
    }
  }

  private static Path parseRoot(String uri) {
    if (!uri.matches("(hdfs://[\\w.:-]*|file://)/.+")) {
      throw new ConfigException(
          "an export's directory must be hdfs://NAMENODE/DIRECTORY or file:///DIRECTORY, not '"
              + uri
              + "'");
    }
    return new Path(uri);
  }

  @Override
  public void prepare(
      RestoreSpec spec,
      List<? extends TenantImage.TableDefinition> tables,
      List<List<byte[]>> splitKeys)
      throws IOException {
    FileSystem fileSystem = getFileSystem(spec);
    try {
      fileSystem.mkdirs(resolvePath(spec, TEMPORARY), PERMISSION);
      fileSystem.mkdirs(resolvePath(spec, getStagedName(spec, CLAIM)), PERMISSION);
    } catch (AccessControlException e) {
      throw new RefusedException(
          "the servers' user may not write to " + spec.request().toNamespace());
    }
    if (!isOwner(spec)) {
      // Each export creates its claim before it lists, so of two at most one sees no other.
      requireOnlyStagedFiles(
          spec.request().toNamespace(), name -> name.startsWith(getStagedPrefix(spec)));
      writeFile(spec, getStagedName(spec, OWNER), Cell.EMPTY);
    }
    for (int index = 0; index < tables.size(); index++) {
      TableSchema schema = tables.get(index).getSchema();
      TableDescriptor descriptor =
          ExportFiles.removeEncryption(
              SchemaConverter.toHBase(
                  schema, TableName.valueOf(spec.tenant().name(), schema.name())));
      Definition definition =
          new Definition(TableDescriptorBuilder.toByteArray(descriptor), splitKeys.get(index));
      writeFile(spec, getStagedName(spec, "table-" + index), JSON.writeValueAsBytes(definition));
    }
  }

  @Override
  public Totals load(RestoreSpec spec, int tableIndex, CellCursor cells) throws IOException {
    FileSystem fileSystem = getFileSystem(spec);
    Path directory = createStagedPath(spec);
    try (cells) {
      requireOwnership(spec);
      Definition definition = readDefinition(spec, tableIndex);
      ExportFiles files = new ExportFiles(configuration, directory);
      if (spec.request().site() == RestoreRequest.Site.HFILE_EXPORT) {
        files.writeHFiles(cells, parseDescriptor(definition), definition.splitKeys());
      } else {
        files.writeJsonLines(cells);
      }
      requireOwnership(spec);
      fileSystem.mkdirs(resolvePath(spec, TABLES), PERMISSION);
      for (Map.Entry<String, Path> file : files.getPathsByName().entrySet()) {
        Path target = resolvePath(spec, getTableDirectory(spec, tableIndex) + "/" + file.getKey());
        moveFile(fileSystem, file.getValue(), target);
      }
      return files.getTotals();
    } catch (FSError e) {
      throw convertError(spec, e);
    } finally {
      fileSystem.delete(directory, true);
    }
  }

  @Override
  public void seal(RestoreSpec spec, List<? extends TenantImage.TableDefinition> tables) {}

  @Override
  public List<String> publish(
      RestoreSpec spec,
      List<? extends TenantImage.TableDefinition> tables,
      NamespaceSettings settings)
      throws IOException {
    requireOwnership(spec);
    ObjectNode manifest = JSON.createObjectNode();
    manifest.put("version", 1).put("tenant", spec.tenant().toString());
    manifest.put("cut", Times.formatTime(Instant.ofEpochMilli(spec.cut())));
    manifest.put(
        "format", spec.request().site() == RestoreRequest.Site.HFILE_EXPORT ? "hfile" : "jsonl");
    var entries = manifest.putArray("tables");
    List<String> warnings = new ArrayList<>();
    getFileSystem(spec).mkdirs(resolvePath(spec, TABLES), PERMISSION);
    for (int index = 0; index < tables.size(); index++) {
      Definition definition = readDefinition(spec, index);
      TableDescriptor descriptor = parseDescriptor(definition);
      writeFile(spec, getTableDirectory(spec, index) + "/descriptor", definition.descriptor());
      ObjectNode entry = entries.addObject().put("name", spec.tables().get(index).target());
      entry.put("descriptor", descriptor.toString());
      var keys = entry.putArray("split_keys");
      definition.splitKeys().forEach(key -> keys.add(Bytes.toStringBinary(key)));
      if (!descriptor.equals(
          SchemaConverter.toHBase(tables.get(index).getSchema(), descriptor.getTableName()))) {
        warnings.add(
            "table %s is encrypted at the source, and its export is not"
                .formatted(descriptor.getTableName()));
      }
    }
    writeFile(spec, MANIFEST, JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(manifest));
    return warnings;
  }

  @Override
  public boolean hasCreatedNamespace(RestoreSpec spec) {
    return false;
  }

  /** Also deletes the tables of an export that has not completed. */
  @Override
  public void deleteStaging(RestoreSpec spec) throws IOException {
    FileSystem fileSystem = getFileSystem(spec);
    if (isOwner(spec)) {
      if (!fileSystem.exists(resolvePath(spec, MANIFEST))) {
        fileSystem.delete(resolvePath(spec, TABLES), true);
      }
      fileSystem.delete(resolvePath(spec, getStagedName(spec, OWNER)), false);
    }
    Path temporary = resolvePath(spec, TEMPORARY);
    try {
      List<String> ownNames =
          listNames(temporary).stream()
              .filter(name -> name.startsWith(getStagedPrefix(spec)))
              .toList();
      for (String name : ownNames) {
        fileSystem.delete(new Path(temporary, name), true);
      }
      if (listNames(temporary).isEmpty()) {
        fileSystem.delete(temporary, false);
      }
    } catch (AccessControlException e) {
      LoggerFactory.getLogger(ExportTarget.class).debug("{} belongs to another user", temporary, e);
    }
  }

  private static String getStagedPrefix(RestoreSpec spec) {
    return "tallow-" + spec.id() + ".";
  }

  private static String getStagedName(RestoreSpec spec, String name) {
    return TEMPORARY + "/" + getStagedPrefix(spec) + name;
  }

  private static Path createStagedPath(RestoreSpec spec) {
    return resolvePath(spec, getStagedName(spec, UUID.randomUUID().toString()));
  }

  private void requireOwnership(RestoreSpec spec) throws IOException {
    if (!isOwner(spec)) {
      throw new RefusedException(
          "another export uses %s, or this server does not see the same directory as the others; choose an empty directory that all servers share"
              .formatted(spec.request().toNamespace()));
    }
  }

  private boolean isOwner(RestoreSpec spec) throws IOException {
    try {
      return getFileSystem(spec).exists(resolvePath(spec, getStagedName(spec, OWNER)));
    } catch (AccessControlException e) {
      return false;
    }
  }

  private Definition readDefinition(RestoreSpec spec, int tableIndex) throws IOException {
    return JSON.readValue(
        readFile(spec, getStagedName(spec, "table-" + tableIndex)), Definition.class);
  }

  private static TableDescriptor parseDescriptor(Definition definition) throws IOException {
    try {
      return TableDescriptorBuilder.parseFrom(definition.descriptor());
    } catch (DeserializationException e) {
      throw new IOException("an export's table descriptor is corrupt", e);
    }
  }

  private byte[] readFile(RestoreSpec spec, String name) throws IOException {
    try (InputStream input = getFileSystem(spec).open(resolvePath(spec, name))) {
      return input.readAllBytes();
    } catch (FSError e) {
      throw convertError(spec, e);
    }
  }

  /** Hadoop's local file system throws each failed read or write as an {@link Error}. */
  private static IOException convertError(RestoreSpec spec, FSError error) {
    return new IOException(
        "cannot use " + spec.request().toNamespace() + ": " + error.getMessage(), error);
  }

  /** The file appears whole, unless it exists. */
  private void writeFile(RestoreSpec spec, String name, byte[] content) throws IOException {
    FileSystem fileSystem = getFileSystem(spec);
    Path staged = createStagedPath(spec);
    try (OutputStream output = new SyncingFileSystem(fileSystem).create(staged)) {
      output.write(content);
    } catch (FSError e) {
      throw convertError(spec, e);
    }
    fileSystem.setPermission(staged, FILE_PERMISSION);
    moveFile(fileSystem, staged, resolvePath(spec, name));
  }

  private static void moveFile(FileSystem fileSystem, Path source, Path target) throws IOException {
    fileSystem.mkdirs(target.getParent());
    if (!fileSystem.rename(source, target) && !fileSystem.exists(target)) {
      throw new IOException("cannot rename " + source + " to " + target);
    }
  }

  private static String getTableDirectory(RestoreSpec spec, int tableIndex) {
    return TABLES + "/" + spec.tables().get(tableIndex).target();
  }

  private static Path resolvePath(RestoreSpec spec, String name) {
    return new Path(spec.request().toNamespace() + "/" + name);
  }

  private FileSystem getFileSystem(RestoreSpec spec) throws IOException {
    return resolvePath(spec, MANIFEST).getFileSystem(configuration);
  }
}
