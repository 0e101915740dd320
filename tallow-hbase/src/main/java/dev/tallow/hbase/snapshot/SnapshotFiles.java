package dev.tallow.hbase.snapshot;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.TableSchema;
import dev.tallow.hbase.CodecOptions;
import dev.tallow.hbase.SchemaConverter;
import dev.tallow.plugin.source.StoreFileLinks;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.KeyValueUtil;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.RegionReplicaUtil;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.io.HFileLink;
import org.apache.hadoop.hbase.io.Reference;
import org.apache.hadoop.hbase.io.hfile.CacheConfig;
import org.apache.hadoop.hbase.io.hfile.CorruptHFileException;
import org.apache.hadoop.hbase.mob.MobUtils;
import org.apache.hadoop.hbase.regionserver.BloomType;
import org.apache.hadoop.hbase.regionserver.HStoreFile;
import org.apache.hadoop.hbase.regionserver.StoreFileInfo;
import org.apache.hadoop.hbase.shaded.protobuf.ProtobufUtil;
import org.apache.hadoop.hbase.shaded.protobuf.generated.SnapshotProtos.SnapshotRegionManifest;
import org.apache.hadoop.hbase.snapshot.SnapshotDescriptionUtils;
import org.apache.hadoop.hbase.snapshot.SnapshotManifest;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.apache.hadoop.hbase.util.FSTableDescriptors;
import org.jspecify.annotations.Nullable;

/** The files of one snapshot or one store, wherever compactions have moved them since. */
final class SnapshotFiles {
  private final Configuration configuration;
  private final FileSystem fileSystem;
  private final TableName table;
  private final @Nullable TableSchema schema;
  private final @Nullable TableDescriptor descriptor;
  private final NavigableMap<byte[], Region> regions = new TreeMap<>(Arrays::compareUnsigned);
  private final List<StoreFile> mobFiles = new ArrayList<>();
  private final Map<String, Configuration> configurationsByFamily = new TreeMap<>();
  private boolean hasSplitParents;

  /** A region that served its rows when the snapshot was taken. */
  record Region(KeyRange keys, List<StoreFile> files) {}

  /**
   * A whole HFile, of which a region uses the rows {@code keys}.
   *
   * @param name of the file, link or reference in the store's directory
   * @param isTopHalf whether it is a reference that the manifest describes as the top half
   */
  record StoreFile(
      byte[] family, String name, HFileLink link, KeyRange keys, long size, boolean isTopHalf) {}

  SnapshotFiles(Configuration configuration, String snapshotName) throws IOException {
    this.configuration = configuration;
    Path root = CommonFSUtils.getRootDir(configuration);
    fileSystem = root.getFileSystem(configuration);
    Path directory = SnapshotDescriptionUtils.getCompletedSnapshotDir(snapshotName, root);
    // HBase reports a missing snapshot as corrupt; this throws FileNotFoundException instead.
    fileSystem.getFileStatus(directory);
    SnapshotManifest manifest =
        SnapshotManifest.open(
            configuration,
            fileSystem,
            directory,
            SnapshotDescriptionUtils.readSnapshotInfo(fileSystem, directory));
    if (manifest.getTableDescriptor() == null) {
      throw new FileNotFoundException(
          "snapshot " + snapshotName + " has no manifest; it may have been deleted");
    }
    descriptor = manifest.getTableDescriptor();
    table = descriptor.getTableName();
    schema = SchemaConverter.fromHBase(manifest.getTableDescriptor());
    addCodecOptions(manifest.getTableDescriptor());
    for (SnapshotRegionManifest regionManifest : manifest.getRegionManifests()) {
      RegionInfo info = ProtobufUtil.toRegionInfo(regionManifest.getRegionInfo());
      hasSplitParents |= info.isSplit();
      if (MobUtils.isMobRegionInfo(info)) {
        mobFiles.addAll(listFiles(info, regionManifest, KeyRange.ALL));
      } else if (!info.isSplit() && RegionReplicaUtil.isDefaultReplica(info)) {
        KeyRange keys = new KeyRange(info.getStartKey(), info.getEndKey());
        if (regions.put(keys.start(), new Region(keys, listFiles(info, regionManifest, keys)))
            != null) {
          throw new IOException("snapshot " + snapshotName + " has overlapping regions at " + keys);
        }
      }
    }
    checkCoverage(snapshotName);
  }

