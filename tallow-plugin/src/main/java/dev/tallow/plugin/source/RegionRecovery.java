package dev.tallow.plugin.source;

import dev.tallow.plugin.source.PendingChanges.PurgeIntent;
import dev.tallow.plugin.source.ServerRecords.LoadIntent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.io.HFileLink;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.HStore;
import org.apache.hadoop.hbase.regionserver.HStoreFile;
import org.apache.hadoop.hbase.regionserver.wal.WALUtil;
import org.apache.hadoop.hbase.shaded.protobuf.ProtobufUtil;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hbase.thirdparty.com.google.protobuf.ByteString;

/**
 * Logs the bulk loads and purges that committed without a WAL marker before a region's server died.
 * They are logged in the new epoch before its first write. Logging one twice is harmless.
 */
final class RegionRecovery {
  private final HRegion region;
  private final ServerRecorder recorder;
  private final List<LoadIntent> loads = new ArrayList<>();
  private final List<PurgeMarker> purges = new ArrayList<>();

  RegionRecovery(HRegion region, ServerRecorder recorder) {
    this.region = region;
    this.recorder = recorder;
  }

  /** Compares the records with the store files, which must not have changed since the opening. */
  void findCommitted(PendingChanges.Content pending) throws IOException {
    pending.lossCauses().forEach(this::recordLoss);
    for (LoadIntent intent : pending.loads()) {
      if (isCommitted(intent, pending.releasedFiles().contains(intent.fileName()))) {
        loads.add(intent);
      } else {
        recorder.releaseLoadedFile(intent);
      }
    }
    RunningLoad load = new RunningLoad(region);
    load.getIntents().addAll(loads);
    load.findConflict().ifPresent(this::recordLoss);
    for (PurgeIntent intent : pending.purges()) {
      HStore store = region.getStore(intent.marker().family());
      if (store != null && isCommitted(intent, store)) {
        purges.add(intent.marker());
      }
    }
  }

  /** A paused server can leave its intent and its output after the region has opened elsewhere. */
  private boolean isCommitted(PurgeIntent intent, HStore store) throws IOException {
    boolean hasOutput = false;
    boolean hasMajorOutput = false;
    boolean hasMinorResult = false;
    for (HStoreFile file : store.getStorefiles()) {
      Set<String> inputs =
          ProtobufUtil.toCompactedStoreFiles(
              file.getMetadataValue(HStoreFile.COMPACTION_EVENT_KEY));
      boolean isOutput = inputs.containsAll(intent.inputFiles());
      hasOutput |= isOutput;
      hasMajorOutput |= isOutput && file.isMajorCompactionResult();
      hasMinorResult |= !inputs.isEmpty() && !file.isMajorCompactionResult();
    }
    // A minor compaction may have copied the tombstones. A file-based tracker commits after the
    // marker.
    if (hasOutput ? hasMinorResult : !store.getStoreEngine().requireWritingToTmpDirFirst()) {
      recordLoss("a server stopped during a major compaction whose outcome the log may not match");
      return false;
    }
    return hasMajorOutput;
  }

  private boolean isCommitted(LoadIntent intent, boolean released) throws IOException {
    HStore store = intent.findStore(region).orElse(null);
    if (store == null) {
      return false;
    }
    HStoreFile file = findFile(store, intent.fileName()).orElse(null);
    if (file == null) {
      HFileLink link =
          StoreFileLinks.createLink(
              store.getReadOnlyConfiguration(),
              intent.table(),
              intent.encodedRegion(),
              intent.family(),
              intent.fileName());
      if (released || region.getFilesystem().exists(link.getArchivePath())) {
        recordLoss("a bulk load was compacted before its server stopped");
      }
      return false;
    }
    List<HStoreFile> laterFiles =
        store.getStorefiles().stream()
            .filter(
                other -> !other.equals(file) && other.getMaxSequenceId() > file.getMaxSequenceId())
            .toList();
    if (LoadedKeys.mayConflict(file, store, laterFiles)) {
      recordLoss("a write replaced a cell of a bulk load before its server stopped");
    }
    return true;
  }

  private static Optional<HStoreFile> findFile(HStore store, String name) {
    return store.getStorefiles().stream()
        .filter(file -> file.getPath().getName().equals(name))
        .findAny();
  }

  /**
   * Appends the markers, which must follow the region's open marker, and deletes the records.
   *
   * @return the loads that it logged
   */
  List<LoadIntent> logCommitted() throws IOException {
    RegionInfo info = region.getRegionInfo();
    for (PurgeMarker purge : purges) {
      // The new epoch may reuse the sequence ids of the last markers.
      long limit = Math.min(purge.maxSequenceId(), region.getOpenSeqNum() - 1);
      new PurgeMarker(
              purge.family(), limit, purge.retainedSequenceId(), purge.retainedTimestamp(), null)
          .appendTo(region);
    }
    for (LoadIntent load : loads) {
      Map<byte[], List<Path>> files =
          Map.of(Bytes.toBytes(load.family()), List.of(new Path(load.fileName())));
      WALUtil.writeBulkLoadMarkerAndSync(
          region.getWAL(),
          null,
          info,
          ProtobufUtil.toBulkLoadDescriptor(
              info.getTable(),
              ByteString.copyFrom(info.getEncodedNameAsBytes()),
              files,
              Map.of(load.fileName(), 0L),
              RunningLoad.parseSequenceId(load.fileName()),
              null,
              /* replicate= */ false),
          region.getMVCC());
    }
    if (!loads.isEmpty()) {
      // These markers lie far above the ids of their files, and no later epoch may reuse their ids.
      new SequenceIdFile(region).reserveSequenceIds();
    }
    recorder.clearPendingChanges(info);
    return loads;
  }

  private void recordLoss(String cause) {
    recorder.recordLoss(region.getRegionInfo().getTable(), cause);
  }
}
