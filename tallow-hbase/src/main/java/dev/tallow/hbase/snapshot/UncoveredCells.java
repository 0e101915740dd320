package dev.tallow.hbase.snapshot;

import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.Operation;
import dev.tallow.common.resolve.CellResolver;
import dev.tallow.hbase.HBaseSite;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.KeepDeletedCells;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.CommonFSUtils;

/** Reads the cells that a store's files held beyond their family's former limits. */
public final class UncoveredCells {
  private UncoveredCells() {}

  /**
   * Omits the puts under a former standby's stale tombstones, which the log lacks. Throws {@link
   * java.io.FileNotFoundException}, also from the cursor, if a file is missing.
   */
  public static CellCursor openCursor(
      HBaseSite site,
      boolean isRemoteSite,
      TableName table,
      String encodedRegion,
      List<String> fileNames,
      Operation.UncoverCells change,
      long ttlTime)
      throws IOException {
    Configuration configuration = site.getConfiguration();
    TableDescriptor descriptor =
        TableDescriptorBuilder.newBuilder(table)
            .setColumnFamily(
                ColumnFamilyDescriptorBuilder.newBuilder(change.before().name())
                    .setKeepDeletedCells(
                        KeepDeletedCells.valueOf(change.before().keepDeleted().name()))
                    .build())
            .build();
    Predicate<Cell> staleTombstones =
        StaleTombstoneReader.selectTombstones(
            StaleTombstoneReader.findTombstones(site, isRemoteSite, descriptor),
            descriptor,
            change.range());
    String family = Bytes.toString(change.after().name());
    SnapshotFiles files =
        new SnapshotFiles(
            configuration,
            CommonFSUtils.getRootDirFileSystem(configuration),
            table,
            encodedRegion,
            change.range(),
            fileNames.stream().map(name -> family + "/" + name).toList());
    CellCursor raw =
        RegionCursor.open(files, change.range(), staleTombstones, /* isRemoteSite= */ false);
    return MobCursor.ofLog(CellResolver.selectUncovered(raw, change, ttlTime), files);
  }
}
