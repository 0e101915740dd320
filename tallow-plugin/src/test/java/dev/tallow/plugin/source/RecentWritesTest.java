package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.time.Duration;
import java.util.stream.LongStream;
import org.apache.hadoop.hbase.RegionTooBusyException;
import org.apache.hadoop.hbase.regionserver.MultiVersionConcurrencyControl;
import org.apache.hadoop.hbase.wal.WALKeyImpl;
import org.junit.jupiter.api.Test;

class RecentWritesTest {
  private static final int COLUMN_COUNT = 50;

  private final RecentWrites writes = new RecentWrites(new MultiVersionConcurrencyControl());

  @Test
  void editAfterManyThatTimedOutWaitsOnlyForTheStalledOne() throws Exception {
    RecentWrites.Edit stalled = createEdit();
    writes.addEdit(stalled);
    for (int count = 0; count < 40; count++) {
      RecentWrites.Edit failed = createEdit();
      assertThatThrownBy(() -> writes.addEdit(failed, System.nanoTime()))
          .isInstanceOf(RegionTooBusyException.class);
      failed.markEnded();
    }

    stalled.markEnded();

    assertTimeoutPreemptively(Duration.ofMinutes(1), () -> writes.addEdit(createEdit()));
  }

  private static RecentWrites.Edit createEdit() {
    return new RecentWrites.Edit(
        new WALKeyImpl(),
        LongStream.range(0, COLUMN_COUNT)
            .mapToObj(hash -> new RecentWrites.ColumnWrite(hash, 1))
            .toList());
  }
}
