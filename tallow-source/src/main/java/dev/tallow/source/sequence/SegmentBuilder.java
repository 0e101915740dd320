package dev.tallow.source.sequence;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.HeapBudget;
import dev.tallow.common.work.LogStage;
import dev.tallow.source.capture.HeldBatch;
import dev.tallow.source.capture.Shards;
import dev.tallow.source.capture.Slice;
import dev.tallow.source.capture.SliceCodec;
import dev.tallow.source.capture.WalSource;
import dev.tallow.source.spool.PartStore;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Future;

/** Turns a range of a tenant's timeline into a segment with stored parts. Thread-safe. */
final class SegmentBuilder {
  /** Most tenants have a slice in every batch, and each read waits for several round trips. */
  private static final int MAX_PREFETCH_COUNT = 32;

  private static final long MAX_PREFETCH_BYTES = 16 << 20;

  private final Storage storage;
  private final Shards shards;
  private final WalSource source;
  private final SealExecutors executors;
  private final SliceReader reader;
  private final InstantSource clock;

  private record SliceRead(Slice.Extent extent, Future<byte[]> content) {}

  /** Captured changes that can never be read again. */
  static final class LostInputException extends IOException {
    private static final long serialVersionUID = 1L;

    LostInputException(IOException cause) {
      super("captured changes cannot be read: " + cause.getMessage(), cause);
    }
  }

  SegmentBuilder(
      Storage storage,
      Shards shards,
      WalSource source,
      SealExecutors executors,
      InstantSource clock) {
    this(
        storage,
        shards,
        source,
        executors,
        new SliceReader(shards, executors.readers(), clock),
        clock);
  }

  private SegmentBuilder(
      Storage storage,
      Shards shards,
      WalSource source,
      SealExecutors executors,
      SliceReader reader,
      InstantSource clock) {
    this.storage = storage;
    this.shards = shards;
    this.source = source;
    this.executors = executors;
    this.reader = reader;
    this.clock = clock;
  }

  /** Returns a builder that encodes and stores one part at a time, on the calling thread. */
  SegmentBuilder withSequentialParts() {
    return new SegmentBuilder(
        storage, shards, source, executors.withSequentialParts(), reader, clock);
  }

  /**
   * Returns a segment with {@code cells} and with the markers of {@code timeline} in their range;
   * empty if the spool refused a part.
   */
  Optional<Segment> build(
      PartStore spool, TenantId tenant, Timeline timeline, CellSelection cells, long maxPartBytes)
      throws IOException {
    long from = cells.from();
    long to = cells.to();
    long startNanos = System.nanoTime();
    LogStage.AGE_AT_SEAL.recordMillis(clock.millis() - to);
    PartWriter writer =
        new PartWriter(spool, storage.getRunFormat(tenant), maxPartBytes, executors);
    Optional<List<ObjectRef>> parts = Optional.empty();
    List<TimedOperation> operations = new ArrayList<>();
    try {
      addSlices(tenant, cells, writer);
      for (Slice.Marker marker : timeline.listMarkers(from, to)) {
        if (marker.operation() != null && !timeline.isRolledBack(marker)) {
          operations.add(new TimedOperation(timeline.getTime(marker), marker.operation()));
          if (marker.operation() instanceof Operation.UncoverCells change) {
            addUncoveredCells(
                Objects.requireNonNull(marker.bulkLoad()),
                change,
                timeline.getTime(marker),
                writer);
          }
        } else if (marker.bulkLoad() != null) {
          writer.setTable(marker.table());
          long time = timeline.getTime(marker);
          addBulkLoad(marker.bulkLoad(), time, writer)
              .map(cause -> new Operation.InvalidateTable(marker.table(), cause))
              .ifPresent(operation -> operations.add(new TimedOperation(time, operation)));
        }
      }
      parts = writer.finish();
    } finally {
      if (parts.isEmpty()) {
        writer.abort();
      }
    }
    LogStage.SEAL.recordSince(startNanos);
    return parts.map(stored -> new Segment(from, to, stored, operations, null));
  }

