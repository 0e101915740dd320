package dev.tallow.common.store;

import dev.tallow.common.model.CellCursors;
import java.util.List;
import java.util.stream.Collectors;

/**
 * One table's blocks in a part whose valid commit times are {@code (from, to]}.
 *
 * @param maxBlockBytes the raw size of the largest stored block, also if {@code blocks} is a
 *     summary
 */
public record LogPart(
    RunFormat.Reader reader, List<RunFormat.Block> blocks, long maxBlockBytes, long from, long to) {
  public static List<LogPart> splitByTable(RunFormat.Reader reader, long from, long to) {
    return reader.getBlocks().stream()
        .collect(Collectors.groupingBy(RunFormat.Block::table))
        .values()
        .stream()
        .map(
            blocks ->
                new LogPart(
                    reader,
                    blocks,
                    blocks.stream().mapToLong(RunFormat.Block::rawBytes).max().orElseThrow(),
                    from,
                    to))
        .toList();
  }

  public String getTable() {
    return blocks.get(0).table();
  }

  public SortedRun.Piece toPiece() {
    return SortedRun.Piece.of(
        blocks,
        range ->
            CellCursors.filter(
                reader.read(getTable(), range),
                cell -> cell.commitTime() > from && cell.commitTime() <= to));
  }
}
