package dev.tallow.source.sequence;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.source.capture.Slice;
import dev.tallow.source.capture.WalSource;
import dev.tallow.source.spool.PartStore;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentBuilderTest {
  @TempDir private Path directory;

  @Test
  void corruptLoadInvalidatesItsTable() throws IOException {
    assertThat(buildLoad(new CorruptObjectException("file", "invalid block")).operations())
        .extracting(TimedOperation::operation)
        .hasExactlyElementsOfTypes(Operation.InvalidateTable.class);
  }

  @Test
  void closedConnectionIsRetried() {
    IOException failure = new EOFException("the NameNode closed the connection");

    assertThatThrownBy(() -> buildLoad(failure)).isSameAs(failure);
  }

  /** Builds a segment of one bulk load, whose files fail with {@code failure}. */
  private Segment buildLoad(IOException failure) throws IOException {
    WalSource source =
        Reflection.newProxy(
            WalSource.class,
            (proxy, method, arguments) -> {
              throw failure;
            });
    PartStore parts = Reflection.newProxy(PartStore.class, (proxy, method, arguments) -> true);
    List<Slice.Marker> markers = List.of(new Slice.Marker("t", null, 5, 0, null, "load"));
    Timeline timeline = new Timeline(List.of(new Slice("1", "a", List.of(), markers, null, null)));
    return new SegmentBuilder(
            Storages.open(new FileObjectStore(directory)),
            null,
            source,
            SealExecutors.DIRECT,
            InstantSource.system())
        .build(
            parts, new TenantId("a", 1), timeline, CellSelection.ofRange(timeline, 0, 10), 1 << 20)
        .orElseThrow();
  }
}
