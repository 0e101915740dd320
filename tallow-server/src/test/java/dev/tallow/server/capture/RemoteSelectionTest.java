package dev.tallow.server.capture;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.config.SelectionSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.crypto.EncryptedObjectStore;
import dev.tallow.common.crypto.KeyRing;
import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.remote.branch.Branches;
import dev.tallow.remote.catalog.Repository;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RemoteSelectionTest {
  /** HBase allows Roman numerals in a namespace, and a pattern does not. */
  private static final String UNUSUAL_NAME = "team\u2167";

  private final RemoteSelection selection = new RemoteSelection();

  private List<String> listIncluded() {
    Settings settings =
        selection.deriveSettings(
            new Settings(Map.of("namespaces.exclude", "acme")), URI.create("hdfs://remote/spool"));
    return List.of("acme", "standby", UNUSUAL_NAME).stream()
        .filter(namespace -> SelectionSettings.isIncluded(settings, namespace))
        .toList();
  }

  @Test
  void includesOnlyPromotedNamespacesUntilAMinuteAfterTheirLastListing() {
    assertThat(listIncluded()).isEmpty();

    selection.updateNamespaces(List.of("acme", UNUSUAL_NAME), 1_000);
    selection.updateNamespaces(List.of("acme"), 61_000);
    assertThat(listIncluded()).containsExactly("acme", UNUSUAL_NAME);

    selection.updateNamespaces(List.of("acme"), 61_001);
    assertThat(listIncluded()).containsExactly("acme");
  }

  @Test
  void catalogWithoutItsKeyIsExpectedAndHidesNoOther(@TempDir Path directory) throws IOException {
    ObjectStore files = new FileObjectStore(directory);
    MasterKeys keys = MasterKeys.generate();
    Supplier<Repository> servers =
        () ->
            new Repository(
                Storages.open(new EncryptedObjectStore(files, new KeyRing(files, () -> keys))),
                InstantSource.system());
    servers
        .get()
        .open(new TenantId("aardvark", 1))
        .appendSegments(List.of(Segment.ofIdle(0, 10)), 0);
    new Branches(servers.get()).createOriginlessBranch(new TenantId("acme", 2));
    files.delete("keys/aardvark@1");

    assertThat(RemoteSelection.listExpectedNamespaces(servers.get()))
        .containsExactly("aardvark", "acme");
  }

  @Test
  void expectsTheLogOfABranchWhoseNamespaceHBaseNoLongerLists(@TempDir Path directory)
      throws IOException {
    Repository repository =
        new Repository(Storages.open(new FileObjectStore(directory)), InstantSource.system());
    repository.open(new TenantId("standby", 1)).appendSegments(List.of(Segment.ofIdle(0, 10)), 0);
    new Branches(repository).createOriginlessBranch(new TenantId("acme", 2));

    selection.updateNamespaces(RemoteSelection.listExpectedNamespaces(repository), 1_000);

    assertThat(listIncluded()).containsExactly("acme");
  }
}
