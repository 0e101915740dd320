package dev.tallow.hbase.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.tests.plugin.LocalFiles;
import dev.tallow.tests.plugin.LocalRegions;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import javax.crypto.KeyGenerator;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.ChecksumException;
import org.apache.hadoop.fs.FileUtil;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.io.hfile.HFile;
import org.apache.hadoop.hbase.io.hfile.HFileContextBuilder;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.security.EncryptionUtil;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.apache.hadoop.hbase.util.FSTableDescriptors;
import org.apache.hadoop.hbase.util.Pair;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the logged cells of a bulk load with what a real region serves after it. */
class BulkLoadFilesTest {
  private static final byte[] FAMILY = Bytes.toBytes("f");

  @TempDir File directory;
  private final Closer resources = Closer.create();
  private HRegion region;

  @AfterEach
  void closeRegion() throws IOException {
    resources.close();
  }

  @ParameterizedTest
  @CsvSource({"1,3", "3,1", "1,1"})
  void equalKeysOfTwoFilesResolveAsInHBase(int firstRowStep, int secondRowStep) throws IOException {
    createRegion(false);
    List<String> logged =
        loadFiles(
            writeFile(createCells("f", firstRowStep, "one")),
            writeFile(createCells("f", secondRowStep, "two")));
    assertThat(logged).hasSize(12).isEqualTo(LocalFiles.scanCells(region, new Scan()));
  }

  @Test
  void mobReferencesAreLoggedAsTheirValues() throws IOException {
    createRegion(true);
    region.put(new Put(FAMILY).addColumn(FAMILY, FAMILY, 1, Bytes.toBytes("large value")));
    region.flush(true);
    Path stored = region.getStore(FAMILY).getStorefiles().iterator().next().getPath();
    Path copy = createPath();
    var fileSystem = region.getFilesystem();
    FileUtil.copy(fileSystem, stored, fileSystem, copy, false, region.getReadOnlyConfiguration());
    assertThat(loadFiles(copy)).containsExactly("f/f:f/1=large value");
  }

  @Test
  void cellsOfAnotherFamilyAreLoggedInTheFamilyOfTheirStore() throws IOException {
    createRegion(false);
    assertThat(loadFiles(writeFile(createCells("data", 12, "v")))).containsExactly("r11/f:q/1=v");
  }

  @Test
  void rowWithSeveralFamiliesInOneFileIsReported() throws IOException {
    createRegion(false);
    Path file = writeFile(List.of(createCell("r", "f", "z", "v"), createCell("r", "gg", "a", "v")));
    assertThatThrownBy(() -> loadFiles(file))
        .isInstanceOf(CorruptObjectException.class)
        .hasMessageContaining("row r has cells of several family names");
  }

  @Test
  void untypedCellInsideAFileIsReported() throws IOException {
    createRegion(false);
    KeyValue untyped =
        new KeyValue(Bytes.toBytes("r2"), FAMILY, FAMILY, 1, KeyValue.Type.Maximum, FAMILY);
    Path file =
        writeFile(
            List.of(createCell("r1", "f", "q", "v"), untyped, createCell("r3", "f", "q", "v")));

    assertThatThrownBy(() -> loadFiles(file))
        .isInstanceOf(CorruptObjectException.class)
        .hasMessageContaining("row r2 has a cell that is neither a put nor a tombstone");
    // In a copy, this delete would remove the cell.
    region.delete(new Delete(Bytes.toBytes("r2")).addColumns(FAMILY, FAMILY, 1));
    assertThat(LocalFiles.scanCells(region, new Scan())).contains("r2/f:f/1=f");
  }

  @Test
  void fileOfATableWithANonAsciiDigitIsRead() throws IOException {
    BulkLoadReference load = storeFile(TableName.valueOf("sales２"), content -> {});

    try (BulkLoadFiles loads = new BulkLoadFiles(createConfiguration())) {
      assertThat(loads.findMissingFile(load)).isEmpty();
      assertThat(LocalFiles.readPuts(loads.openCursor(load))).hasSize(12);
    }
  }

