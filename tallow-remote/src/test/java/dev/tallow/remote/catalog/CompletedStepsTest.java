package dev.tallow.remote.catalog;

import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.remote.catalog.StandbyState.Phase;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CompletedStepsTest {
  private static final StandbyState.Tombstones TOMBSTONES = new StandbyState.Tombstones(7, 3);

  private RepositoryFixture fixture;
  private long watermark;

  @BeforeEach
  void startFollowing(@TempDir Path directory) throws IOException {
    fixture = new RepositoryFixture(directory);
    watermark = fixture.appendRow();
    fixture.catalog.updateStandby(
        state ->
            state
                .withEpoch(1)
                .withPhase(Phase.BASELINING)
                .withPhase(Phase.FOLLOWING)
                .withProgress(watermark, watermark, state.replica()));
  }

  private void storeStep(long to) throws IOException {
    CompletedSteps steps = fixture.repository.getCompletedSteps();
    steps.queueStep(TENANT, new CompletedStep(1, watermark, to, TOMBSTONES, 0));
    steps.storeQueuedSteps();
  }

  private StandbyState readInNewProcess() throws IOException {
    return new Repository(fixture.storage, fixture.clock).open(TENANT).refresh().standby();
  }

  @Test
  void storedStepAdvancesTheWatermarkWithoutACommit() throws IOException {
    long to = fixture.appendRow();
    long version = fixture.catalog.getVersion();

    storeStep(to);

    assertThat(readInNewProcess().watermark()).isEqualTo(to);
    assertThat(readInNewProcess().replica().tombstones()).isEqualTo(TOMBSTONES);
    assertThat(fixture.catalog.getVersion()).isEqualTo(version);
  }

  @Test
  void nextCommitIncludesTheStep() throws IOException {
    long to = fixture.appendRow();
    storeStep(to);

    fixture.appendRow();
    fixture.storage.objects().delete("standby-steps");

    assertThat(readInNewProcess().watermark()).isEqualTo(to);
  }

  @Test
  void stepIsCommittedOnRequestOnlyOnce() throws IOException {
    long to = fixture.appendRow();
    long version = fixture.catalog.getVersion();
    storeStep(to);

    fixture.catalog.commitCompletedStep();
    fixture.catalog.commitCompletedStep();
    fixture.storage.objects().delete("standby-steps");

    assertThat(readInNewProcess().watermark()).isEqualTo(to);
    assertThat(fixture.catalog.getVersion()).isEqualTo(version + 1);
  }

  @Test
  void stepOfASupersededEpochChangesNothing() throws IOException {
    long to = fixture.appendRow();
    fixture.catalog.updateStandby(state -> state.withEpoch(2));

    storeStep(to);

    assertThat(readInNewProcess().watermark()).isEqualTo(watermark);
  }

  @Test
  void stepWhoseLogTheRepositoryLostChangesNothing() throws IOException {
    storeStep(watermark + 500);
    assertThat(readInNewProcess().watermark()).isEqualTo(watermark);

    fixture.appendGap();

    assertThat(readInNewProcess().watermark()).isEqualTo(watermark);
  }
}
