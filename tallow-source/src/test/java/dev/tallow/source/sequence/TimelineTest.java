package dev.tallow.source.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.TableSchema;
import dev.tallow.source.capture.RegionEpoch;
import dev.tallow.source.capture.Slice;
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

  @Test
  void aFamilyThatIsAddedAgainFollowsTheWritesToItsPredecessorOnALeadingClock() {
    RegionEpoch beforeDrop = new RegionEpoch("region", 1, 5, KeyRange.ALL);
    RegionEpoch afterDrop = new RegionEpoch("region", 11, 9, KeyRange.ALL);
    Slice.Marker drop = createAlter(10, 0, 100);
    Slice.Marker opening = new Slice.Marker("t", afterDrop, 110, 1, null, null);
    Slice.Marker addition = createAlter(10, RegionEpoch.FOLLOWS_ONLY, 200);
    Slice.Marker repetition = createAlter(20, 0, 201);
    List<Slice.Span> spans =
        List.of(
            new Slice.Span("t", beforeDrop, 50, 900), new Slice.Span("t", afterDrop, 120, 2_000));

    Timeline timeline =
        new Timeline(
            List.of(
                new Slice(
                    "s", "acme", spans, List.of(drop, opening, addition, repetition), null, null)));

    assertThat(timeline.getTime(drop)).isEqualTo(100);
    assertThat(timeline.getTime(addition)).isEqualTo(901);
    assertThat(timeline.getTime(repetition)).isEqualTo(902);
    assertThat(timeline.getFloor(opening.getEpochKey())).isEqualTo(901);
  }

  @Test
  void aRollbackCancelsOnlyItsGeneration() {
    Operation drop = new Operation.DropTable("t");
    Slice.Marker failed =
        new Slice.Marker("t", new RegionEpoch("journal1", 10, 0, KeyRange.ALL), 100, 1, drop, null);
    Slice.Marker retried =
        new Slice.Marker("t", new RegionEpoch("journal2", 20, 0, KeyRange.ALL), 200, 2, drop, null);
    Slice.Marker rollback =
        new Slice.Marker("t", null, 300, 3, new Operation.RollBack("t", 10), null);

    Timeline timeline =
        new Timeline(
            List.of(
                new Slice("s", "acme", List.of(), List.of(failed, retried, rollback), null, null)));

    assertThat(timeline.listMarkers())
        .filteredOn(timeline::isRolledBack)
        .containsExactly(failed, rollback);
  }

  private static Slice.Marker createAlter(long generation, long openSequenceId, long time) {
    RegionEpoch epoch = new RegionEpoch("journal" + time, generation, openSequenceId, KeyRange.ALL);
    Operation alter = new Operation.AlterTable(new TableSchema("t", new byte[0], List.of()));
    return new Slice.Marker("t", epoch, time, time, alter, null);
  }
}
