package dev.tallow.source.spool;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.tallow.common.config.Settings;
import dev.tallow.common.log.RedundantLogStore;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.Checksums;
import dev.tallow.common.store.RunFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BufferedSpoolTest {
  private static final String NAME = "acme";
  private static final Settings SETTINGS =
      new Settings(Map.of("log.cap", "100MB", "link.bandwidth", "8Mbps"));

  private final AtomicLong time = new AtomicLong(1_000_000);
  private final InstantSource clock = () -> Instant.ofEpochMilli(time.get());
  private final AtomicBoolean linkUp = new AtomicBoolean(true);
  @TempDir Path directory;
  private CappedSpool durable;
  private BufferedSpool buffered;
  private TenantSpool queue;
  private TenantId tenant;

  @BeforeEach
  void openSpool() throws IOException {
    durable = newAgent();
    buffered = new BufferedSpool(durable, () -> SETTINGS, clock);
    buffered.connectShipper(linkUp::get, () -> Duration.ofSeconds(3), tenant -> {});
    queue = buffered.open(NAME);
    tenant = queue.register().tenant();
  }

  private CappedSpool newAgent() {
    return new CappedSpool(
        Storages.open(new RedundantLogStore(new FileObjectStore(directory))),
        () -> SETTINGS,
        clock);
  }

  private SpoolState readDurableState() throws IOException {
    return newAgent().open(NAME).getState();
  }

  private Segment sealSegment(int... partSizes) throws IOException {
    List<ObjectRef> parts = new ArrayList<>();
    for (int size : partSizes) {
      byte[] content = new byte[size];
      ObjectRef part =
          new ObjectRef(UUID.randomUUID() + ".run", size, Checksums.compute(content), size);
      assertThat(queue.storePart(new RunFormat.Encoded(part, content))).isTrue();
      parts.add(part);
    }
    Segment segment =
        new Segment(queue.getState().sealedTo(), time.addAndGet(1_000), parts, List.of(), null);
    assertThat(queue.append(segment)).isTrue();
    return segment;
  }

  private List<Path> listFiles(String subdirectory) throws IOException {
    try (Stream<Path> files = Files.walk(directory.resolve(subdirectory))) {
      return files.filter(Files::isRegularFile).toList();
    }
  }

  private void assertQueued(Segment... expected) throws IOException {
    assertThat(readDurableState().queue())
        .map(SpoolState.Queued::segment)
        .containsExactly(expected);
    assertThat(queue.getState()).isEqualTo(readDurableState());
    for (Segment segment : expected) {
      for (ObjectRef part : segment.parts()) {
        assertThat(newAgent().open(NAME).readPart(part, 0, 1 << 24)).hasSize((int) part.size());
      }
    }
  }

  @Test
  void confirmedSegmentFreesItsBatchesOnlyOnceItsWatermarkIsDurable() throws IOException {
    Segment segment = sealSegment(100);
    assertThat(queue.readPart(segment.parts().get(0), 0, 100)).hasSize(100);
    buffered.recordWatermarks();
    queue.release(tenant, segment.to());
    assertThat(durable.open(NAME).getSealedTime()).isZero();

    buffered.recordWatermarks();
    assertThat(durable.open(NAME).getSealedTime()).isEqualTo(segment.to());
    assertThat(readDurableState().releasedTo()).isEqualTo(segment.to());
    assertThat(listFiles("tenants")).as("only the registration").hasSize(1);
  }

  @Test
  void queueContinuesAlthoughALaterIdHasTheRecordedWatermark() throws IOException {
    queue.release(tenant, sealSegment(100).to());
    // What an agent knows after the spool returned to a copy from before a drop.
    TenantId laterId = new TenantId(NAME, tenant.incarnation() + 1);
    durable.getWatermarks().recordFacts(Map.of(NAME, new Watermark(laterId, 0, time.get())));
    linkUp.set(false);

    assertQueued(sealSegment(100));
  }

  @Test
  void idThatRejoinsReplacesTheWatermarkOfALaterId() throws IOException {
    TenantId laterId = new TenantId(NAME, tenant.incarnation() + 1);
    durable.getWatermarks().recordFacts(Map.of(NAME, new Watermark(laterId, 1, 1)));
    Segment segment = sealSegment(100);

    queue.release(tenant, segment.to());
    buffered.recordWatermarks();

    assertThat(readDurableState().releasedTo()).isEqualTo(segment.to());
  }

  @Test
  void overdueSegmentIsQueuedAfterTheConfirmedOne() throws IOException {
    Segment confirmed = sealSegment(100);
    Segment overdue = sealSegment(100);
    queue.release(tenant, confirmed.to());
    assertThat(buffered.listOverdueTenants()).isEmpty();
    time.addAndGet(6_000);
    assertThat(buffered.listOverdueTenants()).containsExactly(NAME);
    buffered.flushSegments(NAME);
    assertQueued(overdue);
  }

  @Test
  void segmentSealedInAnOutageIsQueuedAfterTheBufferedOne() throws IOException {
    Segment first = sealSegment(100);
    linkUp.set(false);
    assertQueued(first, sealSegment(100));
  }

  @Test
  void segmentWithAPartOverTheMemoryLimitIsQueuedWhole() throws IOException {
    assertQueued(sealSegment(2_000_000, 2_000_000));
    queue.release(tenant, time.get());
    sealSegment(2_000_000);
    assertThat(readDurableState().queue()).as("the memory is free again").isEmpty();
  }

  @Test
  void evictionByAnotherAgentStartsAtTheWatermarkAndDropsBufferedSegments() throws IOException {
    Segment confirmed = sealSegment(100);
    queue.release(tenant, confirmed.to());
    buffered.recordWatermarks();
    sealSegment(100);
    newAgent().open(NAME).evict(new Gap(Gap.Cause.OPERATOR, "test"));
    buffered.flushSegments(NAME);
    assertThat(queue.getState().queue())
        .singleElement()
        .satisfies(
            queued -> {
              assertThat(queued.segment().gap()).isNotNull();
              assertThat(queued.segment().from()).isEqualTo(confirmed.to());
            });
  }

  @Test
  void watermarksSurviveAFlippedBit() throws IOException {
    queue.release(tenant, sealSegment(100).to());
    buffered.recordWatermarks();
    Path file = Iterables.getOnlyElement(listFiles("watermarks"));
    byte[] content = Files.readAllBytes(file);
    content[9] ^= 1;
    Files.write(file, content);
    assertThat(readDurableState().sealedTo()).isEqualTo(time.get());
  }
}
