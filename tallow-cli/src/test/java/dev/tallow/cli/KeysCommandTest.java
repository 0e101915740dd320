package dev.tallow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.crypto.EncryptedObjectStore;
import dev.tallow.common.crypto.KeyRing;
import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeysCommandTest {
  @TempDir private Path directory;

  @Test
  void retirementKeepsTheKeysOfARepositoryThatIsNotMounted() throws IOException {
    Path root = directory.resolve("repository");
    MasterKeys.generate().write(directory.resolve("key"));
    Files.writeString(directory.resolve("hbase-site.xml"), "<configuration/>");
    Files.writeString(
        directory.resolve("tallow.yaml"),
        "remote.repository: %s%nremote.hbase-config: %s%nrepository.key-file: %2$s/key%n"
            .formatted(root.toUri(), directory));
    openRepository(root).create("object", new byte[] {1});
    assertThat(executeKeysCommand("rotate")).isZero();

    Path unmounted = Files.move(root, directory.resolve("unmounted"));
    int exitCode = executeKeysCommand("retire");

    assertThat(openRepository(unmounted).read("object")).containsExactly(1);
    assertThat(exitCode).isEqualTo(1);
    Files.move(unmounted, root);
    assertThat(executeKeysCommand("retire")).isZero();
    assertThat(openRepository(root).read("object")).containsExactly(1);
  }

  private ObjectStore openRepository(Path root) {
    ObjectStore files = new FileObjectStore(root);
    return new EncryptedObjectStore(
        files, new KeyRing(files, () -> MasterKeys.read(directory.resolve("key"))));
  }

  private int executeKeysCommand(String name) {
    String[] arguments = {"keys", name, "--config", directory.resolve("tallow.yaml").toString()};
    return TallowCommand.buildCommandLine(arguments).execute(arguments);
  }
}
