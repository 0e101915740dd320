package dev.tallow.tests.link;

import dev.tallow.common.config.Settings;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.RunFormat;
import dev.tallow.common.store.Storage;
import dev.tallow.source.spool.BacklogDivider;
import dev.tallow.source.spool.BacklogMerger;
import dev.tallow.source.spool.CappedSpool;
import dev.tallow.source.spool.SpoolState;
import dev.tallow.source.spool.TenantSpool;
import dev.tallow.tests.harness.CpuTimes;
import dev.tallow.tests.simulation.MemoryObjectStore;
import java.io.IOException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Counts the bytes and the CPU time of merging and dividing a backlog, without a cluster. */
class DivisionBenchmark {
  private static final int SEGMENT_COUNT = Integer.getInteger("benchmark.segments", 200);
  private static final int SEGMENT_MILLIS = 20_000;
  private static final int STEPS_PER_SEGMENT = 1000;

  @ParameterizedTest
  @EnumSource
  void measureBacklog(BacklogTraffic traffic) throws IOException {
    for (int run = 0; run < Integer.getInteger("benchmark.runs", 3); run++) {
      for (String netFirst : List.of("false", "true")) {
        Settings settings =
            new Settings(
                Map.of(
                    "log.cap",
                    "100GB",
                    "link.bandwidth",
                    "40Mbps",
                    "policy.net-changes-first",
                    netFirst));
        System.out.printf(
            "RESULT %-11s net-changes-first=%-5s %s%n",
            traffic, netFirst, fillQueue(traffic, settings));
      }
    }
  }

  private static String fillQueue(BacklogTraffic traffic, Settings settings) throws IOException {
    AtomicLong time = new AtomicLong();
    InstantSource clock = () -> Instant.ofEpochMilli(time.get());
    Storage storage = Storages.open(new MemoryObjectStore());
    CappedSpool spool = new CappedSpool(storage, () -> settings, clock);
    TableSchema schema =
        new TableSchema(
            "t",
            Cell.EMPTY,
            List.of(
                new TableSchema.Family(
                    BacklogTraffic.FAMILY,
                    1,
                    0,
                    Integer.MAX_VALUE,
                    TableSchema.KeepDeleted.FALSE,
                    false)));
    BacklogDivider divider =
        new BacklogDivider(
            spool, () -> settings, tenant -> List.of(schema), tenant -> () -> OptionalLong.of(0));
    BacklogMerger merger = new BacklogMerger(spool, () -> settings, clock, divider);
    TenantSpool queue = spool.open("tenant");
    RunFormat format = storage.getRunFormat(queue.register().tenant());
    SplittableRandom random = new SplittableRandom(1);
    double mergeSeconds = 0;
    double totalSeconds = -CpuTimes.getOwnSeconds();
    for (long segment = 0; segment < SEGMENT_COUNT; segment++) {
      List<Cell> cells = new ArrayList<>();
      for (int step = 0; step < STEPS_PER_SEGMENT; step++) {
        cells.addAll(
            traffic.createCells(
                segment * STEPS_PER_SEGMENT + step,
                time.addAndGet(SEGMENT_MILLIS / STEPS_PER_SEGMENT),
                random));
      }
      cells.sort(Cell.ORDER);
      RunFormat.Writer writer = format.newWriter(RunFormat.Effort.LINK);
      cells.forEach(cell -> writer.append(schema.name(), cell));
      RunFormat.Encoded part = writer.finish();
      queue.storePart(part);
      queue.append(
          new Segment(
              queue.getState().sealedTo(), time.get(), List.of(part.object()), List.of(), null));
      mergeSeconds -= CpuTimes.getOwnSeconds();
      // A pass that measures a window merges nothing.
      merger.runOnce("tenant");
      merger.runOnce("tenant");
      mergeSeconds += CpuTimes.getOwnSeconds();
    }
    SpoolState state = queue.getState();
    return String.format(
        Locale.ROOT,
        "queued %6.2f MB, retained %6.2f MB, CPU %5.1f s merging, %5.1f s in all",
        state.getQueuedBytes() / 1e6,
        state.getRetainedBytes() / 1e6,
        mergeSeconds,
        totalSeconds + CpuTimes.getOwnSeconds());
  }
}
