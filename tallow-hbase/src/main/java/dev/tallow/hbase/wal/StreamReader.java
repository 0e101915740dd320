package dev.tallow.hbase.wal;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.Operation;
import dev.tallow.plugin.source.ClockSteps;
import dev.tallow.plugin.source.LossMarker;
import dev.tallow.plugin.source.LossRecord;
import dev.tallow.plugin.source.PurgeMarker;
import dev.tallow.plugin.source.StoreMarker;
import dev.tallow.plugin.source.WalFileName;
import dev.tallow.plugin.source.WalLeaseRecovery;
import dev.tallow.plugin.source.WalLinks.LengthKind;
import dev.tallow.plugin.source.WalOffset;
import dev.tallow.source.capture.RegionEpoch;
import dev.tallow.source.capture.WalEntry;
import dev.tallow.source.capture.WalPosition;
import dev.tallow.source.capture.WalSource.Admission;
import dev.tallow.source.capture.WalSource.Loss;
import dev.tallow.source.capture.WalSource.Read;
import java.io.Closeable;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.regionserver.StoreFileInfo;
import org.apache.hadoop.hbase.shaded.protobuf.generated.WALProtos.BulkLoadDescriptor;
import org.apache.hadoop.hbase.shaded.protobuf.generated.WALProtos.RegionEventDescriptor;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.wal.WAL;
import org.apache.hadoop.hbase.wal.WALEdit;
import org.apache.hadoop.hbase.wal.WALKey;
import org.apache.hbase.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.jspecify.annotations.Nullable;

/** Reads one WAL stream of a RegionServer, file after file. Calls are serialized. */
final class StreamReader implements Closeable {

  private final SourceCluster cluster;
  private final String server;
  private final RegionEpochs epochs;
  private @Nullable WalFileReader reader;
  private final IncompleteEntryTimer incompleteEntry;
  private final TailLosses tailLosses = new TailLosses();
  private long nextLeaseRecoveryNanos = System.nanoTime();

  /** The newest sampled end in an open file. If the server dies, no link has that file's length. */
  private @Nullable WalOffset sampledEnd;

  /** The final length of the file of {@link #reader}, once it is known. */
  private OptionalLong closedLength = OptionalLong.empty();

  /** The state of one call of {@link #read}. */
  private static final class Batch {
    final List<WalEntry> entries = new ArrayList<>();
    final Map<String, Loss> losses = new LinkedHashMap<>();
    final List<Long> clockStepsMillis = new ArrayList<>();
    final ReadLimit limit;
    WalOffset position;
    long walBytes;
    boolean epochsRefreshed;

    /** Whether the end is not from the server, which thus has not reported its losses. */
    boolean serverSilent;

    @Nullable WalChain chain;

    Batch(WalOffset position, ReadLimit limit) {
      this.position = position;
      this.limit = limit;
    }

    void addLoss(Loss loss) {
      losses.putIfAbsent(loss.id(), loss);
    }
  }

  StreamReader(SourceCluster cluster, String server, RegionEpochs epochs) {
    this.cluster = cluster;
    this.server = server;
    this.incompleteEntry =
        new IncompleteEntryTimer(cluster.configuration(), InstantSource.system());
    this.epochs = epochs;
  }

  Read read(WalPosition from, WalPosition endPosition, long maxBytes) throws IOException {
    return read(from, endPosition, new ReadLimit(maxBytes, Admission.UNLIMITED), false);
  }

