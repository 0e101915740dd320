package dev.tallow.tests.link;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Futures;
import dev.tallow.tests.harness.SlowStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Drains a backlog through the link emulator, and prints the goodput and the time at which tenants
 * are caught up. Arguments: an empty directory, link Mbps, configured Mbps, round trip in ms,
 * tenant count (Zipf sizes), and the backlog in seconds of link time. System properties: {@code
 * agents}, {@code servers}, {@code connection.mbps}, {@code part.mebibytes}, {@code set.KEY} (a
 * configuration key), {@code largest.percent} (the first tenant's share), {@code timeline} (prints
 * each second's MB), and those of {@link SlowStorage}.
 */
final class LinkBenchmark {
  private static final int MAX_PART_BYTES = Integer.getInteger("part.mebibytes", 13) << 20;
  private static final int SEGMENTS_PER_TENANT = 8;

  private LinkBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createTempDirectory(Path.of(arguments[0]), "link");
    int linkMbps = Integer.parseInt(arguments[1]);
    int configuredMbps = Integer.parseInt(arguments[2]);
    int tenantCount = Integer.parseInt(arguments[4]);
    double rate = Math.min(linkMbps, configuredMbps) * 125_000.0;
    SlowStorage slowStorage = new SlowStorage();
    try (LinkRig rig = new LinkRig(directory, configuredMbps, slowStorage::wrapStore)) {

      rig.setConditions(linkMbps, Long.parseLong(arguments[3]));
      long totalBytes = fillSpool(rig, tenantCount, rate * Integer.parseInt(arguments[5]));
      startProcesses(rig, slowStorage);
      measureCatchUp(rig, tenantCount, totalBytes, rate);
    } finally {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    System.exit(0);
  }

  static void startProcesses(LinkRig rig, SlowStorage slowStorage)
      throws IOException, InterruptedException {
    rig.toRemote.setConnectionMbps(Integer.getInteger("connection.mbps", Integer.MAX_VALUE));
    System.getProperties().stringPropertyNames().stream()
        .filter(name -> name.startsWith("set."))
        .forEach(name -> rig.setSetting(name.substring("set.".length()), System.getProperty(name)));
    slowStorage.setEnabled(true);
    rig.startServers(Integer.getInteger("servers", 2));
    rig.startAgents(Integer.getInteger("agents", 3));
    while (rig.agents.stream().noneMatch(agent -> agent.link().isUp())) {
      Thread.sleep(5);
    }
    if (Boolean.getBoolean("timeline")) {
      AtomicLong previousBytes = new AtomicLong();
      rig.agents
          .get(0)
          .tasks()
          .repeat(
              "timeline",
              () -> Duration.ofSeconds(1),
              () -> {
                long bytes = rig.toRemote.getDeliveredBytes();
                System.out.printf("%d ", (bytes - previousBytes.getAndSet(bytes)) / 1_000_000);
              });
    }
  }

  private static long fillSpool(LinkRig rig, int tenantCount, double backlogBytes) {
    double weightSum = IntStream.rangeClosed(2, tenantCount).mapToDouble(rank -> 1.0 / rank).sum();
    Integer largestPercent = Integer.getInteger("largest.percent");
    double largestShare = largestPercent == null ? 1 / (1 + weightSum) : largestPercent / 100.0;
    List<Callable<Long>> fills = new ArrayList<>();
    for (int index = 0; index < tenantCount; index++) {
      String tenant = "t" + index;
      double share = index == 0 ? largestShare : (1 - largestShare) / weightSum / (index + 1);
      fills.add(() -> fillQueue(rig, tenant, (long) (backlogBytes * share / SEGMENTS_PER_TENANT)));
    }
    long totalBytes = 0;
    for (Future<Long> bytes : ForkJoinPool.commonPool().invokeAll(fills)) {
      totalBytes += Futures.getUnchecked(bytes);
    }
    return totalBytes;
  }

  private static long fillQueue(LinkRig rig, String tenant, long segmentBytes) throws IOException {
    int[] sizes = new int[(int) (segmentBytes / MAX_PART_BYTES + 1)];
    Arrays.fill(sizes, (int) (segmentBytes / sizes.length));
    long totalBytes = 0;
    for (int segment = 0; segment < SEGMENTS_PER_TENANT; segment++) {
      totalBytes += rig.appendSegment(tenant, sizes).getStoredBytes();
    }
    return totalBytes;
  }

  private static void measureCatchUp(LinkRig rig, int tenantCount, long totalBytes, double rate)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Set<Integer> drained = new HashSet<>();
    List<Double> drainSeconds = new ArrayList<>();
    NavigableMap<Long, Double> secondsByBytes = new TreeMap<>();
    while (drained.size() < tenantCount) {
      Thread.sleep(20);
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      secondsByBytes.put(rig.toRemote.getDeliveredBytes(), seconds);
      for (int index = 0; index < tenantCount; index++) {
        if (rig.isDrained("t" + index) && drained.add(index)) {
          drainSeconds.add(seconds);
        }
      }
    }
    double payloadShare = (double) totalBytes / rig.toRemote.getDeliveredBytes();
    Map.Entry<Long, Double> first = secondsByBytes.ceilingEntry(totalBytes / 5);
    Map.Entry<Long, Double> last = secondsByBytes.floorEntry(totalBytes / 20 * 19);
    double steadyRate = (last.getKey() - first.getKey()) / (last.getValue() - first.getValue());
    System.out.printf(
        "goodput %.1f%% overall, %.1f%% steady; overhead %.2f%%; caught up: median %.1f s, 90%% %.1f s, all %.1f s%n",
        100 * totalBytes / drainSeconds.get(tenantCount - 1) / rate,
        100 * steadyRate * payloadShare / rate,
        100 * (1 - payloadShare),
        drainSeconds.get(tenantCount / 2),
        drainSeconds.get(tenantCount * 9 / 10),
        drainSeconds.get(tenantCount - 1));
  }
}
