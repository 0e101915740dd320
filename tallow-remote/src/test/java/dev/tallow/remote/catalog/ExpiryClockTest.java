package dev.tallow.remote.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.config.Settings;
import dev.tallow.common.model.Failover;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExpiryClockTest {
  @ParameterizedTest
  @CsvSource({"true,COMPLETE", "false,EXPIRED"})
  void onlyLogFromTheSourceConfirmsTheServersClock(
      boolean promoted, Backup.State expectedState, @TempDir Path directory) throws IOException {
    RepositoryFixture fixture = new RepositoryFixture(directory);
    Backup oldest = fixture.completeFull();
    fixture.completeFull();
    long now = fixture.time.addAndGet(Duration.ofDays(40).toMillis());
    TenantId other = new TenantId("other", 2);
    Failover failover =
        new Failover(new TenantId("other", 1), 1, Failover.Phase.PROMOTED, 1, null, 0, null, null);
    fixture
        .repository
        .open(other)
        .commit(
            update -> {
              update.setControls(new Controls(null, promoted ? failover : null, List.of(), null));
              update.append(Segment.ofIdle(0, now));
            });
    Settings settings = new Settings(Map.of("policy.retention", "30d"));
    Collector collector = new Collector(fixture.repository, () -> settings, fixture.clock);

    collector.runOnce(other);
    collector.runOnce(RepositoryFixture.TENANT);

    assertThat(
            fixture
                .catalog
                .refresh()
                .findBackup(oldest.id())
                .map(Backup::state)
                .orElse(Backup.State.EXPIRED))
        .isEqualTo(expectedState);
  }
}
