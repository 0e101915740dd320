package dev.tallow.common.model;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A store file of a snapshot. Store files are immutable, so rows that have the same files in two
 * snapshots have the same cells.
 *
 * @param id a hash of the file's name and size and of the table's descriptor; unique to the
 *     snapshot if the file's cells can expire or refer to other files
 * @param range bounds the rows that the snapshot has in this file
 */
public record SourceFile(long id, KeyRange range) {
  /** Lists the rows that have the same files in {@code before} and {@code after}. */
  public static List<KeyRange> listUnchangedRanges(
      List<SourceFile> before, List<SourceFile> after) {
    return KeyRanges.subtractRanges(
        KeyRange.ALL,
        Stream.concat(subtractFiles(before, after), subtractFiles(after, before))
            .sorted(KeyRanges.BY_START)
            .toList());
  }

  /** A split leaves a file with one range in each daughter region. */
  private static Stream<KeyRange> subtractFiles(List<SourceFile> files, List<SourceFile> removed) {
    Map<Long, List<KeyRange>> removedRanges =
        removed.stream()
            .sorted(Comparator.comparing(SourceFile::range, KeyRanges.BY_START))
            .collect(
                Collectors.groupingBy(
                    SourceFile::id, Collectors.mapping(SourceFile::range, Collectors.toList())));
    return files.stream()
        .flatMap(
            file ->
                KeyRanges.subtractRanges(
                    file.range(), removedRanges.getOrDefault(file.id(), List.of()))
                    .stream());
  }
}
