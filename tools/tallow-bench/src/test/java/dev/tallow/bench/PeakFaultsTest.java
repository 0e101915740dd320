package dev.tallow.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.BalancedOwnership;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Ownership;
import dev.tallow.common.work.Placement;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeakFaultsTest {
  @Test
  void ownerFollowsTheStoredPlacement(@TempDir Path directory) throws IOException {
    Storage storage = Storages.open(new FileObjectStore(directory));
    List<String> members = List.of("a", "b");
    assertThat(PeakFaults.findOwner(storage, members, "large"))
        .isEqualTo(Ownership.selectOwner(members, "large"));

    for (String owner : members) {
      byte[] placement = storage.documents().encode(new Placement(Map.of("large", owner)));
      storage.objects().replace(BalancedOwnership.DIRECTORY + "/owners", placement);
      assertThat(PeakFaults.findOwner(storage, members, "large")).isEqualTo(owner);
    }
  }
}
