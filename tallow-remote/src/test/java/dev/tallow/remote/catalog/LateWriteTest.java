package dev.tallow.remote.catalog;

import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.reflect.Reflection;
import dev.tallow.common.config.Settings;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.FullManifest;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.work.Task;
import dev.tallow.remote.retention.BackupExpiry;
import dev.tallow.remote.retention.Collector;
import dev.tallow.remote.verify.Verifier;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A create or a deletion takes effect after an older copy has replaced the repository. */
class LateWriteTest {
  @TempDir private Path directory;
  private RepositoryFixture fixture;
  private long fullCut;

  @BeforeEach
  void completeFull() throws IOException {
    fixture = new RepositoryFixture(directory);
    fullCut = fixture.completeFull().requireCut();
  }

  @Test
  void readerOfACommitWithoutItsPartReportsAGap() throws IOException {
    fixture.appendRow();
    deleteObject(getLastPartName());

    assertLogIsLostAfterTheFull(openCatalog().getState());
    assertThat(new Verifier(fixture.repository).verify(TENANT, Verifier.Depth.CHECKSUM).problems())
        .hasSize(1);
  }

  @Test
  void nextWriterDoesNotBuildOnACommitWithoutItsPart() throws IOException {
    TenantRepository nextOwner = openCatalog();
    nextOwner.refresh();
    fixture.appendRow();
    deleteObject(getLastPartName());

    assertLogIsLostAfterTheFull(nextOwner.pin("restore", Duration.ofMinutes(1)));
    assertLogIsLostAfterTheFull(fixture.catalog.refresh());
  }

  @Test
  void writerThatWasNotPausedReportsAPartThatItsCommitLacks() throws IOException {
    Segment segment = storeSegment();
    deleteObject(segment.parts().get(0).name());

    fixture.catalog.appendSegments(List.of(segment), 0);

    assertLogIsLostAfterTheFull(fixture.catalog.getState());
  }

  @Test
  void partThatDisappearedDuringAPauseIsRequestedAgain() throws IOException {
    Segment segment = storeSegment();
    deleteObject(segment.parts().get(0).name());
    fixture.time.addAndGet(5_000);

    assertThatThrownBy(() -> fixture.catalog.appendSegments(List.of(segment), 0))
        .hasMessageContaining("store it again");
    assertThat(fixture.catalog.refresh().logEnd()).isEqualTo(fullCut);
  }

  @Test
  void fullWhoseCommitLacksItsManifestFails() throws IOException {
    String id = fixture.completeFull().id();
    deleteObject("fulls/" + id + "/manifest");

    assertThat(openCatalog().getRecent().findBackup(id).orElseThrow().state())
        .isEqualTo(Backup.State.FAILED);
  }

  @Test
  void eachProcessChecksOnlyThePartOfTheLastCommitOnce() throws IOException {
    AtomicInteger callCount = new AtomicInteger();
    TenantRepository writer = interceptPartCalls("", callCount::incrementAndGet).open(TENANT);
    for (int index = 0; index < 3; index++) {
      writer.appendSegments(List.of(storeSegment()), 0);
      writer.refresh();
    }
    assertThat(callCount).hasValue(3);

    TenantRepository reader = interceptPartCalls("", callCount::incrementAndGet).open(TENANT);
    reader.refresh();
    reader.commitIncremental();
    interceptPartCalls("", callCount::incrementAndGet).open(TENANT).refresh();
    assertThat(callCount).hasValue(4);
  }

  @Test
  void stateBeforeSupersededCommitsIsCheckedWhole() throws IOException {
    List<String> partNames = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      fixture.appendRow();
      partNames.add(getLastPartName());
    }
    for (int index = 0; index < 4; index++) {
      fixture.catalog.pin("pin" + index, Duration.ofMinutes(1));
    }
    deleteCommit(fixture.catalog.getVersion() - 2);
    deleteCommit(fixture.catalog.getVersion() - 1);
    for (String name : partNames) {
      deleteObject(name);
    }

