package dev.tallow.core.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.core.capture.RegionEpoch;
import dev.tallow.core.capture.Slice;
import dev.tallow.core.model.KeyRange;
import dev.tallow.core.model.Operation;
import dev.tallow.core.model.TableSchema;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimelineTest {
  @Test
  void aNewFamilyPrecedesRegionsThatReopenOnALaggingClockAndWaitsForNoOther() {
    byte[] splitKey = {'m'};
    RegionEpoch notReopened = new RegionEpoch("left", 1, 5, new KeyRange(new byte[0], splitKey));
    RegionEpoch reopened = new RegionEpoch("right", 11, 9, new KeyRange(splitKey, new byte[0]));
    Operation alter = new Operation.AlterTable(new TableSchema("t", new byte[0], List.of()));
    Slice.Marker change =
        new Slice.Marker("t", new RegionEpoch("journal", 10, 0, KeyRange.ALL), 500, 1, alter, null);
    Slice.Marker opening = new Slice.Marker("t", reopened, 100, 1, null, null);
    List<Slice.Span> spans =
        List.of(new Slice.Span("t", notReopened, 50, 900), new Slice.Span("t", reopened, 101, 102));

    Timeline timeline =
        new Timeline(List.of(new Slice("s", "acme", spans, List.of(change, opening), null, null)));

    assertThat(timeline.getTime(change)).isEqualTo(500);
    assertThat(timeline.getFloor(opening.getEpochKey())).isEqualTo(501);
  }
}
