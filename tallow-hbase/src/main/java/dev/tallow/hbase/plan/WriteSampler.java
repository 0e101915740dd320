package dev.tallow.hbase.plan;

import com.google.common.collect.Maps;
import dev.tallow.common.config.CaptureSettings;
import dev.tallow.common.config.SelectionSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.model.Cell;
import dev.tallow.common.store.IoFutures;
import dev.tallow.hbase.CellConverter;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.operations.plan.TenantUsage;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.RegionMetrics;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.apache.hadoop.hbase.wal.AbstractFSWALProvider;
import org.apache.hadoop.hbase.wal.WAL;
import org.apache.hadoop.hbase.wal.WALEdit;
import org.apache.hadoop.hbase.wal.WALFactory;
import org.apache.hadoop.hbase.wal.WALStreamReader;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures each namespace's write rate without the plugin. It reads the WALs of some RegionServers,
 * and scales each table's bytes by HBase's write counters of all RegionServers.
 */
public final class WriteSampler {
  private static final Logger LOG = LoggerFactory.getLogger(WriteSampler.class);
  private static final long MAX_TENANT_SAMPLE_BYTES = 4 << 20;
  private static final long MAX_SAMPLE_BYTES = 128 << 20;

  private final HBaseSite site;
  private final Settings settings;
  private final int maxServerCount;
  private final Map<TableName, Long> walBytes = new ConcurrentHashMap<>();
  private final Map<String, CellSample> samples = new ConcurrentHashMap<>();
  private final AtomicLong sampleBytes = new AtomicLong();

  private record RegionKey(ServerName server, TableName table, String region) {}

  /** Reads the WALs of at most {@code maxServerCount} RegionServers, for one measurement. */
  public WriteSampler(HBaseSite site, Settings settings, int maxServerCount) {
    this.site = site;
    this.settings = settings;
    this.maxServerCount = maxServerCount;
  }

  /** Blocks for {@code duration}, and returns the rates of the protected namespaces that wrote. */
  public Map<String, TenantUsage.LogRates> measureRates(Duration duration, Executor executor)
      throws IOException, InterruptedException {
    Map<RegionKey, Long> initialCounts = readWriteCounts();
    long from = System.currentTimeMillis();
    Thread.sleep(duration.toMillis());
    Map<RegionKey, Long> counts = readWriteCounts();
    long to = System.currentTimeMillis();
    // A region that was opened again counts from zero.
    counts.replaceAll(
        (region, count) ->
            count >= initialCounts.getOrDefault(region, 0L)
                ? count - initialCounts.getOrDefault(region, 0L)
                : count);
    counts.values().removeIf(count -> count == 0);
    List<ServerName> servers =
        TableSampler.selectEvenly(
            counts.keySet().stream().map(RegionKey::server).distinct().sorted().toList(),
            maxServerCount);
    IoFutures.callAll(
        servers.stream()
            .<Callable<ServerName>>map(
                server ->
                    () -> {
                      readServer(server, from, to);
                      return server;
                    })
            .toList(),
        executor);
    return computeRates(estimateRawBytes(counts, servers), (to - from) / 1000.0);
  }

  /** Returns the length of the live and archived WALs, without their open blocks. */
  public long measureWalBytes() throws IOException {
    Path root = CommonFSUtils.getWALRootDir(site.getConfiguration());
    FileSystem files = root.getFileSystem(site.getConfiguration());
    return files.getContentSummary(new Path(root, HConstants.HREGION_LOGDIR_NAME)).getLength()
        + files.getContentSummary(new Path(root, HConstants.HREGION_OLDLOGDIR_NAME)).getLength();
  }

  private Map<RegionKey, Long> readWriteCounts() throws IOException {
    Map<RegionKey, Long> counts = new HashMap<>();
    try (Admin admin = site.getConnection().getAdmin()) {
      for (ServerName server : admin.getRegionServers()) {
        for (RegionMetrics region : admin.getRegionMetrics(server)) {
          TableName table = RegionInfo.getTable(region.getRegionName());
          if (SelectionSettings.isIncluded(settings, table.getNamespaceAsString())) {
            counts.put(
                new RegionKey(server, table, region.getNameAsString()),
                region.getWriteRequestCount());
          }
        }
      }
    }
    return counts;
  }

  /** A table that wrote on no sampled server gets the mean size of a write. */
  private Map<String, Double> estimateRawBytes(
      Map<RegionKey, Long> counts, List<ServerName> servers) {
    Map<TableName, Long> sampledCounts = new HashMap<>();
    Maps.filterKeys(counts, region -> servers.contains(region.server()))
        .forEach((region, count) -> sampledCounts.merge(region.table(), count, Long::sum));
    double meanWriteBytes = (double) sumValues(walBytes) / Math.max(1, sumValues(sampledCounts));
    Map<String, Double> rawBytes = new HashMap<>();
    counts.forEach(
        (region, count) -> {
          Long sampledCount = sampledCounts.get(region.table());
          Long byteCount = walBytes.get(region.table());
          double writeBytes =
              sampledCount == null || byteCount == null
                  ? meanWriteBytes
                  : (double) byteCount / sampledCount;
          rawBytes.merge(region.table().getNamespaceAsString(), count * writeBytes, Double::sum);
        });
    return rawBytes;
  }

