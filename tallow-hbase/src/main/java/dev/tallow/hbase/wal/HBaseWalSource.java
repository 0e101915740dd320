package dev.tallow.hbase.wal;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellCursors;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.TenantId;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.NamespaceSettingsConverter;
import dev.tallow.hbase.snapshot.UncoveredCells;
import dev.tallow.plugin.source.LossRecord;
import dev.tallow.plugin.source.SampleService;
import dev.tallow.plugin.source.ServerRecords;
import dev.tallow.plugin.source.ServerSample;
import dev.tallow.plugin.source.WalFileName;
import dev.tallow.plugin.source.WalOffset;
import dev.tallow.source.capture.SiteRecords;
import dev.tallow.source.capture.WalPosition;
import dev.tallow.source.capture.WalSource;
import dev.tallow.source.spool.Borrower;
import dev.tallow.source.spool.CapBudget;
import dev.tallow.source.spool.SpoolState;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.io.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the WALs and the journal of an HBase cluster that runs the source plugin. */
public final class HBaseWalSource implements WalSource, Closeable {
  /** The name under which the master's journal appears. */
  public static final String JOURNAL_SERVER = "master";

  /** The offset that stands for the end of a closed file, whatever its length. */
  static final long END_OF_FILE = Long.MAX_VALUE;

  private static final Logger LOG = LoggerFactory.getLogger(HBaseWalSource.class);
  private static final Duration RECORD_RETENTION = Duration.ofDays(30);

