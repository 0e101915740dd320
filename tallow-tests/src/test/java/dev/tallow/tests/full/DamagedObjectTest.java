package dev.tallow.tests.full;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.crypto.EncryptedObjectStore;
import dev.tallow.common.crypto.KeyRing;
import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.log.RedundantLogStore;
import dev.tallow.common.model.Cell;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.resolve.CellResolver;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Storage;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.retention.Collector;
import dev.tallow.remote.verify.Scrubber;
import dev.tallow.remote.verify.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Each object of an encrypted repository is damaged in turn, and a new server starts on it. {@code
 * DamagedGroupObjectTest} has the objects of the live log.
 */
class DamagedObjectTest extends DeltaTestBase {
  private final MasterKeys masterKeys = MasterKeys.generate();
  private final Map<Backup, List<Cell>> cellsByBackup = new LinkedHashMap<>();
  private Path original;

  enum Fault {
    MISSING,
    HIDDEN,
    ZEROED,
    FLIPPED
  }

  @BeforeEach
  void storeBackups() throws Exception {
    startWithRows(1, 1_000, "16KB", "64KB");
    for (int round = 0; round < 2; round++) {
      cellsByBackup.put(simulation.runFull(catalog), listSourceCells());
      updateRandomRows(0.05);
      cellsByBackup.put(catalog.commitIncremental(), listSourceCells());
    }
    runScrubber();
    while (listNames(resolvePath("")).stream().noneMatch(name -> name.endsWith(".checkpoint"))) {
      catalog.pin("pin", Duration.ofMinutes(1));
    }
    catalog.unpin("pin");
    updateRandomRows(0.05);
    cellsByBackup.put(catalog.commitIncremental(), listSourceCells());

    original = directory.resolve("encrypted");
    ObjectStore encrypted = openStore(original);
    // A tenant's first commit creates its key.
    String firstCommit = catalog.getDirectory() + "/catalog/0000000000000001.commit";
    encrypted.create(firstCommit, new byte[0]);
    encrypted.deleteObject(firstCommit);
    for (String name : listNames(resolvePath(""))) {
      encrypted.create(name, Files.readAllBytes(resolvePath(name)));
    }
  }

  private ObjectStore openStore(Path root) throws IOException {
    ObjectStore files = new RedundantLogStore(new FileObjectStore(root));
    return new EncryptedObjectStore(files, new KeyRing(files, () -> masterKeys));
  }

  private static List<String> listNames(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths
          .filter(Files::isRegularFile)
          .map(path -> root.relativize(path).toString())
          .sorted()
          .toList();
    }
  }

  private static void injectFault(Path file, Fault fault) throws IOException {
    byte[] content = Files.readAllBytes(file);
    switch (fault) {
      case MISSING, HIDDEN -> Files.delete(file);
      case ZEROED -> Files.write(file, new byte[content.length]);
      case FLIPPED -> {
        content[content.length / 3] ^= 1;
        Files.write(file, content);
      }
    }
  }

  /** Runs a new server's maintenance and two verifications, and returns what the second found. */
  private List<String> maintainAndVerify(Path root) throws IOException {
    InstantSource clock = () -> Instant.ofEpochMilli(simulation.now);
    Repository repository = new Repository(Storages.open(openStore(root)), clock);
    new Collector(repository, () -> simulation.settings, clock).runOnce(catalog.getTenant());
    new Verifier(repository).verify(catalog.getTenant(), Verifier.Depth.DECODE);
    new Scrubber(repository, () -> simulation.settings, clock).runOnce(catalog.getTenant());
    Verifier.Report report =
        new Verifier(repository).verify(catalog.getTenant(), Verifier.Depth.DECODE);
    List<String> problems = new ArrayList<>(report.problems());
    problems.addAll(report.quarantined());
    return problems;
  }

  private void assertEveryBackupRestores(Path root, String name) throws IOException {
    Storage storage = Storages.open(openStore(root));
    Repository repository = new Repository(storage, InstantSource.system());
    for (Map.Entry<Backup, List<Cell>> entry : cellsByBackup.entrySet()) {
      List<Cell> cells =
          FullSimulation.restoreTable(
              storage, repository.open(catalog.getTenant()), entry.getKey(), TABLE);
      assertThat(cells.stream().map(CellResolver::clearPosition).toList().equals(entry.getValue()))
          .as("%s restores after the fault in %s", entry.getKey().id(), name)
          .isTrue();
    }
  }

  @ParameterizedTest
  @EnumSource
  void everyBackupRestoresUnlessVerifyNamesAPartOfTheLog(Fault fault) throws IOException {
    List<String> names = listNames(original);
    assertThat(
            List.of(
                "keys/",
                ".commit",
                ".checkpoint",
                "/log/",
                "/packs/",
                "/indexes/",
                "/manifest",
                ".members"))
        .allMatch(kind -> names.stream().anyMatch(name -> name.contains(kind)));
    for (String name : names) {
      Path root = Files.createTempDirectory(directory, "case");
      PathUtils.copyDirectory(original, root);
      injectFault(root.resolve(name), fault);

      List<String> problems = maintainAndVerify(root);
      if (fault == Fault.HIDDEN) {
        Files.copy(original.resolve(name), root.resolve(name), StandardCopyOption.REPLACE_EXISTING);
        problems = maintainAndVerify(root);
      }

      if (fault != Fault.HIDDEN && name.contains("/log/") && !problems.isEmpty()) {
        assertThat(problems).as(name).anyMatch(problem -> problem.contains(name));
      } else {
        assertThat(problems).as(name).isEmpty();
        assertEveryBackupRestores(root, name);
      }
    }
  }
}
