package dev.tallow.remote.copy;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.crypto.EncryptedObjectStore;
import dev.tallow.common.crypto.KeyRing;
import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.log.RedundantLogStore;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.remote.catalog.RepositoryFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A run of the second copy after one of its own objects was damaged. */
class CopyDamageTest {
  private final MasterKeys keys = MasterKeys.generate();
  @TempDir private Path directory;
  private RepositoryFixture fixture;

  @BeforeEach
  void copyOneFull() throws IOException {
    ObjectStore store = openFiles("source");
    fixture =
        new RepositoryFixture(new EncryptedObjectStore(store, new KeyRing(store, () -> keys)));
    fixture.completeFull();
    checkState(copyRepository().matchesSource(), "the first run failed");
  }

  @Test
  @ExpectedToFail(
      value = "a copied object is never read again",
      withExceptions = AssertionError.class)
  void corruptObjectOfTheCopyIsRepairedOrReported() throws IOException {
    String name = fixture.catalog.getDirectory() + "/log/" + fixture.list("log").get(0).name();
    Path copiedFile = directory.resolve("copy").resolve(name);
    byte[] content = Files.readAllBytes(copiedFile);
    Files.write(copiedFile, new byte[content.length]);

    if (copyRepository().matchesSource()) {
      assertThat(copiedFile).hasBinaryContent(content);
    }
  }

  @Test
  void temporaryFilesOfACopyToolDoNotFailTheRun() throws IOException {
    openFiles("source").create("access/audit/.entry.Xa41bQ", new byte[1]);
    openFiles("source").create("monitoring/history/1-2._COPYING_", new byte[1]);

    assertThat(copyRepository().matchesSource()).isTrue();
  }

  private RepositoryCopier.Result copyRepository() throws IOException {
    return new RepositoryCopier(
            openFiles("source"), openFiles("copy"), keys, Runnable::run, fixture.clock)
        .copyRepository(Set.of());
  }

  private ObjectStore openFiles(String name) {
    return new RedundantLogStore(new FileObjectStore(directory.resolve(name)));
  }
}
