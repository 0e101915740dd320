package dev.tallow.common.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.config.ConfigException;
import dev.tallow.common.objectstore.FileObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterBindingTest {
  private ObjectStore store;

  @BeforeEach
  void createStore(@TempDir Path directory) throws IOException {
    store = new FileObjectStore(directory);
  }

  private ClusterBinding openBinding(String clusterId) {
    return new ClusterBinding(store, "cluster", "repository", () -> Optional.ofNullable(clusterId));
  }

  private static void assertRefused(ClusterBinding binding) {
    assertThatThrownBy(binding::maintainBinding)
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("tallow bind repository");
  }

  @Test
  void onlyTheFirstDaemonBindsTheStore() throws IOException {
    assertThat(openBinding("checked").requireOwnCluster().boundClusterId()).isNull();
    openBinding(null).maintainBinding();
    openBinding("first").maintainBinding();

    assertRefused(openBinding("other"));
    assertRefused(openBinding(null));
    assertThat(openBinding("first").requireOwnCluster().boundClusterId()).isEqualTo("first");
  }

  @Test
  void temporaryFileOfACopyToolIsNoBinding() throws IOException {
    openBinding("first").maintainBinding();
    store.create("cluster/" + store.list("cluster").get(0).name() + "._COPYING_", new byte[0]);

    assertThat(openBinding("first").requireOwnCluster().boundClusterId()).isEqualTo("first");
  }

  @Test
  void rebindingStopsTheFormerClusterWhateverTheClock() throws IOException {
    ClusterBinding former = openBinding("former");
    former.bindCluster("former", 100);
    former.maintainBinding();

    openBinding("a").bindCluster("a", 1);

    assertRefused(former);
    openBinding("a").maintainBinding();
  }

  @Test
  void runningDaemonRestoresTheBindingOfAnEmptiedOrOlderStore() throws IOException {
    ClusterBinding rebuilt = openBinding("rebuilt");
    rebuilt.bindCluster("rebuilt", 100);
    rebuilt.maintainBinding();

    store.delete("cluster");
    rebuilt.maintainBinding();
    assertRefused(openBinding("other"));

    store.delete("cluster");
    openBinding("former").maintainBinding();
    rebuilt.maintainBinding();
    assertRefused(openBinding("former"));
  }
}
