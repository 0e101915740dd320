package dev.tallow.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.link.SealRequests;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.Storage;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.Branches;
import dev.tallow.remote.catalog.Repository;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupRoutesTest {
  private static final TenantId TENANT = new TenantId("acme", 1);
  private static final InstantSource CLOCK = InstantSource.system();

  private Repository repository;
  private BackupRoutes routes;

  @BeforeEach
  void openRepository(@TempDir Path directory) throws IOException {
    Storage storage = Storages.open(new FileObjectStore(directory));
    repository = new Repository(storage, CLOCK);
    routes =
        new BackupRoutes(repository, storage, null, new SealRequests(), null, CLOCK, Runnable::run);
  }

  @Test
  void earlierFullOfAPromotedCopyIsNoIncremental() throws Exception {
    new Branches(repository).createOriginlessBranch(TENANT);

    assertThat(startIncremental().isFull()).isTrue();
    assertThatThrownBy(this::startIncremental).hasMessageContaining("was already running");
  }

  @Test
  void logThatEndsInTheFutureProvesNoIncremental() throws IOException {
    long logEnd = CLOCK.millis() + Duration.ofHours(2).toMillis();
    repository.open(TENANT).appendSegments(List.of(Segment.ofIdle(0, logEnd)), 0);

    assertThatThrownBy(this::startIncremental).hasMessageContaining("after this server's time");
  }

  private Backup startIncremental() throws IOException {
    return routes.startIncremental(repository.open(TENANT), CLOCK.millis(), Duration.ZERO).join();
  }
}
