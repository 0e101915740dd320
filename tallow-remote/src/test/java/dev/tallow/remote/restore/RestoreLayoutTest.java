package dev.tallow.remote.restore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.model.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RestoreLayoutTest {
  private static RestoreLayout createLayout(int... rangeCounts) {
    List<RestoreLayout.Range> ranges = new ArrayList<>();
    for (int table = 0; table < rangeCounts.length; table++) {
      for (int index = 0; index < rangeCounts[table]; index++) {
        ranges.add(new RestoreLayout.Range(table, createRange(index, index + 1)));
      }
    }
    return new RestoreLayout(List.of(), ranges);
  }

  private static KeyRange createRange(int start, int end) {
    return new KeyRange(new byte[] {(byte) start}, new byte[] {(byte) end});
  }

  @Test
  void sharesPartitionTheRanges() {
    RestoreLayout layout = createLayout(1, 17, 0, 3, 1, 64);
    for (int memberCount = 1; memberCount <= 20; memberCount++) {
      List<Integer> indexes = new ArrayList<>();
      for (int member = 0; member < memberCount; member++) {
        indexes.addAll(layout.listShare(member, memberCount));
      }
      assertThat(indexes)
          .containsExactlyInAnyOrderElementsOf(IntStream.range(0, 86).boxed().toList());
    }
  }

  @Test
  void tablesOfOneRangeSpreadOverTheMembers() {
    RestoreLayout layout = createLayout(1, 1, 1, 1, 1, 1, 1, 1);
    for (int member = 0; member < 4; member++) {
      assertThat(layout.listShare(member, 4)).hasSize(2);
    }
  }

  @Test
  void largeShareHasSeveralSpansThatEndSeparately() {
    RestoreLayout layout = createLayout(100);
    List<Integer> share = layout.listShare(0, 1);
    Set<Integer> loadedIndexes = Set.copyOf(share.subList(0, 63));
    assertThat(layout.getSpan(layout.ranges().get(40), share)).isEqualTo(createRange(32, 64));
    assertThat(layout.getSpan(layout.ranges().get(99), share)).isEqualTo(createRange(96, 100));
    assertThat(layout.isSpanLoaded(0, createRange(0, 32), loadedIndexes)).isTrue();
    assertThat(layout.isSpanLoaded(0, createRange(32, 64), loadedIndexes)).isFalse();
  }

  @Test
  void spanCoversTheShareOfOneTableOrElseTheRangeAlone() {
    RestoreLayout layout = createLayout(8, 8);
    List<Integer> share = layout.listShare(1, 4);
    assertThat(layout.getSpan(layout.ranges().get(3), share)).isEqualTo(createRange(2, 4));
    assertThat(layout.getSpan(layout.ranges().get(12), share)).isEqualTo(createRange(4, 6));
    assertThat(layout.getSpan(layout.ranges().get(7), share)).isEqualTo(createRange(7, 8));
  }
}
