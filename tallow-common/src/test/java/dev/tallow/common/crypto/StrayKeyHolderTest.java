package dev.tallow.common.crypto;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A file among the servers' key records that no server has written. */
class StrayKeyHolderTest {
  @Test
  void temporaryFileOfACopyToolBlocksNoRetirement(@TempDir Path directory) throws IOException {
    ObjectStore store = new FileObjectStore(directory);
    MasterKeys keys = MasterKeys.generate();
    KeyHolders holders = new KeyHolders(store);
    holders.publishKeys("server", keys);
    checkState(holders.listServersLackingFirst(keys).isEmpty(), "the server lacks its key");

    store.create("key-holders/server._COPYING_", new byte[0]);

    assertThat(holders.listServersLackingFirst(keys)).isEmpty();
  }
}
