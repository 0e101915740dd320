package dev.tallow.tests.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.config.Settings;
import dev.tallow.common.model.FullManifest;
import dev.tallow.common.model.Segment;
import dev.tallow.hbase.store.RepositoryStore;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Pager;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.StoredChunks;
import dev.tallow.remote.catalog.TenantRepository;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;

/** The tenant's catalog in an output directory of {@link ReleasedRepositoryWriter}. */
final class StoppedRepository {
  private final TenantRepository catalog;

  StoppedRepository(Path output) throws IOException {
    Settings settings =
        new Settings(
            Map.of(
                "remote.repository", output.resolve("repository").toUri().toString(),
                "repository.key-file", output.resolve("repository.key").toString()));
    Repository repository =
        new Repository(
            RepositoryStore.open(settings, new Configuration()).storage(), InstantSource.system());
    catalog = repository.open(repository.findTenant(ReleasedRepositoryCases.TENANT).orElseThrow());
  }

  /** A server pages only entries that are two hours old, and hundreds at a time. */
  void storePages() throws IOException {
    assertThat(new Pager(8, 2, Duration.ZERO).storePages(catalog, 0)).isTrue();
  }

  void assertHasEveryKindOfEntry() throws IOException {
    CatalogState state = catalog.refresh();
    assertThat(state.log()).anyMatch(Segment::isPage).anyMatch(Segment::isUnfolded);
    assertThat(state.backupPages()).isNotEmpty();
    assertThat(state.controls().getPrimary().terms()).hasSizeGreaterThanOrEqualTo(2);
    int deltaCount = 0;
    for (Backup full : StoredChunks.listFulls(state)) {
      deltaCount += countDeltas(StoredChunks.readManifest(catalog, full));
    }
    assertThat(deltaCount).isPositive();
  }

  private static int countDeltas(StoredChunks stored) throws IOException {
    List<FullManifest.Chunk> chunks = new ArrayList<>();
    for (FullManifest.TableBaseline table : stored.manifest().tables()) {
      for (FullManifest.Chunk entry : table.chunks()) {
        chunks.addAll(
            entry.index() == null ? List.of(entry) : stored.indexes().readChunks(entry.index()));
      }
    }
    return chunks.stream().mapToInt(chunk -> chunk.deltas().size()).sum();
  }
}
