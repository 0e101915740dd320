package dev.tallow.remote.catalog;

import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.model.Event;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A catalog loses objects of its commit log while the backups are intact. */
class LostCommitTest {
  private RepositoryFixture fixture;
  private List<Backup> fulls;

  @BeforeEach
  void completeFulls(@TempDir Path directory) throws IOException {
    fixture = new RepositoryFixture(directory);
    fulls = List.of(fixture.completeFull(), fixture.completeFull());
    while (fixture.list("catalog").stream().filter(entry -> !entry.name().endsWith("copy")).count()
        != 3) {
      fixture.catalog.pin("pin", Duration.ofMinutes(1));
    }
  }

  @Test
  void checkpointOfStoredFullsSurvivesTheLossOfBothCommits() throws IOException {
    long version = fixture.catalog.getVersion();
    deleteCommitAndCopy(version - 1);
    deleteCommitAndCopy(version);

    for (int index = 0; index < 3; index++) {
      assertThat(openCatalog().refresh().backups()).isEqualTo(fulls);
      openCatalog().pin("pin", Duration.ofMinutes(1));
    }
  }

  @Test
  void checkpointWithoutItsFullsIsAStrayInAnEmptiedRepository() throws IOException {
    long version = fixture.catalog.getVersion();
    deleteCommitAndCopy(version - 1);
    deleteCommitAndCopy(version);
    deleteObject("fulls");

    assertThat(openCatalog().refresh()).isEqualTo(CatalogState.EMPTY);
  }

  @Test
  void objectsOfALostCatalogStayAndAreReportedOnce() throws IOException {
    List<ObjectStore.Entry> parts = fixture.list("log");
    deleteObject("catalog");
    fixture.time.addAndGet(Duration.ofDays(1).toMillis());

    fixture.collect(Map.of());
    fixture.collect(Map.of());

    assertThat(fixture.list("fulls")).hasSize(2);
    assertThat(fixture.list("log")).isEqualTo(parts);
    assertThat(fixture.catalog.refresh().events())
        .extracting(Event::message)
        .singleElement()
        .asString()
        .contains(fulls.get(0).id());
  }

  @Test
  void holdSurvivesTheLossOfTheNewestCommit() throws IOException {
    openCatalog().setHold(new Controls.Hold(1, "audit"));
    fixture.catalog.refresh();

    deleteCommitAndCopy(fixture.catalog.getVersion());

    assertThat(openCatalog().refresh().controls().hold()).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completeBackupSurvivesTheLossOfTheNewestCommit(boolean isRestarted) throws IOException {
    Backup incremental;
    do {
      fixture.appendRow();
      incremental = fixture.catalog.commitIncremental();
    } while (hasCheckpoint(fixture.catalog.getVersion()));

    deleteCommit(fixture.catalog.getVersion());
    TenantRepository catalog = isRestarted ? openCatalog() : fixture.repository.open(TENANT);

    assertThat(catalog.pin("next", Duration.ofMinutes(1)).backups()).contains(incremental);
    assertThat(openCatalog().refresh().backups()).contains(incremental);
    // The commit before the checkpoint needs no copy.
    assertThat(countObjects(".copy")).isEqualTo(countObjects(".commit") - 1);
  }

  private long countObjects(String suffix) throws IOException {
    return fixture.list("catalog").stream().filter(entry -> entry.name().endsWith(suffix)).count();
  }

  @Test
  void copyOfACommitWithAnotherParentIsIgnored() throws IOException {
    fixture.catalog.pin("parent", Duration.ofMinutes(1));
    fixture.catalog.pin("stray", Duration.ofMinutes(1));
    long version = fixture.catalog.getVersion();
    String name = "catalog/%016d.copy".formatted(version);
    byte[] content = fixture.storage.objects().read(fixture.catalog.getDirectory() + "/" + name);
    deleteObject(name);
    deleteCommit(version);
    deleteCommitAndCopy(version - 1);
    openCatalog().pin("other", Duration.ofMinutes(1));

    fixture.storage.objects().create(fixture.catalog.getDirectory() + "/" + name, content);

    assertThat(openCatalog().refresh().garbage().pins()).containsOnlyKeys("pin", "other");
  }

  private boolean hasCheckpoint(long version) throws IOException {
    String name = "%016d.checkpoint".formatted(version);
    return fixture.list("catalog").stream().anyMatch(entry -> entry.name().equals(name));
  }

  @Test
  void holdIsNotSupersededAfterTheLossOfAnEarlierCommit() throws IOException {
    fixture.catalog.pin("pin", Duration.ofMinutes(1));
    long version = fixture.catalog.getVersion();
    openCatalog().setHold(new Controls.Hold(1, "audit"));
    deleteCommitAndCopy(version);
    TenantRepository catalog = openCatalog();

    assertThatThrownBy(catalog::refresh).isInstanceOf(CorruptObjectException.class);
    fixture.time.addAndGet(60_000);
    assertThatThrownBy(catalog::refresh).isInstanceOf(CorruptObjectException.class);
  }

  @Test
  void supersededCommitIsReported() throws IOException {
    fixture.catalog.pin("lost", Duration.ofMinutes(1));
    fixture.catalog.pin("superseded", Duration.ofMinutes(1));
    deleteCommitAndCopy(fixture.catalog.getVersion() - 1);
    TenantRepository catalog = openCatalog();
    assertThatThrownBy(catalog::refresh).isInstanceOf(CorruptObjectException.class);

    fixture.time.addAndGet(60_000);

    assertThat(catalog.refresh().events())
        .extracting(Event::type)
        .containsExactly(Event.Type.REPOSITORY_LOSS);
  }

  private TenantRepository openCatalog() {
    return new Repository(Storages.open(fixture.storage.objects(), fixture.clock), fixture.clock)
        .open(TENANT);
  }

  private void deleteCommitAndCopy(long version) throws IOException {
    deleteCommit(version);
    deleteObject("catalog/%016d.copy".formatted(version));
  }

  private void deleteCommit(long version) throws IOException {
    deleteObject("catalog/%016d.commit".formatted(version));
  }

  private void deleteObject(String name) throws IOException {
    fixture.storage.objects().delete(fixture.catalog.getDirectory() + "/" + name);
  }
}