  /** The rows {@code keys} of some files of one region, each named as {@code FAMILY/NAME}. */
  SnapshotFiles(
      Configuration configuration,
      FileSystem fileSystem,
      TableName table,
      String encodedRegion,
      KeyRange keys,
      List<String> paths)
      throws IOException {
    this.configuration = configuration;
    this.fileSystem = fileSystem;
    this.table = table;
    this.schema = null;
    this.descriptor = null;
    try {
      addCodecOptions(
          FSTableDescriptors.getTableDescriptorFromFs(
              fileSystem, CommonFSUtils.getRootDir(configuration), table));
    } catch (FileNotFoundException e) {
      // Callers take FileNotFoundException for the loss of a store file.
      throw new IOException(
          "the descriptor of table " + table + " was replaced during a read: " + e.getMessage());
    }
    List<StoreFile> files = new ArrayList<>();
    for (String path : paths) {
      int separator = path.indexOf('/');
      // The region's own range selects its half of a parent's file.
      var file =
          SnapshotRegionManifest.StoreFile.newBuilder()
              .setName(path.substring(separator + 1))
              .build();
      files.add(
          resolveFile(encodedRegion, Bytes.toBytes(path.substring(0, separator)), file, keys));
    }
    regions.put(keys.start(), new Region(keys, files));
  }

  /** Requires the files of a snapshot. */
  TableDescriptor getDescriptor() {
    return Objects.requireNonNull(descriptor);
  }

  /** {@code descriptor} is null if the table was dropped. */
  private void addCodecOptions(@Nullable TableDescriptor descriptor) {
    if (descriptor != null) {
      for (ColumnFamilyDescriptor family : descriptor.getColumnFamilies()) {
        configurationsByFamily.put(
            family.getNameAsString(), CodecOptions.applyOptions(configuration, descriptor, family));
      }
    }
  }

  TableName getTable() {
    return table;
  }

  TableSchema getSchema() {
    return Objects.requireNonNull(schema, "only a snapshot has a schema");
  }

  Collection<Region> getRegions() {
    return regions.values();
  }

  Region getRegion(byte[] row) {
    return regions.floorEntry(row).getValue();
  }

  List<StoreFile> getMobFiles() {
    return mobFiles;
  }

  /** Lists the archives of the tables that own the files; a clone links to those of others. */
  Set<Path> listArchiveDirectories() {
    return streamFiles()
        .map(file -> file.link().getArchivePath().getParent().getParent().getParent())
        .collect(Collectors.toSet());
  }

  Stream<StoreFile> streamFiles() {
    return Stream.concat(
        mobFiles.stream(), regions.values().stream().flatMap(region -> region.files().stream()));
  }

  /**
   * Returns the size of the archived files, without those of the rows {@code excludedRanges}, and
   * without those that HBase keeps for the table's own links.
   */
  long measureArchivedBytes(List<KeyRange> excludedRanges) throws IOException {
    return getFootprint(excludedRanges).measureArchivedBytes(configuration, fileSystem);
  }

  SnapshotFootprint getFootprint(List<KeyRange> excludedRanges) {
    return new SnapshotFootprint(
        table,
        streamFiles()
            .filter(file -> excludedRanges.stream().noneMatch(file.keys()::overlaps))
            .map(file -> file.link().getArchivePath().getName())
            .collect(Collectors.toSet()),
        listArchiveDirectories(),
        streamFiles().anyMatch(file -> isLinkName(file.name())));
  }

  boolean hasSplitParents() {
    return hasSplitParents;
  }

  /** Whether {@code name} is that of a link, or of a reference to one. */
  static boolean isLinkName(String name) {
    return name.contains("=");
  }

  /** Sums the files under {@code directory} that have one of {@code names}. */
  static long measureFiles(FileSystem fileSystem, Path directory, Set<String> names)
      throws IOException {
    return listFilesUnder(fileSystem, directory).stream()
        .filter(file -> names.contains(file.getPath().getName()))
        .mapToLong(FileStatus::getLen)
        .sum();
  }

