package dev.tallow.common.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.tallow.common.model.Segment;
import dev.tallow.common.store.ObjectStore;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One object of the live log is lost, and its writer has died. */
class LostObjectTest extends GroupLogFixture {
  @BeforeEach
  void commitFrames() throws IOException {
    first.commitRound(10);
    first.commitRound(20);
  }

  private void assertFramesSurvive() throws IOException {
    assertThat(foldAndDescribe(ACME)).containsExactly("15", "25");
    assertThat(foldAndDescribe(BETA)).containsExactly("15", "25");
  }

  @Test
  void framesSurviveAMissingPack() throws IOException {
    store.delete(listPacks().get(0));

    assertFramesSurvive();
  }

  @Test
  void framesSurviveAFlippedBitInAPack() throws IOException {
    String pack = listPacks().get(1);
    byte[] content = store.read(pack);
    content[0] ^= 1;
    store.replace(pack, content);

    assertFramesSurvive();
  }

  @Test
  void framesSurviveAPackWithoutAReadableReplica() throws IOException {
    makeUnreadable(listPacks().get(0));

    assertFramesSurvive();
  }

  @Test
  void copiesAreDeletedWithTheirPacks() throws IOException {
    String packs = PackStore.getDirectory(first.writer.getLogName());
    second.collectLog(first);
    assertThat(PackStore.listNames(store, packs)).hasSize(5);

    assertFramesSurvive();
    new Server("collector").collectLog(first);

    assertThat(PackStore.listNames(store, packs)).containsExactly("active");
  }

  @Test
  @ExpectedToFail(
      value = "a folded segment has no second object",
      withExceptions = FileNotFoundException.class)
  void cellsSurviveAMissingPartOfAFoldedSegment() throws IOException {
    second.folder.foldTenant(ACME);
    List<Segment> segments = second.catalog.refreshState(ACME).segments();
    store.delete("tenants/" + ACME + "/" + Iterables.getLast(segments).parts().get(0).name());

    assertFramesSurvive();
  }

  private void deleteCommit(int index) throws IOException {
    String log = "groups/" + first.writer.getLogName();
    List<String> names =
        store.list(log).stream()
            .map(ObjectStore.Entry::name)
            .filter(name -> name.endsWith(".commit"))
            .sorted()
            .toList();
    store.delete(log + "/" + names.get(index));
  }

  @Test
  void framesSurviveAMissingEarlierCommit() throws IOException {
    deleteCommit(0);

    assertFramesSurvive();
  }

  @Test
  void framesSurviveAMissingNewestCommit() throws IOException {
    deleteCommit(2);

    assertFramesSurvive();
  }
}
