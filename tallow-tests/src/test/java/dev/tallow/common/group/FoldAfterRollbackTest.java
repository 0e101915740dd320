package dev.tallow.common.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.objectstore.FileObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class FoldAfterRollbackTest extends GroupLogFixture {
  @Test
  void writerFoldsATailOfAnOlderCopyThatItsCachedStateHasRemoved() throws IOException {
    first.commitRound(10);
    Path copy = copyStore();
    first.folder.detachTenant(ACME);
    first.collectLog(first);
    store = new FileObjectStore(copy);

    first.folder.foldTenant(ACME);

    assertThat(foldAndDescribe(ACME)).containsExactly("15");
  }
}
