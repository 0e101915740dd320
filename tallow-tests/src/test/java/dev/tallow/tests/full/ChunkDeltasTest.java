package dev.tallow.tests.full;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.tallow.common.config.Settings;
import dev.tallow.common.full.Rows;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.FullManifest;
import dev.tallow.common.model.FullManifest.Chunk;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.resolve.CellResolver;
import dev.tallow.common.store.RunFormat;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.StoredChunks;
import dev.tallow.remote.retention.BackupExpiry;
import dev.tallow.remote.retention.Collector;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fulls that store deltas, through rewrites, expiry and deletions. */
class ChunkDeltasTest extends DeltaTestBase {
  private static final long DAY = 24 * HOUR;
  private static final int MAX_DELTA_DEPTH = 32;

  @Test
  void storageFollowsScatteredChangesUntilEveryChunkIsRewritten() throws Exception {
    startWithRows(1, 4_000, "100KB", "200KB");
    Backup first = simulation.runFull(catalog);
    Backup previous = first;
    long addedBytes = 0;
    long changedBytes = 0;
    int fullCount = 0;
    int rewritingCount = 0;
    while (usesBaseOf(previous, first)) {
      assertThat(++fullCount).isLessThan(60);
      changedBytes += updateRandomRows(0.04);
      simulation.source.rangeCount = 1 + simulation.random.nextInt(2);
      Backup full = simulation.runFull(catalog);
      addedBytes += measureBytes(catalog.getFullDirectory(full.id()));
      rewritingCount += usesBaseOf(full, full) ? 1 : 0;

      assertRestores(full);
      assertThat(full.storedBytes()).isLessThan(first.storedBytes() * 2);
      expireAndCollect(previous);
      previous = full;
    }

    System.out.printf(
        "fulls=%d table=%d changed=%d added=%d%n",
        fullCount, first.storedBytes(), changedBytes, addedBytes);
    assertThat(addedBytes).isLessThan(4 * changedBytes);
    assertThat(rewritingCount).isGreaterThan(2);
    assertThat(verifyTenant().problems()).isEmpty();
  }

