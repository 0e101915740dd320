package dev.tallow.source.sequence;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.google.common.primitives.Ints;
import com.google.common.reflect.Reflection;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.RunFormat;
import dev.tallow.common.work.HeapBudget;
import dev.tallow.source.capture.Slice;
import dev.tallow.source.capture.SliceCodec;
import dev.tallow.source.spool.PartStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each stage of sealing reserves the heap of a large WAL entry before it allocates that. */
class SealingHeapTest {
  private static final byte FRAME_TAG = 3;

  @Test
  void largeSliceWaitsForHeapBeforeItIsRead(@TempDir Path directory) throws IOException {
    SegmentBuilder builder =
        new SegmentBuilder(
            Storages.open(new FileObjectStore(directory)),
            null,
            null,
            SealExecutors.DIRECT,
            InstantSource.system());
    PartStore parts = Reflection.newProxy(PartStore.class, (proxy, method, arguments) -> true);
    Slice.Extent extent = new Slice.Extent("batch", 30 << 20, 0, 30 << 20, 0, null);
    CellSelection cells = new CellSelection(0, 10, List.of(extent), Map.of());

    assertWaitsForHeap(
        HeapBudget.SEALED_SLICES,
        () -> builder.build(parts, new TenantId("a", 1), new Timeline(List.of()), cells, 1 << 20));
  }

  @Test
  void compressibleFrameWaitsForTheHeapOfItsRawBytes() throws IOException {
    int rawLength = 10 << 20;
    byte[] compressed = Zstd.compress(new byte[rawLength]);
    ByteBuffer content = ByteBuffer.allocate(9 + compressed.length);
    content.put(FRAME_TAG).putInt(rawLength).putInt(compressed.length).put(compressed);

    assertWaitsForHeap(HeapBudget.SEALED_FRAMES, () -> SliceCodec.decode(content.array(), null));
  }

  @Test
  void wideRowWaitsForTheHeapOfItsCellsAndNarrowRowsDoNot() throws IOException {
    int cellCount = 20_000;
    CellSorter wideRow = new CellSorter();
    CellSorter narrowRows = new CellSorter();
    wideRow.setTable("table");
    narrowRows.setTable("table");
    byte[] key = {'k'};
    for (int index = 0; index < cellCount; index++) {
      wideRow.add(new Cell(key, key, key, index, CellType.PUT, key, Cell.EMPTY, 1, index));
      narrowRows.add(
          new Cell(Ints.toByteArray(index), key, key, 1, CellType.PUT, key, Cell.EMPTY, 1, index));
    }
    List<Object> appendedCells = new ArrayList<>();
    RunFormat.Writer writer =
        Reflection.newProxy(
            RunFormat.Writer.class, (proxy, method, arguments) -> appendedCells.add(arguments[1]));

    assertWaitsForHeap(
        HeapBudget.SEALED_ROWS,
        () -> {
          narrowRows.drainTo(writer);
          wideRow.drainTo(writer);
        });

    assertThat(appendedCells).hasSize(cellCount);
  }

  /** The thread is interrupted in advance, so a wait for the full {@code budget} fails at once. */
  private static void assertWaitsForHeap(HeapBudget budget, ThrowingCallable action)
      throws IOException {
    try (var unused = budget.reserveBytes(Long.MAX_VALUE)) {
      Thread.currentThread().interrupt();
      assertThatThrownBy(action).hasMessageContaining("bytes of heap");
    } finally {
      Thread.interrupted();
    }
  }
}
