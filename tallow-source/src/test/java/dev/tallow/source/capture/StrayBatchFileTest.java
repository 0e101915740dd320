package dev.tallow.source.capture;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.Storage;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A file in a shard's batch directory that no agent has written. */
class StrayBatchFileTest {
  @Test
  void temporaryFileOfACopyToolStopsNoDeletionOfBatches(@TempDir Path directory)
      throws IOException {
    Storage storage = Storages.open(new FileObjectStore(directory));
    Shard shard = new Shard(0, storage, () -> null, null);
    storage.objects().create(Shards.DIRECTORY + "/shard-0/batches/.1-batch.Xa41bQ", new byte[0]);

    assertThat(shard.deleteUnusedBatches(ShardState.EMPTY)).isZero();
  }
}
