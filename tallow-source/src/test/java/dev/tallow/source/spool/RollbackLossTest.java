package dev.tallow.source.spool;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An older copy replaces the spool of a running agent, whose two servers are in different shards.
 */
class RollbackLossTest extends ScriptedSealingFixture {
  @Override
  String getLogCap() {
    return "10GB";
  }

  /**
   * The rollback raises the commit times of the unread entries above the lost passes. Only the
   * other server took part in those, and the loss that it reports begins at the copy.
   */
  @ParameterizedTest
  @ValueSource(strings = {"server", MASTER})
  void gapOfARollbackBeginsWhereAnUnreachableServerWasLastRead(String server, @TempDir Path copy)
      throws Exception {
    long lastReadTime = time;
    unreachableServers = Set.of(server);
    appendEntry(EPOCH, CELLS);
    runPasses();
    replaceDirectory(spoolDirectory, copy);
    runPasses();
    replaceDirectory(copy, spoolDirectory);
    // A tenant that is still stalled would get its gap from the end of its log.
    unreachableServers = Set.of();
    runPasses();

    assertThat(findGapStart()).get().matches(start -> start <= lastReadTime, "<= " + lastReadTime);
  }

  private static void replaceDirectory(Path source, Path target) throws IOException {
    MoreFiles.deleteDirectoryContents(target);
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.skip(1).toList()) {
        Files.copy(file, target.resolve(source.relativize(file)));
      }
    }
  }
}
