package dev.tallow.source.capture;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ShardBudgetTest {
  @Test
  void busyStreamsShareWhatQuietStreamsLeave() {
    assertThat(ShardBudget.computeReadLimit(1000, new long[] {10, Long.MAX_VALUE, 90, 5000}))
        .isEqualTo(450);
  }

  @Test
  void equallyBusyStreamsGetEqualShares() {
    assertThat(ShardBudget.computeReadLimit(1000, new long[] {900, 900, 900, 900})).isEqualTo(250);
  }

  @Test
  void limitCoversEveryStreamWhenAllFitInOneBatch() {
    assertThat(ShardBudget.computeReadLimit(1000, new long[] {600, 10, 300}))
        .isGreaterThanOrEqualTo(600);
  }
}