  @ParameterizedTest
  @CsvSource({"0", "5"})
  void damagedBlockIsReportedAsCorruption(int blockIndex) throws IOException {
    BulkLoadReference load =
        storeFile(
            TableName.valueOf("t"),
            content -> {
              String text = new String(content, StandardCharsets.ISO_8859_1);
              var blocks = Pattern.compile("DATABLK").matcher(text).results().toList();
              int start = blocks.get(blockIndex).start();
              Arrays.fill(content, start, start + 512, (byte) 0);
            });

    try (BulkLoadFiles loads = new BulkLoadFiles(createConfiguration())) {
      assertThatThrownBy(() -> LocalFiles.readPuts(loads.openCursor(load)))
          .isInstanceOf(CorruptObjectException.class);
    }
  }

  @Test
  void damagedTrailerIsReportedAsCorruption() throws IOException {
    BulkLoadReference load =
        storeFile(
            TableName.valueOf("t"),
            content -> Arrays.fill(content, content.length - 4, content.length, (byte) 0));

    try (BulkLoadFiles loads = new BulkLoadFiles(createConfiguration())) {
      assertThatThrownBy(() -> loads.openCursor(load)).isInstanceOf(CorruptObjectException.class);
    }
  }

  /** The file's checksum file no longer matches, so the file system fails the read. */
  @Test
  void failureOfTheFileSystemIsNoCorruption() throws IOException {
    BulkLoadReference load = storeFile(TableName.valueOf("t"), content -> {});
    try (var file = new RandomAccessFile(new File(directory, "data/default/t/ab/f/cd"), "rw")) {
      file.seek(file.length() / 2);
      file.writeLong(0);
    }

    try (BulkLoadFiles loads = new BulkLoadFiles(createConfiguration());
        CellCursor cells = loads.openCursor(load)) {
      assertThatThrownBy(() -> LocalFiles.readPuts(cells))
          .hasRootCauseInstanceOf(ChecksumException.class)
          .isNotInstanceOf(CorruptObjectException.class);
    }
  }

  @Test
  void fileUnderTheMasterKeyOfADroppedTableIsReportedAsUnreadable() throws Exception {
    BulkLoadReference load = storeEncryptedFile();

    try (BulkLoadFiles loads = new BulkLoadFiles(createConfiguration())) {
      assertThatThrownBy(() -> loads.openCursor(load)).isInstanceOf(CorruptObjectException.class);
    }
  }

  @Test
  void onlyAReplacedMasterKeyMakesTheFileOfAnExistingTableUnreadable() throws Exception {
    BulkLoadReference load = storeEncryptedFile();
    new FSTableDescriptors(createConfiguration())
        .createTableDescriptor(
            TableDescriptorBuilder.newBuilder(load.table())
                .setColumnFamily(ColumnFamilyDescriptorBuilder.of(FAMILY))
                .build());

    try (BulkLoadFiles withoutKeys = new BulkLoadFiles(createConfiguration());
        BulkLoadFiles withOtherKey = new BulkLoadFiles(createMasterKey("other"))) {
      assertThatThrownBy(() -> withoutKeys.openCursor(load))
          .isNotInstanceOf(CorruptObjectException.class);
      assertThatThrownBy(() -> withOtherKey.openCursor(load))
          .isInstanceOf(CorruptObjectException.class);
    }
  }

  /** Returns a configuration whose key store has only a new master key. */
  private Configuration createMasterKey(String name) throws Exception {
    char[] password = "test".toCharArray();
    KeyStore keys = KeyStore.getInstance("JCEKS");
    keys.load(null, password);
    keys.setKeyEntry(name, KeyGenerator.getInstance("AES").generateKey(), password, null);
    File file = new File(directory, name + ".jceks");
    try (OutputStream output = Files.newOutputStream(file.toPath())) {
      keys.store(output, password);
    }
    Configuration configuration = createConfiguration();
    configuration.set(
        HConstants.CRYPTO_KEYPROVIDER_PARAMETERS_KEY, "jceks://" + file + "?password=test");
    configuration.set(HConstants.CRYPTO_MASTERKEY_NAME_CONF_KEY, name);
    return configuration;
  }

