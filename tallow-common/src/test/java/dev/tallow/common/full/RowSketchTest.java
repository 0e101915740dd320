package dev.tallow.common.full;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class RowSketchTest {
  @Property(tries = 100)
  void decodesExactlyTheSymmetricDifference(
      @ForAll long seed,
      @ForAll @IntRange(max = 2000) int leftOnlyCount,
      @ForAll @IntRange(max = 2000) int rightOnlyCount)
      throws IOException {
    int differenceCount = leftOnlyCount + rightOnlyCount;
    long[] ids =
        new Random(seed)
            .longs()
            .map(RowSketch::toId)
            .distinct()
            .limit(differenceCount + 5000)
            .toArray();
    RowSketch left = new RowSketch(Arrays.copyOfRange(ids, 0, ids.length - rightOnlyCount));
    RowSketch right = new RowSketch(Arrays.copyOfRange(ids, leftOnlyCount, ids.length));
    long[] symbols = left.nextSymbols(2 * differenceCount + 2000);
    long[] rightSymbols =
        LongStream.concat(
                LongStream.of(right.nextSymbols(64)),
                LongStream.of(right.nextSymbols(symbols.length - 64)))
            .toArray();
    Arrays.setAll(symbols, i -> symbols[i] ^ rightSymbols[i]);
    Set<Long> expected = new HashSet<>();
    Arrays.stream(ids, 0, leftOnlyCount).forEach(expected::add);
    Arrays.stream(ids, ids.length - rightOnlyCount, ids.length).forEach(expected::add);

    assertThat(RowSketch.decode(symbols)).contains(expected);
    assertThat(RowSketch.unpackIds(RowSketch.packIds(expected))).isEqualTo(expected);
    if (differenceCount > 2) {
      assertThat(RowSketch.decode(Arrays.copyOf(symbols, differenceCount - 1))).isEmpty();
    }
  }
}