  private final HBaseSite site;
  private final SourceCluster cluster;
  private final SampleClient client;
  private final JournalReader journal;
  private final LoadingCache<WalFileName, StreamReader> readers;
  private final ServerRegistry registry;
  private final StoredSampler storedSampler;
  private final ExecutorService executor =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("wal-sampler-%d").build());
  private final ClockVerifier clockVerifier;
  private final SharedRead<Set<String>> serverListing = new SharedRead<>(this::readServers);
  private final Map<String, ServerCache> caches = new ConcurrentHashMap<>();
  private volatile boolean isRemoteSite;

  /**
   * What need not be read again about one server.
   *
   * @param losses by id
   * @param releasedFiles by stream: the file whose predecessors are released
   * @param countsSamples whether its plugin is known to understand a {@link SampleService.Pass}
   * @param isLastSampleStored whether the ends that are being read are from {@link StoredSampler}
   */
  private record ServerCache(
      RegionEpochs epochs,
      Map<String, Loss> losses,
      Map<String, String> releasedFiles,
      AtomicBoolean countsSamples,
      HedgedSampler sampler,
      AtomicBoolean isLastSampleStored) {}

  public HBaseWalSource(HBaseSite site, URI spool) throws IOException {
    // A paused master keeps its connections open, and the site's timeouts last for minutes.
    this.site =
        site.deriveSite(
            Map.of(
                HConstants.HBASE_RPC_TIMEOUT_KEY, "5000",
                HConstants.HBASE_CLIENT_OPERATION_TIMEOUT, "15000",
                HConstants.HBASE_CLIENT_RETRIES_NUMBER, "3"),
            Map.of());
    this.cluster = SourceCluster.open(site.getConfiguration(), spool);
    this.registry = new ServerRegistry(cluster);
    this.storedSampler =
        new StoredSampler(cluster, registry, new ReplicaLengths(cluster, executor));
    this.client = new SampleClient(site.getConfiguration());
    this.clockVerifier = ClockVerifier.createVerifier(site.getConfiguration(), client);
    this.journal =
        new JournalReader(
            cluster,
            name -> NamespaceSettingsConverter.readOrDefault(this.site.getConnection(), name));
    this.readers =
        CacheBuilder.newBuilder()
            .expireAfterAccess(Duration.ofMinutes(10))
            .<WalFileName, StreamReader>removalListener(
                removal -> IOUtils.cleanupWithLogger(LOG, removal.getValue()))
            .build(
                CacheLoader.from(
                    stream ->
                        new StreamReader(
                            cluster, stream.server(), getCache(stream.server()).epochs())));
  }

  /** Every table at that site may have been a standby. */
  public HBaseWalSource atRemoteSite() {
    isRemoteSite = true;
    return this;
  }

  public Borrower createBorrower() {
    return new PluginBorrower(cluster);
  }

  /** Tells the plugin's cleaners how much they may hold. */
  public void publishBudget(CapBudget budget) throws IOException {
    if (cluster.control().readBudget() != budget.getHeldFileBytes()) {
      cluster.control().publishBudget(budget.getHeldFileBytes());
      cluster.control().markAttached();
    }
  }

  /**
   * Turns the plugin's region hooks off in the namespaces that {@code selection} does not match.
   */
  public void publishSelection(Pattern selection) throws IOException {
    cluster.flags().publishSelection(selection);
  }

  public void deleteExpiredRecords() throws IOException {
    cluster.control().deleteRecordsBefore(Instant.now().minus(RECORD_RETENTION).toEpochMilli());
  }

  @Override
  public Set<String> listServers() throws IOException {
    return serverListing.readLatest();
  }

  private Set<String> readServers() throws IOException {
    Set<String> servers = registry.listServers();
    servers.add(JOURNAL_SERVER);
    if (caches.keySet().retainAll(servers)) {
      readers.asMap().keySet().removeIf(stream -> !servers.contains(stream.server()));
    }
    return Collections.unmodifiableSet(servers);
  }

  @Override
  public boolean isJournal(String server) {
    return server.equals(JOURNAL_SERVER);
  }

  @Override
  public Set<String> listTenants() throws IOException {
    return cluster.namespaces().listNamespaces();
  }

  @Override
  public boolean hasTenant(String tenant) throws IOException {
    return cluster.namespaces().hasNamespace(tenant);
  }

  @Override
  public OptionalLong findNamespaceId(String tenant) throws IOException {
    return cluster.namespaces().findDirectoryId(tenant);
  }

  @Override
  public OptionalLong findIncarnation(String tenant, long namespaceId) throws IOException {
    return cluster.namespaces().findIncarnation(tenant, namespaceId);
  }

  @Override
  public SiteRecords getSiteRecords() {
    return new StandbyRecords(site);
  }

  @Override
  public Set<String> listRecordedTenants() throws IOException {
    return cluster.namespaces().listRecordedNamespaces();
  }

  @Override
  public OptionalLong findLastIncarnation(String tenant) throws IOException {
    return cluster.namespaces().findLastIncarnation(tenant);
  }

  @Override
  public void recordTenantId(TenantId tenant, long namespaceId) throws IOException {
    cluster.namespaces().recordIncarnation(tenant.name(), namespaceId, tenant.incarnation());
  }

  @Override
  public boolean isDropShipped(TenantId tenant) throws IOException {
    return cluster.namespaces().readDroppedIncarnation(tenant.name()) >= tenant.incarnation();
  }

  @Override
  public void recordShippedDrop(TenantId tenant) throws IOException {
    cluster.namespaces().writeDroppedIncarnation(tenant.name(), tenant.incarnation());
  }

  @Override
  public Optional<SpoolState.Mode> findMode(TenantId tenant) throws IOException {
    return ModeCodes.findMode(cluster.namespaces().readModeCode(tenant.toString()));
  }

  @Override
  public Map<String, Long> listModeVersions() throws IOException {
    return cluster.namespaces().listModeTimes();
  }

  @Override
  public void recordMode(TenantId tenant, SpoolState.Mode mode) throws IOException {
    cluster.namespaces().writeModeCode(tenant.toString(), ModeCodes.getCode(mode));
  }

  @Override
  public Set<String> listTenantsOn(String server) throws IOException {
    return server.equals(JOURNAL_SERVER) ? cluster.listTenants() : cluster.listTenantsOn(server);
  }

  @Override
  public void verifyTime(long time) throws IOException {
    clockVerifier.verifyTime(time);
  }

  @Override
  public Sample sample(String server) throws IOException {
    return recordSample(
        server, isDead(server) ? takeFinalSample(server) : requestSample(server, null));
  }

  @Override
  public Sample sampleForPass(String server, long committedCount) throws IOException {
    return recordSample(server, takeHedgedSample(server, committedCount));
  }

  private Sample recordSample(String server, Sample sample) {
    getCache(server).isLastSampleStored().set(sample.stored());
    return sample;
  }

  private Sample takeHedgedSample(String server, long committedCount) throws IOException {
    HedgedSampler sampler = getCache(server).sampler();
    if (!isDead(server)) {
      var pass = new SampleService.Pass(committedCount, registry.getFlagsDigest());
      return sampler.takeSample(() -> requestSample(server, pass), () -> takeStoredSample(server));
    }
    if (cluster.wals().isSplitting(server) || storedSampler.awaitsRecovery(server)) {
      try {
        return sampler.takeStoredSample(
            () -> takeStoredSample(server), new IOException(server + " is dead"));
      } catch (IOException e) {
        LOG.debug("The tenants of {} wait for its final sample", server, e);
      }
    }
    return takeFinalSample(server);
  }

  /** A server without a directory was not fenced if something else moved or deleted its WALs. */
  private boolean isDead(String server) throws IOException {
    return !isJournal(server)
        && !registry.isLive(server)
        && (cluster.wasFenced(server) || !client.isOnline(server));
  }

  private Sample takeFinalSample(String server) throws IOException {
    return new DeadServerSampler(cluster, registry).takeSample(server, getCache(server).epochs());
  }

  private Sample takeStoredSample(String server) throws IOException {
    return isJournal(server)
        ? storedSampler.sampleJournal()
        : storedSampler.sampleRegionServer(server, getCache(server).epochs());
  }

  private Sample requestSample(String server, SampleService.@Nullable Pass pass)
      throws IOException {
    if (server.equals(JOURNAL_SERVER)) {
      ServerSample sample = client.sampleMaster(SampleService.Purpose.CAPTURE);
      WalPosition end = new WalPosition(JournalReader.STREAM, sample.journalEnd());
      return new Sample(
          Map.of(JournalReader.STREAM, end),
          false,
          sample.heldTenants(),
          List.of(),
          Set.of(),
          findClockReading(sample).orElse(null),
          0);
    }
    ServerCache cache = getCache(server);
    ServerSample sample =
        pass != null && cache.countsSamples().get()
            ? client.sampleRegionServer(server, pass)
            : client.sampleRegionServer(server, SampleService.Purpose.CAPTURE);
    cache.countsSamples().set(sample.greatestCount() != ServerSample.UNCOUNTED);
    cache.epochs().setExpectedCount(sample.presenceCount());
    Map<String, WalPosition> ends = new TreeMap<>();
    for (WalOffset end : sample.ends()) {
      ends.put(end.file().stream(), new WalPosition(end.file().toString(), end.offset()));
    }
    List<Loss> losses = new ArrayList<>();
    for (LossRecord record : sample.losses()) {
      Loss loss = cache.losses().get(record.id());
      if (loss == null) {
        loss = cluster.convertLoss(record);
        cache.losses().put(record.id(), loss);
      }
      losses.add(loss);
    }
    return new Sample(
        ends,
        false,
        sample.heldTenants(),
        losses,
        sample.excludedNamespaces(),
        findClockReading(sample).orElse(null),
        Math.max(0, sample.greatestCount()));
  }

  @Override
  public Optional<ClockReading> readReferenceClock() throws IOException {
    return findClockReading(client.sampleMaster(SampleService.Purpose.CLOCK));
  }

  @Override
  public boolean hasReachedMaster() {
    return client.hasReachedMaster();
  }

  private static Optional<ClockReading> findClockReading(ServerSample sample) {
    return sample.time() == 0
        ? Optional.empty()
        : Optional.of(new ClockReading(sample.startTime(), sample.time()));
  }

  @Override
  public Read read(String server, String stream, WalPosition from, WalPosition end, long maxBytes)
      throws IOException {
    return read(server, stream, from, end, maxBytes, Admission.UNLIMITED);
  }

  @Override
  public Read read(
      String server,
      String stream,
      WalPosition from,
      WalPosition end,
      long maxBytes,
      Admission admission)
      throws IOException {
    boolean isStoredEnd = getCache(server).isLastSampleStored().get();
    Read read =
        server.equals(JOURNAL_SERVER)
            ? journal.read(from, end, maxBytes)
            : readers
                .getUnchecked(new WalFileName(server, stream, 0))
                .read(from, end, new ReadLimit(maxBytes, admission), isStoredEnd);
    if (isStoredEnd && !read.losses().isEmpty()) {
      throw new IOException(
          server
              + " does not answer, and has a loss whose end is unknown: "
              + read.losses().get(0).gap().message());
    }
    return read;
  }

  @Override
  public Read reread(
      String server,
      String stream,
      WalPosition from,
      WalPosition end,
      long maxBytes,
      Admission admission)
      throws IOException {
    try {
      return read(server, stream, from, end, maxBytes, admission);
    } catch (IOException e) {
      // A power loss can shorten a WAL, and a read beyond its end would fail for ever.
      if (!cluster.wals().isClosedBefore(WalFileName.parse(end.file()), end.offset())) {
        throw e;
      }
      return read(
          server, stream, from, new WalPosition(end.file(), END_OF_FILE), maxBytes, admission);
    }
  }

  @Override
  public boolean hasReached(WalPosition position, WalPosition end) {
    return position.equals(WalPosition.START) || position.file().equals(end.file())
        ? WalSource.super.hasReached(position, end)
        : WalFileName.parse(position.file()).compareTo(WalFileName.parse(end.file())) > 0;
  }

  @Override
  public CellCursor readBulkLoad(String reference) throws IOException {
    return cluster.openBulkLoad(BulkLoadReference.parse(reference));
  }

  @Override
  public CellCursor readUncoveredCells(
      String reference, Operation.UncoverCells change, long ttlTime) throws IOException {
    BulkLoadReference store = BulkLoadReference.parse(reference);
    return CellCursors.map(
        UncoveredCells.openCursor(
            site,
            isRemoteSite,
            store.table(),
            store.encodedRegion(),
            store.listFileNames(),
            change,
            ttlTime),
        cell -> cell.withPosition(0, store.sequenceId()));
  }

  @Override
  public void releaseBulkLoad(String reference) throws IOException {
    cluster.releaseBulkLoad(BulkLoadReference.parse(reference));
  }

  @Override
  public void release(String server, Map<String, WalPosition> positions) throws IOException {
    Map<String, String> released = getCache(server).releasedFiles();
    ServerRecords records = cluster.control().getServer(server);
    for (Map.Entry<String, WalPosition> stream : positions.entrySet()) {
      WalPosition position = stream.getValue();
      if (server.equals(JOURNAL_SERVER)) {
        cluster.control().getJournal().deleteBefore(position.offset());
      } else if (!position.equals(WalPosition.START)
          && !position.file().equals(released.get(stream.getKey()))) {
        WalFileName current = WalFileName.parse(position.file());
        for (WalFileName file : records.listWalFiles(current.stream()).headSet(current)) {
          records.removeWalFile(file);
        }
        cluster
            .flags()
            .getWalLinks(server)
            .removeLinks(
                link ->
                    link.file().stream().equals(current.stream())
                        && link.file().number() < current.number());
        released.put(stream.getKey(), position.file());
      }
    }
  }

  @Override
  public void retire(String server) throws IOException {
    cluster.control().getServer(server).retire();
    cluster.flags().retireServer(server);
    cluster.processes().removeStart(ServerName.valueOf(server));
    readers.asMap().keySet().removeIf(stream -> stream.server().equals(server));
  }

  @Override
  public void close() throws IOException {
    readers.invalidateAll();
    executor.shutdownNow();
    client.close();
    site.close();
    cluster.wals().close();
    cluster.loads().close();
  }

  private ServerCache getCache(String server) {
    return caches.computeIfAbsent(
        server,
        name ->
            new ServerCache(
                new RegionEpochs(cluster.control().getServer(name)),
                new ConcurrentHashMap<>(),
                new ConcurrentHashMap<>(),
                new AtomicBoolean(),
                new HedgedSampler(name, executor),
                new AtomicBoolean()));
  }
}
