package dev.tallow.remote.catalog;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.model.Segment;
import dev.tallow.common.primary.SiteRole;
import dev.tallow.remote.standby.StandbyControl;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An older repository records a promotion that only the remote site knows. */
class LostPromotionTest extends StandbyProtectionTestBase {
  @Test
  void syncPointIncludesTheIdleLogBeforeThePromotion() throws Exception {
    mark = fixture.time.addAndGet(10_000);
    fixture.catalog.appendSegments(List.of(Segment.ofIdle(syncPoint, mark)), 0);
    promoted = true;

    runApplierOnce();

    checkState(getStandby().phase() == StandbyState.Phase.PROMOTED, "standby=%s", getStandby());
    assertThat(getStandby().watermark()).isEqualTo(mark);
  }

  @Test
  void syncPointExcludesTheIdleLogOfTheFencedSource() throws Exception {
    mark = fixture.time.addAndGet(10_000);
    fixture.catalog.appendSegments(List.of(Segment.ofIdle(syncPoint, mark + 10_000)), 0);
    promoted = true;

    runApplierOnce();

    assertThat(getStandby().watermark()).isEqualTo(mark);
  }

  @Test
  void promotionFirstRecordsItsSyncPointInTheCopy() throws Exception {
    fixture.catalog.appendSegments(
        List.of(Segment.ofIdle(syncPoint, fixture.time.addAndGet(10_000))), 0);
    StandbyControl.requestPromotion(fixture.catalog);

    runApplierOnce();

    assertThat(replicaCalls).containsSubsequence("advanceMark", "promote");
  }

  @Test
  void siteThatHasBeenPrimarySinceTheOlderRepositoryIsNotReloaded() throws Exception {
    role = SiteRole.STANDBY;
    fencedEpoch = 5;
    mark = 0;

    for (int count = 0; count < 3; count++) {
      runApplierOnce();
    }

    assertThat(replicaCalls).isEmpty();
    assertThat(fixture.catalog.refresh().controls().getPrimary().secondaryRole())
        .isEqualTo(SiteRole.FENCED);
  }
}
