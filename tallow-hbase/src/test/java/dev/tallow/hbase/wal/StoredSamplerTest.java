package dev.tallow.hbase.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import dev.tallow.plugin.source.PluginRecords;
import dev.tallow.plugin.source.WalFileName;
import dev.tallow.source.capture.WalPosition;
import dev.tallow.source.capture.WalSource;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A silent RegionServer's files on the local filesystem, with given lengths of their replicas. */
class StoredSamplerTest {
  private static final WalFileName FIRST = LocalWal.FILE;
  private static final WalFileName SECOND = new WalFileName(FIRST.server(), FIRST.stream(), 4);
  private static final String SERVER = FIRST.server();
  private static final int BEFORE_SAMPLE = -1;

  /** A file without a length is closed. */
  private final Map<WalFileName, Long> openLengths = new HashMap<>();

  @TempDir private Path directory;
  private SourceCluster cluster;
  private LocalWal wal;
  private List<Long> entryEnds;

  private RollStep beforeLengthRead = () -> {};

  private interface RollStep {
    void run() throws IOException;
  }

  @BeforeEach
  void writeFirstFile() throws IOException {
    wal = new LocalWal(directory, LocalWal.Encoding.PLAIN);
    entryEnds = wal.writeEntries(3, 1, 100);
    cluster = wal.openCluster();
    storeFile(FIRST, entryEnds.get(2));
    createMarker(".tallow/wals/" + SERVER + "/" + FIRST);
    createMarker("control/servers/" + SERVER + "/covered");
    PluginRecords.addPresence(cluster.control(), FIRST, "a", LocalWal.REGION);
    Files.createDirectories(directory.resolve("data/a"));
  }

  @Test
  void endIsTheLengthOfTheReplicas() throws IOException {
    WalSource.Sample sample = takeSample();

    assertThat(sample.ends()).containsOnly(Map.entry(FIRST.stream(), getPosition(FIRST, 2)));
    assertThat(sample.stored()).isTrue();
    assertThat(sample.finished()).isFalse();
    assertThat(sample.heldTenants()).isEmpty();
  }

  @Test
  void rollThatHasNoEntryYetLeavesTheEndInThePreviousFile() throws IOException {
    storeFile(SECOND, entryEnds.get(0) - 1);
    assertThat(takeSample().ends()).as("before the link").containsValue(getPosition(FIRST, 2));

    linkSecondFile(0);
    assertThat(takeSample().ends()).as("after the link").containsValue(getPosition(FIRST, 2));

    storeFile(SECOND, entryEnds.get(0));
    assertThat(takeSample().ends()).containsValue(getPosition(SECOND, 0));
  }

  /** Lists, for each order, how many reads of a length precede each of a roll's four steps. */
  static Stream<List<Integer>> listRollSchedules() {
    return Lists.cartesianProduct(Collections.nCopies(4, List.of(BEFORE_SAMPLE, 0, 1, 2))).stream()
        .filter(schedule -> Comparators.isInOrder(schedule, Comparator.naturalOrder()));
  }

  @ParameterizedTest
  @MethodSource("listRollSchedules")
  void rollDuringASampleOmitsNoAcknowledgedEntry(List<Integer> schedule) throws IOException {
    List<RollStep> steps =
        List.of(
            () -> storeFile(SECOND, entryEnds.get(0) - 1),
            () -> linkSecondFile(0),
            () -> storeFile(SECOND, entryEnds.get(0)),
            () -> openLengths.remove(FIRST));
    AtomicInteger readCount = new AtomicInteger(BEFORE_SAMPLE);
    beforeLengthRead =
        () -> {
          int count = readCount.getAndIncrement();
          for (int index = 0; index < steps.size(); index++) {
            if (schedule.get(index) == count) {
              steps.get(index).run();
            }
          }
        };
    beforeLengthRead.run();

    WalPosition end;
    try {
      end = takeSample().ends().get(FIRST.stream());
    } catch (IOException e) {
      assertThat(schedule.get(1)).as("only a link after the listing causes %s", e).isNotNegative();
      end = takeSample().ends().get(FIRST.stream());
    }

    if (schedule.get(2) == BEFORE_SAMPLE) {
      assertThat(end).isEqualTo(getPosition(SECOND, 0));
    } else {
      assertThat(end).isIn(getPosition(FIRST, 2), getPosition(SECOND, 0));
    }
  }

  @Test
  void rollWithoutALinkProvesNothing() throws IOException {
    storeFile(SECOND, entryEnds.get(0));

    assertThatThrownBy(this::takeSample).hasMessageContaining("has entries, but no link");
  }

  @Test
  void closedLastFileEndsOnlyAFencedServer() throws IOException {
    openLengths.clear();
    assertThatThrownBy(this::takeSample).hasMessageContaining("is closed");

    Path files = directory.resolve("WALs/" + SERVER);
    Files.move(files, files.resolveSibling(SERVER + "-splitting"));
    assertThat(takeSample().ends())
        .containsValue(new WalPosition(FIRST.toString(), HBaseWalSource.END_OF_FILE));
  }

  @Test
  void killSwitchAndBacklogFlagProveNothing() throws IOException {
    cluster.flags().setDisabled(true);
    assertThatThrownBy(this::takeSample).hasMessageContaining("kill switch");

    cluster.flags().setDisabled(false);
    createMarker(".tallow/backlogged/" + SERVER);
    assertThatThrownBy(this::takeSample).hasMessageContaining("has not accepted");
  }

  @Test
  void olderSpoolProvesNothing() throws IOException {
    createMarker(".tallow/counters/" + SERVER + "/7");
    createMarker("control/counters/" + SERVER + "/6");

    assertThatThrownBy(this::takeSample).hasMessageContaining("lacks records");
  }

