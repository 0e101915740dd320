package dev.tallow.core.image;

import com.google.common.util.concurrent.Futures;
import dev.tallow.core.model.CellCursors;
import dev.tallow.core.model.ObjectRef;
import dev.tallow.core.model.Segment;
import dev.tallow.core.store.IoFutures;
import dev.tallow.core.store.RunFormat;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The block indexes of a log's parts, read once on first use and shared by all tables. */
final class LogIndex {
  private static final int MAX_PENDING_READS = 32;

  private final RunOpener opener;
  private final String directory;
  private final List<Segment> log;
  private final long cut;
  private final Executor executor;
  private @Nullable Map<String, List<Part>> partsByTable;

  /** One table's blocks in a part whose valid commit times are {@code (from, to]}. */
  record Part(RunFormat.Reader reader, List<RunFormat.Block> blocks, long from, long to) {
    SortedRun.Piece toPiece() {
      return SortedRun.Piece.of(
          blocks,
          range ->
              CellCursors.filter(
                  reader.read(blocks.get(0).table(), range),
                  cell -> cell.commitTime() > from && cell.commitTime() <= to));
    }
  }

  LogIndex(RunOpener opener, String directory, List<Segment> log, long cut, Executor executor) {
    this.executor = executor;
    this.opener = opener;
    this.directory = directory;
    this.log = log;
    this.cut = cut;
  }

  /** Lists the parts that may hold cells of {@code table} committed at or after {@code time}. */
  synchronized List<Part> listParts(String table, long time) throws IOException {
    if (partsByTable == null) {
      partsByTable = readIndexes();
    }
    return partsByTable.getOrDefault(table, List.of()).stream()
        .filter(part -> part.to() >= time)
        .toList();
  }

  private Map<String, List<Part>> readIndexes() throws IOException {
    Map<String, List<Part>> partsOfTables = new HashMap<>();
    Deque<Future<List<Part>>> reads = new ArrayDeque<>();
    for (Segment segment : log) {
      long to = Math.min(segment.to(), cut);
      for (ObjectRef object : segment.from() < to ? segment.parts() : List.<ObjectRef>of()) {
        reads.add(Futures.submit(() -> readIndex(object, segment.from(), to), executor));
        while (reads.size() > MAX_PENDING_READS || (!reads.isEmpty() && reads.element().isDone())) {
          addParts(reads.remove(), partsOfTables);
        }
      }
    }
    for (Future<List<Part>> read : reads) {
      addParts(read, partsOfTables);
    }
    return partsOfTables;
  }

  private List<Part> readIndex(ObjectRef object, long from, long to) throws IOException {
    RunFormat.Reader reader = opener.open(directory, object);
    return reader.getBlocks().stream()
        .collect(Collectors.groupingBy(RunFormat.Block::table))
        .values()
        .stream()
        .map(blocks -> new Part(reader, blocks, from, to))
        .toList();
  }

  private static void addParts(Future<List<Part>> read, Map<String, List<Part>> partsOfTables)
      throws IOException {
    for (Part part : IoFutures.getResult(read)) {
      partsOfTables
          .computeIfAbsent(part.blocks().get(0).table(), key -> new ArrayList<>())
          .add(part);
    }
  }
}
