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

  private static List<Slice.Marker> readMarkers(List<WalSource.Loss> losses) {
    byte[] key = {'k'};
    WalEntry.Payload cells =
        new WalEntry.Cells(
            List.of(new Cell(key, key, key, 1, CellType.PUT, key, Cell.EMPTY, 0, 0)));
    StreamRead read = new StreamRead(ShardState.EMPTY, new StreamId("server", "wal"), 1_000);
    read.append(
        new WalSource.Read(
            List.of(
                new WalEntry("acme", "t", EPOCH, 8, 100, cells),
                new WalEntry("acme", "t", EPOCH, 9, 200, cells)),
            new WalPosition("wal", 2),
            true,
            2,
            losses));
    return read.removeTenants().get("acme").toSlice("0.0", "acme").markers();
  }

  @Test
  void epochThatAppearsAfterLostEntriesGetsOneOpening() {
    WalSource.Loss loss =
        new WalSource.Loss(
            "id", Set.of("acme"), new Gap(Gap.Cause.CAPTURE_LOSS, "a WAL was deleted"));
    assertThat(readMarkers(List.of(loss)))
        .containsExactly(new Slice.Marker("t", EPOCH, 100, 0, null, null));
    assertThat(readMarkers(List.of())).isEmpty();
  }
}
