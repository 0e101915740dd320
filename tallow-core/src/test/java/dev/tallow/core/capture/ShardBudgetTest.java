package dev.tallow.core.capture;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ShardBudgetTest {
  private final ShardBudget budget = new ShardBudget(4000, 1000);

  @Test
  void busyStreamsShareWhatQuietStreamsLeave() {
    assertThat(budget.computeReadLimit(new long[] {10, Long.MAX_VALUE, 90, 5000})).isEqualTo(450);
  }

  @Test
  void equallyBusyStreamsGetEqualShares() {
    assertThat(budget.computeReadLimit(new long[] {900, 900, 900, 900})).isEqualTo(250);
  }

  @Test
  void limitCoversEveryStreamWhenAllFitInOneBatch() {
    assertThat(budget.computeReadLimit(new long[] {600, 10, 300})).isGreaterThanOrEqualTo(600);
  }
}
