package dev.tallow.remote.receive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.model.TenantId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CommitPacerTest {
  private static final TenantId ACME = new TenantId("acme", 1);
  private static final TenantId BETA = new TenantId("beta", 1);

  private final CommitPacer pacer = new CommitPacer();

  @BeforeEach
  void commitBothTenants() {
    pacer.recordFrame(ACME, 1_000, 1_000);
    pacer.recordFrame(BETA, 1_000, 1_000);
    assertThat(pacer.claimCommit(1_000)).isTrue();
  }

  @Test
  void commitIsDueOnceEverySendingTenantHasAFrame() {
    pacer.recordFrame(ACME, 1_700, 1_700);
    assertThat(pacer.computeDelayMillis(1_700)).isEqualTo(CommitPacer.MAX_FRAME_DELAY_MILLIS);

    pacer.recordFrame(BETA, 1_710, 1_710);
    assertThat(pacer.claimCommit(1_710)).isTrue();
    assertThat(pacer.claimCommit(9_000)).isFalse();
  }

  @Test
  void lateFrameDoesNotWaitForTenantsThatHaveCommittedItsPass() {
    pacer.recordFrame(ACME, 1_750, 2_000);
    assertThat(pacer.claimCommit(2_000 + CommitPacer.MAX_FRAME_DELAY_MILLIS)).isTrue();

    pacer.recordFrame(BETA, 1_750, 2_400);

    assertThat(pacer.claimCommit(2_400)).isTrue();
  }

  @Test
  void twoThirdsOfTheTenantsWaitOnlyBrieflyForTheRest() {
    TenantId gamma = new TenantId("gamma", 1);
    pacer.recordFrame(gamma, 1_000, 1_000);
    assertThat(pacer.claimCommit(1_000)).isTrue();

    pacer.recordFrame(ACME, 1_750, 1_800);
    assertThat(pacer.computeDelayMillis(1_800)).isEqualTo(CommitPacer.MAX_FRAME_DELAY_MILLIS);
    pacer.recordFrame(gamma, 1_750, 1_810);
    assertThat(pacer.computeDelayMillis(1_810)).isEqualTo(CommitPacer.MAX_QUORUM_DELAY_MILLIS);
  }

  @Test
  void silentTenantStopsDelayingCommits() {
    pacer.recordFrame(ACME, 4_000, 4_000);
    assertThat(pacer.claimCommit(4_000 + CommitPacer.MAX_FRAME_DELAY_MILLIS)).isTrue();

    pacer.recordFrame(ACME, 5_000, 5_000);
    assertThat(pacer.claimCommit(5_000)).isTrue();
  }

  @Test
  void stepWaitsForFramesUntilItsDeadline() {
    pacer.recordStep(ACME, 1_000, 2_000);

    assertThat(pacer.computeDelayMillis(2_000)).isEqualTo(CommitPacer.MAX_STEP_DELAY_MILLIS);
  }

  @Test
  void stepThatLacksACommittedFrameDoesNotWaitForTheNextPass() {
    assertThat(pacer.recordStep(BETA, 1_000, 1_100)).isTrue();
    assertThat(pacer.recordStep(ACME, 250, 1_200)).as("the deadline has advanced").isTrue();

    assertThat(pacer.computeDelayMillis(1_200)).isEqualTo(CommitPacer.MAX_LATE_STEP_DELAY_MILLIS);
  }

  @Test
  void stepThatTrailsOtherTenantsGetsOneEarlyCommitPerInterval() {
    pacer.recordFrame(ACME, 2_500, 2_500);
    pacer.recordFrame(BETA, 2_500, 2_500);
    assertThat(pacer.claimCommit(2_500)).isTrue();

    pacer.recordStep(ACME, 1_000, 2_600);
    assertThat(pacer.computeDelayMillis(2_600))
        .isEqualTo(CommitPacer.MAX_TRAILING_STEP_DELAY_MILLIS);
    assertThat(pacer.claimCommit(2_650)).isTrue();

    pacer.recordStep(BETA, 1_000, 2_700);
    assertThat(pacer.computeDelayMillis(2_700)).isEqualTo(CommitPacer.MAX_LATE_STEP_DELAY_MILLIS);
  }

  @Test
  void clockThatGoesBackDelaysNoCommit() {
    pacer.recordFrame(ACME, 60_000, 60_000);

    assertThat(pacer.claimCommit(2_000)).isTrue();
  }
}
