package dev.tallow.plugin.standby;

import static dev.tallow.plugin.standby.CellBlockService.Status.DECLINED;
import static dev.tallow.plugin.standby.CellBlockService.Status.FAILED;
import static dev.tallow.plugin.standby.CellBlockService.Status.WRITTEN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.store.IoFutures;
import dev.tallow.hbase.CellConverter;
import dev.tallow.tests.plugin.LocalRegions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.hbase.ArrayBackedTag;
import org.apache.hadoop.hbase.TagType;
import org.apache.hadoop.hbase.TagUtil;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.coprocessor.ObserverContext;
import org.apache.hadoop.hbase.coprocessor.RegionCoprocessorEnvironment;
import org.apache.hadoop.hbase.coprocessor.RegionObserver;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.MiniBatchOperationInProgress;
import org.apache.hadoop.hbase.regionserver.RegionScanner;
import org.apache.hadoop.hbase.regionserver.wal.WALActionsListener;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.wal.WALEdit;
import org.apache.hadoop.hbase.wal.WALKey;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Writes blocks to a real region. */
class CellBlockServiceTest {
  private final Closer resources = Closer.create();
  private final ByteBuffer request = ByteBuffer.allocate(1 << 10);
  private HRegion region;
  private final CellBlockService service =
      new CellBlockService(name -> name.equals("open") ? region : null, () -> {});

  @BeforeEach
  void createRegion(@TempDir Path directory) throws IOException {
    region =
        LocalRegions.createRegion(
            directory, ColumnFamilyDescriptorBuilder.newBuilder(Bytes.toBytes("f")), resources);
  }

  @AfterEach
  void closeRegion() throws IOException {
    resources.close();
  }

  @Test
  void eachBlockIsWrittenWholeOrDeclinedAlone() throws IOException {
    byte[] tags =
        TagUtil.fromList(List.of(new ArrayBackedTag(TagType.ACL_TAG_TYPE, Bytes.toBytes("acl"))));
    Cell[] cells = {
      createCell("a", "f", CellType.PUT, tags),
      createCell("b", "f", CellType.DELETE_COLUMN, Cell.EMPTY),
      createCell("c", "f", CellType.PUT, Cell.EMPTY)
    };
    Cell declined = createCell("d", "f", CellType.PUT, Cell.EMPTY);
    addBlock("moved", declined);
    addBlock("open", declined, createCell("e", "dropped", CellType.PUT, Cell.EMPTY));
    addBlock("open", cells);

    assertThat(sendRequest()).containsExactly(DECLINED, DECLINED, WRITTEN);
    assertThat(scanCells()).containsExactly(cells);
  }

  @Test
  void blockIsNotConfirmedIfItsWalFileIsClosedBeforeTheSync() throws IOException {
    LocalRegions.loadObserver(
        region,
        new RegionObserver() {
          @Override
          public void postBatchMutateIndispensably(
              ObserverContext<RegionCoprocessorEnvironment> context,
              MiniBatchOperationInProgress<Mutation> batch,
              boolean success)
              throws IOException {
            region.getWAL().rollWriter(/* force= */ true);
          }
        });
    addBlock("open", createCell("a", "f", CellType.PUT, Cell.EMPTY));
    assertThat(sendRequest()).containsExactly(FAILED);

    region.setCoprocessorHost(null);
    assertThat(sendRequest()).containsExactly(WRITTEN);
  }

  @Test
  void rollWaitsForARequestThatTakesASecond() throws Exception {
    FutureTask<?> roll = new FutureTask<>(() -> region.getWAL().rollWriter(/* force= */ true));
    LocalRegions.loadObserver(
        region,
        new RegionObserver() {
          @Override
          public void postBatchMutateIndispensably(
              ObserverContext<RegionCoprocessorEnvironment> context,
              MiniBatchOperationInProgress<Mutation> batch,
              boolean success)
              throws IOException {
            new Thread(roll).start();
            IoFutures.waitForCompletion(roll, 1000);
          }
        });
    addBlock("open", createCell("a", "f", CellType.PUT, Cell.EMPTY));

    assertThat(sendRequest()).containsExactly(WRITTEN);
    roll.get();
  }

  @Test
  @Timeout(300)
  void sectionsThatEndDuringASyncShareTheNext() throws Exception {
    AtomicInteger markerCount = new AtomicInteger();
    CountDownLatch firstSyncEnd = new CountDownLatch(1);
    resources.register(firstSyncEnd::countDown);
    region
        .getWAL()
        .registerWALActionsListener(
            new WALActionsListener() {
              @Override
              public void visitLogEntryBeforeWrite(RegionInfo info, WALKey key, WALEdit edit) {
                markerCount.incrementAndGet();
                Uninterruptibles.awaitUninterruptibly(firstSyncEnd);
              }
            });
    WalSync.Registry syncs = new WalSync.Registry();
    List<FutureTask<Optional<IOException>>> results = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      WalSync.Section section = syncs.beginSection(region.getWAL());
      resources.register(section::close);
      section.addRegion(region);
      results.add(new FutureTask<>(section::trySync));
      Thread thread = new Thread(results.get(index));
      thread.start();
      boolean isFirst = index == 0;
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () -> isFirst ? markerCount.get() == 1 : thread.getState() == Thread.State.WAITING);
    }

    firstSyncEnd.countDown();

    for (FutureTask<Optional<IOException>> result : results) {
      assertThat(result.get()).isEmpty();
    }
    assertThat(markerCount).hasValue(2);
  }

  private static Cell createCell(String row, String family, CellType type, byte[] tags) {
    byte[] key = Bytes.toBytes(row);
    return new Cell(key, Bytes.toBytes(family), key, 1, type, key, tags, 0, 0);
  }

  private void addBlock(String regionName, Cell... cells) {
    request.putInt(regionName.length()).put(Bytes.toBytes(regionName));
    request.putInt(
        Arrays.stream(cells)
            .mapToInt(cell -> Integer.BYTES + CellConverter.computeKeyValueLength(cell))
            .sum());
    for (Cell cell : cells) {
      CellConverter.writeKeyValue(cell, request.putInt(CellConverter.computeKeyValueLength(cell)));
    }
  }

  private List<CellBlockService.Status> sendRequest() {
    return service.writeBlocks(Arrays.copyOf(request.array(), request.position())).stream()
        .map(CellBlockService.Outcome::status)
        .toList();
  }

  private List<Cell> scanCells() throws IOException {
    List<org.apache.hadoop.hbase.Cell> stored = new ArrayList<>();
    try (RegionScanner scanner = region.getScanner(new Scan().setRaw(true))) {
      for (boolean hasMore = true; hasMore; ) {
        List<org.apache.hadoop.hbase.Cell> row = new ArrayList<>();
        hasMore = scanner.next(row);
        stored.addAll(row);
      }
    }
    return stored.stream().map(cell -> CellConverter.fromHBase(cell, 0)).toList();
  }
}
