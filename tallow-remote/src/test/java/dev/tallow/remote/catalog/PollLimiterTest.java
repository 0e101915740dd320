package dev.tallow.remote.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PollLimiterTest {
  @TempDir Path directory;
  private final AtomicLong time = new AtomicLong(1);
  private final InstantSource clock = () -> Instant.ofEpochMilli(time.get());
  private Repository repository;
  private PollLimiter limiter;

  @BeforeEach
  void openRepository() throws IOException {
    repository = new Repository(Storages.open(new FileObjectStore(directory)), clock);
    limiter = new PollLimiter(repository, clock);
  }

  private int countPolls(int tenantCount) throws IOException {
    int pollCount = 0;
    for (int index = 0; index < tenantCount; index++) {
      pollCount += limiter.tryPoll(new TenantId("t" + index, 1)) ? 1 : 0;
    }
    return pollCount;
  }

  @Test
  void pollsEveryTenantOfTheReferenceSiteEachTime() throws IOException {
    assertThat(countPolls(400)).isEqualTo(400);
    assertThat(countPolls(400)).isEqualTo(400);
  }

  @Test
  void pollsAChangedTenantAtOnceAndTheOthersAfterAnInterval() throws IOException {
    assertThat(countPolls(2000)).isEqualTo(2000);
    time.addAndGet(3999);
    repository.open(new TenantId("t7", 1)).appendSegments(List.of(Segment.ofIdle(0, 1)), 0);
    assertThat(countPolls(2000)).isEqualTo(1);
    time.addAndGet(1);
    assertThat(countPolls(2000)).isEqualTo(1999);
  }
}
