package dev.tallow.remote.catalog;

import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.reflect.Reflection;
import dev.tallow.common.config.Settings;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Storage;
import dev.tallow.remote.retention.Collector;
import dev.tallow.remote.retention.Eraser;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An older copy replaces the repository while a server deletes from it. */
class LateDeletionTest {
  private static final String KEY_NAME = "keys/" + TENANT + "/1";

  @TempDir private Path directory;
  private RepositoryFixture fixture;
  private final Map<Path, byte[]> olderCopy = new HashMap<>();
  private boolean isReplaced;

  @BeforeEach
  void copyRepository() throws IOException {
    fixture = RepositoryFixture.createWithTwoFulls(directory);
    fixture.storage.objects().create(KEY_NAME, new byte[1]);
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        olderCopy.put(file, Files.readAllBytes(file));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"/log/", "/fulls/"})
  void expiryOfAServerThatThenDiesDeletesNothingFromTheOlderCopy(String namePart)
      throws IOException {
    fixture.time.addAndGet(30 * 86_400_000L);
    fixture.completeFull();
    fixture.time.addAndGet(30 * 86_400_000L);
    fixture.completeFull();
    Settings settings = new Settings(Map.of("policy.retention", "1d"));
    Repository repository = new Repository(replaceBefore("delete", namePart), fixture.clock);

    assertThatIOException()
        .isThrownBy(() -> new Collector(repository, () -> settings, fixture.clock).runOnce(TENANT));

    assertOlderCopyIsWhole();
  }

  @ParameterizedTest
  @ValueSource(strings = {"keys/", "tenants/"})
  void erasureDeletesNothingFromTheOlderCopy(String namePart) {
    Eraser eraser = createEraser(replaceBefore("delete", namePart));

    assertThatIOException().isThrownBy(() -> eraser.eraseTenant(TENANT));

    assertOlderCopyIsWhole();
  }

  @Test
  void erasureStopsIfTheOlderCopyPrecedesItsTrash() throws Exception {
    Eraser eraser = createEraser(replaceBefore("createTrashDirectory", ""));

    assertThatIOException()
        .isThrownBy(() -> eraser.eraseTenant(TENANT))
        .withMessageContaining("may still have its backups");

    assertOlderCopyIsWhole();
  }

  private Eraser createEraser(Storage storage) {
    return new Eraser(
        fixture.repository,
        storage,
        tenant -> {},
        (tenant, trash) -> trash.delete("keys/" + tenant));
  }

  private void assertOlderCopyIsWhole() {
    assertThat(isReplaced).isTrue();
    olderCopy.forEach((file, content) -> assertThat(file).hasBinaryContent(content));
  }

  /**
   * Replaces the repository before the first matching call. A matching deletion is the last call.
   */
  private Storage replaceBefore(String methodPrefix, String namePart) {
    ObjectStore files = new FileObjectStore(directory);
    return Storages.open(
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) -> {
              boolean matches =
                  !isReplaced
                      && method.getName().startsWith(methodPrefix)
                      && (arguments == null || isInOlderCopy(arguments[0].toString(), namePart));
              if (matches) {
                replaceRepository();
              }
              Object result;
              try {
                result = method.invoke(files, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
              if (matches && arguments != null) {
                throw new IOException("the server died");
              }
              return result;
            }));
  }

  private boolean isInOlderCopy(String name, String namePart) {
    return name.contains(namePart)
        && olderCopy.keySet().stream().anyMatch(file -> file.startsWith(directory.resolve(name)));
  }

  private void replaceRepository() throws IOException {
    isReplaced = true;
    MoreFiles.deleteDirectoryContents(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    for (Map.Entry<Path, byte[]> file : olderCopy.entrySet()) {
      MoreFiles.createParentDirectories(file.getKey());
      Files.write(file.getKey(), file.getValue());
    }
  }
}
