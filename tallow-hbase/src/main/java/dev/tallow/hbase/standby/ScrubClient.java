package dev.tallow.hbase.standby;

import com.google.common.base.Strings;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.RegionProbes;
import dev.tallow.plugin.StoreFileContent;
import dev.tallow.plugin.standby.ReadPosition;
import dev.tallow.plugin.standby.StoreFileScrubber;
import dev.tallow.plugin.standby.StoreInventory;
import dev.tallow.remote.standby.StandbyCluster;
import dev.tallow.remote.standby.StandbyCluster.TableRead;
import dev.tallow.remote.standby.StandbyCluster.UnreadableFile;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.RegionLocator;
import org.apache.hadoop.hbase.util.Bytes;

/** Runs the {@link StoreFileScrubber} of each region of a table. */
final class ScrubClient implements Closeable {
  private static final byte[] ATTRIBUTE = Bytes.toBytes(StoreFileScrubber.ATTRIBUTE);

  /** Keeps a probe's time on an RPC handler short. */
  private static final long BYTES_PER_PROBE = 16 << 20;

  private final HBaseSite site;
  private final Map<TableName, Integer> regionCounts = new ConcurrentHashMap<>();

  ScrubClient(HBaseSite remote) {
    // An offline region must not hold a thread for minutes.
    site = remote.deriveSite(Map.of(HConstants.HBASE_CLIENT_RETRIES_NUMBER, "7"), Map.of());
  }

  /** Prefers a damaged file. A plugin of release 0.4.0 does not reply, and so reports none. */
  Optional<UnreadableFile> scrubTable(TableName table) throws IOException {
    return readTable(table, 0).findUnreadableFile();
  }

  /** See {@link StandbyCluster#readTable}. A plugin of release 0.5.0 runs an ordinary scrub. */
  TableRead readTable(TableName table, long maxBytes) throws IOException {
    try (Admin admin = site.getConnection().getAdmin();
        RegionLocator locator = site.getConnection().getRegionLocator(table)) {
      if (!admin.tableExists(table)) {
        regionCounts.remove(table);
        return new TableRead(null, 0);
      }
      if (!admin.isTableEnabled(table)) {
        Optional<UnreadableFile> file = findUnreadableFile(admin, table);
        // The files of a region that is open, or still closing, change during that check.
        return new TableRead(
            file.isPresent() && admin.isTableDisabled(table) ? file.get() : null, 0);
      }
      List<Get> probes =
          Stream.of(locator.getStartKeys())
              .map(key -> RegionProbes.createProbe(key, StoreFileScrubber.ATTRIBUTE))
              .toList();
      regionCounts.put(table, probes.size());
      Optional<UnreadableFile> file = findFailure(sendProbes(table, probes));
      return file.isPresent() || maxBytes == 0
          ? new TableRead(file.orElse(null), 0)
          : readRegions(table, probes, maxBytes);
    }
  }

  /** The first round reads nothing, and returns the regions' sizes. */
  private TableRead readRegions(TableName table, List<Get> regions, long maxBytes)
      throws IOException {
    List<Get> probes =
        regions.stream().map(region -> createProbe(region, new ReadPosition(0, 0, ""))).toList();
    long tableBytes = 0;
    // Concurrent flushes may add files, which need no check.
    long maxRoundCount = 2 * (maxBytes / BYTES_PER_PROBE + 2);
    for (long round = 0; round < maxRoundCount && !probes.isEmpty(); round++) {
      List<String> replies = sendProbes(table, probes);
      Optional<UnreadableFile> file = findFailure(replies);
      if (file.isPresent()) {
        return new TableRead(file.get(), tableBytes);
      }
      List<Get> nextProbes = new ArrayList<>();
      for (int index = 0; index < probes.size(); index++) {
        ReadPosition reply = ReadPosition.tryParse(replies.get(index)).orElse(null);
        if (reply != null && reply.byteCount() > 0) {
          tableBytes += round == 0 ? reply.byteCount() : 0;
          nextProbes.add(
              createProbe(
                  probes.get(index),
                  new ReadPosition(BYTES_PER_PROBE, reply.offset(), reply.file())));
        }
      }
      if (tableBytes > maxBytes) {
        return new TableRead(null, 0);
      }
      probes = nextProbes;
    }
    return new TableRead(null, tableBytes);
  }

  private static Get createProbe(Get region, ReadPosition position) {
    return new Get(region.getRow())
        .setAttribute(StoreFileScrubber.ATTRIBUTE, Bytes.toBytes(position.format()));
  }

  private List<String> sendProbes(TableName table, List<Get> probes) throws IOException {
    return RegionProbes.sendProbes(site.getConnection(), table, probes).stream()
        .map(result -> Strings.nullToEmpty(Bytes.toString(result.getValue(ATTRIBUTE, ATTRIBUTE))))
        .toList();
  }

  private static Optional<UnreadableFile> findFailure(List<String> replies) {
    return replies.stream()
        .filter(reply -> !reply.isEmpty() && ReadPosition.tryParse(reply).isEmpty())
        .map(
            reply ->
                new UnreadableFile(
                    reply.startsWith(StoreFileScrubber.DAMAGED),
                    reply.substring(reply.indexOf(':') + 1)))
        .max(Comparator.comparing(UnreadableFile::isDamaged));
  }

  /** Counts the regions of {@code namespaces} at their last scrubs, and forgets all others. */
  int countRegions(Set<String> namespaces) {
    regionCounts.keySet().removeIf(table -> !namespaces.contains(table.getNamespaceAsString()));
    return regionCounts.values().stream().mapToInt(Integer::intValue).sum();
  }

  /** A disabled table has no region that could answer a probe. */
  private static Optional<UnreadableFile> findUnreadableFile(Admin admin, TableName table)
      throws IOException {
    Configuration configuration = admin.getConfiguration();
    Optional<String> loss = StoreInventory.findRecordedLoss(configuration, table);
    ColumnFamilyDescriptor[] families = admin.getDescriptor(table).getColumnFamilies();
    List<Path> files = new ArrayList<>();
    for (RegionInfo region : admin.getRegions(table)) {
      for (ColumnFamilyDescriptor family : families) {
        if (loss.isEmpty()) {
          StoreInventory inventory = new StoreInventory(configuration, region, family);
          loss = inventory.findMissingFile();
          files.addAll(inventory.listPaths());
        }
      }
    }
    if (loss.isPresent()) {
      return Optional.of(new UnreadableFile(/* isDamaged= */ true, loss.get()));
    }
    for (Path file : files) {
      try {
        StoreFileContent.checkBlocks(
            file.getFileSystem(configuration), StoreFileContent.getStatus(configuration, file));
      } catch (IOException e) {
        return Optional.of(
            new UnreadableFile(
                StoreFileScrubber.isDamage(e), StoreFileScrubber.describeFailure(file, e)));
      }
    }
    return Optional.empty();
  }

  @Override
  public void close() throws IOException {
    site.close();
  }
}
