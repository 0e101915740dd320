package dev.tallow.source.spool;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.config.Settings;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Segment;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.Checksums;
import dev.tallow.common.store.RunFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The unsent log of a dropped namespace, while a later one has its name. */
class PredecessorLogTest {
  private static final byte[] CONTENT = {1, 2, 3};

  private static Segment appendSegment(TenantSpool queue, String partName) throws IOException {
    long from = queue.register().sealedTo();
    ObjectRef part =
        new ObjectRef(partName, CONTENT.length, Checksums.compute(CONTENT), CONTENT.length);
    Segment segment = new Segment(from, from + 10, List.of(part), List.of(), null);
    assertThat(queue.storePart(new RunFormat.Encoded(part, CONTENT))).isTrue();
    assertThat(queue.append(segment)).isTrue();
    return segment;
  }

  @ParameterizedTest
  @EnumSource(names = {"OPERATOR", "TENANT_REMOVED", "FAILBACK"})
  void requestedEvictionDiscardsOnlyTheLogOfTheCurrentId(Gap.Cause cause, @TempDir Path directory)
      throws IOException {
    TenantSpool queue = openQueue(directory);
    Gap gap = new Gap(cause, "requested");
    Segment lastWrites = appendSegment(queue, "dropped");
    Segment drop = Evictions.listGapSegments(10, 11, gap, true).get(0);
    queue.append(drop);
    appendSegment(queue, "current");

    queue.evict(gap);

    List<Segment> log = queue.refresh().queue().stream().map(SpoolState.Queued::segment).toList();
    assertThat(log).startsWith(lastWrites, drop);
    assertThat(log.subList(2, log.size())).isNotEmpty().allMatch(segment -> segment.gap() != null);
    assertThat(queue.readPart(lastWrites.parts().get(0), 0, CONTENT.length)).isEqualTo(CONTENT);
  }

  @ParameterizedTest
  @CsvSource({"REMOVED, CAP_BREACH", "EXCLUDED, CAP_BREACH", "REMOVED, CORRUPTION"})
  void lossEvictsThePredecessorOfAnUnprotectedTenant(
      SpoolState.Mode mode, Gap.Cause cause, @TempDir Path directory) throws IOException {
    TenantSpool queue = openQueue(directory);
    Gap gap = new Gap(cause, "lost");
    appendSegment(queue, "dropped");
    queue.append(Evictions.listGapSegments(10, 11, gap, true).get(0));
    appendSegment(queue, "current");
    SpoolState before = queue.getState();
    assertThat(before.getRetainedBytes() - before.getDiscardableBytes()).isEqualTo(CONTENT.length);
    queue.setMode(mode);

    queue.evict(gap);

    SpoolState state = queue.refresh();
    assertThat(state.getQueuedBytes()).isZero();
    assertThat(state.queue().get(0).segment().gap().cause()).isEqualTo(cause);
    assertThat(state.queue().get(1).segment().dropsNamespace()).isTrue();
    assertThat(state.eviction().cause()).isEqualTo(Gap.Cause.TENANT_REMOVED);
  }

  @Test
  void removalOfTheSuccessorKeepsAPausedDropUnsentUntilAResumption(@TempDir Path directory)
      throws IOException {
    TenantSpool queue = openQueue(directory);
    Segment lastWrites = appendSegment(queue, "dropped");
    queue.setMode(SpoolState.Mode.PAUSED);
    queue.append(Evictions.listGapSegments(10, 11, new Gap(Gap.Cause.OPERATOR, ""), true).get(0));
    appendSegment(queue, "current");

    for (int count = 0; count < 2; count++) {
      queue.setMode(SpoolState.Mode.REMOVED);
      assertThat(queue.refresh().isPaused()).isTrue();
    }
    assertThat(queue.getState().mode()).isEqualTo(SpoolState.Mode.REMOVED);

    queue.setMode(SpoolState.Mode.ACTIVE);
    assertThat(queue.refresh().mode()).isEqualTo(SpoolState.Mode.ACTIVE);
    assertThat(queue.getState().isPaused()).isFalse();
    assertThat(queue.getState().queue().get(0).segment()).isEqualTo(lastWrites);
  }

  private static TenantSpool openQueue(Path directory) throws IOException {
    Settings settings = new Settings(Map.of("log.cap", "1GB", "link.bandwidth", "8Mbps"));
    return new CappedSpool(
            Storages.open(new FileObjectStore(directory)), () -> settings, InstantSource.system())
        .open("acme");
  }
}
