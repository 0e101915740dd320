package dev.tallow.hbase.wal;

import dev.tallow.common.model.Operation;
import dev.tallow.hbase.SchemaConverter;
import dev.tallow.plugin.source.PurgeMarker;
import dev.tallow.plugin.source.StoreMarker;
import dev.tallow.source.capture.RegionEpoch;
import dev.tallow.source.capture.WalEntry;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.hbase.shaded.protobuf.generated.WALProtos.BulkLoadDescriptor;
import org.apache.hadoop.hbase.shaded.protobuf.generated.WALProtos.StoreDescriptor;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.wal.WALKey;

/** Converts the plugin's WAL markers. */
final class MarkerConverter {
  private MarkerConverter() {}

  static WalEntry.Payload convertPurge(WALKey key, RegionEpoch epoch, PurgeMarker purge) {
    return new WalEntry.Change(
        new Operation.PurgeTombstones(
            key.getTableName().getQualifierAsString(),
            epoch.range(),
            purge.family(),
            purge.maxSequenceId(),
            new Operation.RetainedTombstones(purge.retainedSequenceId(), purge.retainedTimestamp()),
            purge.uncoveredAgeMillis()));
  }

  static BulkLoadReference convertBulkLoad(WALKey key, BulkLoadDescriptor descriptor) {
    List<String> files = new ArrayList<>();
    for (StoreDescriptor store : descriptor.getStoresList()) {
      for (String name : store.getStoreFileList()) {
        files.add(store.getFamilyName().toStringUtf8() + "/" + name);
      }
    }
    String region = Bytes.toString(key.getEncodedRegionName());
    return new BulkLoadReference(key.getTableName(), region, key.getSequenceId(), files);
  }

  static WalEntry.Payload convertStore(WALKey key, RegionEpoch epoch, StoreMarker store) {
    List<String> files =
        store.fileNames().stream()
            .map(name -> store.after().getDirectoryName() + "/" + name)
            .toList();
    String region = Bytes.toString(key.getEncodedRegionName());
    return new WalEntry.StoreFiles(
        new BulkLoadReference(key.getTableName(), region, key.getSequenceId(), files).format(),
        new Operation.UncoverCells(
            key.getTableName().getQualifierAsString(),
            epoch.range(),
            SchemaConverter.fromHBase(store.before().toDescriptor()),
            SchemaConverter.fromHBase(store.after().toDescriptor())));
  }
}