  private BulkLoadReference storeEncryptedFile() throws Exception {
    Configuration store = createMasterKey("tenant");
    var family = ColumnFamilyDescriptorBuilder.newBuilder(FAMILY).setEncryptionType("AES").build();
    Path path = new Path(new Path(directory.toURI()), "data/default/t/ab/f/cd");
    try (HFile.Writer writer =
        HFile.getWriterFactoryNoCache(store)
            .withPath(path.getFileSystem(store), path)
            .withFileContext(
                new HFileContextBuilder()
                    .withEncryptionContext(EncryptionUtil.createEncryptionContext(store, family))
                    .build())
            .create()) {
      writer.append(createCell("r", "f", "q", "v"));
    }
    return new BulkLoadReference(TableName.valueOf("t"), "ab", 9, List.of("f/cd"));
  }

  private Configuration createConfiguration() {
    Configuration configuration = HBaseConfiguration.create();
    configuration.set(HConstants.HBASE_DIR, directory.toURI().toString());
    return configuration;
  }

  /** Stores a file of 12 blocks in a region's directory, after {@code editor} has changed it. */
  private BulkLoadReference storeFile(TableName table, Consumer<byte[]> editor) throws IOException {
    Path intact =
        LocalFiles.writeFile(
            createConfiguration(), createPath(), createCells("f", 1, "v".repeat(70_000)));
    byte[] content = Files.readAllBytes(new File(intact.toUri()).toPath());
    editor.accept(content);
    Path path = new Path(CommonFSUtils.getTableDir(new Path(directory.toURI()), table), "ab/f/cd");
    try (OutputStream output = path.getFileSystem(createConfiguration()).create(path)) {
      output.write(content);
    }
    return new BulkLoadReference(table, "ab", 9, List.of("f/cd"));
  }

  private void createRegion(boolean isMob) throws IOException {
    region =
        LocalRegions.createRegion(
            directory.toPath(),
            ColumnFamilyDescriptorBuilder.newBuilder(FAMILY)
                .setMobEnabled(isMob)
                .setMobThreshold(1),
            resources);
  }

  private static List<KeyValue> createCells(String family, int rowStep, String value) {
    return IntStream.range(0, 12)
        .filter(index -> (index + 1) % rowStep == 0)
        .mapToObj(index -> createCell("r%02d".formatted(index), family, "q", value))
        .toList();
  }

  private static KeyValue createCell(String row, String family, String qualifier, String value) {
    return new KeyValue(
        Bytes.toBytes(row),
        Bytes.toBytes(family),
        Bytes.toBytes(qualifier),
        1,
        Bytes.toBytes(value));
  }

  private Path createPath() {
    return new Path(new Path(directory.toURI()), UUID.randomUUID().toString());
  }

  private Path writeFile(List<KeyValue> cells) throws IOException {
    return LocalFiles.writeFile(region.getReadOnlyConfiguration(), createPath(), cells);
  }

  /** Loads {@code files} with one request, and returns the puts that capture logs. */
  private List<String> loadFiles(Path... files) throws IOException {
    List<Pair<byte[], String>> request = new ArrayList<>();
    for (Path file : files) {
      request.add(new Pair<>(FAMILY, file.toString()));
    }
    List<String> names =
        region.bulkLoadHFiles(request, true, null).get(FAMILY).stream()
            .map(path -> "f/" + path.getName())
            .toList();
    var info = region.getRegionInfo();
    try (BulkLoadFiles loads = new BulkLoadFiles(region.getReadOnlyConfiguration())) {
      return LocalFiles.readPuts(
          loads.openCursor(
              new BulkLoadReference(info.getTable(), info.getEncodedName(), 9, names)));
    }
  }
}
