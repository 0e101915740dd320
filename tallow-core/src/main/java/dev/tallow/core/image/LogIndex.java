package dev.tallow.core.image;

import dev.tallow.core.model.CellCursors;
import dev.tallow.core.model.ObjectRef;
import dev.tallow.core.model.Segment;
import dev.tallow.core.store.RunFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The block indexes of a log's parts, read once on first use and shared by all tables. */
final class LogIndex {
  private final RunOpener opener;
  private final String directory;
  private final List<Segment> log;
  private final long cut;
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

  LogIndex(RunOpener opener, String directory, List<Segment> log, long cut) {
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
    Map<String, List<Part>> parts = new HashMap<>();
    for (Segment segment : log) {
      long to = Math.min(segment.to(), cut);
      for (ObjectRef object : segment.from() < to ? segment.parts() : List.<ObjectRef>of()) {
        RunFormat.Reader reader = opener.open(directory, object);
        reader.getBlocks().stream()
            .collect(Collectors.groupingBy(RunFormat.Block::table))
            .forEach(
                (table, blocks) ->
                    parts
                        .computeIfAbsent(table, key -> new ArrayList<>())
                        .add(new Part(reader, blocks, segment.from(), to)));
      }
    }
    return parts;
  }
}
