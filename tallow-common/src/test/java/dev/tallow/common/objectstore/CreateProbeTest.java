package dev.tallow.common.objectstore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.store.CreateProbe;
import dev.tallow.common.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CreateProbeTest {
  @TempDir Path directory;

  @Test
  void aFileStorePassesAndKeepsNoObject() throws IOException {
    ObjectStore store = new FileObjectStore(directory);

    assertThat(CreateProbe.findViolation(store)).isEmpty();
    assertThat(store.list("probes")).isEmpty();
  }

  @Test
  void aStoreThatIgnoresTheConditionFails() throws IOException {
    assertThat(CreateProbe.findViolation(new OverwritingStore(new FileObjectStore(directory))))
        .contains("8 of 8 concurrent creates of one name succeeded, expected 1");
  }

  /** Behaves like an S3 server that ignores {@code If-None-Match}. */
  private record OverwritingStore(ObjectStore files) implements ObjectStore {
    @Override
    public boolean create(String name, byte[] content) throws IOException {
      replace(name, content);
      return true;
    }

    @Override
    public void replace(String name, byte[] content) throws IOException {
      files.replace(name, content);
    }

    @Override
    public byte[] read(String name) throws IOException {
      return files.read(name);
    }

    @Override
    public List<Entry> list(String directory) throws IOException {
      return files.list(directory);
    }

    @Override
    public void delete(String name) throws IOException {
      files.delete(name);
    }
  }
}
