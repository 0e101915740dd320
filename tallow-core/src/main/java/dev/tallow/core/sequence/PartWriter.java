package dev.tallow.core.sequence;

import dev.tallow.core.model.Cell;
import dev.tallow.core.model.ObjectRef;
import dev.tallow.core.spool.TenantSpool;
import dev.tallow.core.store.RunFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

/** Sorts cells into the parts of one segment, with a bounded number of them in memory. */
final class PartWriter {
  private static final long MAX_HEAP_BYTES = 48L << 20;
  private static final int CELL_OVERHEAD_BYTES = 110;

  private final TenantSpool spool;
  private final RunFormat format;
  private final long maxRawBytes;
  private final Executor encoders;
  private final List<CompletableFuture<Optional<ObjectRef>>> parts = new ArrayList<>();
  private Map<String, List<Cell>> cellsByTable = new TreeMap<>();
  private List<Cell> cells = new ArrayList<>();
  private String table = "";
  private long rawBytes;
  private long heapBytes;

  /** {@code encoders} bounds memory: it runs a task on the calling thread when it is busy. */
  PartWriter(TenantSpool spool, RunFormat format, long maxRawBytes, Executor encoders) {
    this.spool = spool;
    this.format = format;
    this.maxRawBytes = maxRawBytes;
    this.encoders = encoders;
  }

  /** Selects the table of the cells that follow. */
  void setTable(String name) {
    table = name;
    cells = cellsByTable.computeIfAbsent(name, key -> new ArrayList<>());
  }

  void add(Cell cell) {
    int size = cell.rawSize();
    if (rawBytes > 0 && (rawBytes + size > maxRawBytes || heapBytes > MAX_HEAP_BYTES)) {
      flush(encoders);
    }
    cells.add(cell);
    rawBytes += size;
    heapBytes += size + CELL_OVERHEAD_BYTES;
  }

  /** Returns the stored parts; empty if the spool refused one. */
  Optional<List<ObjectRef>> finish() throws IOException {
    if (rawBytes > 0) {
      flush(Runnable::run);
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

  private void flush(Executor executor) {
    Map<String, List<Cell>> content = cellsByTable;
    cellsByTable = new TreeMap<>();
    setTable(table);
    rawBytes = 0;
    heapBytes = 0;
    parts.add(CompletableFuture.supplyAsync(() -> storePart(content), executor));
  }

  private Optional<ObjectRef> storePart(Map<String, List<Cell>> content) {
    RunFormat.Writer writer = format.newWriter(RunFormat.Effort.LINK);
    content.forEach(
        (name, tableCells) -> {
          tableCells.sort(Cell.ORDER);
          tableCells.forEach(cell -> writer.append(name, cell));
        });
    content.clear();
    RunFormat.Encoded part = writer.finish();
    try {
      return spool.storePart(part) ? Optional.of(part.object()) : Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
