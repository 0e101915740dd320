package dev.tallow.tests.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tallow.common.config.Settings;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.work.Ownership;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.tests.harness.FixedOwnership;
import dev.tallow.workload.Zipf;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The rate at which 1, 2, 4 and 8 {@link SyntheticAgent}s seal a backlog of generated WALs into one
 * file store. Each is a process that {@code taskset} pins to CPUs of its own.
 */
class AgentScalingBenchmark {
  private static final int MAX_AGENT_COUNT = 8;
  private static final long BYTES_PER_AGENT = Long.getLong("benchmark.megabytes", 1000) * 1_000_000;

  private static final int CPUS_PER_AGENT = Integer.getInteger("benchmark.cpus", 1);

  private static final int TENANT_COUNT = 400;
  private static final int SERVER_COUNT = 120;
  private static final long RATE = 83_000_000;
  private static final Settings SETTINGS =
      new Settings(Map.of("link.bandwidth", "8Gbps", "log.cap", "5TB"));
  private static final String RESULT_PREFIX = "sealed ";

  @TempDir private Path directory;

  @Test
  void measureScaling() throws Exception {
    List<Process> agents = new ArrayList<>();
    try {
      for (int index = 0; index < MAX_AGENT_COUNT; index++) {
        agents.add(startAgent(index));
      }
      measureRate(agents, false, "warm-up");
      for (boolean dominated : List.of(false, true)) {
        List<Long> rates = new ArrayList<>();
        for (int count = 1; count <= MAX_AGENT_COUNT; count *= 2) {
          rates.add(measureRate(agents.subList(0, count), dominated, dominated + "-" + count));
        }
        System.out.printf(
            "BENCHMARK MB/s with 1, 2, 4 and 8 agents, %s: %s%n",
            dominated ? "one tenant is half of the log" : "Zipf tenants", rates);
      }
    } finally {
      for (Process agent : agents) {
        agent.destroyForcibly().waitFor();
      }
    }
  }

  private static Process startAgent(int index) throws IOException {
    // Neighbouring CPU numbers may share a core.
    int firstCpu = index * Math.max(2, CPUS_PER_AGENT);
    return new ProcessBuilder(
            "taskset",
            "-c",
            firstCpu + "-" + (firstCpu + CPUS_PER_AGENT - 1),
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xms2g",
            "-Xmx2g",
            "-XX:+UseParallelGC",
            "-XX:+ExitOnOutOfMemoryError",
            "-cp",
            System.getProperty("java.class.path"),
            AgentScalingBenchmark.class.getName(),
            Integer.toString(index))
        .redirectErrorStream(true)
        .start();
  }

  private long measureRate(List<Process> agents, boolean dominated, String name)
      throws IOException {
    long durationMillis = BYTES_PER_AGENT * agents.size() * 1000 / RATE;
    // Log this old is sealed without waiting for the seal interval.
    long endTime = System.currentTimeMillis() - 60_000;
    long startNanos = System.nanoTime();
    for (Process agent : agents) {
      agent
          .outputWriter()
          .append(
              "%d %b %d %d %s%n"
                  .formatted(
                      agents.size(),
                      dominated,
                      endTime - durationMillis,
                      endTime,
                      directory.resolve(name)))
          .flush();
    }
    long sealedBytes = 0;
    for (Process agent : agents) {
      sealedBytes += readSealedBytes(agent);
    }
    long elapsedNanos = System.nanoTime() - startNanos;
    for (Process agent : agents) {
      agent.outputWriter().append("stop\n").flush();
    }
    assertThat(sealedBytes).isBetween(durationMillis * RATE / 1001, durationMillis * RATE / 1000);
    return sealedBytes * 1000 / elapsedNanos;
  }

  private static long readSealedBytes(Process agent) throws IOException {
    for (String line; (line = agent.inputReader().readLine()) != null; ) {
      if (line.startsWith(RESULT_PREFIX)) {
        return Long.parseLong(line.substring(RESULT_PREFIX.length()));
      }
    }
    throw new IOException("agent process " + agent.pid() + " exited without a result");
  }

  /**
   * One agent. It seals the backlog that a line of input describes, and runs until the next line.
   */
  public static void main(String[] arguments) throws IOException {
    BufferedReader input =
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    for (String line; (line = input.readLine()) != null; ) {
      String[] fields = line.split(" ", 5);
      long endTime = Long.parseLong(fields[3]);
      SyntheticWalSource source =
          new SyntheticWalSource(
              computeShares(Boolean.parseBoolean(fields[1])),
              SERVER_COUNT,
              RATE,
              Long.parseLong(fields[2]),
              InstantSource.system(),
              NetworkModel.NONE);
      source.stopWriting(endTime);
      Ownership ownership =
          FixedOwnership.ofAgent(Integer.parseInt(arguments[0]), Integer.parseInt(fields[0]));
      try (TaskRunner tasks = new TaskRunner()) {
        SyntheticAgent agent =
            new SyntheticAgent(
                SETTINGS, ownership, tasks, new FileObjectStore(Path.of(fields[4])), source);
        await().forever().until(() -> agent.findSealedTime() >= endTime && agent.isReleased());
        System.out.println(RESULT_PREFIX + agent.sealedBytes);
        input.readLine();
      }
    }
  }

  private static double[] computeShares(boolean dominated) {
    return dominated
        ? DoubleStream.concat(
                DoubleStream.of(1), DoubleStream.of(Zipf.computeShares(TENANT_COUNT - 1)))
            .map(share -> share / 2)
            .toArray()
        : Zipf.computeShares(TENANT_COUNT);
  }
}
