package dev.tallow.source.spool;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.model.Gap;
import dev.tallow.common.model.KeyRange;
import dev.tallow.source.capture.RegionEpoch;
import dev.tallow.source.capture.WalEntry;
import dev.tallow.source.capture.WalSource;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * Captures and seals a WAL whose last entries survived a power loss, and were unread until then.
 */
class TailLossSealingTest extends ScriptedSealingFixture {
  private static final Gap GAP = new Gap(Gap.Cause.CAPTURE_LOSS, "a power loss");

  @Override
  String getLogCap() {
    return "40MB";
  }

  @Test
  void gapFollowsTheSurvivingWrites() throws Exception {
    long lastWriteTime = appendEntry(EPOCH, CELLS);
    addLoss(/* followsEntries= */ true);
    runPasses();

    assertThat(findGapStart()).contains(lastWriteTime);
  }

  @Test
  void gapFollowsTheSurvivingWritesOfAStalledTenant() throws Exception {
    long lastWriteTime = appendEntry(EPOCH, CELLS);
    addLoss(/* followsEntries= */ true);
    heldTenants = Set.of(TENANT);
    runPasses();
    heldTenants = Set.of();
    runPasses();

    assertThat(findGapStart()).contains(lastWriteTime);
  }

  @Test
  void stalledTenantReportsAnyOtherLossDuringItsStall() throws Exception {
    long resolvedTime = time;
    appendEntry(EPOCH, CELLS);
    addLoss(/* followsEntries= */ false);
    heldTenants = Set.of(TENANT);
    runPasses();

    assertThat(findGapStart()).get().matches(start -> start <= resolvedTime);
  }

  @Test
  void gapFollowsTheSurvivingWritesAfterAnUnsealedOpening() throws Exception {
    RegionEpoch reopenedEpoch = new RegionEpoch("region", 1, 10, KeyRange.ALL);
    appendEntry(reopenedEpoch, new WalEntry.RegionOpen());
    long lastWriteTime = appendEntry(reopenedEpoch, CELLS);
    addLoss(/* followsEntries= */ true);
    runPasses();

    assertThat(findGapStart()).contains(lastWriteTime);
  }

  @Test
  void gapFollowsTheSurvivingWritesOfARegionThatWasIdleForHours() throws Exception {
    time += Duration.ofHours(2).toMillis();
    runPasses();
    appendEntry(EPOCH, CELLS);
    long lastWriteTime = appendEntry(EPOCH, CELLS);
    addLoss(/* followsEntries= */ true);
    runPasses();

    assertThat(findGapStart()).contains(lastWriteTime);
  }

  @Test
  void anyOtherLossBeginsBeforeAnUnsealedOpening() throws Exception {
    RegionEpoch reopenedEpoch = new RegionEpoch("region", 1, 10, KeyRange.ALL);
    long openingTime = appendEntry(reopenedEpoch, new WalEntry.RegionOpen());
    appendEntry(reopenedEpoch, CELLS);
    addLoss(/* followsEntries= */ true);
    losses.add(new WalSource.Loss("file", Set.of(TENANT), GAP));
    runPasses();

    assertThat(findGapStart()).get().matches(start -> start < openingTime);
  }

  private void addLoss(boolean followsEntries) {
    losses.add(new WalSource.Loss("tail", Set.of(TENANT), GAP, null, followsEntries));
  }
}
