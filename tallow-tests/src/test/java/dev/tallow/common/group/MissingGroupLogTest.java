package dev.tallow.common.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A group log's directory vanishes just before a commit, and its objects are put back. */
class MissingGroupLogTest extends GroupLogFixture {
  private String log;

  @BeforeEach
  void commitFrames() throws IOException {
    log = first.writer.getLogName();
    for (long from = 10; from < 50; from += 10) {
      first.commitRound(from);
    }
  }

  private void moveLogAway() throws IOException {
    Files.move(directory.resolve("store/groups/" + log), directory.resolve("moved"));
  }

  private List<Path> listMovedObjects() throws IOException {
    try (Stream<Path> paths = Files.list(directory.resolve("moved"))) {
      return paths.filter(path -> path.toString().endsWith(".commit")).sorted().toList();
    }
  }

  private void putBack(List<Path> objects) throws IOException {
    Path target = Files.createDirectories(directory.resolve("store/groups/" + log));
    for (Path object : objects) {
      Files.move(object, target.resolve(object.getFileName()));
    }
  }

  private void commitIntoMissingLog() throws IOException {
    moveLogAway();
    assertThatThrownBy(() -> first.commitFrame(BETA, createFrame(BETA, 50)))
        .isInstanceOf(IOException.class);
  }

  @Test
  void commitIntoTheMissingLogHidesNoObjectThatIsPutBack() throws IOException {
    commitIntoMissingLog();

    for (Path object : listMovedObjects()) {
      assertThatThrownBy(() -> second.logs.sealLog(log)).isInstanceOf(IOException.class);
      time.addAndGet(20_000);
      putBack(List.of(object));
    }

    assertThat(foldAndDescribe(ACME)).containsExactly("15", "25", "35", "45");
  }

  @Test
  void olderCopyThatIsPutBackKeepsItsFrames() throws IOException {
    commitIntoMissingLog();
    putBack(listMovedObjects().subList(0, 3));
    assertThatThrownBy(() -> first.logs.sealLog(log)).isInstanceOf(IOException.class);

    time.addAndGet(30_000);
    first.logs.sealLog(log);

    assertThat(foldAndDescribe(ACME)).containsExactly("15", "25");
  }

  @Test
  void sealDoesNotStartAMissingLogAgain() throws IOException {
    second.pauseBefore("create", "groups/", this::moveLogAway);

    assertThatThrownBy(() -> second.logs.sealLog(log)).isInstanceOf(IOException.class);

    putBack(listMovedObjects());
    assertThat(foldAndDescribe(ACME)).containsExactly("15", "25", "35", "45");
  }

  @Test
  void markerDoesNotStartAMissingLogAgain() throws IOException {
    moveLogAway();

    second.logs.commitMarker(log);

    assertThatThrownBy(() -> second.folder.foldTenant(ACME)).isInstanceOf(IOException.class);
    putBack(listMovedObjects());
    assertThat(foldAndDescribe(ACME)).containsExactly("15", "25", "35", "45");
  }
}
