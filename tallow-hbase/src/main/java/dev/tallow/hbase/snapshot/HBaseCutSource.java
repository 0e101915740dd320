package dev.tallow.hbase.snapshot;

import dev.tallow.common.config.FullSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.full.SnapshotReader;
import dev.tallow.common.full.TableSnapshot;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.store.IoFutures;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.RegionProbes;
import dev.tallow.plugin.standby.CutRequest;
import dev.tallow.plugin.standby.CutRequest.Action;
import dev.tallow.plugin.standby.Fence;
import dev.tallow.remote.full.CutSource;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RemoteIterator;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.RegionLocator;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cuts a promoted copy. The standby plugin pins each region's read point at a scheduled time, and
 * the later snapshots are read up to those read points. What has no read point (the table list,
 * schemas, settings and disabled tables) must be equal before the cut and after it.
 */
public final class HBaseCutSource implements CutSource {
  private static final Logger LOG = LoggerFactory.getLogger(HBaseCutSource.class);
  private static final long MIN_LEAD_MILLIS = 500;
  private static final long MAX_LEAD_MILLIS = 120_000;
  private static final long POLL_MILLIS = 50;

  private final HBaseSite site;
  private final Supplier<Settings> settings;
  private final InstantSource clock;
  private final Consumer<String> progressListener;
  private final HBaseSnapshotSource snapshots;

  /** The tenants whose last cut failed while their DDL was not delayed. */
  private final Set<String> failedTenants = ConcurrentHashMap.newKeySet();

  /**
   * A table's state apart from the cells of its open regions.
   *
   * @param files of a disabled table; any opening of a region changes them
   */
  private record TableState(TableDescriptor descriptor, boolean enabled, Set<Path> files) {}

  /** The directory's time reveals a table that was both created and dropped. */
  private record NamespaceState(long directoryTime, List<String> tables) {}

  public HBaseCutSource(HBaseSite site, Supplier<Settings> settings, InstantSource clock) {
    this(site, settings, clock, tenant -> {});
  }

  /**
   * Passes the tenant to {@code progressListener} each time that one of its key ranges is opened.
   */
  public HBaseCutSource(
      HBaseSite site,
      Supplier<Settings> settings,
      InstantSource clock,
      Consumer<String> progressListener) {
    this.progressListener = progressListener;
    this.site = site;
    this.settings = settings;
    this.clock = clock;
    this.snapshots = new HBaseSnapshotSource(site, settings, "tallow-promoted-");
  }

  /** After a failure, the next call delays the tenant's DDL and region moves. */
  @Override
  public Cut takeCut(String tenant, long minimumTime) throws IOException, InterruptedException {
    if (failedTenants.remove(tenant)) {
      try (DdlDelayLease lease = new DdlDelayLease(site, tenant)) {
        lease.delayAllTables(settings.get().get(FullSettings.SNAPSHOT_TIMEOUT));
        return takeCut(tenant, minimumTime, lease::selectNextTable);
      }
    }
    try {
      return takeCut(tenant, minimumTime, remainingTables -> remainingTables.get(0));
    } catch (IOException e) {
      failedTenants.add(tenant);
      throw e;
    }
  }

  private Cut takeCut(
      String tenant, long minimumTime, IoFutures.Mapper<List<TableName>, TableName> tableSelector)
      throws IOException, InterruptedException {
    for (long lead = MIN_LEAD_MILLIS; lead <= MAX_LEAD_MILLIS; lead *= 2) {
      try (Attempt attempt = new Attempt(tenant)) {
        if (attempt.scheduleCut(Math.max(minimumTime, clock.millis() + lead))) {
          return attempt.completeCut(tableSelector);
        }
      }
    }
    throw new IOException(
        "the regions of %s could not be reached within %d ms; check the RegionServers and their clocks"
            .formatted(tenant, MAX_LEAD_MILLIS));
  }

  @Override
  public void deleteSnapshots(String tenant) throws IOException {
    SnapshotReader.deleteSnapshots(snapshots, tenant);
  }

  private FileSystem getFileSystem() throws IOException {
    return CommonFSUtils.getRootDirFileSystem(site.getConfiguration());
  }

  private Path getRoot() throws IOException {
    return CommonFSUtils.getRootDir(site.getConfiguration());
  }

