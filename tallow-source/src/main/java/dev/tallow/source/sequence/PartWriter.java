package dev.tallow.source.sequence;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.store.RunFormat;
import dev.tallow.source.spool.CapBudget;
import dev.tallow.source.spool.PartStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/** Sorts cells into the parts of one segment, with a bounded number of them in memory. */
final class PartWriter {
  private static final long MAX_HEAP_BYTES = 48L << 20;

  private final PartStore spool;
  private final RunFormat format;
  private final long maxRawBytes;
  private final SealExecutors executors;
  private final List<CompletableFuture<Optional<ObjectRef>>> parts = new ArrayList<>();
  private final Semaphore writePermits = new Semaphore(CapBudget.UNRESERVED_PART_COUNT);
  private CellSorter cells = new CellSorter();
  private String table = "";
  private long rawBytes;

  PartWriter(PartStore spool, RunFormat format, long maxRawBytes, SealExecutors executors) {
    this.spool = spool;
    this.format = format;
    this.maxRawBytes = maxRawBytes;
    this.executors = executors;
  }

  /** Selects the table of the cells that follow. */
  void setTable(String name) {
    table = name;
    cells.setTable(name);
  }

  void add(Cell cell) {
    int size = cell.rawSize();
    if (rawBytes > 0 && (rawBytes + size > maxRawBytes || cells.getHeapBytes() > MAX_HEAP_BYTES)) {
      flush(executors.encoders(), executors.writers());
    }
    cells.add(cell);
    rawBytes += size;
  }

  /** Returns the stored parts; empty if the spool refused one. */
  Optional<List<ObjectRef>> finish() throws IOException {
    if (rawBytes > 0) {
      flush(Runnable::run, Runnable::run);
    }
    List<ObjectRef> stored = new ArrayList<>();
    try {
      parts.forEach(part -> part.join().ifPresent(stored::add));
    } catch (CompletionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e.getCause() instanceof UncheckedIOException cause
          ? cause.getCause()
          : new IOException("cannot encode a segment part", e.getCause());
    }
    return stored.size() == parts.size() ? Optional.of(stored) : Optional.empty();
  }

  /** Deletes the stored parts, which no segment may refer to. */
  void abort() throws IOException {
    List<ObjectRef> stored = new ArrayList<>();
    parts.forEach(part -> part.exceptionally(e -> Optional.empty()).join().ifPresent(stored::add));
    spool.deleteParts(stored);
  }

  private void flush(Executor encoders, Executor writers) {
    CellSorter content = cells;
    cells = new CellSorter();
    setTable(table);
    rawBytes = 0;

    parts.add(
        CompletableFuture.supplyAsync(() -> encodePart(content), encoders)
            .thenApplyAsync(this::storePart, writers));
  }

  private RunFormat.Encoded encodePart(CellSorter content) {
    RunFormat.Writer writer = format.newWriter(RunFormat.Effort.LINK);
    content.drainTo(writer);
    return writer.finish();
  }

  private Optional<ObjectRef> storePart(RunFormat.Encoded part) {
    writePermits.acquireUninterruptibly();
    try {
      return spool.storePart(part) ? Optional.of(part.object()) : Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      writePermits.release();
    }
  }
}
