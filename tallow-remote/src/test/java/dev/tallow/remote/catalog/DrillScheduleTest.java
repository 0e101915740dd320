package dev.tallow.remote.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.config.Settings;
import dev.tallow.remote.restore.DrillRunner;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DrillScheduleTest {
  @Test
  void firstDrillStartsAlthoughEveryRetainedBackupIsRecent(@TempDir Path directory)
      throws Exception {
    RepositoryFixture fixture = new RepositoryFixture(directory);
    fixture.time.addAndGet(Duration.ofDays(40).toMillis());
    fixture.completeFull();

    new DrillRunner(null, fixture.storage, null, null, () -> new Settings(Map.of()), fixture.clock)
        .runOnce(fixture.catalog);

    assertThat(fixture.catalog.refresh().controls().drill()).isNotNull();
  }
}