  private NamespaceState readNamespaceState(String tenant) throws IOException {
    Path directory = CommonFSUtils.getNamespaceDir(getRoot(), tenant);
    FileSystem fileSystem = getFileSystem();
    return new NamespaceState(
        fileSystem.exists(directory)
            ? fileSystem.getFileStatus(directory).getModificationTime()
            : 0,
        snapshots.listTables(tenant).stream().sorted().toList());
  }

  /** Returns -1 unless the promotion kept tombstones that the source may have purged. */
  private long readMaxStaleTimestamp(String tenant) throws IOException {
    try (Admin admin = site.getConnection().getAdmin()) {
      return Long.parseLong(
          admin
              .getNamespaceDescriptor(tenant)
              .getConfiguration()
              .getOrDefault(Fence.STALE_TIMESTAMP_PROPERTY, "-1"));
    }
  }

  private TableState readTableState(TableName table) throws IOException {
    try (Admin admin = site.getConnection().getAdmin()) {
      boolean enabled = admin.isTableEnabled(table);
      Set<Path> files = new HashSet<>();
      if (!enabled) {
        for (RemoteIterator<LocatedFileStatus> listing =
                getFileSystem().listFiles(CommonFSUtils.getTableDir(getRoot(), table), true);
            listing.hasNext(); ) {
          files.add(listing.next().getPath());
        }
      }
      return new TableState(admin.getDescriptor(table), enabled, files);
    }
  }

  /** One cut's progress. Closing it releases the regions that are still pinned. */
  private final class Attempt implements Closeable {
    private final String tenant;
    private final long id = ThreadLocalRandom.current().nextLong(1L << 59);
    private final NamespaceState namespace;
    private final NamespaceSettings namespaceSettings;
    private final long maxStaleTimestamp;
    private final Map<TableName, TableState> tables = new TreeMap<>();
    private final Map<TableName, List<byte[]>> startKeys = new TreeMap<>();
    private long time;

    Attempt(String tenant) throws IOException {
      this.tenant = tenant;
      namespace = readNamespaceState(tenant);
      namespaceSettings = snapshots.readSettings(tenant);
      maxStaleTimestamp = readMaxStaleTimestamp(tenant);
      for (String qualifier : namespace.tables()) {
        TableName table = TableName.valueOf(tenant, qualifier);
        TableState state = readTableState(table);
        tables.put(table, state);
        if (state.enabled()) {
          try (RegionLocator locator = site.getConnection().getRegionLocator(table)) {
            startKeys.put(table, List.of(locator.getStartKeys()));
          }
        }
      }
    }

    /** Returns false if a region was reached after {@code cutTime}. */
    boolean scheduleCut(long cutTime) throws IOException {
      time = cutTime;
      for (TableName table : startKeys.keySet()) {
        if (sendRequest(table, Action.SCHEDULE).containsValue(CutRequest.LATE)) {
          return false;
        }
      }
      return clock.millis() <= time;
    }

    /** {@code tableSelector} chooses the next of the tables that have no snapshot yet. */
    Cut completeCut(IoFutures.Mapper<List<TableName>, TableName> tableSelector)
        throws IOException, InterruptedException {
      Thread.sleep(Math.max(0, time + 1 - clock.millis()));
      NamespaceSettings current = snapshots.readSettings(tenant);
      requireUnchanged(
          "its table list or settings",
          readNamespaceState(tenant).equals(namespace)
              && current.properties().equals(namespaceSettings.properties())
              && Arrays.equals(current.quotas(), namespaceSettings.quotas())
              && Arrays.equals(current.permissions(), namespaceSettings.permissions()));
      Map<TableName, Table> result = new TreeMap<>();
      List<TableName> remainingTables = new ArrayList<>(tables.keySet());
      while (!remainingTables.isEmpty()) {
        TableName table = tableSelector.apply(remainingTables);
        result.put(table, takeSnapshot(table));
        remainingTables.remove(table);
      }
      return new Cut(time, namespaceSettings, List.copyOf(result.values()));
    }

