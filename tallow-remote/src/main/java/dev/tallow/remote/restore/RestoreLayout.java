package dev.tallow.remote.restore;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Lists;
import dev.tallow.common.model.KeyRange;
import dev.tallow.remote.image.TenantImage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * How a restore is divided. It is stored once, so that every server numbers the ranges alike.
 *
 * @param splitKeys the region boundaries of each table of the spec
 * @param paths of each table of the spec; a clone has no ranges. Empty if no clone was considered.
 */
public record RestoreLayout(
    List<List<byte[]>> splitKeys,
    List<Range> ranges,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<TablePath> paths) {
  private static final long MIN_RANGE_BYTES = 8 << 20;
  private static final int RANGES_PER_THREAD = 2;

  /** Bounds the log that a server merges onto its disk before it loads a range. */
  private static final int MAX_RANGES_PER_SPAN = 32;

  /** Keeps a region's store files under HBase's default limit for blocking writes. */
  private static final int MAX_RANGES_PER_REGION = 14;

  /** A stored layout may lack {@code paths}. */
  public RestoreLayout {
    paths = Objects.requireNonNullElse(paths, List.of());
  }

  public RestoreLayout(List<List<byte[]>> splitKeys, List<Range> ranges) {
    this(splitKeys, ranges, List.of());
  }

  /** Whether a {@link TableCloner} has built and sealed the table. */
  public boolean isClone(int tableIndex) {
    return isClone(paths, tableIndex);
  }

  private static boolean isClone(List<TablePath> paths, int tableIndex) {
    return !paths.isEmpty() && paths.get(tableIndex).method() == TablePath.Method.CLONE;
  }

  /** The unit of work. */
  public record Range(int tableIndex, KeyRange rows) {}

  /**
   * Returns the indexes of the ranges that member {@code memberIndex} of {@code memberCount} loads.
   * Each member gets an equal, consecutive share of each table, so that it merges only that share
   * of the table's log. The shares rotate with the table, which spreads tables of one range.
   */
  List<Integer> listShare(int memberIndex, int memberCount) {
    List<Integer> share = new ArrayList<>();
    for (int first = 0, end = 0; first < ranges.size(); first = end) {
      int tableIndex = ranges.get(first).tableIndex();
      while (end < ranges.size() && ranges.get(end).tableIndex() == tableIndex) {
        end++;
      }
      long shareIndex = (memberIndex + tableIndex) % memberCount;
      IntStream.range(
              first + (int) (shareIndex * (end - first) / memberCount),
              first + (int) ((shareIndex + 1) * (end - first) / memberCount))
          .forEach(share::add);
    }
    return share;
  }

  /**
   * Returns the rows of the consecutive ranges of {@code share} that merge their log with {@code
   * range}.
   */
  KeyRange getSpan(Range range, List<Integer> share) {
    List<Range> sameTable =
        share.stream()
            .map(ranges::get)
            .filter(other -> other.tableIndex() == range.tableIndex())
            .toList();
    int position = sameTable.indexOf(range);
    return position < 0
        ? range.rows()
        : findSpan(Lists.transform(sameTable, Range::rows), position);
  }

  /**
   * Returns the rows of the span that has range {@code index} of the consecutive {@code ranges}.
   */
  static KeyRange findSpan(List<KeyRange> ranges, int index) {
    List<KeyRange> span =
        Lists.partition(ranges, MAX_RANGES_PER_SPAN).get(index / MAX_RANGES_PER_SPAN);
    return new KeyRange(span.get(0).start(), span.get(span.size() - 1).end());
  }

  /** Whether {@code loadedIndexes} has every range of the table that overlaps {@code span}. */
  boolean isSpanLoaded(int tableIndex, KeyRange span, Set<Integer> loadedIndexes) {
    return IntStream.range(0, ranges.size())
        .filter(
            index ->
                ranges.get(index).tableIndex() == tableIndex
                    && ranges.get(index).rows().overlaps(span))
        .allMatch(loadedIndexes::contains);
  }

  /** Divides {@code rows} of each table, finely enough to keep {@code threadCount} threads busy. */
  static RestoreLayout divide(
      List<TenantImage.TableImage> tables,
      List<TablePath> paths,
      KeyRange rows,
      long maxRangeBytes,
      int threadCount)
      throws IOException {
    // More bytes than this many ranges hold would not change rangeBytes.
    long maxCount = (maxRangeBytes / MIN_RANGE_BYTES + 1) * threadCount * RANGES_PER_THREAD;
    long totalBytes = 0;
    for (int index = 0; index < tables.size(); index++) {
      if (!isClone(paths, index)) {
        totalBytes +=
            MIN_RANGE_BYTES * tables.get(index).divide(rows, MIN_RANGE_BYTES, maxCount).size();
      }
    }
    long rangeBytes =
        Math.min(
            maxRangeBytes, Math.max(MIN_RANGE_BYTES, totalBytes / threadCount / RANGES_PER_THREAD));
    List<List<byte[]>> splitKeys = new ArrayList<>();
    List<Range> ranges = new ArrayList<>();
    for (int index = 0; index < tables.size(); index++) {
      List<KeyRange> tableRanges =
          isClone(paths, index)
              ? List.of()
              : tables.get(index).divide(rows, rangeBytes, Long.MAX_VALUE);
      for (KeyRange range : tableRanges) {
        ranges.add(new Range(index, range));
      }
      splitKeys.add(selectSplitKeys(tables.get(index).getSplitKeys(), rows, tableRanges));
    }
    return new RestoreLayout(splitKeys, ranges, paths);
  }

  /** Keeps the source's boundaries, and adds more where a region has grown since they were read. */
  private static List<byte[]> selectSplitKeys(
      List<byte[]> sourceKeys, KeyRange rows, List<KeyRange> ranges) {
    TreeSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
    sourceKeys.stream().filter(rows::contains).forEach(keys::add);
    int rangeCount = 0;
    for (KeyRange range : ranges) {
      byte[] boundary = keys.ceiling(range.start());
      if (boundary != null && range.contains(boundary)) {
        rangeCount = 0;
      } else if (rangeCount == MAX_RANGES_PER_REGION) {
        keys.add(range.start());
        rangeCount = 0;
      }
      rangeCount++;
    }
    return List.copyOf(keys);
  }
}