  static List<FileStatus> listFilesUnder(FileSystem fileSystem, Path directory) throws IOException {
    FileStatus[] children;
    try {
      children = fileSystem.listStatus(directory);
    } catch (FileNotFoundException e) {
      // HBase's cleaner deletes empty directories at any time, and the others must still count.
      return List.of();
    }

    List<FileStatus> files = new ArrayList<>();
    for (FileStatus child : children) {
      files.addAll(
          child.isDirectory() ? listFilesUnder(fileSystem, child.getPath()) : List.of(child));
    }
    return files;
  }

  /** Opens a file, which the caller closes with {@code closeStoreFile(false)}. */
  HStoreFile openFile(HFileLink link) throws IOException {
    String family = link.getOriginPath().getParent().getName();
    Configuration store = configurationsByFamily.getOrDefault(family, configuration);
    StoreFileInfo info = new StoreFileInfo(store, fileSystem, link.getFileStatus(fileSystem), link);
    HStoreFile file = new HStoreFile(info, BloomType.NONE, CacheConfig.DISABLED);
    try {
      file.initReader();
    } catch (CorruptHFileException e) {
      ScanFailures.throwIfTrailerIsCorrupt(file.getPath(), e);
      if (schema == null) {
        // These options are the table's current ones, which a drop or an alter can have changed.
        ScanFailures.throwIfDictionaryDiffers(file.getPath(), e);
        ScanFailures.throwIfMasterKeyDiffers(
            file.getPath(), e, configurationsByFamily.containsKey(family));
      }
      throw e;
    }
    return file;
  }

  HFileLink createLink(TableName owner, String region, byte[] family, String fileName)
      throws IOException {
    return StoreFileLinks.createLink(
        configuration, owner, region, new String(family, StandardCharsets.UTF_8), fileName);
  }

  private List<StoreFile> listFiles(
      RegionInfo region, SnapshotRegionManifest manifest, KeyRange keys) throws IOException {
    List<StoreFile> files = new ArrayList<>();
    for (SnapshotRegionManifest.FamilyFiles store : manifest.getFamilyFilesList()) {
      byte[] family = store.getFamilyName().toByteArray();
      if (getSchema().findFamily(family).isPresent()) {
        for (SnapshotRegionManifest.StoreFile file : store.getStoreFilesList()) {
          files.add(resolveFile(region.getEncodedName(), family, file, keys));
        }
      }
    }
    return files;
  }

  /** Resolves a reference to half of a split or merged parent's file into a key range. */
  private StoreFile resolveFile(
      String encodedRegion, byte[] family, SnapshotRegionManifest.StoreFile file, KeyRange keys)
      throws IOException {
    if (!StoreFileInfo.isReference(file.getName())) {
      HFileLink link = createLink(table, encodedRegion, family, file.getName());
      return new StoreFile(family, file.getName(), link, keys, file.getFileSize(), false);
    }
    Path parentFile =
        StoreFileInfo.getReferredToFile(new Path("/table/region/family", file.getName()));
    String parentRegion = parentFile.getParent().getParent().getName();
    HFileLink link = createLink(table, parentRegion, family, parentFile.getName());
    KeyRange half = KeyRange.ALL;
    boolean isTopHalf = false;
    if (file.hasReference()) {
      Reference reference = Reference.convert(file.getReference());
      byte[] splitRow =
          CellUtil.cloneRow(KeyValueUtil.createKeyValueFromKey(reference.getSplitKey()));
      isTopHalf = Reference.isTopFileRegion(reference.getFileRegion());
      half = isTopHalf ? new KeyRange(splitRow, Cell.EMPTY) : new KeyRange(Cell.EMPTY, splitRow);
    }
    return new StoreFile(
        family, file.getName(), link, keys.intersect(half), file.getFileSize() / 2, isTopHalf);
  }

  private void checkCoverage(String snapshotName) throws IOException {
    byte[] position = Cell.EMPTY;
    boolean contiguous = !regions.isEmpty();
    for (Region region : regions.values()) {
      contiguous &= Arrays.equals(position, region.keys().start());
      position = region.keys().end();
    }
    if (!contiguous || position.length != 0) {
      throw new IOException(
          "the regions in snapshot %s of table %s have a hole or an overlap; check the table with HBCK"
              .formatted(snapshotName, table));
    }
  }
}
