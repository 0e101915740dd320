package dev.tallow.common.objectstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

/** A symbolic link to another file system stands for a mount, which needs privileges. */
class MissingMountTest {
  @TempDir(factory = SharedMemoryFactory.class)
  private Path volume;

  private Path mountPoint;
  private ObjectStore store;

  static final class SharedMemoryFactory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
        throws IOException {
      return Files.createTempDirectory(Path.of("/dev/shm"), "tallow");
    }
  }

  @BeforeEach
  void mountVolume(@TempDir Path directory) throws IOException {
    mountPoint = Files.createSymbolicLink(directory.resolve("mount"), volume);
    store = new FileObjectStore(mountPoint.resolve("repository"));
    store.create("log/1", new byte[] {1});
  }

  @Test
  void storeFailsUntilItsMountReturns() throws IOException {
    Files.delete(mountPoint);
    Files.createDirectory(mountPoint);

    assertThatThrownBy(() -> store.create("log/1", new byte[1]))
        .hasMessageContaining("not mounted");
    assertThatThrownBy(() -> store.replace("status", new byte[1]))
        .hasMessageContaining("not mounted");
    assertThatThrownBy(() -> store.list("log")).hasMessageContaining("not mounted");
    assertThatThrownBy(() -> store.read("log/1")).isExactlyInstanceOf(IOException.class);
    assertThatThrownBy(() -> store.read("log/1", 0, 1)).isExactlyInstanceOf(IOException.class);
    assertThatThrownBy(() -> store.delete("log/1")).hasMessageContaining("not mounted");
    assertThat(mountPoint).isEmptyDirectory();

    Files.delete(mountPoint);
    Files.createSymbolicLink(mountPoint, volume);
    assertThat(store.read("log/1")).containsExactly(1);
  }

  @Test
  void storeContinuesOnAnEmptiedVolume() throws IOException {
    new FileObjectStore(volume).delete("repository");

    assertThat(store.list("log")).isEmpty();
    assertThat(store.create("log/1", new byte[1])).isTrue();
  }
}
