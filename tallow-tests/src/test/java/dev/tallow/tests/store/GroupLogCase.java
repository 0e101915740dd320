package dev.tallow.tests.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.tallow.common.crypto.EncryptedObjectStore;
import dev.tallow.common.crypto.KeyRing;
import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.format.LogFrame;
import dev.tallow.common.group.FrameReceipt;
import dev.tallow.common.group.GroupCollector;
import dev.tallow.common.group.TestFrames;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.SegmentMerger;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.TenantRepository;
import dev.tallow.remote.receive.LogReceiver;
import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Frames from their commit to the deletion of their packs, by two servers on one encrypted store.
 */
final class GroupLogCase {
  private static final TenantId TENANT = new TenantId("acme", 1);

  /** Enough for a checkpoint of the first server's log. */
  private static final int FRAME_COUNT = 36;

  private final MasterKeys masterKeys = MasterKeys.generate();
  private final ObjectStore store;

  GroupLogCase(ObjectStore store) {
    this.store = store;
  }

  private Repository openRepository() {

    return new Repository(
        Storages.open(new EncryptedObjectStore(store, new KeyRing(store, () -> masterKeys))),
        InstantSource.system());
  }

  void checkLifeCycle() throws IOException {
    Repository first = openRepository();
    Repository second = openRepository();
    first.open(TENANT).appendSegments(List.of(Segment.ofIdle(0, 1)), 0);
    sendFrames(first, 1, FRAME_COUNT);
    String firstLog = Iterables.getOnlyElement(first.getTails().getLogs().listLogs());
    collectLog(first, firstLog);
    assertThat(store.list("groups/" + firstLog)).hasSizeLessThan(FRAME_COUNT);
    sendFrames(second, FRAME_COUNT + 1, FRAME_COUNT + 2);
    List<Long> expectedTimes = LongStream.rangeClosed(2, FRAME_COUNT + 3).boxed().toList();

    TenantRepository reader = openRepository().open(TENANT);
    assertThat(TestFrames.readCells(reader.readUnfoldedLog(0, Long.MAX_VALUE).frames()))
        .extracting(Cell::commitTime)
        .isEqualTo(expectedTimes);

    second.getTails().getLogs().sealLog(firstLog);
    second.open(TENANT).foldFrames();
    collectLog(second, firstLog);

    assertThat(store.list("group-packs/" + firstLog)).isEmpty();
    List<Long> times = new ArrayList<>();
    new SegmentMerger(
            reader.getStorage().objects(),
            reader.getDirectory(),
            reader.getStorage().getRunFormat(TENANT))
        .readCells(
            reader.refresh().listSegments(1, Long.MAX_VALUE),
            (table, cell) -> times.add(cell.commitTime()));
    assertThat(times).isEqualTo(expectedTimes);
  }

  private static void sendFrames(Repository server, long firstStart, long lastStart) {
    LogReceiver receiver = new LogReceiver(server, InstantSource.system(), Runnable::run);
    for (long from = firstStart; from <= lastStart; from++) {
      LogFrame frame = TestFrames.createFrame(TENANT, 0, from, from + 1, List.of(from + 1));
      assertThat(receiver.receiveFrames(Map.of(TENANT, frame)).join())
          .containsEntry(TENANT, new FrameReceipt(FrameReceipt.Status.DURABLE, from + 1));
    }
  }

  private static void collectLog(Repository server, String log) throws IOException {
    new GroupCollector(server.getTails().getLogs(), server.getTails(), Runnable::run)
        .collectLog(log);
  }
}
