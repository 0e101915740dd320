package dev.tallow.tests.full;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import dev.tallow.common.model.Cell;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.remote.catalog.Backup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage to objects that many fulls use, and of whose rows no other full has a copy. */
class ParityTest extends DeltaTestBase {
  private final Map<Backup, List<Cell>> retained = new LinkedHashMap<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachBaseDeltaIndexAndManifestIsRebuilt(boolean isDeleted) throws Exception {
    Backup newest = runFulls();
    List<Path> objects = listNeededObjects(newest);
    assertThat(objects).hasSizeGreaterThan(10);

    for (Path object : objects) {
      byte[] content = Files.readAllBytes(object);
      if (isDeleted) {
        Files.delete(object);
      } else {
        Files.write(object, new byte[10], StandardOpenOption.WRITE);
      }
      assertThat(verifyTenant().problems()).isNotEmpty();
      assertThat(listStates(newest)).containsExactly(Backup.State.FAILED);
      runScrubber();

      assertThat(object).hasBinaryContent(content);
      assertThat(listStates(retained.keySet().toArray(Backup[]::new)))
          .containsOnly(Backup.State.COMPLETE);
    }
    assertAllRestore(retained);
    assertRestores(simulation.runFull(catalog));
  }

  @Test
  void twoLostMembersOfAGroupLeaveTheFullsFailed() throws Exception {
    Backup first = runFulls(1);
    List<Path> packs = listPacks(first).subList(0, 2);
    for (Path pack : packs) {
      Files.delete(pack);
    }
    verifyTenant();

    runScrubber();

    assertThat(packs).noneMatch(Files::exists);
    assertThat(verifyTenant().quarantined()).isNotEmpty().doesNotHaveDuplicates();
    assertThat(listStates(first)).containsExactly(Backup.State.FAILED);
  }

  @Test
  void groupsAreRebuiltAfterExpiryAndAfterTheirOwnDamage() throws Exception {
    Backup newest = runFulls();
    for (Backup expired : List.copyOf(retained.keySet()).subList(0, 2)) {
      retained.remove(expired);
      expireAndCollect(expired);
    }
    runScrubber();
    for (Path file : listFiles(catalog.getDirectory() + "/parity")) {
      if (!file.toString().endsWith(".members")) {
        Files.write(file, new byte[10], StandardOpenOption.WRITE);
      }
    }
    simulation.now += 18 * 24 * HOUR;
    runScrubber();
    runScrubber();

    Files.delete(getFirstObject(newest));
    assertThatThrownBy(() -> assertAllRestore(retained)).isInstanceOf(CorruptObjectException.class);
    runScrubber();

    assertAllRestore(retained);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void parityThatIsLostWithoutAChangeOfTheCatalogIsReplaced(boolean isDeleted) throws Exception {
    Backup newest = runFulls();
    for (Path file : listFiles(catalog.getDirectory() + "/parity")) {
      if (isDeleted) {
        Files.delete(file);
      } else if (!file.toString().endsWith(".members")) {
        Files.write(file, new byte[10], StandardOpenOption.WRITE);
      }
    }
    assertThat(verifyTenant().problems()).isEmpty();
    runScrubber();

    Files.delete(getFirstObject(newest));
    verifyTenant();
    runScrubber();

    assertAllRestore(retained);
  }

  @Test
  void objectThatWasAbsentWhenItsGroupWasBuiltGetsParityAfterItsReturn() throws Exception {
    startWithRows(1, 1_000, "16KB", "64KB");
    Backup full = simulation.runFull(catalog);
    Path object = listPacks(full).get(0);
    byte[] content = Files.readAllBytes(object);
    Files.delete(object);
    runScrubber();
    Files.write(object, content);
    verifyTenant();
    runScrubber();

    Files.delete(object);
    verifyTenant();
    runScrubber();

    assertThat(object).hasBinaryContent(content);
  }

  @Test
  void parityCostsASixteenthAndOneObject() throws Exception {
    startWithRows(1, 8_000, "16KB", "32KB");
    Backup full = simulation.runFull(catalog);

    runScrubber();

    assertThat(measureBytes(catalog.getDirectory() + "/parity"))
        .isBetween(full.storedBytes() / 16, full.storedBytes() / 16 + 60_000);
  }

  private Backup runFulls() throws IOException, InterruptedException {
    return runFulls(3);
  }

  private Backup runFulls(int fullCount) throws IOException, InterruptedException {
    startWithRows(1, 1_000, "16KB", "64KB");
    for (int round = 0; round < fullCount; round++) {
      updateRandomRows(0.05);
      retained.put(simulation.runFull(catalog), listSourceCells());
      runScrubber();
    }
    return Iterables.getLast(retained.keySet());
  }
}