    assertLogIsLostAfterTheFull(openCatalog().refresh());
  }

  @Test
  void collectorReportsAPartThatItDeletedFromTheOlderCopy() throws IOException {
    long version = condemnLastPart();

    collect(interceptPartCalls("delete", () -> deleteCommit(version)));

    assertThat(Chains.listWindows(openCatalog().refresh()))
        .containsExactly(new Window(fullCut, fullCut));
  }

  @Test
  void nextOwnerReportsAPartThatADeadCollectorDeletedFromTheOlderCopy() throws IOException {
    fixture.appendRow();
    fixture.catalog.commitIncremental();
    deleteObject(getLastPartName());

    collect(new Repository(fixture.storage, fixture.clock));

    assertThat(Chains.listWindows(openCatalog().refresh()))
        .containsExactly(new Window(fullCut, fullCut));
  }

  @Test
  void nextOwnerReportsARunThatADeadCollectorDeletedFromTheOlderCopy() throws IOException {
    String holderId = fixture.catalog.refresh().backups().get(0).id();
    String runPath = fixture.catalog.getFullDirectory(holderId) + "/pack";
    fixture.storage.objects().create(runPath, new byte[1]);
    String id = fixture.catalog.startFull(Backup.Reason.OPERATOR, false).id();
    Backup.Stored stored =
        new Backup.Stored(
            "manifest",
            fixture.appendRow(),
            fixture.appendRow(),
            null,
            new Sharing(Set.of(holderId), Set.of(holderId)));
    FullManifest.Chunk chunk =
        new FullManifest.Chunk(
            KeyRange.ALL,
            List.of(new ObjectRef("pack", 1, 0, 1)),
            null,
            new FullManifest.Extent(holderId, 0, 1, KeyRange.ALL, 1, null));
    fixture
        .storage
        .objects()
        .create(
            fixture.catalog.getFullDirectory(id) + "/manifest",
            fixture
                .storage
                .documents()
                .encode(
                    new FullManifest(
                        stored.logFrom(),
                        stored.cut(),
                        NamespaceSettings.DEFAULT,
                        List.of(
                            new FullManifest.TableBaseline(
                                new TableSchema("t", Cell.EMPTY, List.of()),
                                true,
                                stored.logFrom(),
                                stored.cut(),
                                List.of(),
                                List.of(),
                                List.of(chunk))))));
    fixture.catalog.storeFull(id, stored, 1, 1);
    BackupExpiry.expireBackup(fixture.catalog, holderId);
    collect(fixture.repository);
    assertThat(fixture.getBackup(id).state()).isEqualTo(Backup.State.COMPLETE);
    fixture.storage.objects().deleteObject(runPath);

    collect(new Repository(fixture.storage, fixture.clock));

    assertThat(fixture.getBackup(id).state()).isEqualTo(Backup.State.FAILED);
  }

  /** Replaces a new part by a copy, and returns the version of that commit. */
  private long condemnLastPart() throws IOException {
    collect(fixture.repository);
    long logEnd = fixture.appendRow();
    fixture.catalog.commitIncremental();
    Segment last = Iterables.getLast(fixture.catalog.refresh().log());
    Segment replacement = last.withParts(List.of(fixture.storeRow(logEnd)));
    TenantRepository catalog = openCatalog();
    catalog.commit(update -> update.replaceLog(List.of(last), List.of(replacement)));
    return catalog.getVersion();
  }

  private void collect(Repository repository) throws IOException {
    Settings settings = new Settings(Map.of("repository.orphan-age", "10m"));
    new Collector(repository, () -> settings, fixture.clock).runOnce(TENANT);
  }

  /** Returns a repository that runs {@code action} before each matching call that names a part. */
  private Repository interceptPartCalls(String methodPrefix, Task action) {
    ObjectStore store =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) -> {
              if (method.getName().startsWith(methodPrefix)
                  && arguments[0].toString().contains("/log/")) {
                action.run();
              }
              try {
                return method.invoke(fixture.storage.objects(), arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
    return new Repository(Storages.open(store), fixture.clock);
  }

  private void assertLogIsLostAfterTheFull(CatalogState state) {
    assertThat(Chains.listWindows(state)).containsExactly(new Window(fullCut, fullCut));
    assertThat(Iterables.getLast(state.log()).gap().cause()).isEqualTo(Gap.Cause.REPOSITORY_LOSS);
    assertThat(state.findRunningFull()).isPresent();
  }

  private Segment storeSegment() throws IOException {
    long to = fixture.time.addAndGet(1_000);
    List<ObjectRef> parts = List.of(fixture.storeRow(to));
    return new Segment(fixture.catalog.refresh().logEnd(), to, parts, List.of(), null);
  }

  private TenantRepository openCatalog() {
    return new Repository(fixture.storage, fixture.clock).open(TENANT);
  }

  private String getLastPartName() throws IOException {
    return Iterables.getLast(fixture.catalog.refresh().log()).parts().get(0).name();
  }

  private void deleteCommit(long version) throws IOException {
    deleteObject("catalog/%016d.commit".formatted(version));
    deleteObject("catalog/%016d.copy".formatted(version));
  }

  private void deleteObject(String name) throws IOException {
    fixture.storage.objects().deleteObject(fixture.catalog.getDirectory() + "/" + name);
  }
}