  @Test
  void pendingLoadHoldsOnlyTheTenantOfARegionOnThisServer() throws IOException {
    createMarker("control/pending/" + "1".repeat(32) + ".load.file");
    assertThat(takeSample().heldTenants()).isEmpty();

    createMarker("control/pending/" + LocalWal.REGION + ".load.file");
    assertThat(takeSample().heldTenants()).containsExactly("a");
  }

  @Test
  void partialEntryEndsAStoredReadAndIsReadOnceItIsComplete() throws IOException {
    WalPosition end = new WalPosition(FIRST.toString(), entryEnds.get(2) - 20);
    try (StreamReader reader = openReader()) {
      WalSource.Read stored = read(reader, WalPosition.START, end, true);
      assertThat(stored.entries()).hasSize(2);
      assertThat(stored.reachedEnd()).isTrue();

      WalSource.Read resumed = read(reader, stored.next(), getPosition(FIRST, 0), false);
      assertThat(resumed.reachedEnd()).as("a synced length before the cursor").isTrue();
      assertThat(resumed.losses()).isEmpty();
      assertThat(read(reader, resumed.next(), getPosition(FIRST, 2), false).entries()).hasSize(1);
    }
  }

  @Test
  void droppedTailOfARunningServerIsNoLossOnceItIsSyncedAgain() throws IOException {
    storeFile(FIRST, entryEnds.get(1));
    storeFile(SECOND, entryEnds.get(0));
    linkSecondFile(entryEnds.get(0));
    try (StreamReader reader = openReader()) {
      WalSource.Read waiting = read(reader, getPosition(FIRST, 2), getPosition(SECOND, 0), false);
      assertThat(waiting.reachedEnd()).isFalse();
      assertThat(waiting.losses()).isEmpty();

      createMarker(".tallow/wals/%s/COMPLETE=%s=%d".formatted(SERVER, FIRST, entryEnds.get(0)));
      WalSource.Read passed = read(reader, waiting.next(), getPosition(SECOND, 0), false);
      assertThat(passed.next()).isEqualTo(getPosition(SECOND, 0));
      assertThat(passed.losses()).isEmpty();
    }
  }

  @Test
  void fileWithATrailerThatEndsBeforeTheCursorIsALoss() throws IOException {
    long length = Files.size(wal.getFile());
    storeFile(FIRST, length);
    storeFile(SECOND, entryEnds.get(0));
    linkSecondFile(entryEnds.get(2));
    createMarker(".tallow/wals/%s/COMPLETE=%s=%d".formatted(SERVER, FIRST, entryEnds.get(2)));
    WalPosition cursor = new WalPosition(FIRST.toString(), length + 100);
    try (StreamReader reader = openReader()) {
      assertThat(read(reader, cursor, getPosition(SECOND, 0), false).losses()).hasSize(1);
    }
  }

  @Test
  void droppedTailOfADeadServerIsALoss() throws IOException {
    storeFile(FIRST, entryEnds.get(1));
    WalPosition end = new WalPosition(FIRST.toString(), HBaseWalSource.END_OF_FILE);
    try (StreamReader reader = openReader()) {
      assertThat(read(reader, getPosition(FIRST, 2), end, false).losses())
          .singleElement()
          .matches(loss -> loss.gap().message().contains("were captured"));
    }
  }

  @Test
  @ExpectedToFail(
      value = "the rows of the tail are not logged again",
      withExceptions = AssertionError.class)
  void droppedTailOfADeadServerCostsNoBaseline() throws IOException {
    storeFile(FIRST, entryEnds.get(1));
    WalPosition end = new WalPosition(FIRST.toString(), HBaseWalSource.END_OF_FILE);
    try (StreamReader reader = openReader()) {
      assertThat(read(reader, getPosition(FIRST, 2), end, false).losses()).isEmpty();
    }
  }

  private StreamReader openReader() {
    return new StreamReader(cluster, SERVER, new RegionEpochs(cluster.control().getServer(SERVER)));
  }

  private static WalSource.Read read(
      StreamReader reader, WalPosition from, WalPosition end, boolean isStoredEnd)
      throws IOException {
    return reader.read(
        from, end, new ReadLimit(Long.MAX_VALUE, WalSource.Admission.UNLIMITED), isStoredEnd);
  }

  private WalSource.Sample takeSample() throws IOException {
    return new StoredSampler(
            cluster,
            new ServerRegistry(cluster),
            file -> {
              beforeLengthRead.run();
              return openLengths.containsKey(file)
                  ? OptionalLong.of(openLengths.get(file))
                  : OptionalLong.empty();
            })
        .sampleRegionServer(SERVER, new RegionEpochs(cluster.control().getServer(SERVER)));
  }

  private WalPosition getPosition(WalFileName file, int entryIndex) {
    return new WalPosition(file.toString(), entryEnds.get(entryIndex));
  }

  private void linkSecondFile(long syncedLength) throws IOException {
    createMarker(
        ".tallow/wals/%s/%s,%d,%d".formatted(SERVER, SECOND, FIRST.number(), syncedLength));
  }

  /** Stores the first {@code length} bytes of the WAL as an open file of the server. */
  private void storeFile(WalFileName file, long length) throws IOException {
    Path path = createMarker("WALs/" + SERVER + "/" + file);
    Files.write(path, Files.readAllBytes(wal.getFile()));
    try (RandomAccessFile content = new RandomAccessFile(path.toFile(), "rw")) {
      content.setLength(length);
    }
    openLengths.put(file, length);
  }

  private Path createMarker(String name) throws IOException {
    Path path = directory.resolve(name);
    Files.createDirectories(path.getParent());
    return Files.write(path, new byte[0]);
  }
}
