package dev.tallow.remote.catalog;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.model.Segment;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An older repository records a promotion that only the remote site knows. */
class LostPromotionTest extends StandbyProtectionTestBase {
  @Test
  @ExpectedToFail(
      value = "a promoted copy does not keep its sync point",
      withExceptions = AssertionError.class)
  void syncPointIncludesTheIdleLogBeforeThePromotion() throws Exception {
    mark = fixture.time.addAndGet(10_000);
    fixture.catalog.appendSegments(List.of(Segment.ofIdle(syncPoint, mark)), 0);
    promoted = true;

    runApplierOnce();

    checkState(getStandby().phase() == StandbyState.Phase.PROMOTED, "standby=%s", getStandby());
    assertThat(getStandby().watermark()).isEqualTo(mark);
  }
}
