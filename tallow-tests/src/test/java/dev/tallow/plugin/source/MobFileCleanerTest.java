package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.io.Closer;
import com.google.common.reflect.Reflection;
import dev.tallow.tests.plugin.LocalRegions;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FileUtil;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.ArrayBackedTag;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.TagType;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.io.HFileLink;
import org.apache.hadoop.hbase.io.hfile.HFile;
import org.apache.hadoop.hbase.io.hfile.HFileContextBuilder;
import org.apache.hadoop.hbase.mob.MobFileCache;
import org.apache.hadoop.hbase.mob.MobFileCleanupUtil;
import org.apache.hadoop.hbase.mob.MobUtils;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.HRegionFileSystem;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.EnvironmentEdgeManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One MOB file, and the store file that refers to it, a day after their flush. */
class MobFileCleanerTest {
  private static final byte[] KEY = {'k'};

  private Configuration configuration;
  private FileSystem fileSystem;
  private TableDescriptor table;
  private Path storeFile;

  @BeforeEach
  void flushValue(@TempDir java.nio.file.Path directory) throws IOException {
    configuration = LocalRegions.createConfiguration(directory);
    try (Closer resources = Closer.create()) {
      HRegion region =
          LocalRegions.createRegion(
              directory,
              ColumnFamilyDescriptorBuilder.newBuilder(KEY).setMobEnabled(true).setMobThreshold(0),
              resources);
      region.put(new Put(KEY).addColumn(KEY, KEY, KEY));
      region.flush(true);
      fileSystem = region.getFilesystem();
      table = region.getTableDescriptor();
      storeFile = Iterables.getOnlyElement(region.getStore(KEY).getStorefiles()).getPath();
    }
    EnvironmentEdgeManager.injectEdge(
        () -> System.currentTimeMillis() + LoggedRegionFixture.DAY_MILLIS);
  }

  @AfterEach
  void resetClock() {
    EnvironmentEdgeManager.reset();
  }

  @Test
  void stockCleanerArchivesAFileThatASuccessorRefersTo() throws IOException {
    replaceRegion();

    runStockCleaner();

    assertThat(listMobFiles()).isEmpty();
  }

  @Test
  void fileOfARemovedRegionStaysWhileAStoreFileRefersToIt() throws IOException {
    replaceRegion();
    MobFileCleaner cleaner = new MobFileCleaner(configuration);

    runStockCleaner();
    cleaner.cleanFamily(table, table.getColumnFamily(KEY));
    assertThat(listMobFiles()).hasSize(1);

    fileSystem.delete(storeFile, /* recursive= */ false);
    cleaner.cleanFamily(table, table.getColumnFamily(KEY));
    assertThat(listMobFiles()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storeFileWithoutAListKeepsOnlyTheFilesOfItsCells(boolean hasReference) throws IOException {
    replaceRegion();
    Cell cell = new KeyValue(KEY, KEY, KEY, KEY);
    if (hasReference) {
      byte[] name = Bytes.toBytes(listMobFiles().get(0).getName());
      cell =
          MobUtils.createMobRefCell(
              cell,
              name,
              new ArrayBackedTag(TagType.MOB_TABLE_NAME_TAG_TYPE, table.getTableName().getName()));
    }
    fileSystem.delete(storeFile, /* recursive= */ false);
    try (HFile.Writer writer =
        HFile.getWriterFactoryNoCache(configuration)
            .withPath(fileSystem, storeFile)
            .withFileContext(new HFileContextBuilder().withIncludesTags(true).build())
            .create()) {
      writer.append(cell);
    }

    new MobFileCleaner(configuration).cleanFamily(table, table.getColumnFamily(KEY));

    assertThat(listMobFiles()).hasSize(hasReference ? 1 : 0);
  }

  /** A clone of a clone has a link to a link. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void linkOfACloneStaysWhileAStoreFileRefersToItsTarget(int linkDepth) throws IOException {
    replaceRegion();
    TableName origin = TableName.valueOf("tenant", "first-name_1");
    for (int index = 0; index < linkDepth; index++) {
      Path file = listMobFiles().get(0);
      String link =
          HFileLink.createHFileLinkName(
              origin, MobUtils.getMobRegionInfo(origin).getEncodedName(), file.getName());
      assertThat(fileSystem.rename(file, new Path(file.getParent(), link))).isTrue();
    }
    MobFileCleaner cleaner = new MobFileCleaner(configuration);

    cleaner.cleanFamily(table, table.getColumnFamily(KEY));
    assertThat(listMobFiles()).hasSize(1);

    fileSystem.delete(storeFile, /* recursive= */ false);
    cleaner.cleanFamily(table, table.getColumnFamily(KEY));
    assertThat(listMobFiles()).isEmpty();
  }

  /** So the scrub's report of such a table is not false. */
  @Test
  @SuppressWarnings("deprecation")
  void valueIsUnreadableIfItsFileWasDeletedUnderALowerTtl() throws IOException {
    fileSystem.delete(listMobFiles().get(0), /* recursive= */ false);
    Path directory = storeFile.getParent().getParent();
    RegionInfo info = HRegionFileSystem.loadRegionInfoFileContent(fileSystem, directory);
    HRegion region =
        new HRegion(directory.getParent(), null, fileSystem, configuration, info, table, null);
    region.setMobFileCache(new MobFileCache(configuration));
    region.initialize();

    assertThatThrownBy(() -> region.get(new Get(KEY)))
        .hasRootCauseInstanceOf(FileNotFoundException.class);
    region.close();
  }

  /** The region may be about to commit the store file. */
  @Test
  void fileOfAnExistingRegionStays() throws IOException {
    fileSystem.delete(storeFile, /* recursive= */ false);

    new MobFileCleaner(configuration).cleanFamily(table, table.getColumnFamily(KEY));

    assertThat(listMobFiles()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unreadableStoreFileKeepsEveryFile(boolean isDanglingReference) throws IOException {
    replaceRegion();
    FileUtil.write(fileSystem, storeFile, new byte[10_000]);
    if (isDanglingReference) {
      assertThat(fileSystem.rename(storeFile, storeFile.suffix("." + "b".repeat(32)))).isTrue();
    }
    MobFileCleaner cleaner = new MobFileCleaner(configuration);

    assertThatThrownBy(() -> cleaner.cleanFamily(table, table.getColumnFamily(KEY)))
        .isInstanceOf(IOException.class);
    assertThat(listMobFiles()).hasSize(1);
  }

  /** Leaves the store file in another region, as a split and a compaction do. */
  private void replaceRegion() throws IOException {
    Path region = storeFile.getParent().getParent();
    Path successor = new Path(region.getParent(), "a".repeat(32));
    assertThat(fileSystem.rename(region, successor)).isTrue();
    storeFile = new Path(successor, "k/" + storeFile.getName());
  }

  private void runStockCleaner() throws IOException {
    MobFileCleanupUtil.cleanupObsoleteMobFiles(
        configuration,
        table.getTableName(),
        Reflection.newProxy(Admin.class, (proxy, method, arguments) -> table));
  }

  private List<Path> listMobFiles() throws IOException {
    Path directory = MobUtils.getMobFamilyPath(configuration, table.getTableName(), "k");
    return List.of(FileUtil.stat2Paths(fileSystem.listStatus(directory)));
  }
}
