package dev.tallow.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.bench.SystemUnderTest.Progress;
import dev.tallow.bench.SystemUnderTest.Retention;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({
    "BURST, 19, 19, 19, false",
    "BURST, 20, 9, 19, false",
    "BURST, 20, 10, 10, true",
    "SERVER_PAUSED, 20, 1, 1, false",
    "SERVER_PAUSED, 20, 19, 9, false",
    "SERVER_PAUSED, 50, 19, 19, false",
    "SERVER_PAUSED, 50, 20, 20, true",
    "REGIONSERVER_KILLED, 100, 99, 9, false",
    "DATANODE_PAUSED, 79, 79, 79, false",
    "DATANODE_PAUSED, 80, 79, 79, true",
    "REMOTE_DATANODE_PAUSED, 20, 9, 19, false",
    "REMOTE_DATANODE_PAUSED, 20, 19, 0, true"
  })
  void faultEndsOnlyOnceEveryTenantHasAdvancedWithoutItsNodes(
      PeakFault fault, long seconds, long recoverySeconds, long syncSeconds, boolean expected) {
    long time = seconds * 1000;
    List<Progress> progress =
        List.of(new Progress(time, time), new Progress(recoverySeconds * 1000, syncSeconds * 1000));
    Sample sample = new Sample(time, Phase.FAULTS, progress, 0, 0, new Retention(0, 0));

    assertThat(PeakFaults.isRecoveredDuring(fault, sample, 0)).isEqualTo(expected);
  }
}
