package dev.tallow.plugin.source;

import dev.tallow.plugin.source.PendingChanges.PurgeIntent;
import dev.tallow.plugin.source.ServerRecords.LoadIntent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.Region;
import org.apache.hadoop.hbase.regionserver.RegionServerServices;
import org.apache.hadoop.hbase.regionserver.wal.AbstractFSWAL;
import org.apache.hadoop.hbase.regionserver.wal.WALActionsListener;
import org.apache.hadoop.hbase.security.visibility.VisibilityController;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.apache.hadoop.hbase.wal.WAL;
import org.apache.hadoop.hbase.wal.WALSplitUtil;

/** Records a RegionServer's WAL files, regions, bulk loads and losses, and answers samples. */
final class ServerRecorder {
  private static final int MAX_LOSS_COUNT = 1_000;
  private static final Map<RegionServerServices, ServerRecorder> INSTANCES =
      new ConcurrentHashMap<>();

  private final RegionServerServices services;
  private final String server;
  private final RecordWriter writer;
  private final Map<WAL, AbstractFSWAL<?>> trackedWals = new ConcurrentHashMap<>();
  private final Set<LoadIntent> loadIntents = ConcurrentHashMap.newKeySet();
  private final AtomicLong recordCounter = new AtomicLong();

  /** Guarded by itself. */
  private final List<LossRecord> losses = new ArrayList<>();

  /** Keys of the losses that no sample has returned. Guarded by {@link #losses}. */
  private final Set<String> unreportedLosses = new HashSet<>();

  private static final class ClosedWalException extends IOException {
    private static final long serialVersionUID = 1L;

    ClosedWalException(WAL wal) {
      super("WAL " + wal + " has no open file");
    }
  }

