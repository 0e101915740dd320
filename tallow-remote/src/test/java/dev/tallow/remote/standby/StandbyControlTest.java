package dev.tallow.remote.standby;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.model.TenantId;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.catalog.TenantCatalog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StandbyControlTest {
  @Test
  void resumedServerDoesNotRecordItsPromotionAfterTheFailback(@TempDir Path directory)
      throws IOException {
    TenantCatalog catalog =
        new Repository(Storages.open(new FileObjectStore(directory)), InstantSource.system())
            .open(new TenantId("acme", 1));
    catalog.updateStandby(state -> StandbyState.INITIAL.withEpoch(8));

    StandbyControl.recordPromotion(catalog, 7, 1);
    assertThat(catalog.refresh().standby().phase()).isEqualTo(StandbyState.Phase.NEEDS_BASELINE);
    assertThat(catalog.refresh().events()).isEmpty();

    StandbyControl.recordPromotion(catalog, 8, 1);
    assertThat(catalog.refresh().standby().phase()).isEqualTo(StandbyState.Phase.PROMOTED);
  }
}
