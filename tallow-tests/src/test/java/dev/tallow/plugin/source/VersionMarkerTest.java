package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.plugin.discard.DiscardMarkers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.KeepDeletedCells;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Durability;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.regionserver.StoreFileWriter;
import org.apache.hadoop.hbase.regionserver.compactions.CompactionConfiguration;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A revert's delete of a version, and the later puts at that version's timestamp. */
class VersionMarkerTest extends LoggedRegionFixture {
  @ParameterizedTest
  @EnumSource(KeepDeletedCells.class)
  void repeatedPutIsVisibleAfterAReopeningAndACompaction(KeepDeletedCells keepDeleted)
      throws IOException {
    openRegion(ColumnFamilyDescriptorBuilder.newBuilder(KEY).setKeepDeletedCells(keepDeleted));
    writeValue(1, "mistaken", NO_TTL);
    region.flush(true);
    deleteVersions(1);
    assertValues();
    region.close();
    reopenRegion();
    assertValues();

    writeValue(1, "corrected", NO_TTL);
    assertValues("corrected");
    region.flush(true);
    assertRestoreAfterDays(0, readFull());
    region.compact(true);
    assertValues("corrected");
    removeHooks();
    assertValues("corrected");
  }

  @Test
  void repeatedPutIsVisibleAfterAMinorCompactionWithHistoricalFiles() throws IOException {
    openRegion(
        ColumnFamilyDescriptorBuilder.newBuilder(KEY)
            .setConfiguration(StoreFileWriter.ENABLE_HISTORICAL_COMPACTION_FILES, "true")
            .setConfiguration(CompactionConfiguration.HBASE_HSTORE_COMPACTION_MIN_KEY, "2")
            .setConfiguration(
                CompactionConfiguration.HBASE_HSTORE_COMPACTION_MAX_SIZE_KEY, "50000"));
    // A store's file hooks reach only an observer that precedes the opening.
    region.close();
    reopenRegion();
    // The compaction omits this file, and so keeps the markers.
    writeValue(1, "x".repeat(100_000), NO_TTL);
    region.flush(true);
    deleteVersions(1);
    region.flush(true);
    for (int index = 0; index < 2; index++) {
      writeValue(1, "corrected", NO_TTL);
      region.flush(true);
    }

    region.compact(/* majorCompaction= */ false);

    assertThat(region.getStore(KEY).getStorefilesCount()).isEqualTo(3);
    assertValues("corrected");
  }

  @Test
  void repeatedLoadIsVisible() throws IOException {
    openRegion(1);
    loadCells(() -> {}, new KeyValue(KEY, KEY, KEY, now + 1, Bytes.toBytes("mistaken")));
    deleteVersions(1);
    loadCells(() -> {}, new KeyValue(KEY, KEY, KEY, now + 1, Bytes.toBytes("corrected")));

    assertValues("corrected");
    assertNoLoss();
  }

  @Test
  void readerWithoutThePluginReturnsNoDeletedVersion() throws IOException {
    openRegion(3);
    for (int offset = 1; offset <= 3; offset++) {
      writeValue(offset, "value" + offset, NO_TTL);
    }
    region.flush(true);
    deleteVersions(2, 3);
    region.flush(true);

    removeHooks();
    assertValues("value1");
  }

  /** The model is a map by timestamp, from which a delete only removes an entry. */
  @ParameterizedTest
  @CsvSource({"1, FALSE, false", "2, FALSE, true", "3, TRUE, false", "4, TRUE, true"})
  void randomHistoryMatchesTheModel(long seed, KeepDeletedCells keepDeleted, boolean mixesTtls)
      throws IOException {
    openRegion(
        ColumnFamilyDescriptorBuilder.newBuilder(KEY)
            .setMaxVersions(3)
            .setKeepDeletedCells(keepDeleted));
    Random random = new Random(seed);
    TreeMap<Integer, String> model = new TreeMap<>();
    for (int step = 0; step < 100; step++) {
      int offset = random.nextInt(3);
      switch (random.nextInt(12)) {
        case 0, 1 -> region.flush(true);
        case 2 -> region.compact(random.nextBoolean());
        case 3 -> {
          region.close();
          reopenRegion();
        }
        case 4, 5, 6 -> {
          deleteVersions(offset);
          model.remove(offset);
        }
        default -> {
          // No TTL ends at two days, when the region and the restore are compared by two clocks.
          long ttlMillis = mixesTtls ? (1 + 2 * random.nextInt(3)) * DAY_MILLIS : NO_TTL;
          writeValue(offset, "value" + step, ttlMillis);
          model.put(offset, "value" + step);
        }
      }
      assertValues(model.descendingMap().values().toArray(String[]::new));
    }
    region.flush(true);
    assertRestoreAfterDays(0, readFull());
    assertRestoreAfterDays(2, log.listCells());
    assertNoLoss();
  }

  private void writeValue(int offset, String value, long ttlMillis) throws IOException {
    Put put = new Put(KEY).addColumn(KEY, KEY, now + offset, Bytes.toBytes(value));
    put.setDurability(Durability.SYNC_WAL);
    region.put(ttlMillis == NO_TTL ? put : put.setTTL(ttlMillis));
  }

  private void deleteVersions(int... offsets) throws IOException {
    Delete delete = new Delete(KEY).setDurability(Durability.SYNC_WAL);
    for (int offset : offsets) {
      byte[] value = DiscardMarkers.encodeVersionScope(now + offset);
      delete.add(new KeyValue(KEY, KEY, KEY, now + offset, KeyValue.Type.Delete, value));
    }
    region.delete(delete);
  }

  /** Checks the region, and a restore of its log. */
  private void assertValues(String... expected) throws IOException {
    List<String> values = new ArrayList<>();
    for (var cell : region.get(new Get(KEY).readAllVersions()).rawCells()) {
      values.add(Bytes.toString(CellUtil.cloneValue(cell)));
    }
    assertThat(values).containsExactly(expected);
    assertRestoreAfterDays(0, log.listCells());
  }
}
