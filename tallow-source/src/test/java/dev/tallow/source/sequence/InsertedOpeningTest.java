package dev.tallow.source.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.model.KeyRange;
import dev.tallow.source.capture.RegionEpoch;
import dev.tallow.source.capture.Slice;
import java.util.List;
import org.junit.jupiter.api.Test;

class InsertedOpeningTest {
  @Test
  void earlierEntriesOfTheEpochKeepTheirTimes() {
    RegionEpoch epoch = new RegionEpoch("region", 1, 7, KeyRange.ALL);
    Slice.Marker load = new Slice.Marker("t", epoch, 100, 0, null, "load");
    Slice.Marker opening = new Slice.Marker("t", epoch, 200, 1, null, null);
    Slice slice = new Slice("0.0", "acme", List.of(), List.of(load, opening), null, null);

    assertThat(new Timeline(List.of(slice)).getTime(load)).isEqualTo(100);
  }
}
