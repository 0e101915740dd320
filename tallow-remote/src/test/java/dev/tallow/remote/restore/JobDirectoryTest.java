package dev.tallow.remote.restore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.Storage;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JobDirectoryTest {
  @Test
  void jobsOfOthersDoNotUseUpAFilteredListing(@TempDir Path directory) throws IOException {
    JobDirectory<String> jobs =
        new JobDirectory<>(Storages.open(new FileObjectStore(directory)), "restores", String.class);
    for (int index = 0; index < 202; index++) {
      jobs.retireJob(JobDirectory.createId(index), index == 0 ? "acme" : "other");
    }

    assertThat(jobs.listRecentSpecs("acme"::equals)).containsExactly("acme");
    assertThat(jobs.listRecentSpecs()).hasSize(200).containsOnly("other");
  }

  @Test
  void damagedRecordHidesNoOtherJob(@TempDir Path directory) throws IOException {
    Storage storage = Storages.open(new FileObjectStore(directory));
    JobDirectory<String> jobs = new JobDirectory<>(storage, "restores", String.class);
    jobs.retireJob("r1", "damaged");
    jobs.retireJob("r2", "intact");
    storage.objects().replace(jobs.getPath("r1", "spec"), new byte[16]);

    assertThat(jobs.listRecentSpecs()).containsExactly("intact");
  }
}
