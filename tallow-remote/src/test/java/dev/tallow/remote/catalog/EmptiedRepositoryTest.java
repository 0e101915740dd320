package dev.tallow.remote.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tallow.common.crypto.EncryptedObjectStore;
import dev.tallow.common.crypto.KeyRing;
import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new server finds an encrypted repository that was emptied under its predecessor. */
class EmptiedRepositoryTest {
  private static final TenantId TENANT = RepositoryFixture.TENANT;

  private final MasterKeys masterKeys = MasterKeys.generate();
  private ObjectStore files;

  @BeforeEach
  void openFiles(@TempDir Path directory) throws IOException {
    files = new FileObjectStore(directory);
    appendGap(0, 1_000);
    appendGap(1_000, 2_000);
  }

  @Test
  void logContinuesInAnEmptyRepository() throws IOException {
    emptyRepository();

    assertThat(appendGap(2_000, 3_000)).isEqualTo(3_000);
  }

  @Test
  void logContinuesAfterACommitThatWasInFlight() throws IOException {
    String directory = "tenants/" + TENANT + "/catalog";
    String lastCommit =
        files.list(directory).stream()
            .map(entry -> directory + "/" + entry.name())
            .filter(name -> name.endsWith(".commit"))
            .max(String::compareTo)
            .orElseThrow();
    byte[] content = files.read(lastCommit);
    emptyRepository();
    files.create(lastCommit, content);

    assertThatCode(() -> appendGap(2_000, 3_000)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0000000000000040.commit",
        "0000000000000040.checkpoint",
        "0000000000000001.copy",
        "0000000000000040.copy"
      })
  void logContinuesAfterALaterObjectThatWasInFlight(String fileName) throws IOException {
    String name = "tenants/" + TENANT + "/catalog/" + fileName;
    new EncryptedObjectStore(files, new KeyRing(files, () -> masterKeys))
        .create(name, new byte[100]);
    byte[] content = files.read(name);
    emptyRepository();
    files.create(name, content);

    for (long from = 2_000; from < 60_000; from += 1_000) {
      assertThat(appendGap(from, from + 1_000)).isEqualTo(from + 1_000);
    }
  }

  @Test
  void catalogWhoseKeyAloneIsLostIsNotSuperseded() throws IOException {
    files.delete("keys");

    assertThatCode(() -> appendGap(2_000, 3_000)).hasMessageContaining("no key");
    assertThat(files.list("keys/" + TENANT)).isEmpty();
  }

  private void emptyRepository() throws IOException {
    for (ObjectStore.Entry entry : files.list("")) {
      files.delete(entry.name());
    }
  }

  /** Commits a segment through a new process, and returns the end of the log. */
  private long appendGap(long from, long to) throws IOException {
    InstantSource clock = InstantSource.system();
    ObjectStore objects = new EncryptedObjectStore(files, new KeyRing(files, () -> masterKeys));
    Segment segment = Segment.ofGap(from, to, new Gap(Gap.Cause.CAP_BREACH, "cap reached"));
    return new Repository(Storages.open(objects), clock)
        .open(TENANT)
        .appendSegments(List.of(segment), from);
  }
}