    private Table takeSnapshot(TableName table) throws IOException, InterruptedException {
      NavigableMap<byte[], Long> readPoints = waitForReadPoints(table);
      NavigableMap<byte[], Long> staleSequenceIds =
          maxStaleTimestamp < 0
              ? new TreeMap<>(Arrays::compareUnsigned)
              : sendProbes(table, Fence.STALE_SEQUENCE_ID_ATTRIBUTE, "");
      TableSnapshot snapshot =
          snapshots
              .takeSnapshot(tenant, table.getQualifierAsString(), snapshots.newSnapshotName())
              .orElseThrow(() -> new IOException("table " + table + " was dropped after the cut"));
      requireUnchanged("table " + table, readTableState(table).equals(tables.get(table)));
      if (startKeys.containsKey(table)) {
        // A region that still has its pin was open from before the cut until after the snapshot.
        requireUnchanged(
            "a region of table " + table,
            sendRequest(table, Action.RELEASE).equals(readPoints)
                && readPoints.values().stream().allMatch(readPoint -> readPoint >= 0)
                && snapshot.splitKeys().size() == readPoints.size() - 1
                && snapshot.splitKeys().stream().allMatch(readPoints::containsKey));
        startKeys.remove(table);
      }
      StaleTombstoneFilter filter =
          new StaleTombstoneFilter(
              site.getConfiguration(),
              Objects.requireNonNull(tables.get(table)).descriptor(),
              maxStaleTimestamp,
              time);
      return new Table(
          snapshot,
          keys -> {
            progressListener.accept(tenant);
            return filter.omitTombstones(
                snapshots.readSnapshot(snapshot.name(), keys, time, getBound(readPoints, keys)),
                getBound(staleSequenceIds, keys));
          });
    }

    /** A disabled table has no {@code sequenceIds}, and so no bound. */
    private static long getBound(NavigableMap<byte[], Long> sequenceIds, KeyRange keys) {
      return sequenceIds.isEmpty()
          ? Long.MAX_VALUE
          : sequenceIds.floorEntry(keys.start()).getValue();
    }

    private NavigableMap<byte[], Long> waitForReadPoints(TableName table)
        throws IOException, InterruptedException {
      Duration timeout = settings.get().get(FullSettings.SNAPSHOT_TIMEOUT);
      long deadline = clock.millis() + timeout.toMillis();
      NavigableMap<byte[], Long> readPoints = sendRequest(table, Action.READ);
      while (readPoints.containsValue(CutRequest.PENDING)) {
        if (clock.millis() > deadline) {
          throw new IOException(
              "table %s did not reach the cut within full.snapshot-timeout=%ds; check its bulk loads and the clocks"
                  .formatted(table, timeout.toSeconds()));
        }
        Thread.sleep(POLL_MILLIS);
        readPoints = sendRequest(table, Action.READ);
      }
      requireUnchanged("a region of table " + table, !readPoints.containsValue(CutRequest.LOST));
      return readPoints;
    }

    private NavigableMap<byte[], Long> sendRequest(TableName table, Action action)
        throws IOException {
      return sendProbes(table, CutRequest.ATTRIBUTE, new CutRequest(action, id, time).format());
    }

    /** Returns each region's reply by start key; none for a disabled table. */
    private NavigableMap<byte[], Long> sendProbes(TableName table, String attribute, String request)
        throws IOException {
      List<byte[]> keys = startKeys.getOrDefault(table, List.of());
      byte[] name = Bytes.toBytes(attribute);
      List<Get> gets =
          keys.stream()
              .map(
                  key ->
                      new Get(key.length == 0 ? new byte[1] : key)
                          .setAttribute(attribute, Bytes.toBytes(request)))
              .toList();
      NavigableMap<byte[], Long> replies = new TreeMap<>(Arrays::compareUnsigned);
      for (Result result : RegionProbes.sendProbes(site.getConnection(), table, gets)) {
        if (!result.containsColumn(name, name)) {
          throw new IOException(
              "a region of table %s cannot pin a cut; install this release's plugin on the remote RegionServers"
                  .formatted(table));
        }
        replies.put(keys.get(replies.size()), Bytes.toLong(result.getValue(name, name)));
      }
      return replies;
    }

    private void requireUnchanged(String subject, boolean unchanged) throws IOException {
      if (!unchanged) {
        throw new IOException(
            "the cut of promoted tenant %s at %d is discarded, because %s changed meanwhile"
                .formatted(tenant, time, subject));
      }
    }

    @Override
    public void close() {
      for (TableName table : startKeys.keySet()) {
        try {
          sendRequest(table, Action.RELEASE);
        } catch (IOException e) {
          LOG.debug("the pins of table {} end with their lease or the next cut", table, e);
        }
      }
    }
  }
}
