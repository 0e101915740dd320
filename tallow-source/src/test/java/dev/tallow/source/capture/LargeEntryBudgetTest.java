package dev.tallow.source.capture;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class LargeEntryBudgetTest {
  private static final long HEAP_BYTES = 2L << 30;

  private final LargeEntryBudget budget = new LargeEntryBudget(HEAP_BYTES, Duration.ZERO);

  @Test
  void oneReadOfAllPassesDecodesAtATime() {
    LargeEntryBudget.Pass other = budget.openPass();
    try (LargeEntryBudget.Lease lease = budget.openPass().openLease()) {
      assertThat(lease.admitLargeEntry()).isTrue();
      assertThat(tryRead(other, 0)).isFalse();
      assertThat(tryRead(other, 0)).isFalse();
    }
    assertThat(tryRead(other, 0)).isTrue();
  }

  @Test
  void encodedEntriesCountUntilTheirPassEnds() {
    LargeEntryBudget.Pass other = budget.openPass();
    try (LargeEntryBudget.Pass pass = budget.openPass()) {
      assertThat(tryRead(pass, HEAP_BYTES / 4)).isTrue();
      assertThat(tryRead(pass, 0)).isFalse();
      assertThat(tryRead(other, 0)).isFalse();
    }
    assertThat(tryRead(other, 0)).isTrue();
  }

  @Test
  void readThatOutlivesItsPassKeepsNoSpace() {
    LargeEntryBudget.Pass pass = budget.openPass();
    try (LargeEntryBudget.Lease lease = pass.openLease()) {
      assertThat(lease.admitLargeEntry()).isTrue();
      pass.close();
      lease.retainBytes(HEAP_BYTES);
    }
    assertThat(tryRead(budget.openPass(), 0)).isTrue();
  }

  private static boolean tryRead(LargeEntryBudget.Pass pass, long encodedBytes) {
    try (LargeEntryBudget.Lease lease = pass.openLease()) {
      boolean admitted = lease.admitLargeEntry();
      lease.retainBytes(encodedBytes);
      return admitted;
    }
  }
}
