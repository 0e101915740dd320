package dev.tallow.common.full;

import dev.tallow.tests.fuzz.SelectingFuzzTarget;
import java.util.List;
import java.util.Random;

/** The symbols and row ids of a differential full's requests. */
public final class SketchFuzzTarget extends SelectingFuzzTarget {
  public SketchFuzzTarget() {
    Random random = new Random(1);
    addParser(
        input -> RowSketch.decode(RowSketch.unpackSymbols(input)),
        () -> RowSketch.packSymbols(random.longs(random.nextInt(40)).toArray()));
    addParser(RowSketch::unpackIds, () -> RowSketch.packIds(List.of(1L, 2L, 3L)));
  }
}
