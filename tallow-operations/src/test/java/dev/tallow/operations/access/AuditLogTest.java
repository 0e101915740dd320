package dev.tallow.operations.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Storage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditLogTest {
  @Test
  void entriesOfADaySpanDirectoriesAndAreListedWithThoseOfFormat3(@TempDir Path directory)
      throws IOException {
    Storage storage = Storages.open(new FileObjectStore(directory));
    AuditLog audit = new AuditLog(storage);
    for (int minute = 0; minute < 30; minute++) {
      audit.recordOutcome(audit.recordRequest(createEntry(minute * 60_000L)), 200);
    }
    storage
        .objects()
        .create(
            "access/audit/1970-01-01/0000000570000-id",
            storage.documents().encode(createEntry(570_000)));

    for (ObjectStore.Entry period : storage.objects().list("access/audit")) {
      assertThat(storage.objects().list("access/audit/" + period.name()))
          .hasSizeLessThanOrEqualTo(20);
    }
    assertThat(audit.listEntries(600_000, 3))
        .extracting(entry -> entry.time() + " " + entry.statusCode())
        .containsExactly("540000 200", "570000 null", "600000 200");
  }

  private static AuditLog.Entry createEntry(long time) {
    return new AuditLog.Entry(
        time,
        new Actor("admin", Actor.Role.OPERATOR, null),
        "127.0.0.1",
        "POST /v1/hold",
        "",
        null);
  }

  @Test
  void strayFilesAreNotListed(@TempDir Path directory) throws IOException {
    Storage storage = Storages.open(new FileObjectStore(directory));
    AuditLog audit = new AuditLog(storage);
    String name = audit.recordRequest(createEntry(1));
    storage.objects().create(name + "._COPYING_", new byte[1]);
    storage.objects().create("access/audit/README", new byte[1]);

    assertThat(audit.listEntries(1_000, 10)).hasSize(1);
  }

  @Test
  void restoreIsAuditedWhileTheStorageRefusesWrites(@TempDir Path root) throws IOException {
    Path blocker = Files.createFile(root.resolve("repository"));
    ObjectStore overflow = new FileObjectStore(root.resolve("overflow"));
    AuditLog audit = new AuditLog(Storages.open(new FileObjectStore(blocker)), overflow);
    Actor actor = new Actor("alice", Actor.Role.OPERATOR, null);

    audit.recordOutcome(
        audit.recordRequest(new AuditLog.Entry(1, actor, "", "POST /v1/restores", "{}", null)),
        200);
    assertThatThrownBy(
            () ->
                audit.recordRequest(new AuditLog.Entry(2, actor, "", "POST /v1/tokens", "", null)))
        .isInstanceOf(IOException.class);
    assertThatThrownBy(audit::moveOverflowEntries).isInstanceOf(IOException.class);
    Files.delete(blocker);
    audit.moveOverflowEntries();

    assertThat(audit.listEntries(2, 10))
        .containsExactly(new AuditLog.Entry(1, actor, "", "POST /v1/restores", "{}", 200));
    assertThat(overflow.list("audit")).isEmpty();
  }
}
