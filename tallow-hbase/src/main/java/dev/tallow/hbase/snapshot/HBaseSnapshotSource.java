package dev.tallow.hbase.snapshot;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.tallow.common.config.FullSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.full.SnapshotSource;
import dev.tallow.common.full.TableSnapshot;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.primary.SiteRecord;
import dev.tallow.common.resolve.CellResolver;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.NamespaceSettingsConverter;
import dev.tallow.hbase.NamespaceTables;
import dev.tallow.hbase.Procedures;
import dev.tallow.hbase.RegionProbes;
import dev.tallow.plugin.FlushProbe;
import dev.tallow.plugin.source.ControlDirectory;
import dev.tallow.plugin.source.RoleStore;
import dev.tallow.plugin.source.StoreFileLinks;
import dev.tallow.plugin.standby.StaleTombstones;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.RegionLocator;
import org.apache.hadoop.hbase.client.SnapshotDescription;
import org.apache.hadoop.hbase.client.SnapshotType;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.mob.MobUtils;
import org.apache.hadoop.hbase.snapshot.SnapshotDoesNotExistException;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes snapshots through the master, and reads their files directly. */
public final class HBaseSnapshotSource implements SnapshotSource {
  private static final Logger LOG = LoggerFactory.getLogger(HBaseSnapshotSource.class);

  private static final String FULL_PREFIX = "tallow-full-";

  /** The cluster's default time to live could end during a long full. */
  private static final Duration DEFAULT_TIME_TO_LIVE = Duration.ofDays(365);

  private static final int MAX_CACHED_MANIFEST_COUNT = 64;

  /**
   * A running snapshot is abandoned when two checks this far apart find the same offline region.
   */
  private static final Duration REGION_CHECK_INTERVAL = Duration.ofSeconds(10);

  private final HBaseSite site;
  private final String namePrefix;
  private final Duration timeToLive;
  private final SnapshotDirectory directory;
  private final Configuration configuration;
  private final Supplier<Settings> settings;
  private final @Nullable URI spool;

  private volatile boolean isRemoteSite;

