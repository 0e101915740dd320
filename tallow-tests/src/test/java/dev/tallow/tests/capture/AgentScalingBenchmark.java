package dev.tallow.tests.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The rate at which 1, 2, 4 and 8 {@link SyntheticAgent}s capture and seal a backlog of generated
 * WALs into one file store. Each is a process on CPUs of its own.
 */
class AgentScalingBenchmark {
  private static final List<Integer> AGENT_COUNTS =
      Splitter.on(',')
          .splitToStream(System.getProperty("benchmark.agents", "1,2,4,8"))
          .map(Integer::valueOf)
          .toList();
  private static final long BYTES_PER_AGENT = Long.getLong("benchmark.megabytes", 1000) * 1_000_000;
  private static final int CPUS_PER_AGENT = Integer.getInteger("benchmark.cpus", 2);

  private static final int FIRST_CPU = Integer.getInteger("benchmark.first-cpu", 0);
  private static final List<AgentProcess.Mix> MIXES =
      Splitter.on(',')
          .splitToStream(System.getProperty("benchmark.mixes", "ZIPF,HALF,SINGLE"))
          .map(AgentProcess.Mix::valueOf)
          .toList();

  @TempDir private Path directory;

  @Test
  void measureScaling() throws Exception {
    List<AgentProcess> agents = new CopyOnWriteArrayList<>();
    try {
      for (int index = 0; index < Collections.max(AGENT_COUNTS); index++) {
        agents.add(
            new AgentProcess(index, FIRST_CPU + index * CPUS_PER_AGENT, CPUS_PER_AGENT, agents));
      }
      // Compiles the code of both paths in every process.
      measureRate(agents, AgentProcess.Mix.HALF, BYTES_PER_AGENT / 3);
      for (AgentProcess.Mix mix : MIXES) {
        List<String> rates = new ArrayList<>();
        for (int count : AGENT_COUNTS) {
          rates.add(measureRate(agents.subList(0, count), mix, BYTES_PER_AGENT));
        }
        System.out.printf("BENCHMARK %s, agents %s: %s%n", mix, AGENT_COUNTS, rates);
      }
    } finally {
      for (AgentProcess agent : agents) {
        agent.destroy();
      }
    }
  }

  private String measureRate(List<AgentProcess> agents, AgentProcess.Mix mix, long bytesPerAgent)
      throws Exception {
    long durationMillis = bytesPerAgent * agents.size() * 1000 / AgentProcess.WRITE_RATE;
    // Log this old is sealed without waiting for the seal interval.
    long endTime = System.currentTimeMillis() - 60_000;
    Path spool = Files.createTempDirectory(directory, "spool");
    long startCpuNanos = agents.stream().mapToLong(AgentProcess::getCpuNanos).sum();
    long startNanos = System.nanoTime();
    for (AgentProcess agent : agents) {
      agent.startSealing(agents.size(), mix, endTime - durationMillis, endTime, spool);
    }
    long sealedBytes = 0;
    for (AgentProcess agent : agents) {
      sealedBytes += agent.waitForSealedBytes();
    }
    long elapsedNanos = System.nanoTime() - startNanos;
    long cpuNanos = agents.stream().mapToLong(AgentProcess::getCpuNanos).sum() - startCpuNanos;
    for (AgentProcess agent : agents) {
      agent.stopSealing();
    }
    long expectedBytes = durationMillis * AgentProcess.WRITE_RATE / 1000;
    assertThat(sealedBytes).isBetween(expectedBytes - expectedBytes / 1000, expectedBytes);
    // Interrupted threads may still be writing.
    await().ignoreExceptions().untilAsserted(() -> MoreFiles.deleteRecursively(spool));
    return "%d MB/s (%d%% busy)"
        .formatted(
            sealedBytes * 1000 / elapsedNanos,
            100 * cpuNanos / elapsedNanos / CPUS_PER_AGENT / agents.size());
  }
}