  private ServerRecorder(RegionServerServices services) {
    this.services = services;
    this.server = services.getServerName().getServerName();
    try {
      this.writer =
          new RecordWriter(
              services.getConfiguration(), server, cause -> addLoss(Set.of(), "", cause));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    writer.write(control -> control.getServer(server).markCovered());
  }

  /** The server's name must be final, which it is once the server accepts regions or RPCs. */
  static ServerRecorder getInstance(RegionServerServices services) {
    return INSTANCES.computeIfAbsent(services, ServerRecorder::new);
  }

  /** Whether Tallow protects the region. Secondary replicas accept no writes. */
  static boolean isProtected(RegionInfo region) {
    return !region.getTable().isSystemTable()
        && region.getReplicaId() == RegionInfo.DEFAULT_REPLICA_ID;
  }

  boolean isFenced(String namespace) {
    return writer.isFenced(namespace);
  }

  boolean isDisabled() {
    return writer.isDisabled();
  }

  /**
   * Records a region that has recovered its edits and has not yet written its open marker. Returns
   * the changes that its earlier openings left pending, if there are any.
   */
  Optional<OpeningReader.Result> recordOpening(HRegion region) throws IOException {
    RegionInfo info = region.getRegionInfo();
    String tenant = info.getTable().getNamespaceAsString();
    WalOffset start;
    try {
      start = getSyncedOffset(trackWal(region.getWAL()));
    } catch (ClosedWalException e) {
      if (services.isStopped() || services.isAborted()) {
        // The region can log nothing, so it can acknowledge nothing.
        return Optional.empty();
      }
      throw e;
    }
    Configuration configuration = services.getConfiguration();
    long openSequenceId =
        WALSplitUtil.getMaxRegionSequenceId(
                configuration,
                info,
                region::getFilesystem,
                () -> CommonFSUtils.getWALFileSystem(configuration))
            + 1;
    long number = recordCounter.incrementAndGet();
    OpeningReader reader = new OpeningReader(info, configuration);
    boolean durable =
        writer.write(
            control -> {
              RegionPresence presence =
                  new RegionPresence(
                      info.getEncodedName(),
                      info.getStartKey(),
                      info.getEndKey(),
                      Math.max(info.getRegionId(), reader.readOnce(control).generation() + 1),
                      openSequenceId,
                      start);
              control.getServer(server).addPresence(tenant, number, presence);
            });
    if (!durable && !writer.readWhileBacklogged(reader::readOnce)) {
      // A late read may return a generation that is newer than the opening.
      recordLoss(tenant, "region " + info.getEncodedName() + " opened before it was recorded");
      clearPendingChanges(info);
      return Optional.empty();
    }
    return Optional.of(reader.getResult())
        .filter(result -> !result.pending().isEmpty() || !result.raises().isEmpty());
  }

  void removeRaise(RegionInfo region, PendingRaises.Raise raise) {
    writer.write(control -> control.getPendingRaises(region.getTable()).removeRaise(raise));
  }

  void holdStoreFiles(RegionInfo region, StoreMarker marker) {
    writer.write(
        control -> {
          for (String name : marker.fileNames()) {
            control.holdLoadedFile(
                StoreMarker.resolveFileName(name), region.getTable().getNamespaceAsString());
          }
        });
  }

  void clearPendingChanges(RegionInfo region) {
    writer.write(control -> control.getPendingChanges(region.getEncodedName()).clear());
  }

  void releaseLoadedFile(LoadIntent intent) {
    writer.write(control -> control.releaseLoadedFile(intent.fileName()));
  }

  void beginLoad(List<LoadIntent> intents) {
    loadIntents.addAll(intents);
    writer.write(
        control -> {
          for (LoadIntent intent : intents) {
            control.holdLoadedFile(intent.fileName(), intent.table().getNamespaceAsString());
            control.getPendingChanges(intent.encodedRegion()).addLoad(intent);
          }
        });
  }

  void endLoad(List<LoadIntent> intents) {
    writer.write(
        control -> {
          for (LoadIntent intent : intents) {
            control.getPendingChanges(intent.encodedRegion()).removeLoad(intent);
          }
        });
    intents.forEach(loadIntents::remove);
  }

  void beginPurge(RegionInfo region, PurgeIntent intent) {
    writer.write(control -> control.getPendingChanges(region.getEncodedName()).addPurge(intent));
  }

  void endPurge(RegionInfo region, PurgeIntent intent) {
    writer.write(control -> control.getPendingChanges(region.getEncodedName()).removePurge(intent));
  }

  /** Records that a change of {@code tenant} is in no WAL. */
  void recordLoss(String tenant, String cause) {
    recordLoss(tenant, "", cause);
  }

  /** Records that the log cannot reproduce a change of {@code table}. */
  void recordLoss(TableName table, String cause) {
    String idSuffix = LossRecord.fitsInName(table) ? "@" + table.getQualifierAsString() : "";
    recordLoss(table.getNamespaceAsString(), idSuffix, cause);
  }

  private void recordLoss(String tenant, String idSuffix, String cause) {
    synchronized (losses) {
      if (!unreportedLosses.add(tenant + idSuffix)) {
        return;
      }
    }
    writer.write(addLoss(Set.of(tenant), idSuffix, cause));
  }

  ServerSample takeSample() throws IOException {
    Set<String> heldTenants = new TreeSet<>();
    Set<String> faults = new TreeSet<>();
    loadIntents.forEach(intent -> heldTenants.add(intent.table().getNamespaceAsString()));
    for (Region region : services.getRegions()) {
      if (isProtected(region.getRegionInfo())
          && ((HRegion) region).getCoprocessorHost().findCoprocessor(SourceRegionObserver.class)
              == null) {
        trackWal(((HRegion) region).getWAL());
        heldTenants.add(region.getRegionInfo().getTable().getNamespaceAsString());
        faults.add("SourceRegionObserver is not in hbase.coprocessor.region.classes");
      }
      // Labels decide which cells a tombstone masks, and their ordinals are local to the cluster.
      if (isProtected(region.getRegionInfo())
          && ((HRegion) region).getCoprocessorHost().findCoprocessor(VisibilityController.class)
              != null) {
        heldTenants.add(region.getRegionInfo().getTable().getNamespaceAsString());
        faults.add("VisibilityController is loaded, and Tallow cannot restore visibility labels");
      }
    }
    List<WalOffset> ends = new ArrayList<>();
    for (AbstractFSWAL<?> wal : trackedWals.values()) {
      ends.add(getSyncedOffset(wal));
    }
    return writer.callAfterWrites(
        () -> {
          synchronized (losses) {
            unreportedLosses.clear();
            return new ServerSample(server, ends, 0, heldTenants, List.copyOf(losses), faults);
          }
        });
  }

  private RecordWriter.Write addLoss(Set<String> tenants, String idSuffix, String cause) {
    long now = System.currentTimeMillis();
    String id = server + "." + recordCounter.incrementAndGet() + idSuffix;
    LossRecord loss;
    synchronized (losses) {
      // One loss of all tenants replaces a full list.
      boolean full = losses.size() >= MAX_LOSS_COUNT;
      if (full) {
        losses.clear();
      }
      loss = new LossRecord(id, server, full ? Set.of() : tenants, false, now, now, cause);
      losses.add(loss);
    }
    return control -> control.addLoss(loss);
  }

  private synchronized AbstractFSWAL<?> trackWal(WAL wal) throws IOException {
    AbstractFSWAL<?> tracked = trackedWals.get(wal);
    if (tracked != null) {
      return tracked;
    }
    if (!(wal instanceof AbstractFSWAL<?> fileWal)) {
      throw new IOException("WAL " + wal + " is not file-based; check hbase.wal.provider");
    }
    wal.registerWALActionsListener(
        new WALActionsListener() {
          @Override
          public void preLogRoll(Path oldPath, Path newPath) {
            Hook.runGuarded(
                () -> recordWalFile(WalFileName.parse(newPath.getName())),
                cause -> writer.write(addLoss(Set.of(), "", cause)));
          }
        });
    wal.registerWALActionsListener(new WalLeaseRecovery(wal, services.getConfiguration()));
    recordWalFile(getSyncedOffset(fileWal).file());
    trackedWals.put(wal, fileWal);
    return fileWal;
  }

  private void recordWalFile(WalFileName file) {
    writer.write(control -> control.getServer(server).addWalFile(file));
  }

  private static WalOffset getSyncedOffset(AbstractFSWAL<?> wal) throws IOException {
    // The length is absent if the WAL rolled between the two calls, or is closed.
    for (int attempt = 0; attempt < 10; attempt++) {
      Path file = wal.getCurrentFileName();
      OptionalLong length = wal.getLogFileSizeIfBeingWritten(file);
      if (length.isPresent() && file.equals(wal.getCurrentFileName())) {
        return new WalOffset(WalFileName.parse(file.getName()), length.getAsLong());
      }
    }
    throw new ClosedWalException(wal);
  }
}
