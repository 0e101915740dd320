package dev.tallow.tests.standby;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Suppliers;
import dev.tallow.common.config.Settings;
import dev.tallow.common.full.SnapshotReader;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.KeyRange;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.snapshot.HBaseCutSource;
import dev.tallow.remote.full.CutSource;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * A table whose cells expire 1 ms after a cut. Each family meets one of HBase's ways to discard
 * them before the snapshot.
 */
final class ExpiringCutCase {
  private static final int TTL_SECONDS = 1;
  private static final long TTL_MILLIS = TTL_SECONDS * 1000L;
  private static final byte[] KEPT_ROW = Bytes.toBytes("kept");
  private static final byte[] DELETED_ROW = Bytes.toBytes("deleted");
  private static final byte[] FLUSHED_FAMILY = Bytes.toBytes("flushed");
  private static final byte[] REMOVED_FAMILY = Bytes.toBytes("removed-file");
  private static final List<String> FAMILIES =
      List.of(
          "compacted",
          "compacted-cell-ttl",
          "flushed",
          "flushed-cell-ttl",
          "flushed-mob",
          "removed-file");

  private final HBaseSite site;

  ExpiringCutCase(HBaseSite site) {
    this.site = site;
  }

  void checkCut() throws Exception {
    // The cells must be written before the time at which they expire, however slow the host is.
    long leadMillis = 3000;
    // After a promotion, servers take their own cuts of any new namespace without this prefix.
    while (!tryCut(TableName.valueOf("tallow_expiring" + leadMillis, "t"), leadMillis)) {
      leadMillis *= 2;
    }
  }

  /** Returns false if the cut could not be scheduled within {@code leadMillis}. */
  private boolean tryCut(TableName name, long leadMillis) throws Exception {
    try (Admin admin = site.getConnection().getAdmin();
        Table table = site.getConnection().getTable(name)) {
      createTable(admin, name);
      long cutTime = System.currentTimeMillis() + leadMillis;
      writeCells(admin, table, cutTime - TTL_MILLIS);
      // HBaseCutSource first reads its settings between the cut and the snapshot.
      CutSource source =
          new HBaseCutSource(
              site,
              Suppliers.memoize(
                  () -> {
                    discardExpiredCells(admin, table);
                    return new Settings(Map.of());
                  }),
              InstantSource.system());
      CutSource.Cut cut = source.takeCut(name.getNamespaceAsString(), cutTime);
      if (cut.time() != cutTime) {
        return false;
      }
      assertThat(listPuts(cut.tables().get(0)))
          .containsExactlyElementsOf(FAMILIES.stream().map(family -> "kept/" + family).toList());

      admin.compact(name, REMOVED_FAMILY);
      waitUntilDiscarded(table, KEPT_ROW, REMOVED_FAMILY);
      return true;
    }
  }

  private static void createTable(Admin admin, TableName name) throws IOException {
    TableDescriptorBuilder descriptor = TableDescriptorBuilder.newBuilder(name);
    for (String family : FAMILIES) {
      descriptor.setColumnFamily(
          ColumnFamilyDescriptorBuilder.newBuilder(Bytes.toBytes(family))
              .setTimeToLive(family.endsWith("cell-ttl") ? Integer.MAX_VALUE : TTL_SECONDS)
              .setMobEnabled(family.endsWith("mob"))
              .setMobThreshold(0)
              .build());
    }
    admin.createNamespace(NamespaceDescriptor.create(name.getNamespaceAsString()).build());
    admin.createTable(descriptor.build());
  }

  private static void writeCells(Admin admin, Table table, long timestamp) throws IOException {
    table.put(createPuts("compacted", timestamp));
    table.put(createPuts("removed", timestamp));
    table.put(new Put(DELETED_ROW).addColumn(FLUSHED_FAMILY, KEPT_ROW, timestamp, KEPT_ROW));
    for (String family : listFamilies("compacted")) {
      table.delete(new Delete(DELETED_ROW).addFamily(Bytes.toBytes(family), timestamp));
    }
    admin.flushRegion(getRegionName(admin, table));
    table.put(createPuts("flushed", timestamp));
    table.delete(new Delete(DELETED_ROW).addFamily(FLUSHED_FAMILY, timestamp));
  }

  private static byte[] getRegionName(Admin admin, Table table) throws IOException {
    return admin.getRegions(table.getName()).get(0).getRegionName();
  }

  private static List<String> listFamilies(String prefix) {
    return FAMILIES.stream().filter(family -> family.startsWith(prefix)).toList();
  }

  private static List<Put> createPuts(String familyPrefix, long timestamp) {
    List<Put> puts = new ArrayList<>();
    for (String family : listFamilies(familyPrefix)) {
      Put put = new Put(KEPT_ROW).addColumn(Bytes.toBytes(family), KEPT_ROW, timestamp, KEPT_ROW);
      puts.add(family.endsWith("cell-ttl") ? put.setTTL(TTL_MILLIS) : put);
    }
    return puts;
  }

  /** The snapshot adds the flush. A major compaction has ended once its tombstone is purged. */
  private static void discardExpiredCells(Admin admin, Table table) {
    try {
      // HBase never removes a store's newest file.
      table.put(new Put(DELETED_ROW).addColumn(REMOVED_FAMILY, KEPT_ROW, KEPT_ROW));
      admin.flushRegion(getRegionName(admin, table), REMOVED_FAMILY);
      admin.compact(table.getName(), REMOVED_FAMILY);
      for (String family : listFamilies("compacted")) {
        admin.majorCompact(table.getName(), Bytes.toBytes(family));
        waitUntilDiscarded(table, DELETED_ROW, Bytes.toBytes(family));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void waitUntilDiscarded(Table table, byte[] row, byte[] family) {
    Scan scan = new Scan().setRaw(true).addFamily(family).withStartRow(row).withStopRow(row, true);
    await()
        .atMost(Duration.ofMinutes(2))
        .until(
            () -> {
              try (ResultScanner scanner = table.getScanner(new Scan(scan))) {
                return scanner.next() == null;
              }
            });
  }

  private static List<String> listPuts(CutSource.Table table) throws IOException {
    List<String> puts = new ArrayList<>();
    try (CellCursor cells = new SnapshotReader(table.opener(), table.snapshot(), KeyRange.ALL)) {
      for (Cell cell = cells.next(); cell != null; cell = cells.next()) {
        if (cell.type() == CellType.PUT) {
          puts.add(Bytes.toString(cell.row()) + "/" + Bytes.toString(cell.family()));
        }
      }
    }
    return puts;
  }
}
