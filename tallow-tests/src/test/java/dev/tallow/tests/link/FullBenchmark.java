package dev.tallow.tests.link;

import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tallow.common.link.TrafficClass;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.tests.harness.SlowStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Sends a first full beside live log, prints the link's utilization and the full's time against its
 * bound, times a second full of the unchanged table, and restores both. Arguments: an empty
 * directory, link Mbps, round trip in ms, the table's MB, and the live log's Mbps. System
 * properties are those of {@link LinkBenchmark}, and {@code ranges}, the snapshot's number of key
 * ranges.
 */
final class FullBenchmark {
  private static final int LIVE_TENANT_COUNT = 40;
  private static final int SEAL_SECONDS = 2;

  private FullBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createTempDirectory(Path.of(arguments[0]), "full");
    int linkMbps = Integer.parseInt(arguments[1]);
    int rowCount = Integer.parseInt(arguments[3]) * (1_000_000 / GeneratedSnapshots.VALUE_BYTES);
    int liveMbps = Integer.parseInt(arguments[4]);
    SlowStorage slowStorage = new SlowStorage();
    try (LinkRig rig = new LinkRig(directory, linkMbps, slowStorage::wrapStore)) {
      rig.setConditions(linkMbps, Long.parseLong(arguments[2]));
      LinkBenchmark.startProcesses(rig, slowStorage);
      FullRig fulls = new FullRig(rig, new GeneratedSnapshots(rowCount, slowStorage));
      ScheduledExecutorService writers = startLiveLog(rig, liveMbps);
      Thread.sleep(2000L * SEAL_SECONDS);
      Backup full = measureFull(rig, fulls, linkMbps * 125_000.0, liveMbps * 125_000.0);
      Backup unchangedFull = measureUnchangedFull(fulls);
      writers.shutdown();
      slowStorage.setEnabled(false);
      fulls.verifyRows(full, rowCount);
      fulls.verifyRows(unchangedFull, rowCount);
    } finally {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    System.exit(0);
  }

  private static ScheduledExecutorService startLiveLog(LinkRig rig, int liveMbps) {
    ScheduledExecutorService writers = Executors.newScheduledThreadPool(LIVE_TENANT_COUNT);
    int segmentBytes = liveMbps * 125_000 / LIVE_TENANT_COUNT * SEAL_SECONDS;
    for (int index = 0; index < LIVE_TENANT_COUNT && segmentBytes > 0; index++) {
      String tenant = "t" + index;
      writers.scheduleAtFixedRate(
          () -> {
            try {
              rig.appendSegment(tenant, segmentBytes);
            } catch (IOException e) {
              e.printStackTrace();
              System.exit(1);
            }
          },
          SEAL_SECONDS * 1000L * index / LIVE_TENANT_COUNT,
          SEAL_SECONDS * 1000L,
          TimeUnit.MILLISECONDS);
    }
    return writers;
  }

  private static Backup measureUnchangedFull(FullRig fulls) throws IOException {
    long startNanos = System.nanoTime();
    Backup started = fulls.startFull();
    Backup full =
        await()
            .forever()
            .until(
                () -> fulls.refreshBackup(started),
                backup -> backup.state() != Backup.State.RUNNING);
    System.out.printf("unchanged full in %.1f s%n", (System.nanoTime() - startNanos) / 1e9);
    return full;
  }

  private static Backup measureFull(LinkRig rig, FullRig fulls, double linkRate, double liveRate)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Backup full = fulls.startFull();
    NavigableMap<Long, double[]> samplesByFullBytes = new TreeMap<>();
    while (full.state() == Backup.State.RUNNING) {
      Thread.sleep(100);
      long fullBytes =
          rig.agents.stream()
              .mapToLong(
                  agent ->
                      agent.sender().getTotals().sentBytes().getOrDefault(TrafficClass.BASELINE, 0L)
                          + agent
                              .sender()
                              .getTotals()
                              .sentBytes()
                              .getOrDefault(TrafficClass.FULL, 0L))
              .sum();
      samplesByFullBytes.put(
          fullBytes,
          new double[] {(System.nanoTime() - startNanos) / 1e9, rig.toRemote.getDeliveredBytes()});
      full = fulls.refreshBackup(full);
    }
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    long totalBytes = samplesByFullBytes.lastKey();
    double[] first = samplesByFullBytes.ceilingEntry(totalBytes / 20).getValue();
    double[] last = samplesByFullBytes.floorEntry(totalBytes / 20 * 19).getValue();
    double boundSeconds = totalBytes / (linkRate - liveRate);
    System.out.printf(
        "link %.1f%% busy in the transfer; full of %d MB in %.1f s, %.2f x its bound%n",
        100 * (last[1] - first[1]) / (last[0] - first[0]) / linkRate,
        totalBytes / 1_000_000,
        seconds,
        seconds / boundSeconds);
    return full;
  }
}
