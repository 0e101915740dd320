package dev.tallow.tests.capture;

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
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.DoubleStream;

/**
 * A {@link SyntheticAgent} in a child process that {@code taskset} pins to CPUs. Lines on its
 * standard streams carry commands, results, and the notifications that ZooKeeper carries in
 * production.
 */
final class AgentProcess {
  static final long WRITE_RATE = 83_000_000;

  private static final int TENANT_COUNT = 400;
  private static final int SERVER_COUNT = 120;
  private static final Settings SETTINGS =
      new Settings(Map.of("link.bandwidth", "8Gbps", "log.cap", "5TB"));
  private static final String START = "start ";
  private static final String STOP = "stop";
  private static final String SEALED = "sealed ";
  private static final String TOPIC = "topic ";

  private final Process process;
  private final PrintWriter input;
  private final BlockingQueue<Long> results = new LinkedBlockingQueue<>();

  /** How the log is divided among tenants. */
  enum Mix {
    ZIPF,
    /** One tenant writes half of the log. */
    HALF,
    /** One tenant writes all of it. */
    SINGLE;

    double[] computeShares() {
      return switch (this) {
        case ZIPF -> Zipf.computeShares(TENANT_COUNT);
        case HALF ->
            DoubleStream.concat(
                    DoubleStream.of(1), DoubleStream.of(Zipf.computeShares(TENANT_COUNT - 1)))
                .map(share -> share / 2)
                .toArray();
        case SINGLE -> new double[] {1};
      };
    }
  }

  /** Starts the process, whose notifications go to the others in {@code agents}. */
  AgentProcess(int index, int firstCpu, int cpuCount, List<AgentProcess> agents)
      throws IOException {

    process =
        new ProcessBuilder(
                "taskset",
                "-c",
                firstCpu + "-" + (firstCpu + cpuCount - 1),
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xms2g",
                "-Xmx2g",
                "-XX:+UseParallelGC",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                AgentProcess.class.getName(),
                Integer.toString(index))
            .redirectErrorStream(true)
            .start();
    input = new PrintWriter(process.outputWriter(), true);
    new Thread(() -> process.inputReader().lines().forEach(line -> handleOutput(line, agents)))
        .start();
  }

  private void handleOutput(String line, List<AgentProcess> agents) {
    if (line.startsWith(TOPIC)) {
      agents.stream().filter(agent -> agent != this).forEach(agent -> agent.input.println(line));
    } else if (line.startsWith(SEALED)) {
      results.add(Long.parseLong(line.substring(SEALED.length())));
    }
  }

  /** Starts to seal the log of {@code (startTime, endTime]} as one of {@code agentCount} agents. */
  void startSealing(int agentCount, Mix mix, long startTime, long endTime, Path spool) {
    input.println(START + "%d %s %d %d %s".formatted(agentCount, mix, startTime, endTime, spool));
  }

  long waitForSealedBytes() throws IOException, InterruptedException {
    while (process.isAlive()) {
      Long sealedBytes = results.poll(1, TimeUnit.SECONDS);
      if (sealedBytes != null) {
        return sealedBytes;
      }
    }
    throw new IOException("agent process " + process.pid() + " exited without a result");
  }

  void stopSealing() {
    input.println(STOP);
  }

  long getCpuNanos() {
    return process.info().totalCpuDuration().orElseThrow().toNanos();
  }

  void destroy() throws InterruptedException {
    process.toHandle().destroyForcibly();
    process.waitFor();
  }

  public static void main(String[] arguments) throws IOException {
    BufferedReader commands =
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    for (String line; (line = commands.readLine()) != null; ) {
      if (line.startsWith(START)) {
        runAgent(
            Integer.parseInt(arguments[0]), line.substring(START.length()).split(" ", 5), commands);
      }
    }
  }

  private static void runAgent(int index, String[] fields, BufferedReader commands)
      throws IOException {
    long endTime = Long.parseLong(fields[3]);
    SyntheticWalSource source =
        new SyntheticWalSource(
            Mix.valueOf(fields[1]).computeShares(),
            SERVER_COUNT,
            WRITE_RATE,
            Long.parseLong(fields[2]),
            InstantSource.system(),
            NetworkModel.NONE);
    source.stopWriting(endTime);
    Ownership ownership = FixedOwnership.ofAgent(index, Integer.parseInt(fields[0]));
    try (TaskRunner tasks = new TaskRunner()) {
      SyntheticAgent agent =
          new SyntheticAgent(
              SETTINGS, ownership, tasks, new FileObjectStore(Path.of(fields[4])), source);
      agent.startReleasing();
      agent.connectNotifications(topic -> System.out.println(TOPIC + topic));
      tasks
          .newExecutor("result", 1)
          .execute(
              () -> {
                await()
                    .forever()
                    .until(() -> agent.findSealedTime() >= endTime && agent.isReleased());
                System.out.println(SEALED + agent.sealedBytes);
              });
      for (String line; (line = commands.readLine()) != null && !line.equals(STOP); ) {
        agent.notifications.publishLocally(line.substring(TOPIC.length()));
      }
    }
  }
}
