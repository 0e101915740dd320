package dev.tallow.tests.link;

import com.google.common.primitives.Ints;
import dev.tallow.common.full.SnapshotSource;
import dev.tallow.common.full.TableSnapshot;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.FullManifest;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.TableSchema;
import dev.tallow.tests.harness.SlowStorage;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** One table of generated rows, which compress to about 45%, read at the rate of one stream. */
final class GeneratedSnapshots implements SnapshotSource {
  static final String TABLE = "data";
  static final int VALUE_BYTES = 1000;

  private static final int RANDOM_BYTES = 440;
  private static final int RANGE_COUNT = Integer.getInteger("ranges", 32);
  private static final int ROWS_PER_READ = 1000;
  private static final byte[] FAMILY = {'f'};

  private final int rowCount;
  private final SlowStorage slowStorage;

  GeneratedSnapshots(int rowCount, SlowStorage slowStorage) {
    this.rowCount = rowCount;
    this.slowStorage = slowStorage;
  }

  static Cell createCell(int rowIndex) {
    byte[] value = new byte[RANDOM_BYTES];
    new SplittableRandom(rowIndex).nextBytes(value);
    return new Cell(
        Ints.toByteArray(rowIndex),
        FAMILY,
        FAMILY,
        1,
        CellType.PUT,
        Arrays.copyOf(value, VALUE_BYTES),
        Cell.EMPTY,
        0,
        0);
  }

  @Override
  public NamespaceSettings readSettings(String tenant) {
    return NamespaceSettings.DEFAULT;
  }

  @Override
  public List<String> listTables(String tenant) {
    return List.of(TABLE);
  }

  @Override
  public long measureTenantBytes(String tenant) {
    return (long) rowCount * VALUE_BYTES;
  }

  @Override
  public String newSnapshotName() {
    return UUID.randomUUID().toString();
  }

  @Override
  public Optional<TableSnapshot> takeSnapshot(String tenant, String table, String snapshotName) {
    List<TableSnapshot.Range> ranges =
        IntStream.range(0, RANGE_COUNT)
            .mapToObj(index -> new KeyRange(getBoundary(index), getBoundary(index + 1)))
            .map(keys -> new TableSnapshot.Range(keys, measureTenantBytes(tenant) / RANGE_COUNT))
            .toList();
    var family =
        new TableSchema.Family(
            FAMILY, 1, 0, Integer.MAX_VALUE, TableSchema.KeepDeleted.FALSE, false);
    var cutoff = new FullManifest.Cutoff(KeyRange.ALL, FAMILY, Long.MAX_VALUE);
    return Optional.of(
        new TableSnapshot(
            snapshotName,
            new TableSchema(table, Cell.EMPTY, List.of(family)),
            true,
            List.of(),
            List.of(cutoff),
            ranges));
  }

  private byte[] getBoundary(int rangeIndex) {
    return rangeIndex % RANGE_COUNT == 0
        ? Cell.EMPTY
        : Ints.toByteArray(rowCount / RANGE_COUNT * rangeIndex);
  }

  @Override
  public CellCursor readSnapshot(String snapshotName, KeyRange keys, long ttlTime) {
    int end = keys.end().length == 0 ? rowCount : Ints.fromByteArray(keys.end());
    AtomicInteger next =
        new AtomicInteger(keys.start().length == 0 ? 0 : Ints.fromByteArray(keys.start()));
    return () -> {
      int rowIndex = next.getAndIncrement();
      if (rowIndex % ROWS_PER_READ == 0) {
        slowStorage.delayCall(0, ROWS_PER_READ * VALUE_BYTES);
      }
      return rowIndex < end ? createCell(rowIndex) : null;
    };
  }

  @Override
  public Map<String, String> listSnapshots() {
    return Map.of();
  }

  @Override
  public long measurePinnedBytes(String snapshotName, List<KeyRange> excludedRanges) {
    return 0;
  }

  @Override
  public void deleteSnapshot(String snapshotName) {}
}
