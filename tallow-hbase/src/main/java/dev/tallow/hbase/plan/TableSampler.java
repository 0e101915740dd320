package dev.tallow.hbase.plan;

import com.google.common.primitives.Ints;
import dev.tallow.common.config.SelectionSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.store.IoFutures;
import dev.tallow.hbase.CellConverter;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.operations.plan.TenantUsage;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.HRegionLocation;
import org.apache.hadoop.hbase.RegionMetrics;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.Size;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.RegionLocator;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.io.hfile.FixedFileTrailer;
import org.apache.hadoop.hbase.mob.MobUtils;
import org.apache.hadoop.hbase.regionserver.StoreFileInfo;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Estimates a table's size as a full. Store files state their cell counts, whatever their
 * compression and block encoding, and a scan of some regions gives the size of a cell. Needs no
 * plugin.
 */
public final class TableSampler {
  private static final Logger LOG = LoggerFactory.getLogger(TableSampler.class);
  private static final int SAMPLED_REGION_COUNT = 8;
  private static final int MIN_TABLE_SAMPLE_BYTES = 1 << 20;
  private static final int MAX_TABLE_SAMPLE_BYTES = 8 << 20;
  private static final int TOTAL_SAMPLE_BYTES = 512 << 20;

  private final HBaseSite site;

  public TableSampler(HBaseSite site) {
    this.site = site;
  }

  /** Returns the sizes of the namespaces that {@code settings} protects. */
  public Map<String, TenantUsage.TableSizes> measureNamespaces(Settings settings, Executor executor)
      throws IOException {
    Map<String, TenantUsage.TableSizes> sizes = new ConcurrentHashMap<>();
    List<Callable<TenantUsage.TableSizes>> calls = new ArrayList<>();
    try (Admin admin = site.getConnection().getAdmin()) {
      Stream.of(admin.listNamespaces())
          .filter(name -> SelectionSettings.isIncluded(settings, name))
          .forEach(name -> sizes.put(name, TenantUsage.TableSizes.EMPTY));
      TableName[] tables = admin.listTableNames();
      int sampleBytes =
          Ints.constrainToRange(
              TOTAL_SAMPLE_BYTES / Math.max(1, tables.length),
              MIN_TABLE_SAMPLE_BYTES,
              MAX_TABLE_SAMPLE_BYTES);
      for (TableName table : tables) {
        if (sizes.containsKey(table.getNamespaceAsString())) {
          calls.add(
              () ->
                  sizes.merge(
                      table.getNamespaceAsString(),
                      measureTable(table, sampleBytes),
                      TenantUsage.TableSizes::plus));
        }
      }
    }
    IoFutures.callAll(calls, executor);
    return sizes;
  }

  private TenantUsage.TableSizes measureTable(TableName table, int sampleBytes) throws IOException {
    Path root = CommonFSUtils.getRootDir(site.getConfiguration());
    FileSystem files = root.getFileSystem(site.getConfiguration());
    List<FileStatus> storeFiles = listStoreFiles(files, CommonFSUtils.getTableDir(root, table));
    CellSample sample = new CellSample();
    double memStoreBytes = 0;
    boolean exhausted;
    try (Admin admin = site.getConnection().getAdmin()) {
      List<RegionInfo> regions = admin.getRegions(table);
      exhausted = admin.isTableEnabled(table);
      if (exhausted) {
        exhausted = regions.size() <= SAMPLED_REGION_COUNT;
        List<RegionInfo> sampled = selectEvenly(regions, SAMPLED_REGION_COUNT);
        for (RegionInfo region : sampled) {
          exhausted &= scanRegion(region, sample, sampleBytes / sampled.size());
        }
        memStoreBytes = exhausted ? 0 : measureMemStores(admin, table);
      }
    } catch (IOException e) {
      LOG.warn(
          "table {} cannot be sampled, so its files stand for its size: {}", table, e.toString());
      exhausted = false;
    }
    long fileBytes = sumLengths(storeFiles);
    long diskBytes =
        fileBytes
            + sumLengths(
                listStoreFiles(files, CommonFSUtils.getTableDir(MobUtils.getMobHome(root), table)));
    if (exhausted) {
      return new TenantUsage.TableSizes(
          sample.getRawBytes(),
          sample.computeStoredBytes(),
          diskBytes > 0 ? diskBytes : sample.getRawBytes(),
          1);
    }
    if (sample.getCellCount() == 0) {
      // A disabled table cannot be scanned, so its files stand for its full.
      return new TenantUsage.TableSizes(diskBytes, diskBytes, diskBytes, 1);
    }
    double cellCount = estimateCellCount(files, storeFiles);
    double rawBytes = cellCount * sample.getRawBytes() / sample.getCellCount() + memStoreBytes;
    return new TenantUsage.TableSizes(
        Math.round(rawBytes),
        Math.round(rawBytes * sample.computeStoredBytes() / sample.getRawBytes()),
        diskBytes + Math.round(memStoreBytes),
        1);
  }

