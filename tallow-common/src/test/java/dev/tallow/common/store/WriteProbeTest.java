package dev.tallow.common.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.work.Ownership;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriteProbeTest {
  @TempDir private Path directory;

  private record Membership(String getSelf, List<String> getMembers) implements Ownership {}

  @Test
  void memberFailsOnlyWhileAnotherWritesAndItDoesNot() throws IOException {
    WriteProbe failing = createProbe("a");
    WriteProbe healthy = createProbe("b");
    for (int round = 0; round < 10; round++) {
      assertThatCode(failing::checkAccess).doesNotThrowAnyException();
    }

    for (int round = 0; round < 3; round++) {
      writeObject(healthy, round);
      failing.checkAccess();
    }
    writeObject(healthy, 3);

    assertThatThrownBy(failing::checkAccess).hasMessageContaining("the writes of a fail");
    assertThatCode(healthy::checkAccess).doesNotThrowAnyException();
    failing.writeObject();
    assertThatCode(failing::checkAccess).doesNotThrowAnyException();
  }

  @Test
  void slowMemberAndItsOnlyPeerBothWrite() throws IOException {
    record WithSlowMember(String getSelf, List<String> getMembers, List<String> getSlowMembers)
        implements Ownership {}
    for (String name : List.of("a", "b")) {
      Ownership membership = new WithSlowMember(name, List.of("a"), List.of("b"));
      new WriteProbe(new FileObjectStore(directory), membership).writeObject();
      assertThat(directory.resolve("placement/probe-" + name)).exists();
    }
  }

  /** Consecutive writes could otherwise have equal modification times. */
  private void writeObject(WriteProbe probe, int round) throws IOException {
    probe.writeObject();
    Files.setLastModifiedTime(
        directory.resolve("placement/probe-b"), FileTime.fromMillis(5_000L * round));
  }

  private WriteProbe createProbe(String name) {
    return new WriteProbe(new FileObjectStore(directory), new Membership(name, List.of("a", "b")));
  }
}
