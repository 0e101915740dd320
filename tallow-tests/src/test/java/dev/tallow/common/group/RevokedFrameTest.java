package dev.tallow.common.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.work.Task;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An older copy replaces the store during a group commit. */
class RevokedFrameTest extends GroupLogFixture {
  /** Leaves a valid commit of the frame after 10 in a store that lacks its pack. */
  private void commitAfterRollbackAndCrash() {
    Task crash =
        () -> {
          throw new IOException("the writer dies before it stores the pack again");
        };
    first.pauseBefore(
        "createUnique",
        PackStore.DIRECTORY,
        () -> {
          Path copy = copyStore();
          time.addAndGet(60_000);
          first.pauseBefore(
              "list",
              "groups/",
              () -> {
                store = new FileObjectStore(copy);
                first.trigger = (method, name) -> name.startsWith(PackStore.DIRECTORY);
                first.action = crash;
              });
        });
    assertThatThrownBy(() -> first.commitFrame(ACME, createFrame(ACME, 10)))
        .hasMessageContaining("the writer dies");
  }

  @Test
  void appendOfFormat5IsNeverRevoked() throws IOException {
    String log = first.writer.getLogName();
    Pack pack = new Pack(Pack.Kind.SHARED, 0, 1, 0, 0);
    GroupChange append = new GroupChange.Append(pack, Map.of(), Map.of(), Map.of(), null);

    GroupState state = first.logs.openLog(log).commitAfter(() -> {}, s -> List.of(append)).state();

    assertThat(first.logs.needsRevocation(log, state)).isFalse();
  }

  @Test
  void foldBeforeATakeoverRecordsNoGapForAnUnconfirmedFrame() throws IOException {
    commitAfterRollbackAndCrash();

    assertThat(foldAndDescribe(ACME)).isEmpty();

    second.attachTenants(ACME);
    second.commitFrame(ACME, createFrame(ACME, 10));
    assertThat(foldAndDescribe(ACME)).containsExactly("15");
  }

  @Test
  void writerThatStoresItsPackAgainConfirmsNoRevokedFrame() throws IOException {
    first.pauseBefore(
        "createUnique",
        PackStore.DIRECTORY,
        () -> {
          Path copy = copyStore();
          first.pauseBefore(
              "create",
              "groups/",
              () -> {
                store = new FileObjectStore(copy);
                // The successor has found no pack, and commits after the writer has stored it.
                first.pauseBefore("create", PackStore.DIRECTORY, () -> second.attachTenants(ACME));
              });
        });

    assertThat(first.commitFrame(ACME, createFrame(ACME, 10))).isEqualTo(FrameReceipt.DETACHED);
  }

  @Test
  void copyThatArrivesAfterARollbackRestoresNoCommitWithoutItsPack() throws IOException {
    Path copy = copyStore();
    String copyName = "groups/" + first.writer.getLogName() + "/0000000000000002.copy";
    first.pauseBefore("create", copyName, () -> store = new FileObjectStore(copy));
    first.commitFrame(ACME, createFrame(ACME, 10));
    assertThat(copy.resolve(copyName)).exists();

    assertThat(new TailReader(second.logs, second.catalog).readLogEnd(ACME)).isEqualTo(10);
  }

  @Test
  void frameThatIsConfirmedAfterARollbackAndATakeoverIsReadable() throws IOException {
    commitAfterRollbackAndCrash();
    second.attachTenants(ACME);

    FrameReceipt receipt = second.commitFrame(ACME, createFrame(ACME, 10));

    assertThat(receipt.status()).isEqualTo(FrameReceipt.Status.DURABLE);
    assertThat(foldAndDescribe(ACME)).containsExactly("15");
  }
}