  /** Adds about {@code byteCount} bytes of cells, and returns whether the region has no more. */
  private boolean scanRegion(RegionInfo region, CellSample sample, int byteCount)
      throws IOException {
    long limitBytes = sample.getRawBytes() + byteCount;
    Scan scan =
        new Scan()
            .withStartRow(region.getStartKey())
            .withStopRow(region.getEndKey())
            .readAllVersions()
            .setCacheBlocks(false)
            .setAllowPartialResults(true)
            .setMaxResultSize(byteCount);
    try (Table table = site.getConnection().getTable(region.getTable());
        ResultScanner scanner = table.getScanner(scan)) {
      while (sample.getRawBytes() < limitBytes) {
        Result row = scanner.next();
        if (row == null) {
          return true;
        }
        Stream.of(row.rawCells())
            .forEach(
                cell ->
                    sample.addCell(
                        region.getTable().getQualifierAsString(),
                        CellConverter.fromHBase(cell, 0)));
      }
    }
    return false;
  }

  private double measureMemStores(Admin admin, TableName table) throws IOException {
    double byteCount = 0;
    try (RegionLocator locator = site.getConnection().getRegionLocator(table)) {
      for (ServerName server :
          locator.getAllRegionLocations().stream()
              .map(HRegionLocation::getServerName)
              .filter(Objects::nonNull)
              .distinct()
              .toList()) {
        for (RegionMetrics region : admin.getRegionMetrics(server, table)) {
          byteCount += region.getMemStoreSize().get(Size.Unit.BYTE);
        }
      }
    }
    return byteCount;
  }

  private static List<FileStatus> listStoreFiles(FileSystem files, Path tableDirectory)
      throws IOException {
    FileStatus[] matches = files.globStatus(new Path(tableDirectory, "[^.]*/[^.]*/*"));
    return matches == null
        ? List.of()
        : Stream.of(matches)
            .filter(
                file ->
                    file.isFile()
                        && StoreFileInfo.isHFile(file.getPath())
                        && !file.getPath()
                            .getParent()
                            .getName()
                            .equals(HConstants.RECOVERED_EDITS_DIR))
            .toList();
  }

  /**
   * Reads the trailers of a few files of each family, since families differ in their cells' sizes.
   */
  private static double estimateCellCount(FileSystem files, List<FileStatus> storeFiles)
      throws IOException {
    double cellCount = 0;
    for (List<FileStatus> family :
        storeFiles.stream()
            .collect(Collectors.groupingBy(file -> file.getPath().getParent().getName()))
            .values()) {
      long sampledCells = 0;
      long sampledBytes = 0;
      for (FileStatus file : selectEvenly(family, SAMPLED_REGION_COUNT)) {
        try (FSDataInputStream input = files.open(file.getPath())) {
          sampledCells += FixedFileTrailer.readFromStream(input, file.getLen()).getEntryCount();
          sampledBytes += file.getLen();
        } catch (FileNotFoundException e) {
          LOG.debug("skipping {}, which a compaction replaced", file.getPath(), e);
        }
      }
      cellCount += (double) sampledCells * sumLengths(family) / Math.max(1, sampledBytes);
    }
    return cellCount;
  }

  private static long sumLengths(List<FileStatus> files) {
    return files.stream().mapToLong(FileStatus::getLen).sum();
  }

  static <T> List<T> selectEvenly(List<T> items, int maxCount) {
    int count = Math.min(items.size(), maxCount);
    return IntStream.range(0, count)
        .mapToObj(index -> items.get(index * items.size() / count))
        .toList();
  }
}
