package dev.tallow.common.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.objectstore.FileObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Each object of a group log is damaged in turn, and every confirmed frame stays readable. */
class DamagedGroupObjectTest extends GroupLogFixture {
  private long logEnd = 10;

  enum Fault {
    MISSING,
    HIDDEN,
    ZEROED,
    TRUNCATED,
    UNREADABLE
  }

  private void commitRounds(int roundCount) throws IOException {
    for (int round = 0; round < roundCount; round++, logEnd += 10) {
      first.commitRound(logEnd);
    }
  }

  /** Trims the log at version 33, whose commit has frames. */
  private void writeCheckpoint() throws IOException {
    for (int count = 0; count < 30; count++) {
      first.logs.commitMarker(first.writer.getLogName());
    }
    commitRounds(2);
    first.logs.openLog(first.writer.getLogName()).checkpointIfDue();
  }

  private List<String> listConfirmedTimes(long end) {
    return LongStream.iterate(15, cell -> cell < end, cell -> cell + 10)
        .mapToObj(Long::toString)
        .toList();
  }

  private static List<Path> listGroupObjects(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths
          .filter(Files::isRegularFile)
          .map(root::relativize)
          .filter(path -> path.toString().startsWith("group"))
          .sorted()
          .toList();
    }
  }

  private void injectFault(Path root, Path name, Fault fault) throws IOException {
    Path file = root.resolve(name);
    byte[] content = Files.readAllBytes(file);
    switch (fault) {
      case MISSING, HIDDEN -> Files.delete(file);
      case ZEROED -> Files.write(file, new byte[content.length]);
      case TRUNCATED -> Files.write(file, new byte[0]);
      case UNREADABLE -> makeUnreadable(name.toString());
    }
  }

  /** Damages each object in its own copy of the store, in which a new server takes over. */
  private void assertTakeoversKeepFrames(Fault fault) throws IOException {
    Path original = directory.resolve("store");
    for (Path name : listGroupObjects(original)) {
      Path root = Files.createTempDirectory(directory, "case");
      PathUtils.copyDirectory(original, root);
      store = new FileObjectStore(root);
      injectFault(root, name, fault);
      Server successor = new Server("successor");

      successor.attachTenants(ACME);
      FrameReceipt receipt = successor.commitFrame(ACME, createFrame(ACME, logEnd));
      successor.logs.sealLog(first.writer.getLogName());
      if (fault == Fault.HIDDEN) {
        Files.copy(original.resolve(name), root.resolve(name), StandardCopyOption.REPLACE_EXISTING);
      }

      assertThat(receipt.status()).as("%s", name).isEqualTo(FrameReceipt.Status.DURABLE);
      assertThat(foldAndDescribe(ACME)).as("%s", name).isEqualTo(listConfirmedTimes(logEnd + 10));
      assertThat(foldAndDescribe(BETA)).as("%s", name).isEqualTo(listConfirmedTimes(logEnd));
    }
  }

  @ParameterizedTest
  @EnumSource
  void framesOfADeadWriterSurviveBeforeTheFirstCheckpoint(Fault fault) throws IOException {
    commitRounds(3);

    assertTakeoversKeepFrames(fault);
  }

  @ParameterizedTest
  @CsvSource({
    "MISSING, 0",
    "MISSING, 1",
    "MISSING, 3",
    "HIDDEN, 0",
    "HIDDEN, 2",
    "ZEROED, 0",
    "ZEROED, 2",
    "UNREADABLE, 2"
  })
  void framesOfADeadWriterSurviveAfterACheckpoint(Fault fault, int laterRoundCount)
      throws IOException {
    writeCheckpoint();
    commitRounds(laterRoundCount);
    assertThat(listGroupObjects(directory.resolve("store")))
        .map(name -> name.getFileName().toString())
        .contains("0000000000000033.checkpoint")
        .doesNotContain("0000000000000001.commit", "0000000000000001.copy");

    assertTakeoversKeepFrames(fault);
  }

  @ParameterizedTest
  @CsvSource({"33.checkpoint", "33.commit", "34.commit", "35.commit", "35.copy"})
  void runningWriterContinuesAfterALostObject(String suffix) throws IOException {
    writeCheckpoint();
    commitRounds(2);
    Path log = directory.resolve("store/groups/" + first.writer.getLogName());
    Files.delete(log.resolve("00000000000000" + suffix));

    commitRounds(2);

    assertThat(foldAndDescribe(ACME)).isEqualTo(listConfirmedTimes(logEnd));
  }
}
