package dev.tallow.tests.full;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Preconditions;
import com.google.common.primitives.Bytes;
import dev.tallow.common.crypto.SeedKey;
import dev.tallow.common.full.SeedFiles;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.full.Seeds;
import dev.tallow.source.full.SeedExporter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Baselines that start from a seed. */
class SeedTest extends FullSimulationTestBase {
  private Seeds seeds;
  private SeedFiles files;

  @BeforeEach
  void createTable() throws IOException {
    start(1, Map.of("full.chunk-size", "64KB"));
    putRows(table, 20_000, 1, 200);
    seeds = new Seeds(simulation.repositoryStorage, catalog);
    files =
        new SeedFiles(
            Storages.open(new FileObjectStore(directory.resolve("disk"))), seeds.getOrCreateKey());
  }

  @Test
  void outdatedSeedCostsARunningBaselineOnlyItsDifferences() throws Exception {
    exportSeed(bytes -> {});
    long changeBytes = changeRowsInGap(0.02, 0.01, true);
    Backup started = startAndStall(0);

    SeedFiles.Summary summary = importSeed();
    simulation.now += 10_000;
    Backup full = simulation.runToEnd(catalog, started);

    assertRestores(full);
    assertThat(summary.problems()).isEmpty();
    assertThat(full.linkBytes()).isBetween(changeBytes / 2, full.storedBytes() / 10);
    assertThat(simulation.repositoryStorage.objects().list(catalog.getDirectory() + "/seed"))
        .isEmpty();
  }

  @Test
  void damagedAndMissingFilesCostOnlyTheirRows() throws Exception {
    long chunkCount = exportSeed(bytes -> {}).chunkCount();
    List<Path> runs = listRuns();
    Files.delete(runs.get(0));
    Files.write(runs.get(1), new byte[100], StandardOpenOption.WRITE);
    Files.write(Path.of(runs.get(2) + ".entry"), new byte[0]);

    SeedFiles.Summary summary = importSeed();
    Backup full = simulation.runFull(catalog);

    assertRestores(full);
    assertThat(summary.problems()).hasSize(3);
    assertThat(summary.chunkCount()).isEqualTo(chunkCount - 3);
    assertThat(full.linkBytes()).isLessThan(full.storedBytes() * 5 / chunkCount);
  }

  @Test
  void exportAndImportResume() throws Exception {
    AtomicInteger writtenCount = new AtomicInteger();
    assertThatThrownBy(
            () ->
                exportSeed(bytes -> Preconditions.checkState(writtenCount.incrementAndGet() < 50)))
        .isInstanceOf(IllegalStateException.class);
    long partialBytes = importSeed().writtenBytes();
    simulation.source.rangeCount = 3;

    SeedFiles.Summary exported = exportSeed(bytes -> {});

    assertThat(exported.writtenBytes())
        .isPositive()
        .isEqualTo(exported.storedBytes() - partialBytes);
    assertThat(importSeed().writtenBytes()).isEqualTo(exported.writtenBytes());
    assertThat(simulation.source.snapshots).isEmpty();
    Backup full = simulation.runFull(catalog);
    assertRestores(full);
    assertThat(full.linkBytes()).isLessThan(full.storedBytes() / 100);
  }

  @Test
  void anotherKeyReadsNothing() throws Exception {
    long chunkCount = exportSeed(bytes -> {}).chunkCount();
    List<String> problems = new ArrayList<>();

    assertThat(
            new SeedFiles(files.storage(), SeedKey.generate(catalog.getTenant()))
                .listEntries(problems))
        .isEmpty();

    assertThat(problems).hasSize((int) chunkCount);
    for (Path run : listRuns()) {
      assertThat(Bytes.indexOf(Files.readAllBytes(run), table.first().value())).isNegative();
    }
  }

  private SeedFiles.Summary exportSeed(LongConsumer progress)
      throws IOException, InterruptedException {
    return new SeedExporter(
            simulation.source,
            files,
            64_000,
            () -> Instant.ofEpochMilli(simulation.now),
            Runnable::run,
            progress)
        .exportTenant();
  }

  private SeedFiles.Summary importSeed() throws IOException {
    return seeds.importSeed(files, Runnable::run, bytes -> {});
  }

  private List<Path> listRuns() throws IOException {
    try (Stream<Path> paths = Files.walk(directory.resolve("disk"))) {
      return paths.filter(path -> path.toString().endsWith(".run")).toList();
    }
  }
}