  @Test
  void smallDeltasAreMergedAtTheMaximumDepth() throws Exception {
    startWithRows(1, 1_000, "100KB", "1MB");
    simulation.source.rangeCount = 1;
    Backup first = simulation.runFull(catalog);
    Backup full = first;
    for (int round = 0; round < MAX_DELTA_DEPTH + 2; round++) {
      int updatedIndex = round % 20;
      updateCells(index -> index == updatedIndex);
      full = simulation.runFull(catalog);

      assertThat(listChunks(full).get(0).deltas()).hasSize(round % MAX_DELTA_DEPTH + 1);
    }

    assertRestores(full);
    assertThat(usesBaseOf(full, full)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void retainedFullsRestoreThroughFaultsGapsAndExpiryInAnyOrder(long seed) throws Exception {
    startWithRows(seed, 1_200, "16KB", "64KB");
    Backup first = simulation.runFull(catalog);
    simulation.faultProbability = 0.01;
    Map<Backup, List<Cell>> retained = new LinkedHashMap<>(Map.of(first, listSourceCells()));
    Backup full = first;
    for (int round = 0; round < 20; round++) {
      simulation.now += 7 * DAY;
      updateRandomRows(0.08);
      if (simulation.random.nextBoolean()) {
        putRows(table, 30, 2, 200);
        changeRowsInGap(0.02, 0.03, true);
      }
      simulation.source.rangeCount = 1 + simulation.random.nextInt(5);
      Backup started = startAndStall(simulation.random.nextInt(8));
      if (simulation.random.nextInt(4) == 0) {
        catalog.abortFull(started.id(), Backup.State.CANCELLED, "test");
      }
      if (retained.size() > 2) {
        Backup expired = List.copyOf(retained.keySet()).get(simulation.random.nextInt(2));
        retained.remove(expired);
        BackupExpiry.expireBackup(catalog, expired.id());
        collectGarbage("1000d");
      }
      full = simulation.runFull(catalog);
      retained.put(full, listSourceCells());
      runScrubber();
      assertAllRestore(retained);
    }

    assertThat(usesBaseOf(full, first)).isFalse();
    assertThat(verifyTenant().problems()).isEmpty();
    assertThat(listEventTypes()).doesNotContain("chain_mismatch", "corruption");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void lostBasesAreRebuiltThroughRewritesAndExpiryInAnyOrder(long seed) throws Exception {
    startWithRows(seed, 1_000, "16KB", "64KB");
    Backup first = simulation.runFull(catalog);
    Map<Backup, List<Cell>> retained = new LinkedHashMap<>(Map.of(first, listSourceCells()));
    Backup full = first;
    for (int round = 0; usesBaseOf(full, first) || retained.containsKey(first); round++) {
      assertThat(round).isLessThan(60);
      updateRandomRows(0.08);
      full = simulation.runFull(catalog);
      retained.put(full, listSourceCells());
      if (retained.size() > 5) {
        Backup expired = List.copyOf(retained.keySet()).get(simulation.random.nextInt(5));
        retained.remove(expired);
        BackupExpiry.expireBackup(catalog, expired.id());
        collectGarbage("1000d");
      }
      runScrubber();

      Backup damaged =
          List.copyOf(retained.keySet()).get(simulation.random.nextInt(retained.size()));
      Files.delete(selectBase(damaged));
      assertThat(verifyTenant().problems()).isNotEmpty();
      runScrubber();

      assertAllRestore(retained);
    }
    assertThat(verifyTenant().problems()).isEmpty();
  }

  /** Returns the object that holds the base of a random chunk of {@code full}. */
  private Path selectBase(Backup full) throws IOException {
    List<Chunk> chunks = listChunks(full);
    Chunk chunk = chunks.get(simulation.random.nextInt(chunks.size()));
    return resolvePath(
        readStoredChunks(full).resolveDirectory(chunk) + "/" + chunk.runs().get(0).name());
  }

  @Test
  void fullNeedsNoEarlierBackupAndNoLog() throws Exception {
    startWithRows(1, 1_000, "16KB", "64KB");
    Backup full = simulation.runFull(catalog);
    for (int round = 0; round < 3; round++) {
      updateRandomRows(0.05);
      Backup previous = full;
      full = simulation.runFull(catalog);
      expireAndCollect(previous);
    }

    assertThat(listFiles(catalog.getDirectory() + "/log")).isEmpty();
    assertThat(listChunks(full)).anyMatch(chunk -> chunk.deltas().size() >= 3);
    assertRestores(full);
  }

  @Test
  void rebaselineSharesTheDeltasOfUnchangedStoreFiles() throws Exception {
    startWithRows(1, 2_000, "16KB", "64KB");
    simulation.runFull(catalog);
    updateRandomRows(0.05);
    simulation.runFull(catalog);
    simulation.appendGap(catalog, simulation.now + HOUR);
    simulation.source.rangeCount = 7;
    simulation.source.readCellCount = 0;

    assertRestores(simulation.runDueFull(catalog));

    assertThat(simulation.source.readCellCount).isZero();
    assertThat(verifyTenant().problems()).isEmpty();
  }

  /** The deleted row is in a base, in a delta, or in a run that a rewrite has left unused. */
  @ParameterizedTest
  @ValueSource(doubles = {0, 0.1, 1})
  void deletedRowLeavesTheRepositoryAfterThePurgeInterval(double updatedShare) throws Exception {
    startWithRows(1, 1_000, "16KB", "160KB");
    Backup full = simulation.runFull(catalog);
    Cell deleted = table.first();
    updateCells(index -> index < 60 * updatedShare || (updatedShare > 0 && index % 50 == 0));
    full = replaceFull(full);
    byte[] row = table.pollFirst().row();
    simulation.appendGap(catalog, simulation.now + HOUR);
    full = replaceFull(full);
    assertThat(listStoredCells(row)).contains(CellResolver.clearPosition(deleted));

    simulation.now += 180 * DAY;
    full = replaceFull(replaceFull(full));
    assertThat(listStoredCells(row)).allMatch(cell -> cell.value().length == 0);

    simulation.now += 180 * DAY;
    full = replaceFull(full);
    assertThat(listStoredCells(row)).isEmpty();
    assertRestores(full);
  }

  @Test
  void oldBasesStayWhileNothingIsDeleted() throws Exception {
    startWithRows(1, 1_000, "16KB", "160KB");
    simulation.source.rangeCount = 1;
    Backup full = simulation.runFull(catalog);
    for (int round = 0; round < 3; round++) {
      updateCells(index -> index % 30 == 0);
      simulation.now += 200 * DAY;
      full = replaceFull(full);

      assertThat(usesBaseOf(full, full)).isFalse();
    }
  }

  @Test
  void deepVerificationFindsIntactRunsThatGiveOtherCells() throws Exception {
    startWithRows(1, 100, "100KB", "1MB");
    simulation.runFull(catalog);
    for (int round = 0; round < 2; round++) {
      updateCells(index -> index == 0);
      simulation.runFull(catalog);
    }
    Backup full = Iterables.getLast(StoredChunks.listFulls(catalog.refresh()));
    FullManifest manifest = readStoredChunks(full).manifest();
    List<Chunk> chunks = manifest.tables().get(0).chunks();
    Chunk chunk = chunks.get(0);
    chunks.set(0, chunk.withDeltas(chunk.deltas().subList(0, 1), chunk.content()));
    Files.write(
        listNeededObjects(full).get(0), simulation.repositoryStorage.documents().encode(manifest));

    assertThat(verifyTenant().problems()).singleElement().asString().contains("another digest");
    assertThat(listStates(full)).containsExactly(Backup.State.FAILED);
  }

  private Backup replaceFull(Backup previous) throws IOException, InterruptedException {
    Backup full = simulation.runFull(catalog);
    expireAndCollect(previous);
    runScrubber();
    return full;
  }

  private void collectGarbage(String retention) throws IOException {
    Settings settings = new Settings(Map.of("policy.retention", retention));
    new Collector(simulation.repository, () -> settings, () -> Instant.ofEpochMilli(simulation.now))
        .runOnce(catalog.getTenant());
  }

  private boolean usesBaseOf(Backup full, Backup holder) throws IOException {
    StoredChunks chunks = readStoredChunks(full);
    return listChunks(full).stream()
        .anyMatch(chunk -> chunks.resolveDirectory(chunk).endsWith("/" + holder.id()));
  }

  /** Lists the cells of {@code row} in all runs of the fulls' directories, used or not. */
  private List<Cell> listStoredCells(byte[] row) throws IOException {
    RunFormat format = simulation.repositoryStorage.getRunFormat(catalog.getTenant());
    KeyRange keys = new KeyRange(row, Arrays.copyOf(row, row.length + 1));
    List<Cell> cells = new ArrayList<>();
    for (Path file : listFiles(catalog.getDirectory() + "/fulls")) {
      if (!file.toString().endsWith(".run") && !file.getParent().endsWith("packs")) {
        continue;
      }
      byte[] content = Files.readAllBytes(file);
      int start = 0;
      for (int end = 1; end <= content.length; end++) {
        if (endsRun(content, start, end)) {
          RunFormat.Reader run = format.open("run", Arrays.copyOfRange(content, start, end));
          cells.addAll(Rows.readCells(run.read(TABLE, keys), Long.MAX_VALUE));
          start = end;
        }
      }
      assertThat(start).isEqualTo(content.length);
    }
    return cells;
  }

  /** A run ends with the length of its footer, which starts with {@code TR}. */
  private static boolean endsRun(byte[] content, int start, int end) {
    int length = end - start < 8 ? 0 : ByteBuffer.wrap(content).getInt(end - 4);
    return length > 3
        && length < end - start - 4
        && content[end - 4 - length] == 'T'
        && content[end - 3 - length] == 'R';
  }
}
