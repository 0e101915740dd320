package dev.tallow.remote.verify;

import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.config.Settings;
import dev.tallow.common.crypto.EncryptedObjectStore;
import dev.tallow.common.crypto.KeyRing;
import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.log.RedundantLogStore;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.RepositoryFixture;
import dev.tallow.remote.catalog.RepositoryLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage to the stored objects that a running server only caches: a catalog and its keys. */
class CachedObjectRepairTest {
  private final MasterKeys masterKeys = MasterKeys.generate();
  @TempDir private Path directory;
  private RepositoryFixture fixture;

  @BeforeEach
  void createCheckpointAndLaterCommits() throws IOException {
    fixture = startServer();
    fixture.completeFull();
    while (listFiles("tenants/" + TENANT + "/catalog/*.checkpoint").isEmpty()) {
      fixture.appendRow();
    }
    for (int count = 0; count < 3; count++) {
      fixture.appendRow();
    }
  }

  private RepositoryFixture startServer() throws IOException {
    ObjectStore files = new RedundantLogStore(new FileObjectStore(directory));
    return new RepositoryFixture(
        new EncryptedObjectStore(files, new KeyRing(files, () -> masterKeys)));
  }

  private List<Path> listFiles(String glob) throws IOException {
    PathMatcher matcher = directory.getFileSystem().getPathMatcher("glob:" + glob);
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(path -> matcher.matches(directory.relativize(path))).sorted().toList();
    }
  }

  /** Fills the files with zeros, and keeps their sizes and times, as a bad sector does. */
  private void damageFiles(String glob) throws IOException {
    List<Path> files = listFiles(glob);
    assertThat(files).isNotEmpty();
    for (Path file : files) {
      FileTime time = Files.getLastModifiedTime(file);
      Files.write(file, new byte[(int) Files.size(file)]);
      Files.setLastModifiedTime(file, time);
    }
  }

  private List<String> verifyTenant() throws IOException {
    return new Verifier(fixture.repository).verify(TENANT, Verifier.Depth.CHECKSUM).problems();
  }

  private void assertRestartRestoresTheLog() throws IOException {
    RepositoryFixture restarted = startServer();
    assertThat(restarted.readLog(Chains.planLatest(TENANT, restarted.catalog.refresh())))
        .isEqualTo(fixture.readLog(Chains.planLatest(TENANT, fixture.catalog.refresh())));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "tenants/*/catalog/*.checkpoint*",
        "tenants/*/catalog/*.{commit,copy}",
        "keys/acme*/*"
      })
  void verificationWritesThemAgain(String glob) throws IOException {
    damageFiles(glob);

    assertThat(verifyTenant()).isEmpty();

    assertRestartRestoresTheLog();
  }

  @ParameterizedTest
  @ValueSource(strings = {"tenants/*/catalog/*.checkpoint*", "keys/acme*/*"})
  void serverWritesThemAgainWithinAnHour(String glob) throws IOException {
    Scrubber scrubber =
        new Scrubber(fixture.repository, () -> new Settings(Map.of()), fixture.clock);
    scrubber.runOnce(TENANT);
    damageFiles(glob);
    fixture.time.addAndGet(Duration.ofHours(1).toMillis());

    scrubber.runOnce(TENANT);

    assertRestartRestoresTheLog();
  }

  @ParameterizedTest
  @CsvSource({"checkpoint, checkpoint-copy", "checkpoint-copy, checkpoint", "copy, commit"})
  void catalogSurvivesTheDamageOfEachObjectAndItsCopyInTurn(String first, String second)
      throws IOException {
    damageFiles("tenants/*/catalog/*." + first);
    assertThat(verifyTenant()).isEmpty();
    damageFiles("tenants/*/catalog/*." + second);

    assertRestartRestoresTheLog();
  }

  @Test
  void keySurvivesTheDamageOfEachCopyInTurn() throws IOException {
    damageFiles("keys/*/000001");
    assertThat(verifyTenant()).isEmpty();
    damageFiles("keys/*/000000");

    assertRestartRestoresTheLog();
  }

  @Test
  void missingCatalogIsReportedAndNotStartedAgain() throws IOException {
    String catalog = "tenants/" + TENANT + "/catalog";
    fixture.storage.objects().delete(catalog);

    assertThat(verifyTenant()).singleElement().asString().contains("no record of the stored fulls");
    assertThat(directory.resolve(catalog)).doesNotExist();
  }

  @Test
  void newerFullOfAnInterruptedCopyIsNoDamage() throws IOException {
    String id = RepositoryLayout.newBackupId(TENANT, 'f', fixture.time.get());
    fixture.writeManifest(TENANT, id, new Backup.Stored("manifest", 1, 2));

    assertThat(verifyTenant()).isEmpty();
  }

  @Test
  void sharedKeyWithoutAnIntactCopyIsReported() throws IOException {
    damageFiles("keys/shared/*");

    assertThat(verifyTenant()).singleElement().asString().contains("keys/shared");
  }
}
