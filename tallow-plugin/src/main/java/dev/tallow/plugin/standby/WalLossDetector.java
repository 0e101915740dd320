package dev.tallow.plugin.standby;

import java.io.EOFException;
import java.io.IOException;
import java.text.ParseException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.Server;
import org.apache.hadoop.hbase.client.Durability;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.RegionReplicaUtil;
import org.apache.hadoop.hbase.coprocessor.RegionCoprocessorEnvironment;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.HStore;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.apache.hadoop.hbase.wal.WAL;
import org.apache.hadoop.hbase.wal.WALEdit;
import org.apache.hadoop.hbase.wal.WALFactory;
import org.apache.hadoop.hbase.wal.WALKey;
import org.apache.hadoop.hbase.wal.WALSplitUtil;
import org.apache.hadoop.hbase.wal.WALStreamReader;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that one region has opened without an edit that it acknowledged to an applier. HBase
 * recovers whatever WALs it finds. So each edit is added to the region's {@link RequiredEdits}
 * after its sync and before its reply, and the next opening after a crash must find them in store
 * files or recovered edits. Otherwise it sets the loss marker of the {@link StoreInventory}.
 */
final class WalLossDetector {
  private static final Logger LOG = LoggerFactory.getLogger(WalLossDetector.class);

  /** A write's hooks run in the thread of its request. */
  private static final ThreadLocal<@Nullable Append> LAST_APPEND = new ThreadLocal<>();

  private volatile @Nullable Opening opening;

  /** What the previous opening acknowledged, until it has been verified. */
  private @Nullable RequiredEdits unverifiedEdits;

  private boolean hasPreviousRecord;

  private record Opening(
      HRegion region,
      WalFileCounter files,
      EditRecordStore store,
      EditRecordStore.EditRecord record) {}

  /** An applier's edit, and the WAL's file before it was appended. */
  record Append(Opening opening, WALKey key, Set<byte[]> families, OptionalLong fileNumber) {
    private void addToRecord() {
      OptionalLong knownFile =
          opening.files().findFileNumber().equals(fileNumber) ? fileNumber : OptionalLong.empty();
      opening
          .record()
          .updateEdits(
              edits -> {
                families.forEach(family -> edits.addEdit(family, knownFile, key.getSequenceId()));
                removeObsoleteEdits(edits, opening.region());
              });
    }
  }

  /** Returns null for a region that has no applier's edits of its own, or no cluster. */
  private synchronized @Nullable Opening findOpening(RegionCoprocessorEnvironment environment) {
    RegionInfo info = environment.getRegionInfo();
    if (opening == null
        && !info.getTable().isSystemTable()
        && RegionReplicaUtil.isDefaultReplica(info)
        && environment.getOnlineRegions() instanceof Server server
        && server.getZooKeeper() != null
        && environment.getRegion() instanceof HRegion region) {
      EditRecordStore store = EditRecordStore.getInstance(server.getZooKeeper());
      opening =
          new Opening(
              region, WalFileCounter.getInstance(region.getWAL()), store, store.createRecord(info));
    }
    return opening;
  }

  synchronized void beginOpen(RegionCoprocessorEnvironment environment) throws IOException {
    Opening current = findOpening(environment);
    unverifiedEdits = current == null ? null : current.record().readPrevious().orElse(null);
    hasPreviousRecord = unverifiedEdits != null;
  }

  /**
   * Does nothing once it has succeeded. It must precede the replay, whose flush would cover a
   * missing edit with later ones.
   */
  synchronized void verifyEdits(RegionCoprocessorEnvironment environment) throws IOException {
    RequiredEdits edits = unverifiedEdits;
    if (edits == null) {
      return;
    }
    HRegion region = (HRegion) environment.getRegion();
    RegionInfo info = region.getRegionInfo();
    Configuration configuration = region.getReadOnlyConfiguration();
    edits.removeFlushedEdits(family -> getFlushedId(region, family));
    FileSystem fileSystem = CommonFSUtils.getWALFileSystem(configuration);
    for (Path file : WALSplitUtil.getSplitEditFilesSorted(fileSystem, region.getWALRegionDir())) {
      removeRecoveredEdits(edits, fileSystem, file, configuration);
    }
    Optional<String> lostEdit = edits.describeEdit();
    if (lostEdit.isPresent()) {
      String message =
          "region %s has opened without %s, which it had acknowledged, so HBase has lost a WAL or its end"
              .formatted(info.getEncodedName(), lostEdit.get());
      LOG.warn("Standby table {}: {}", info.getTable(), message);
      new StoreInventory(configuration, info, region.getTableDescriptor().getColumnFamilies()[0])
          .recordLoss(message);
      WalLossNotice.publishNotice(
          environment.getConnection(), info.getTable().getNamespaceAsString());
    }
    unverifiedEdits = null;
  }