  private void addSlices(TenantId tenant, CellSelection cells, PartWriter writer)
      throws IOException {
    Queue<SliceRead> reads = new ArrayDeque<>();
    long prefetchedBytes = 0;
    for (Slice.Extent extent : cells.extents()) {
      // A slice above the prefetch limit is decoded before the next read starts.
      long heapBytes = extent.length() > MAX_PREFETCH_BYTES ? extent.length() : 0;
      try (var unused = HeapBudget.SEALED_SLICES.reserveBytes(heapBytes)) {
        reads.add(startSliceRead(extent));
        prefetchedBytes += extent.length();
        while (reads.size() >= MAX_PREFETCH_COUNT || prefetchedBytes > MAX_PREFETCH_BYTES) {
          byte[] content = waitForSlice(tenant, reads.remove());
          prefetchedBytes -= content.length;
          addCells(content, cells, writer);
        }
      }
    }
    while (!reads.isEmpty()) {
      addCells(waitForSlice(tenant, reads.remove()), cells, writer);
    }
  }

  private SliceRead startSliceRead(Slice.Extent extent) {
    long startNanos = System.nanoTime();
    return new SliceRead(
        extent,
        reader
            .startRead(extent)
            .whenComplete((content, failure) -> LogStage.SLICE_READ.recordSince(startNanos)));
  }

  private byte[] waitForSlice(TenantId tenant, SliceRead read) throws IOException {
    Slice.Extent extent = read.extent();
    try {
      return IoFutures.getResult(read.content());
    } catch (IOException e) {
      // A batch also disappears when its live slices are copied out.
      // The cells of a held one are lost only if its replay fails.
      if (SliceReader.isPermanent(e)
          && !HeldBatch.isHeld(extent)
          && shards.refresh().listSlices(tenant.name()).stream()
              .anyMatch(current -> extent.equals(current.extent()))) {
        throw new LostInputException(e);
      }
      throw e;
    }
  }

  private static void addCells(byte[] content, CellSelection cells, PartWriter writer)
      throws IOException {
    SliceCodec.decode(
        content,
        new SliceCodec.Visitor() {
          @Override
          public long beginEpoch(String epochKey, String table) {
            writer.setTable(table);
            return cells.floors().getOrDefault(epochKey, 0L);
          }

          @Override
          public boolean includesTime(long time) {
            return time > cells.from() && time <= cells.to();
          }

          @Override
          public void visitCell(Cell cell) {
            writer.add(cell);
          }
        });
  }

  private void addUncoveredCells(
      String reference, Operation.UncoverCells change, long time, PartWriter writer)
      throws IOException {
    writer.setTable(change.table());
    try (CellCursor cells = source.readUncoveredCells(reference, change, time)) {
      for (Cell cell = cells.next(); cell != null; cell = cells.next()) {
        writer.add(cell.withPosition(time, cell.sequenceId()));
      }
    } catch (IOException e) {
      throw isStoreFileLost(e) ? new LostInputException(e) : e;
    }
  }

  /** Returns why the log cannot reproduce the load, or empty if it does. */
  private Optional<String> addBulkLoad(String reference, long time, PartWriter writer)
      throws IOException {
    try (CellCursor cells = source.readBulkLoad(reference)) {
      for (Cell cell = cells.next(); cell != null; cell = cells.next()) {
        // Only a write through the WAL comes with a column reset.
        if (cell.type() == CellType.DELETE_VERSION
            || cell.type() == CellType.DELETE_FAMILY_VERSION) {
          return Optional.of(
              "a bulk load deletes single versions, and the log lacks the versions that this exposes");
        }
        writer.add(cell.withPosition(time, cell.sequenceId()));
      }
      return Optional.empty();
    } catch (IOException e) {
      if (!isStoreFileLost(e)) {
        throw e;
      }
      return Optional.of("a bulk-loaded file cannot be read: %.500s".formatted(e.getMessage()));
    }
  }

  /** An EOFException proves nothing: Hadoop throws it when a server closes the connection. */
  private static boolean isStoreFileLost(IOException failure) {
    return failure instanceof CorruptObjectException || failure instanceof FileNotFoundException;
  }
}
