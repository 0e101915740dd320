package dev.tallow.source.spool;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.config.Settings;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.source.capture.Shards;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FullSpoolTest {
  @TempDir Path root;

  @Test
  void shardsOpenWithoutAWrite() throws IOException {
    ObjectStore store = new FileObjectStore(root);
    Settings settings = new Settings(Map.of("log.cap", "1GB", "capture.shards", "3"));
    Shards.open(Storages.open(store), () -> settings);
    ObjectStore full =
        (ObjectStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (proxy, method, arguments) -> {
                  if (method.getName().equals("create")) {
                    throw new IOException("the quota is exceeded");
                  }
                  return method.invoke(store, arguments);
                });
    assertThat(Shards.open(Storages.open(full), () -> settings).listShards()).hasSize(3);
  }
}
