package dev.tallow.tests.standby;

import static dev.tallow.common.model.CellType.DELETE_COLUMN;
import static dev.tallow.common.model.CellType.PUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The tests of {@link StandbyApplierIT} in which the log arrives as frames. */
interface FrameCases {
  ScriptedTenant createTenant(String name) throws Exception;

  FailingCluster getCluster();

  private ScriptedTenant createAttachedTenant(String name) throws Exception {
    ScriptedTenant tenant = createTenant(name);
    tenant.sendsFrames = true;
    applyPut(tenant, 1);
    tenant.frames.commitGroup();
    return tenant;
  }

  /** Returns the end of the put's frame. The step then waits for a group commit. */
  private static long applyPut(ScriptedTenant tenant, long timestamp) throws Exception {
    tenant.logCell(PUT, "r3", "d:a", timestamp);
    long end = tenant.sealSegment();
    tenant.runApplier();
    return end;
  }

  @Test
  default void stepsOverFramesShareTheirGroupCommitsAndNeedNoFold() throws Exception {
    ScriptedTenant tenant = createAttachedTenant("grouped");
    long version = tenant.catalog.getVersion();
    long idleEnd = tenant.sealSegment();
    assertThat(tenant.getSyncPoint()).isEqualTo(idleEnd);

    long first = applyPut(tenant, 2);
    assertThat(tenant.getSyncPoint()).isEqualTo(idleEnd);
    long second = applyPut(tenant, 3);
    assertThat(tenant.getSyncPoint()).isEqualTo(first);
    tenant.frames.commitGroup();
    assertThat(tenant.getSyncPoint()).isEqualTo(second);
    assertThat(tenant.catalog.getVersion()).isEqualTo(version);

    tenant.sendsFrames = false;
    long detachedEnd = tenant.sealSegment();
    assertThat(tenant.getSyncPoint()).isEqualTo(detachedEnd);
    tenant.applyAndCompare();
    assertThat(tenant.listEventTypes()).isEmpty();
  }

  @Test
  default void stepThatOvertakesItsCommitsListenerNeedsNoFold() throws Exception {
    ScriptedTenant tenant = createAttachedTenant("overtaking");
    long version = tenant.catalog.getVersion();
    tenant.frames.delaysFrames = true;

    long end = applyPut(tenant, 2);
    tenant.frames.commitGroup();

    assertThat(tenant.getSyncPoint()).isEqualTo(end);
    assertThat(tenant.catalog.getVersion()).isEqualTo(version);
  }

  @Test
  default void stepThatLacksOnlyAnEarlierFrameNeedsNoFold() throws Exception {
    ScriptedTenant tenant = createAttachedTenant("missed_frame");
    long foldedEnd = tenant.catalog.refreshLog().logEnd();
    // An idle frame covers the minute by which the applier's run has advanced the clock.
    tenant.sealSegment();
    tenant.frames.keepsFrames = false;
    tenant.logCell(PUT, "r1", "d:a", 2);
    tenant.sealSegment();
    tenant.frames.keepsFrames = true;

    long end = applyPut(tenant, 3);
    tenant.frames.commitGroup();

    assertThat(tenant.getSyncPoint()).isEqualTo(end);
    assertThat(tenant.catalog.refreshLog().logEnd()).isEqualTo(foldedEnd);
    tenant.applyAndCompare();
  }

  @Test
  default void firstPurgeAfterABaselineNeedsNoFoldAndDdlNeedsAPermit() throws Exception {
    ScriptedTenant tenant = createAttachedTenant("first_purge");
    long foldedEnd = tenant.catalog.refreshLog().logEnd();
    tenant.logCell(DELETE_COLUMN, "r3", "d:a", 1);
    tenant.logPurge();
    long end = tenant.sealSegment();
    assertThat(tenant.applier.isCurrent()).isTrue();

    tenant.runApplier();
    tenant.frames.commitGroup();

    assertThat(tenant.getSyncPoint()).isEqualTo(end);
    assertThat(tenant.catalog.refreshLog().logEnd()).isEqualTo(foldedEnd);
    tenant.logOperation(new Operation.TruncateTable(ScriptedTenant.TABLE));
    tenant.sealSegment();
    assertThat(tenant.applier.isCurrent()).isFalse();
  }

  @Test
  default void onlyAPutBelowATombstoneOfItsOwnRowIsRead() throws Exception {
    ScriptedTenant tenant = createAttachedTenant("row_bounds");
    tenant.logCell(DELETE_COLUMN, "r1", "d:a", 9);
    applyPut(tenant, 2);
    int readCount = getCluster().countCalls("readRawCells");

    applyPut(tenant, 3);
    assertThat(getCluster().countCalls("readRawCells")).isEqualTo(readCount);

    tenant.logCell(PUT, "r1", "d:a", 8);
    applyPut(tenant, 4);
    assertThat(getCluster().countCalls("readRawCells")).isEqualTo(readCount + 1);
    tenant.applyAndCompare();
  }

  @Test
  default void stepThatNoGroupCommitTakesIsCommittedAlone() throws Exception {
    ScriptedTenant tenant = createAttachedTenant("overdue");

    long end = applyPut(tenant, 2);
    tenant.runApplier();

    assertThat(tenant.getSyncPoint()).isEqualTo(end);
  }

  @Test
  default void interruptedStepOverFramesIsReplayedFromTheRepository() throws Exception {
    ScriptedTenant tenant = createAttachedTenant("interrupted_frames");
    applyPut(tenant, 2);
    getCluster().failCall("writeCells");
    assertThatThrownBy(() -> applyPut(tenant, 3)).hasMessageContaining(FailingCluster.MESSAGE);

    tenant.applyAndCompare();

    assertThat(tenant.listEventTypes()).isEmpty();
    assertThat(tenant.catalog.refresh().listSegments(0, Long.MAX_VALUE))
        .noneMatch(Segment::isUnfolded);
  }

  @Test
  default void randomFramesGiveTheRepositorysContent() throws Exception {
    ScriptedTenant tenant = createAttachedTenant("random_frames");
    Random random = new Random(1);
    for (int round = 0; round < 40; round++) {
      tenant.frames.keepsFrames = random.nextInt(8) > 0;
      for (int frameCount = random.nextInt(3); frameCount >= 0; frameCount--) {
        for (int count = random.nextInt(6); count > 0; count--) {
          tenant.logRandomChange(random, 1 + random.nextInt(8));
        }
        tenant.sealSegment();
      }
      tenant.applyAndCompare();
    }
    assertThat(tenant.listEventTypes()).isEmpty();
  }
}
