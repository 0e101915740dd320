package dev.tallow.remote.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.model.TenantId;
import dev.tallow.remote.branch.Branches;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A full has completed, and is still running in an older copy of the repository. */
class RepeatedFullTest {
  private final MarkerSet markers = new MarkerSet(new HashSet<>());
  private RepositoryFixture original;
  private RepositoryFixture copy;
  private String backupId;
  private long logFrom;
  private long cut;

  @BeforeEach
  void copyAndCompleteFull(@TempDir Path directory, @TempDir Path copyParent) throws IOException {
    original = new RepositoryFixture(directory);
    backupId = original.catalog.startFull(Backup.Reason.OPERATOR, false).id();
    logFrom = original.appendRow();
    cut = original.appendRow();
    Path copyDirectory = copyParent.resolve("copy");
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList()) {
        Files.copy(path, copyDirectory.resolve(directory.relativize(path)));
      }
    }
    copy = new RepositoryFixture(copyDirectory);
    copy.time.set(cut + 60_000);
    original.storeFull(backupId, logFrom, cut);
  }

  @Test
  void lostLogFailsTheFull() throws IOException {
    copy.catalog.appendSegments(List.of(), original.appendRow());

    assertThat(copy.getBackup(backupId).state()).isEqualTo(Backup.State.FAILED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void markerFailsTheFullOfATenantThatLostNoLog(boolean hasLaterFull) throws IOException {
    original.repository.getFullRecords().synchronizeMarkers(markers);
    if (hasLaterFull) {
      original.completeFull();
    }
    synchronizeMarkers();

    assertThatThrownBy(() -> copy.storeFull(backupId, logFrom, copy.appendRow()))
        .hasMessageContaining("an older copy");

    assertThat(markers.listNames()).hasSize(1);
    assertThat(copy.getBackup(backupId).state()).isEqualTo(Backup.State.FAILED);
    assertThat(copy.completeFull().state()).isEqualTo(Backup.State.COMPLETE);
  }

  @Test
  void cutIsRecordedIfTheCommitReturnsTheStateOfTheCopy() throws IOException {
    copy.repository
        .getFullRecords()
        .recordFull(copy.catalog.getTenant(), copy.getBackup(backupId), cut);

    assertThatThrownBy(() -> copy.storeFull(backupId, logFrom, copy.appendRow()))
        .hasMessageContaining("an older copy");
  }

  @Test
  void fullCompletesAgainWithItsFirstCut() throws IOException {
    synchronizeMarkers();

    copy.storeFull(backupId, logFrom, cut);

    assertThat(copy.getBackup(backupId).state()).isEqualTo(Backup.State.COMPLETE);
  }

  @Test
  void markerFromAClockThatWasAheadFailsNoNewFull() throws IOException {
    original.time.addAndGet(3_600_000);
    original.completeFull();
    synchronizeMarkers();
    copy.catalog.abortFull(backupId, Backup.State.CANCELLED, "test");

    assertThat(copy.completeFull().state()).isEqualTo(Backup.State.COMPLETE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fullOfAPromotedCopyIsReplaced(boolean restartsServer) throws IOException {
    TenantId branch = new TenantId("promoted", copy.time.get());
    original.time.set(copy.time.get());
    String id = startBranchFull(copy, branch);
    if (!restartsServer) {
      assertThat(
              completeBranchFull(
                  original, original.repository, branch, startBranchFull(original, branch)))
          .isEqualTo(Backup.State.COMPLETE);
      synchronizeMarkers();
    }
    copy.time.addAndGet(60_000);
    Repository server = restartsServer ? new Repository(copy.storage, copy.clock) : copy.repository;

    assertThatThrownBy(() -> completeBranchFull(copy, server, branch, id))
        .hasMessageContaining("an older copy");

    assertThat(server.open(branch).refresh().findBackup(id).map(Backup::state))
        .contains(Backup.State.FAILED);
    String nextId = server.open(branch).startFull(Backup.Reason.OPERATOR, false).id();
    assertThat(completeBranchFull(copy, server, branch, nextId)).isEqualTo(Backup.State.COMPLETE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fullOfAPromotedCopyOutlastsItsServerUnlessTheMasterRestartsToo(boolean restartsMaster)
      throws IOException {
    TenantId branch = new TenantId("promoted", copy.time.get());
    String id = startBranchFull(copy, branch);
    long masterStartTime = copy.time.get() + (restartsMaster ? 1_000 : -1_000);
    copy.time.addAndGet(60_000);
    Repository server = new Repository(copy.storage, copy.clock);

    server.getFullRecords().recordMasterStart(masterStartTime);
    new Branches(server).failRepeatedFulls(branch);

    if (restartsMaster) {
      assertThat(server.open(branch).refresh().findBackup(id).map(Backup::state))
          .contains(Backup.State.FAILED);
    } else {
      assertThat(completeBranchFull(copy, server, branch, id)).isEqualTo(Backup.State.COMPLETE);
    }
  }

  private static String startBranchFull(RepositoryFixture fixture, TenantId branch)
      throws IOException {
    Branches branches = new Branches(fixture.repository);
    branches.createOriginlessBranch(branch);
    return fixture.repository.open(branch).startFull(Backup.Reason.OPERATOR, false).id();
  }

  private static Backup.State completeBranchFull(
      RepositoryFixture fixture, Repository server, TenantId branch, String id) throws IOException {
    fixture.time.addAndGet(1_000);
    BranchFixture.storeFull(fixture, server.open(branch), id);
    return server.open(branch).refresh().findBackup(id).orElseThrow().state();
  }

  private void synchronizeMarkers() throws IOException {
    original.repository.getFullRecords().synchronizeMarkers(markers);
    copy.repository.getFullRecords().synchronizeMarkers(markers);
  }
}