  private static void removeRecoveredEdits(
      RequiredEdits edits, FileSystem fileSystem, Path file, Configuration configuration)
      throws IOException {
    try (WALStreamReader reader = WALFactory.createStreamReader(fileSystem, file, configuration)) {
      for (WAL.Entry entry = reader.next(); entry != null; entry = reader.next()) {
        long sequenceId = entry.getKey().getSequenceId();
        entry
            .getEdit()
            .getCells()
            .forEach(cell -> edits.removeRecoveredEdit(CellUtil.cloneFamily(cell), sequenceId));
      }
    } catch (IOException e) {
      // HBase's replay also ends a file at these failures, and repeats the opening after others.
      if (!(e instanceof EOFException || e.getCause() instanceof ParseException)) {
        throw e;
      }
    }
  }

  /** A family that was dropped needs no edit. */
  private static long getFlushedId(HRegion region, byte[] family) {
    HStore store = region.getStore(family);
    return store == null ? Long.MAX_VALUE : store.getMaxSequenceId().orElse(0);
  }

  /**
   * Removes the synced edits that a split may omit, and returns whether any is in no store file.
   */
  private static boolean removeObsoleteEdits(RequiredEdits edits, HRegion region) {
    edits.removeFlushedEdits(family -> getFlushedId(region, family));
    byte[] regionName = region.getRegionInfo().getEncodedNameAsBytes();
    // A family without unflushed edits has a negative id, which removes nothing.
    return edits.removeFlushedEdits(
        family -> region.getWAL().getEarliestMemStoreSeqNum(regionName, family) - 1);
  }

  /**
   * Must follow each in-memory compaction. If it drops the cells of the oldest edits, HBase stops
   * recovering them, although no store file has their sequence ids.
   */
  void pruneRecord() {
    Opening current = opening;
    try {
      if (current != null) {
        current.record().updateAndWriteEdits(edits -> removeObsoleteEdits(edits, current.region()));
      }
    } catch (IOException e) {
      LOG.warn("A record keeps obsolete edits until the RegionServer's next write of records", e);
    }
  }

  /** HBase has flushed what it replayed. After a failure, each scrub and write verifies again. */
  synchronized void endOpen(RegionCoprocessorEnvironment environment) {
    try {
      verifyEdits(environment);
      if (hasPreviousRecord && opening != null) {
        opening.record().deleteZnode();
      }
    } catch (IOException e) {
      LOG.warn("Cannot verify the recovery of region {}", environment.getRegionInfo(), e);
    }
  }

  /** Must follow a close that has flushed the region. */
  synchronized void endClose() {
    try {
      if (opening != null) {
        opening.record().closeRecord();
      }
    } catch (IOException e) {
      LOG.warn("A record of flushed edits stays until its region opens", e);
    }
  }

  void beginAppend(RegionCoprocessorEnvironment environment, WALKey key, WALEdit edit)
      throws IOException {
    Opening current = Fence.findCallerSession() == null ? null : findOpening(environment);
    if (current != null) {
      verifyEdits(environment);
      LAST_APPEND.set(
          new Append(current, key, edit.getFamilies(), current.files().findFileNumber()));
    }
  }

  /** Records a synced put. A cell block is not synced yet, so its service records it. */
  static void endBatch(Mutation first, boolean isWritten) throws IOException {
    if (!(first instanceof CellBlockService.BlockPut)) {
      Optional<Append> append = takeAppend();
      if (append.isPresent() && isWritten && first.getDurability() == Durability.FSYNC_WAL) {
        recordAppends(List.of(append.get()));
      }
    }
  }

  /** Returns the edit of this thread's last write, once. */
  static Optional<Append> takeAppend() {
    Append append = LAST_APPEND.get();
    LAST_APPEND.remove();
    return Optional.ofNullable(append);
  }

  /** {@code appends} must be synced, because a crash may lose others. */
  static void recordAppends(Iterable<Append> appends) throws IOException {
    Set<EditRecordStore> stores = new HashSet<>();
    for (Append append : appends) {
      append.addToRecord();
      stores.add(append.opening().store());
    }
    for (EditRecordStore store : stores) {
      store.writeChanges();
    }
  }
}
