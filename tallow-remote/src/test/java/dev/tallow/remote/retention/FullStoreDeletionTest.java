package dev.tallow.remote.retention;

import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.remote.catalog.RepositoryFixture;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The deletion of an expired full in a store that accepts deletions and refuses new objects. */
class FullStoreDeletionTest {
  private RepositoryFixture fixture;
  private boolean isFull;

  @BeforeEach
  void expireOneOfTwoFulls(@TempDir Path directory) throws IOException {
    ObjectStore files = new FileObjectStore(directory);
    fixture =
        new RepositoryFixture(
            Reflection.newProxy(
                ObjectStore.class,
                (proxy, method, arguments) -> {
                  if (isFull
                      && method.getName().startsWith("create")
                      && fixture.list("fulls").size() > 1) {
                    throw new IOException("No space left on device for " + method.getName());
                  }
                  try {
                    return method.invoke(files, arguments);
                  } catch (InvocationTargetException e) {
                    throw e.getCause();
                  }
                }));
    String id = fixture.completeFull().id();
    fixture.completeFull();
    BackupExpiry.expireBackup(fixture.catalog, id);
  }

  @Test
  void storeWithSpaceDeletesTheFull() throws IOException {
    assertExpiredFullIsDeleted();
  }

  @Test
  void storeWithoutSpaceDeletesTheFull() throws IOException {
    isFull = true;

    assertExpiredFullIsDeleted();
  }

  private void assertExpiredFullIsDeleted() throws IOException {
    new GarbageDeleter(fixture.repository.open(TENANT), fixture.clock).deleteCondemned();

    assertThat(fixture.list("fulls")).hasSize(1);
  }
}