  /** {@code isStoredEnd} is whether the end is a replica's length, which is no synced length. */
  synchronized Read read(
      WalPosition from, WalPosition endPosition, ReadLimit limit, boolean isStoredEnd)
      throws IOException {
    WalOffset end = new WalOffset(WalFileName.parse(endPosition.file()), endPosition.offset());
    boolean serverSilent = isStoredEnd || end.offset() == HBaseWalSource.END_OF_FILE;
    if (!serverSilent) {
      sampledEnd = end;
    }
    Batch batch =
        from.equals(WalPosition.START)
            ? startStream(end, limit)
            : new Batch(new WalOffset(WalFileName.parse(from.file()), from.offset()), limit);
    batch.serverSilent = serverSilent;
    boolean reachedEnd = batch.position.file().compareTo(end.file()) > 0;
    try {
      // No open marker follows the record of an opening that was written late.
      if (epochs.hasUnloadedRecords()) {
        refreshEpochs(batch);
      }
      while (!reachedEnd && readFile(batch, end)) {
        reachedEnd = batch.position.file().equals(end.file());
        if (!reachedEnd) {
          advanceFile(batch, end);
        }
      }
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
    return new Read(
        batch.entries,
        new WalPosition(batch.position.file().toString(), batch.position.offset()),
        reachedEnd,
        batch.walBytes,
        List.copyOf(batch.losses.values()),
        batch.clockStepsMillis);
  }

  private Batch startStream(WalOffset end, ReadLimit limit) throws IOException {
    Batch batch = new Batch(end, limit);
    WalChain chain = getChain(batch, end);
    batch.position = new WalOffset(chain.getFirstFile(), 0);
    if (!chain.isContiguousFromStart()) {
      addChainLoss(batch);
    }
    return batch;
  }

  private void advanceFile(Batch batch, WalOffset end) throws IOException {
    WalFileName file = batch.position.file();
    WalChain chain = getChain(batch, end);
    batch.position = new WalOffset(chain.getNextFile(file), 0);
    if (!chain.isContiguousAfter(file)) {
      addChainLoss(batch);
    }
  }

  private void addChainLoss(Batch batch) throws IOException {
    WalFileName file = batch.position.file();
    String message =
        "the log before %s was released, so the spool's cursor is outdated"
            .formatted(WalFileName.describeFile(file.toString()));
    batch.addLoss(SourceCluster.createLoss(file + "/link", cluster.listTenantsOn(server), message));
  }

  private WalChain getChain(Batch batch, WalOffset end) throws IOException {
    if (batch.chain == null) {
      batch.chain = new WalChain(cluster.control(), cluster.flags(), end.file());
    }
    return batch.chain;
  }

  private long findSyncedLength(Batch batch, WalOffset end) throws IOException {
    WalFileName file = batch.position.file();
    WalChain chain = getChain(batch, end);
    return Math.max(
        Math.max(
            chain.findSyncedLength(file).orElse(0),
            chain.findRecordedLength(file, LengthKind.SYNCED).orElse(0)),
        sampledEnd != null && sampledEnd.file().equals(file) ? sampledEnd.offset() : 0);
  }

  @Override
  public synchronized void close() throws IOException {
    closedLength = OptionalLong.empty();
    WalFileReader current = reader;
    reader = null;
    if (current != null) {
      current.close();
    }
  }

  /** Returns whether the current file was read to its end, or to {@code end}. */
  private boolean readFile(Batch batch, WalOffset end) throws IOException {
    WalFileName file = batch.position.file();
    boolean open = file.equals(end.file()) && end.offset() != HBaseWalSource.END_OF_FILE;
    if (batch.position.offset() == HBaseWalSource.END_OF_FILE) {
      return true;
    }
    try {
      if (open) {
        return readOpenFile(batch, end.offset());
      }
      boolean isSkipped =
          batch.position.offset() == 0 && cluster.endsBeforeCapture(file, getChain(batch, end));
      if (!isSkipped && !readRolledFile(batch, end)) {
        return false;
      }
    } catch (FileNotFoundException e) {
      if (open || batch.position.offset() > 0 || !cluster.wasReleasedBeforeCapture(file)) {
        Loss loss =
            cluster.describeMissingFile(
                file.toString(), file.number(), cluster.listTenantsOn(server));
        batch.addLoss(new Loss(formatLossId(file, end, open), loss.tenants(), loss.gap()));
      }
    } catch (WalFileReader.DamagedWalException e) {
      String message = WalFileName.describeFile(file.toString()) + " cannot be read: ";
      batch.addLoss(
          SourceCluster.createLoss(
              formatLossId(file, end, open),
              cluster.listTenantsOn(server),
              message + e.getMessage()));
    }
    // An open file gets more entries, which this loss does not cover.
    batch.position = open ? end : new WalOffset(file, HBaseWalSource.END_OF_FILE);
    close();
    return true;
  }

  private boolean readOpenFile(Batch batch, long syncedLength) throws IOException {
    WalFileReader current = positionReader(batch);
    if (!readEntries(batch, current, syncedLength)) {
      return false;
    }
    if (batch.serverSilent && current.findKeyAfterIncompleteEntry(syncedLength).isEmpty()) {
      // An entry that a replica has only in part was not acknowledged.
      return true;
    }
    if (!current.hasParsed(syncedLength)) {
      incompleteEntry.checkDeadline(batch.position, syncedLength);
    }
    return current.hasParsed(syncedLength);
  }

  /** Reads a file that gets no more entries, because it was rolled or its server is dead. */
  private boolean readRolledFile(Batch batch, WalOffset end) throws IOException {
    WalFileName file = batch.position.file();
    WalFileReader current = positionReader(batch);
    if (closedLength.isEmpty()) {
      OptionalLong completeLength = findCompleteLength(batch, end, current);
      if (completeLength.isPresent()) {
        boolean exhausted = readEntries(batch, current, completeLength.getAsLong());
        // Only the closed file tells a sync that ended inside an entry from damage.
        if (!exhausted || current.hasParsed(completeLength.getAsLong())) {
          return exhausted;
        }
      }
      closedLength = OptionalLong.of(awaitClosedLength(file));
    }
    long length = closedLength.getAsLong();
    if (length < batch.position.offset()
        && end.offset() != HBaseWalSource.END_OF_FILE
        && !current.hasTrailer(length)
        && getChain(batch, end).findSyncedLength(file).orElse(Long.MAX_VALUE) <= length) {
      // Recovery dropped unacknowledged entries that a replica had. The server writes them again.
      closedLength = OptionalLong.empty();
      incompleteEntry.checkDeadline(batch.position, length);
      return false;
    }
    current.requireLength(length, batch.position.offset(), "captured");
    if (!readEntries(batch, current, length)) {
      return false;
    }
    current.requireParsed(length, findSyncedLength(batch, end));
    long recoveredLength =
        getChain(batch, end).findRecordedLength(file, LengthKind.RECOVERED).orElse(0);
    current.requireLength(length, recoveredLength, "recovered by HBase");
    // The link of a later file has the synced length of every other one.
    if (file.equals(end.file()) && !current.hasTrailer(length)) {
      tailLosses.findLoss(cluster, file).ifPresent(batch::addLoss);
    }
    return true;
  }

  /**
   * The length also applies once the file is closed: a read must not return more entries than the
   * scan of its backlog has counted. It is empty for a truncated file.
   */
  private OptionalLong findCompleteLength(Batch batch, WalOffset end, WalFileReader current)
      throws IOException {
    WalFileName file = batch.position.file();
    OptionalLong length = getChain(batch, end).findRecordedLength(file, LengthKind.COMPLETE);
    if (length.isEmpty()) {
      return length;
    }
    // Only a lease recovery, which leaves no trailer, may end a file before the cursor.
    long closed = cluster.wals().findClosedLength(file).orElse(Long.MAX_VALUE);
    boolean endsEarly = closed < batch.position.offset() && current.hasTrailer(closed);
    return closed < length.getAsLong() || endsEarly ? OptionalLong.empty() : length;
  }

  private static String formatLossId(WalFileName file, WalOffset end, boolean open) {
    return file + (open ? "@" + end.offset() : "");
  }

  /** HBase closes a rolled file in the background, after the next one is in use. */
  private long awaitClosedLength(WalFileName file) throws IOException {
    for (int attempt = 0; attempt < 40; attempt++) {
      OptionalLong length = cluster.wals().findClosedLength(file);
      if (length.isPresent()) {
        return length.getAsLong();
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
    }
    if (System.nanoTime() - nextLeaseRecoveryNanos >= 0) {
      if (!cluster.isLive(file.server())) {
        cluster.wals().recoverAbandonedFile(file);
      }
      nextLeaseRecoveryNanos = System.nanoTime() + WalLeaseRecovery.RETRY_INTERVAL.toNanos();
    }
    throw new IOException("WAL " + file + " was rolled, but HBase has not closed it yet");
  }

  private boolean isReaderAt(WalOffset position) {
    return reader != null && reader.getOffset().equals(position);
  }

  private WalFileReader positionReader(Batch batch) throws IOException {
    if (reader == null || !isReaderAt(batch.position)) {
      close();
      // Another reader may have passed the open markers before this position.
      refreshEpochs(batch);
      reader =
          new WalFileReader(
              cluster.wals(),
              batch.position.file(),
              batch.position.offset(),
              cluster.configuration());
    }
    return reader;
  }

  private boolean readEntries(Batch batch, WalFileReader current, long limit) throws IOException {
    while (!batch.limit.isReached(batch.walBytes)) {
      WAL.Entry entry = batch.limit.readEntry(current, limit);
      if (entry == null) {
        return !batch.limit.hasDeferredEntry();
      }
      WalOffset entryEnd = current.getOffset();
      batch.walBytes += entryEnd.offset() - batch.position.offset();
      batch.position = entryEnd;
      long stepMillis = ClockSteps.readStepMillis(entry.getKey());
      if (stepMillis != 0) {
        batch.clockStepsMillis.add(stepMillis);
      }
      // A live server's sample has reported every loss before its end.
      Optional<LossRecord> loss =
          batch.serverSilent ? LossMarker.tryParse(entry) : Optional.empty();
      if (loss.isPresent()) {
        batch.addLoss(cluster.convertLoss(loss.get()));
      } else if (!entry.getKey().getTableName().isSystemTable() && !entry.getEdit().isEmpty()) {
        try {
          convertEntry(batch, entry.getKey(), entry.getEdit());
        } catch (WalFileReader.DamagedWalException | InvalidProtocolBufferException e) {
          addEntryLoss(batch, entry.getKey(), e);
        } catch (RuntimeException e) {
          if (Throwables.getCausalChain(e).stream().anyMatch(IOException.class::isInstance)) {
            throw e;
          }
          addEntryLoss(batch, entry.getKey(), e);
        }
      }
    }
    return false;
  }

  /**
   * The entry's content fails in every pass. Its key and its end are intact, so it costs one table.
   */
  private void addEntryLoss(Batch batch, WALKey key, Exception cause)
      throws WalFileReader.DamagedWalException {
    String message = "a WAL entry cannot be converted: %.500s".formatted(cause);
    if (epochs.findEpoch(Bytes.toString(key.getEncodedRegionName()), batch.position) == null) {
      throw new WalFileReader.DamagedWalException(message, cause);
    }
    // The loss at a table's last such entry covers the earlier ones of this read.
    String id = batch.position.file() + "/" + batch.position.offset();
    batch.losses.put(
        "table " + key.getTableName(),
        SourceCluster.createTableLoss(id, key.getTableName(), message));
  }

  private void convertEntry(Batch batch, WALKey key, WALEdit edit) throws IOException {
    List<Cell> cells = EditConverter.convertCells(key, edit);
    if (!cells.isEmpty()) {
      addEntry(batch, key, epoch -> new WalEntry.Cells(cells));
      return;
    }
    for (org.apache.hadoop.hbase.Cell marker : edit.getCells()) {
      convertMarker(batch, key, marker);
    }
  }

  private void convertMarker(Batch batch, WALKey key, org.apache.hadoop.hbase.Cell marker)
      throws IOException {
    RegionEventDescriptor event = WALEdit.getRegionEventDescriptor(marker);
    if (event != null && event.getEventType() == RegionEventDescriptor.EventType.REGION_OPEN) {
      refreshEpochs(batch);
      convertOpening(batch, key, event.getLogSequenceNumber());
    }
    BulkLoadDescriptor load = WALEdit.getBulkLoadDescriptor(marker);
    if (load != null && !isStandbyEntry(batch, key)) {
      convertBulkLoad(batch, key, load);
    }
    StoreMarker.tryParse(marker)
        .ifPresent(
            store ->
                addEntry(batch, key, epoch -> MarkerConverter.convertStore(key, epoch, store)));
    PurgeMarker.tryParse(marker)
        .ifPresent(
            purge ->
                addEntry(batch, key, epoch -> MarkerConverter.convertPurge(key, epoch, purge)));
  }

  /** An opening without a presence record finds the epoch of the region's previous opening. */
  private void convertOpening(Batch batch, WALKey key, long openSequenceId) {
    String region = Bytes.toString(key.getEncodedRegionName());
    RegionEpoch epoch = epochs.findEpoch(region, batch.position);
    if (epoch != null && epoch.openSequenceId() != openSequenceId) {
      String id = batch.position.file() + "/" + batch.position.offset();
      String message = "region " + region + " reopened on " + server + " without the plugin";
      batch.addLoss(SourceCluster.createTableLoss(id, key.getTableName(), message));
    } else {
      addEntry(batch, key, ignored -> new WalEntry.RegionOpen());
    }
  }

  private void convertBulkLoad(Batch batch, WALKey key, BulkLoadDescriptor descriptor)
      throws IOException {
    BulkLoadReference load = MarkerConverter.convertBulkLoad(key, descriptor);
    Optional<String> missing = cluster.loads().findMissingFile(load);
    if (missing.isPresent()) {
      Loss loss = cluster.describeMissingFile(missing.get(), key.getWriteTime(), load.table());
      if (cluster.isUnheldLoadedFile(missing.get(), key.getWriteTime())) {
        // A loss would last until this pass, which can be long after the load.
        addInvalidation(batch, key, loss.gap().message());
      } else {
        batch.addLoss(loss);
      }
    } else if (!load.listFileNames().stream()
        .allMatch(name -> StoreFileInfo.hasBulkloadSeqId(new Path(name)))) {
      addInvalidation(
          batch, key, "a bulk load has no sequence id, so its order among writes is unknown");
    } else {
      addEntry(batch, key, epoch -> new WalEntry.BulkLoad(load.format()));
      return;
    }
    cluster.releaseBulkLoad(load);
  }

  private void addInvalidation(Batch batch, WALKey key, String cause) {
    var operation = new Operation.InvalidateTable(key.getTableName().getQualifierAsString(), cause);
    addEntry(batch, key, epoch -> new WalEntry.Change(operation));
  }

  private boolean isStandbyEntry(Batch batch, WALKey key) {
    return epochs.isStandby(key.getEncodedRegionName(), batch.position);
  }

  private void addEntry(Batch batch, WALKey key, Function<RegionEpoch, WalEntry.Payload> payload) {
    if (isStandbyEntry(batch, key)) {
      return;
    }
    String tenant = key.getTableName().getNamespaceAsString();
    String region = Bytes.toString(key.getEncodedRegionName());
    RegionEpoch epoch = epochs.findEpoch(region, batch.position);
    if (epoch == null) {
      String id = batch.position.file() + "/" + tenant;
      String message = "region " + region + " was open on " + server + " without the plugin";
      batch.addLoss(SourceCluster.createLoss(id, Set.of(tenant), message));
      return;
    }
    batch.entries.add(
        new WalEntry(
            tenant,
            key.getTableName().getQualifierAsString(),
            epoch,
            key.getSequenceId(),
            key.getWriteTime(),
            payload.apply(epoch)));
  }

  private void refreshEpochs(Batch batch) throws IOException {
    if (!batch.epochsRefreshed) {
      epochs.refresh();
      batch.epochsRefreshed = true;
    }
  }
}
