package dev.tallow.source.capture;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.KeyRange;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StreamReadTest {
  private static final RegionEpoch EPOCH = new RegionEpoch("region", 1, 7, KeyRange.ALL);
  private static final byte[] KEY = {'k'};
  private static final WalEntry.Payload CELLS =
      new WalEntry.Cells(List.of(new Cell(KEY, KEY, KEY, 1, CellType.PUT, KEY, Cell.EMPTY, 0, 0)));
  private static final WalSource.Loss LOSS =
      new WalSource.Loss(
          "id", Set.of("acme"), new Gap(Gap.Cause.CAPTURE_LOSS, "a WAL was deleted"));

  private static List<Slice.Marker> readMarkers(
      WalEntry.Payload first, List<WalSource.Loss> losses) {
    StreamRead read =
        new StreamRead(ShardState.EMPTY, new StreamId("server", "wal"), 1_000, 0, Set.of());
    read.append(
        new WalSource.Read(
            List.of(
                new WalEntry("acme", "t", EPOCH, 8, 100, first),
                new WalEntry("acme", "t", EPOCH, 9, 200, CELLS)),
            new WalPosition("wal", 2),
            true,
            2,
            losses));
    return read.removeTenants().get("acme").toSlice("0.0", "acme").markers();
  }

  @Test
  void epochThatAppearsAfterLostEntriesGetsOneOpening() {
    assertThat(readMarkers(CELLS, List.of(LOSS)))
        .containsExactly(new Slice.Marker("t", EPOCH, 100, 0, null, null));
    assertThat(readMarkers(CELLS, List.of())).isEmpty();
  }

  @Test
  void insertedOpeningPrecedesABulkLoad() {
    assertThat(readMarkers(new WalEntry.BulkLoad("load"), List.of(LOSS)))
        .containsExactly(
            new Slice.Marker("t", EPOCH, 100, 0, null, null),
            new Slice.Marker("t", EPOCH, 100, 1, null, "load"));
  }
}
