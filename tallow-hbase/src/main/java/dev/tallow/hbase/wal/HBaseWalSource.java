package dev.tallow.hbase.wal;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.io.Closeables;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellCursors;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.Operation;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.NamespaceSettingsConverter;
import dev.tallow.hbase.snapshot.UncoveredCells;
import dev.tallow.plugin.source.LossRecord;
import dev.tallow.plugin.source.ServerRecords;
import dev.tallow.plugin.source.ServerRecords.LoadIntent;
import dev.tallow.plugin.source.ServerSample;
import dev.tallow.plugin.source.WalFileName;
import dev.tallow.plugin.source.WalOffset;
import dev.tallow.source.capture.WalPosition;
import dev.tallow.source.capture.WalSource;
import dev.tallow.source.spool.Borrower;
import dev.tallow.source.spool.CapBudget;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.hbase.NamespaceNotFoundException;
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
  private final Map<String, Map<String, String>> releasedFiles = new ConcurrentHashMap<>();
  private long lastMembershipChange = -1;

  public HBaseWalSource(HBaseSite site, URI spool) throws IOException {
    this.site = site;
    this.cluster = SourceCluster.open(site.getConfiguration(), spool);
    this.client = new SampleClient(site.getConfiguration());
    this.journal = new JournalReader(cluster, this::readNamespaceSettings);
    this.readers =
        CacheBuilder.newBuilder()
            .expireAfterAccess(Duration.ofMinutes(10))
            .<WalFileName, StreamReader>removalListener(removal -> closeReader(removal.getValue()))
            .build(CacheLoader.from(stream -> new StreamReader(cluster, stream.server())));
  }

  public Borrower createBorrower() {
    return new PluginBorrower(cluster);
  }

  /** Tells the plugin's cleaners how much they may hold, and deletes expired loss records. */
  public void publishBudget(CapBudget budget) throws IOException {
    cluster.control().publishBudget(budget.getHeldFileBytes());
    cluster.control().deleteRecordsBefore(Instant.now().minus(RECORD_RETENTION).toEpochMilli());
  }

  @Override
  public synchronized Set<String> listServers() throws IOException {
    Set<String> servers = cluster.wals().listServers();
    // A server without the plugin may have come and gone since the previous call.
    long membershipChange = cluster.wals().getMembershipChangeTime();
    if (membershipChange != lastMembershipChange) {
      cluster.control().markAttached();
      claimArchivedWals();
      lastMembershipChange = membershipChange;
    }
    Set<String> recorded = cluster.control().listServers();
    for (String server : List.copyOf(servers)) {
      if (!recorded.contains(server) && cluster.control().getServer(server).isRetired()) {
        servers.remove(server);
      }
    }
    servers.addAll(recorded);
    servers.add(JOURNAL_SERVER);
    return servers;
  }

  @Override
  public Set<String> listTenants() throws IOException {
    return cluster.listTenants();
  }

  @Override
  public boolean hasTenant(String tenant) throws IOException {
    return cluster.hasTenant(tenant);
  }

  @Override
  public Set<String> listTenantsOn(String server) throws IOException {
    return server.equals(JOURNAL_SERVER) ? listTenants() : cluster.listTenantsOn(server);
  }

  @Override
  public Sample sample(String server) throws IOException {
    if (server.equals(JOURNAL_SERVER)) {
      ServerSample sample = client.sampleMaster();
      WalPosition end = new WalPosition(JournalReader.STREAM, sample.journalEnd());
      return new Sample(Map.of(JournalReader.STREAM, end), false, sample.heldTenants(), List.of());
    }
    if (!cluster.wals().isLive(server)) {
      return sampleDeadServer(server);
    }
    ServerSample sample = client.sampleRegionServer(server);
    Map<String, WalPosition> ends = new TreeMap<>();
    for (WalOffset end : sample.ends()) {
      ends.put(end.file().stream(), new WalPosition(end.file().toString(), end.offset()));
    }
    return new Sample(ends, false, sample.heldTenants(), convertLosses(sample.losses()));
  }

  @Override
  public Read read(String server, String stream, WalPosition from, WalPosition end, long maxBytes)
      throws IOException {
    return server.equals(JOURNAL_SERVER)
        ? journal.read(from, end, maxBytes)
        : readers.getUnchecked(new WalFileName(server, stream, 0)).read(from, end, maxBytes);
  }

  @Override
  public boolean hasReached(WalPosition position, WalPosition end) {
    return position.equals(WalPosition.START) || position.file().equals(end.file())
        ? WalSource.super.hasReached(position, end)
        : WalFileName.parse(position.file()).compareTo(WalFileName.parse(end.file())) > 0;
  }

  @Override
  public CellCursor readBulkLoad(String reference) throws IOException {
    return cluster.loads().openCursor(BulkLoadReference.parse(reference));
  }

  @Override
  public CellCursor readUncoveredCells(
      String reference, Operation.UncoverCells change, long ttlTime) throws IOException {
    BulkLoadReference store = BulkLoadReference.parse(reference);
    return CellCursors.map(
        UncoveredCells.openCursor(
            cluster.configuration(),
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
    Map<String, String> released =
        releasedFiles.computeIfAbsent(server, name -> new ConcurrentHashMap<>());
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
        released.put(stream.getKey(), position.file());
      }
    }
  }

  @Override
  public void retire(String server) throws IOException {
    ServerRecords records = cluster.control().getServer(server);
    for (LoadIntent intent : records.listLoadIntents()) {
      cluster.control().releaseLoadedFile(intent.fileName());
    }
    records.retire();
    cluster.flags().clearBacklogged(server);
    releasedFiles.remove(server);
    readers.asMap().keySet().removeIf(stream -> stream.server().equals(server));
  }

  @Override
  public void close() throws IOException {
    readers.invalidateAll();
    client.close();
  }

  private Sample sampleDeadServer(String server) throws IOException {
    if (cluster.wals().isSplitting(server)) {
      throw new IOException(server + " is dead, and HBase is still recovering its WALs");
    }
    ServerRecords records = cluster.control().getServer(server);
    List<Loss> losses = convertLosses(cluster.control().listLosses(server + "."));
    if (cluster.flags().listBacklogged().contains(server)) {
      String message = server + " stopped while it could not write to the spool";
      losses.add(SourceCluster.createLoss(server + "/backlog", listTenants(), message));
    }
    if (!records.isCovered()) {
      claimArchivedWals();
    }
    for (LoadIntent intent : records.listLoadIntents()) {
      BulkLoadReference load =
          new BulkLoadReference(
              intent.table(),
              intent.encodedRegion(),
              0,
              List.of(intent.family() + "/" + intent.fileName()));
      // The hold outlives this check, so a file that exists nowhere was never committed.
      if (cluster.loads().findMissingFile(load).isEmpty()
          || cluster.control().findLoss(intent.fileName()).isPresent()) {
        String message = server + " stopped during a bulk load into " + intent.table();
        losses.add(SourceCluster.createTableLoss(intent.fileName(), intent.table(), message));
      }
    }
    for (String tenant : records.listPurgingTenants()) {
      String message = server + " stopped while it committed a major compaction";
      losses.add(SourceCluster.createLoss(server + "/purge/" + tenant, Set.of(tenant), message));
    }
    Map<String, WalPosition> ends = new TreeMap<>();
    for (WalFileName file : new TreeSet<>(records.listWalFiles())) {
      ends.put(file.stream(), new WalPosition(file.toString(), END_OF_FILE));
    }
    return new Sample(ends, true, Set.of(), losses);
  }

  /** Records the archived WALs of servers that did not record them. */
  private void claimArchivedWals() throws IOException {
    Map<String, Boolean> unrecorded = new HashMap<>();
    for (Map.Entry<WalFileName, Long> file : cluster.wals().listArchive().entrySet()) {
      String server = file.getKey().server();
      if (!unrecorded.containsKey(server)) {
        ServerRecords records = cluster.control().getServer(server);
        unrecorded.put(server, !records.isCovered() && !records.isRetired());
      }
      if (unrecorded.getOrDefault(server, false)) {
        cluster.control().claimArchivedWal(file.getKey(), file.getValue());
      }
    }
  }

  private List<Loss> convertLosses(List<LossRecord> records) throws IOException {
    List<Loss> losses = new ArrayList<>();
    for (LossRecord loss : records) {
      Set<String> tenants =
          loss.tenants().isEmpty() ? listTenantsOn(loss.server()) : loss.tenants();
      losses.add(
          new Loss(
              loss.id(),
              tenants,
              new Gap(Gap.Cause.CAPTURE_LOSS, loss.message()),
              loss.findTable().orElse(null)));
    }
    return losses;
  }

  private NamespaceSettings readNamespaceSettings(String namespace) throws IOException {
    try {
      return NamespaceSettingsConverter.read(site.getConnection(), namespace);
    } catch (NamespaceNotFoundException e) {
      return NamespaceSettings.DEFAULT;
    }
  }

  private static void closeReader(@Nullable StreamReader reader) {
    try {
      Closeables.close(reader, false);
    } catch (IOException e) {
      LOG.warn("Cannot close a WAL reader", e);
    }
  }
}
