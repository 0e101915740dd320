package dev.tallow.remote.catalog;

import static com.google.common.base.Preconditions.checkState;
import static dev.tallow.remote.catalog.RepositoryFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The retention after a full that could not read a table. */
class PartialFullExpiryTest {
  @Test
  void suspectFullStaysWhileNoLaterFullHasItsTable(@TempDir Path directory) throws IOException {
    RepositoryFixture fixture = new RepositoryFixture(directory);
    String suspectId = fixture.completeFull().id();
    String partialId = fixture.catalog.startFull(Backup.Reason.OPERATOR, false).id();
    fixture.catalog.reportMismatch(partialId, "table other");
    fixture.storeFull(
        partialId,
        new Backup.Stored(
            "manifest",
            fixture.appendRow(),
            fixture.appendRow(),
            null,
            Sharing.NONE,
            Set.of(TABLE)));
    checkState(
        fixture.getBackup(suspectId).state() == Backup.State.SUSPECT, "the chain is not disproved");
    checkState(
        fixture.getBackup(partialId).state().hasCompleted(), "the partial full has not completed");

    fixture.time.addAndGet(600_000);
    fixture.collect(Map.of("policy.retention", "1m"));

    assertThat(fixture.getBackup(suspectId).state()).isEqualTo(Backup.State.SUSPECT);
  }
}