  /** By snapshot name. */
  private final Cache<String, Optional<StaleTombstones>> staleTombstones =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_MANIFEST_COUNT).build();

  private final Cache<String, SnapshotFiles> manifests =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_CACHED_MANIFEST_COUNT)
          .expireAfterAccess(Duration.ofMinutes(5))
          .build();

  public HBaseSnapshotSource(HBaseSite site, Supplier<Settings> settings) {
    this(site, settings, FULL_PREFIX);
  }

  /** Omits the tables that the master has recorded in {@code spool} as uncreated. */
  public HBaseSnapshotSource(HBaseSite site, Supplier<Settings> settings, URI spool) {
    this(site, settings, FULL_PREFIX, DEFAULT_TIME_TO_LIVE, spool);
  }

  /** Takes and lists only the snapshots whose names start with {@code namePrefix}. */
  public HBaseSnapshotSource(HBaseSite site, Supplier<Settings> settings, String namePrefix) {
    this(site, settings, namePrefix, DEFAULT_TIME_TO_LIVE);
  }

  /** HBase deletes each snapshot after {@code timeToLive}. */
  public HBaseSnapshotSource(
      HBaseSite site, Supplier<Settings> settings, String namePrefix, Duration timeToLive) {
    this(site, settings, namePrefix, timeToLive, null);
  }

  private HBaseSnapshotSource(
      HBaseSite site,
      Supplier<Settings> settings,
      String namePrefix,
      Duration timeToLive,
      @Nullable URI spool) {
    this.spool = spool;
    this.timeToLive = timeToLive;
    this.namePrefix = namePrefix;
    this.site = site;
    this.configuration = site.getConfiguration();
    this.directory =
        new SnapshotDirectory(configuration, Pattern.compile(namePrefix + "[0-9a-f]{16}"));
    this.settings = settings;
  }

  @Override
  public NamespaceSettings readSettings(String tenant) throws IOException {
    return NamespaceSettingsConverter.read(site.getConnection(), tenant);
  }

  @Override
  public List<String> listTables(String tenant) throws IOException {
    try (Admin admin = site.getConnection().getAdmin()) {
      return NamespaceTables.listNames(admin, tenant).stream()
          .map(TableName::getQualifierAsString)
          .toList();
    }
  }

  @Override
  public boolean isSecondarySite(String tenant) throws IOException {
    return SiteRecord.tryParse(new RoleStore(configuration).readText(tenant))
        .filter(record -> record.site() != record.term().primary())
        .isPresent();
  }

  @Override
  public long measureTenantBytes(String tenant) throws IOException {
    long bytes = 0;
    for (Path root :
        List.of(CommonFSUtils.getRootDir(configuration), MobUtils.getMobHome(configuration))) {
      bytes += measureDirectory(CommonFSUtils.getNamespaceDir(root, tenant));
    }
    return bytes;
  }

  private long measureDirectory(Path path) throws IOException {
    try {
      return getFileSystem().getContentSummary(path).getLength();
    } catch (FileNotFoundException e) {
      return 0;
    }
  }

  @Override
  public String newSnapshotName() {
    return namePrefix + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
  }

  @Override
  public Optional<TableSnapshot> takeSnapshot(String tenant, String table, String snapshotName)
      throws IOException, InterruptedException {
    return takeSnapshot(tenant, table, snapshotName, false);
  }

  @Override
  public Optional<TableSnapshot> takeSnapshotDespiteDamage(
      String tenant, String table, String snapshotName) throws IOException, InterruptedException {
    return takeSnapshot(tenant, table, snapshotName, true);
  }

  /** Every table at that site may have been a standby. */
  public HBaseSnapshotSource atRemoteSite() {
    isRemoteSite = true;
    return this;
  }

  private Optional<TableSnapshot> takeSnapshot(
      String tenant, String table, String snapshotName, boolean acceptsDamage)
      throws IOException, InterruptedException {
    TableName name = TableName.valueOf(tenant, table);
    Duration timeout = settings.get().get(FullSettings.SNAPSHOT_TIMEOUT);
    boolean enabled;
    try (Admin admin = site.getConnection().getAdmin()) {
      if (!admin.tableExists(name) || isUncreated(admin, name)) {
        return Optional.empty();
      }
      // HBase cannot abort a snapshot, and cleans no archived file while one waits for a region.
      Optional<String> offline = OfflineRegions.describeRegions(admin, name);
      if (offline.isPresent()) {
        throw new IOException(offline.get());
      }
      enabled = admin.isTableEnabled(name);
      // HBase would retry the flush of a read-only region forever. A table that is not enabled now
      // may be when the snapshot starts.
      SnapshotType type =
          admin.getDescriptor(name).isReadOnly() && (admin.isTableDisabled(name) || isFlushed(name))
              ? SnapshotType.SKIPFLUSH
              : SnapshotType.FLUSH;
      Map<String, Object> properties = Map.of("TTL", timeToLive.toSeconds());
      try {
        waitForSnapshot(
            admin,
            name,
            admin.snapshotAsync(
                new SnapshotDescription(snapshotName, name, type, null, -1, -1, properties)),
            timeout,
            FullSettings.SNAPSHOT_TIMEOUT.key());
      } catch (IOException e) {
        // HBase's procedure fails for such a name after the plugin has completed the snapshot.
        if (StoreFileLinks.isLinkable(name) || !listSnapshots().containsKey(snapshotName)) {
          throw e;
        }
      }
    }
    long chunkBytes = settings.get().get(FullSettings.CHUNK_SIZE);
    return Optional.of(
        SnapshotPlanner.plan(
            getFiles(snapshotName), snapshotName, enabled, chunkBytes, acceptsDamage));
  }

  /**
   * The master removes the marker before it publishes the loss that ends it, so that loss follows
   * the log position of a full that has seen the marker.
   */
  private boolean isUncreated(Admin admin, TableName table) throws IOException {
    return spool != null
        && !admin.isTableEnabled(table)
        && !admin.isTableDisabled(table)
        && new ControlDirectory(spool, configuration).getJournal().isUncreated(table);
  }

  /** Throws if a region stays offline, or after {@code timeout}, which {@code timeoutKey} sets. */
  public static void waitForSnapshot(
      Admin admin, TableName table, Future<Void> snapshot, Duration timeout, String timeoutKey)
      throws IOException {
    long deadline = System.nanoTime() + timeout.toNanos();
    Optional<String> previous = Optional.empty();
    while (!tryWaitForSnapshot(
        table, snapshot, Collections.min(List.of(REGION_CHECK_INTERVAL, timeout)))) {
      Optional<String> offline = OfflineRegions.describeRegions(admin, table);
      if (offline.isPresent() && offline.equals(previous)) {
        throw new IOException(offline.get());
      }
      if (System.nanoTime() - deadline >= 0) {
        throw new IOException(
            "the snapshot of table %s exceeded %s=%ds"
                .formatted(table, timeoutKey, timeout.toSeconds()));
      }
      previous = offline;
    }
  }

  private static boolean tryWaitForSnapshot(
      TableName table, Future<Void> snapshot, Duration timeout) throws IOException {
    try {
      return Procedures.tryWaitForProcedure(snapshot, timeout);
    } catch (IOException e) {
      throw new IOException("the snapshot of table %s failed: %s".formatted(table, e), e);
    }
  }

  @Override
  public Optional<String> describeOfflineRegions(String tenant, String table) throws IOException {
    try (Admin admin = site.getConnection().getAdmin()) {
      return OfflineRegions.describeRegions(admin, TableName.valueOf(tenant, table));
    }
  }

  /** A region takes writes until it reopens, whatever the table's descriptor says. */
  private boolean isFlushed(TableName name) throws IOException {
    try (RegionLocator locator = site.getConnection().getRegionLocator(name)) {
      List<Get> probes = Stream.of(locator.getStartKeys()).map(FlushProbe::createRequest).toList();
      return RegionProbes.sendProbes(site.getConnection(), name, probes).stream()
          .allMatch(FlushProbe::isFlushed);
    }
  }

  @Override
  public CellCursor readSnapshot(String snapshotName, KeyRange keys, long ttlTime)
      throws IOException {
    SnapshotFiles files = getFiles(snapshotName);
    // MOB values are read last, because the files of superseded and expired ones may be gone.
    return MobCursor.ofSnapshot(
        CellResolver.resolveKeepingPositions(
            RegionCursor.open(
                files, keys, selectStaleTombstones(snapshotName, files, keys), isRemoteSite),
            files.getSchema(),
            ttlTime,
            HBaseVersionTracker::new),
        files);
  }

  private Predicate<Cell> selectStaleTombstones(
      String snapshotName, SnapshotFiles files, KeyRange keys) throws IOException {
    TableDescriptor table = files.getDescriptor();
    Optional<StaleTombstones> found = staleTombstones.getIfPresent(snapshotName);
    if (found == null) {
      found = StaleTombstoneReader.findTombstones(site, isRemoteSite, table);
      staleTombstones.put(snapshotName, found);
    }
    return StaleTombstoneReader.selectTombstones(found, table, keys);
  }

  @Override
  public Map<String, String> listSnapshots() throws IOException {
    return directory.listSnapshots();
  }

  @Override
  public long measurePinnedBytes(String snapshotName, List<KeyRange> excludedRanges)
      throws IOException {
    try {
      return getFiles(snapshotName).measureArchivedBytes(excludedRanges);
    } catch (FileNotFoundException e) {
      return 0;
    }
  }

  @Override
  public long boundPinnedBytes(String snapshotName) throws IOException {
    try {
      long bytes = 0;
      for (Path archive : getFiles(snapshotName).listArchiveDirectories()) {
        bytes += measureDirectory(archive);
      }
      return bytes;
    } catch (FileNotFoundException e) {
      return 0;
    }
  }

  @Override
  public void deleteSnapshot(String snapshotName) throws IOException {
    staleTombstones.invalidate(snapshotName);
    manifests.invalidate(snapshotName);
    try (Admin admin = site.getConnection().getAdmin()) {
      admin.deleteSnapshot(snapshotName);
    } catch (SnapshotDoesNotExistException e) {
      LOG.debug("snapshot {} is already deleted", snapshotName);
    }
  }

  private FileSystem getFileSystem() throws IOException {
    return CommonFSUtils.getRootDirFileSystem(configuration);
  }

  private SnapshotFiles getFiles(String snapshotName) throws IOException {
    SnapshotFiles files = manifests.getIfPresent(snapshotName);
    if (files == null) {
      files = new SnapshotFiles(configuration, snapshotName);
      manifests.put(snapshotName, files);
    }
    return files;
  }
}