  private Map<String, TenantUsage.LogRates> computeRates(
      Map<String, Double> rawBytes, double seconds) {
    Map<String, Long> storedBytes =
        new HashMap<>(Maps.transformValues(samples, CellSample::computeStoredBytes));
    double meanRatio =
        sampleBytes.get() == 0 ? 1 : (double) sumValues(storedBytes) / sampleBytes.get();
    Map<String, TenantUsage.LogRates> rates = new HashMap<>();
    rawBytes.forEach(
        (tenant, byteCount) -> {
          CellSample sample = samples.get(tenant);
          double ratio =
              sample == null
                  ? meanRatio
                  : (double) storedBytes.getOrDefault(tenant, 0L) / sample.getRawBytes();
          rates.put(
              tenant, new TenantUsage.LogRates(byteCount / seconds, byteCount * ratio / seconds));
        });
    return rates;
  }

  private static long sumValues(Map<?, Long> values) {
    return values.values().stream().reduce(0L, Long::sum);
  }

  private void readServer(ServerName server, long from, long to) throws IOException {
    Path root = CommonFSUtils.getWALRootDir(site.getConfiguration());
    FileSystem files = root.getFileSystem(site.getConfiguration());
    Path live = new Path(root, AbstractFSWALProvider.getWALDirectoryName(server.toString()));
    Path archive = new Path(root, HConstants.HREGION_OLDLOGDIR_NAME);
    if (site.getConfiguration().getBoolean(AbstractFSWALProvider.SEPARATE_OLDLOGDIR, false)) {
      archive = new Path(archive, server.toString());
    }
    String prefix = URLEncoder.encode(server.toString(), StandardCharsets.UTF_8);
    Set<String> names = new TreeSet<>();
    for (Path directory : List.of(live, archive)) {
      for (FileStatus file :
          files.globStatus(new Path(directory, "*"), path -> path.getName().startsWith(prefix))) {
        if (mayHoldEntries(files, file, from)) {
          names.add(file.getPath().getName());
        }
      }
    }
    for (String name : names) {
      if (!readFile(files, new Path(live, name), from, to)
          && !readFile(files, new Path(archive, name), from, to)) {
        throw new IOException(
            "HBase deleted WAL %s before it was read; sample for a shorter time than hbase.master.logcleaner.ttl"
                .formatted(name));
      }
    }
  }

  /** An open file's modification time is that of its creation. */
  private static boolean mayHoldEntries(FileSystem files, FileStatus file, long from)
      throws IOException {
    try {
      return !(files instanceof DistributedFileSystem hdfs)
          || !hdfs.isFileClosed(file.getPath())
          || files.getFileStatus(file.getPath()).getModificationTime() >= from;
    } catch (FileNotFoundException e) {
      LOG.debug("{} was archived or deleted", file.getPath(), e);
      return false;
    }
  }

  /** Returns false if the file does not exist. */
  private boolean readFile(FileSystem files, Path path, long from, long to) throws IOException {
    long sampleEnd = from + settings.get(CaptureSettings.SEAL_INTERVAL).toMillis();
    try (WALStreamReader reader =
        WALFactory.createStreamReader(files, path, site.getConfiguration())) {
      for (WAL.Entry entry = reader.next();
          entry != null && entry.getKey().getWriteTime() <= to;
          entry = reader.next()) {
        if (entry.getKey().getWriteTime() > from) {
          recordEntry(entry, sampleEnd);
        }
      }
    } catch (FileNotFoundException e) {
      return false;
    } catch (EOFException e) {
      LOG.debug("{} ends in an entry that is being written", path, e);
    }
    return true;
  }

  /** Cells until {@code sampleEnd} make one segment for each tenant. */
  private void recordEntry(WAL.Entry entry, long sampleEnd) {
    TableName table = entry.getKey().getTableName();
    if (!SelectionSettings.isIncluded(settings, table.getNamespaceAsString())) {
      return;
    }
    long writeTime = entry.getKey().getWriteTime();
    for (org.apache.hadoop.hbase.Cell logged : entry.getEdit().getCells()) {
      if (WALEdit.isMetaEditFamily(logged)) {
        continue;
      }
      Cell cell =
          CellConverter.fromHBase(logged, 0)
              .withPosition(writeTime, entry.getKey().getSequenceId());
      walBytes.merge(table, (long) cell.rawSize(), Long::sum);
      if (writeTime <= sampleEnd && sampleBytes.get() < MAX_SAMPLE_BYTES) {
        CellSample sample =
            samples.computeIfAbsent(table.getNamespaceAsString(), name -> new CellSample());
        if (sample.getRawBytes() < MAX_TENANT_SAMPLE_BYTES) {
          sample.addCell(table.getQualifierAsString(), cell);
          sampleBytes.addAndGet(cell.rawSize());
        }
      }
    }
  }
}
