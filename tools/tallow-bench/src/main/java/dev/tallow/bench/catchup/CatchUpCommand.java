package dev.tallow.bench.catchup;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Lists;
import dev.tallow.common.config.ConfigException;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.CommonOptions;
import dev.tallow.devcluster.client.TallowCli;
import dev.tallow.workload.traffic.Shape;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tallow bench catch-up}. */
@Command(
    name = "tallow bench catch-up",
    description =
        "Compare the catch-up of several systems on several shapes of traffic. Each pair has a temporary cluster, and all run at once.")
public final class CatchUpCommand implements Callable<Integer> {
  private static final Duration CASE_TIMEOUT = Duration.ofDays(1);

  @Mixin CommonOptions common;

  @Option(
      names = "--shapes",
      paramLabel = "SHAPE",
      split = ",",
      description = "queue, counter, hot, mixed or append (default: all).")
  @Nullable List<Shape> shapes;

  @Option(
      names = "--systems",
      paramLabel = "SYSTEM",
      split = ",",
      defaultValue = "net,oldest,tuned",
      description = "net, oldest, tuned or other (default ${DEFAULT-VALUE}).")
  List<Candidate> systems;

  @Option(
      names = "--other-home",
      paramLabel = "D",
      description = "The installation or built checkout of the system 'other'.")
  @Nullable Path otherHome;

  @Option(
      names = "--outage",
      paramLabel = "TIME",
      description = "Duration of the outage (default ${DEFAULT-VALUE}).")
  String outage = "80s";

  @Option(
      names = "--port-base",
      paramLabel = "P",
      description = "First of 200 ports for each pair (default ${DEFAULT-VALUE}).")
  int portBase = 18_000;

  @Option(
      names = "--output-directory",
      paramLabel = "D",
      description = "Receives each pair's log, report and time series (default ${DEFAULT-VALUE}).")
  Path outputDirectory = Path.of("bench-catch-up");

  /** A system under comparison. */
  enum Candidate {
    /** Tallow with its defaults. */
    NET,
    /** Tallow without {@code policy.net-changes-first}. */
    OLDEST,
    /** Tuned stock replication. */
    TUNED,
    /** Another release of Tallow. */
    OTHER
  }

  @Override
  public Integer call() throws IOException {
    List<Callable<Optional<CatchUpResult>>> cases = new ArrayList<>();
    for (Shape shape : Objects.requireNonNullElse(shapes, Shape.BY_NET_CHANGES)) {
      for (Candidate system : systems) {
        List<String> options = new ArrayList<>(listSystemOptions(system));
        options.add("--port-base=" + (portBase + cases.size() * ClusterSpec.PORT_COUNT));
        cases.add(() -> runCase(CatchUpTraffic.of(shape), system, options));
      }
    }
    Files.createDirectories(outputDirectory);
    System.err.println("Running " + cases.size() + " clusters, with output in " + outputDirectory);
    try (TaskRunner tasks = new TaskRunner()) {
      List<CatchUpResult> results =
          IoFutures.callAll(cases, tasks.newExecutor("catch-up", cases.size())).stream()
              .flatMap(Optional::stream)
              .toList();
      common.print(
          results,
          results.stream()
              .map(CatchUpResult::formatRow)
              .collect(Collectors.joining("", CatchUpResult.HEADER, "")));
      return results.size() == cases.size() ? 0 : 1;
    }
  }

  private List<String> listSystemOptions(Candidate system) {
    return switch (system) {
      case NET -> List.of();
      case OLDEST -> List.of("--set=policy.net-changes-first=false");
      case TUNED -> List.of("--peer=tuned", "--region-servers=4");
      case OTHER -> {
        if (otherHome == null) {
          throw new ConfigException("--systems has 'other'; pass its directory as --other-home");
        }
        yield List.of("--daemon-home=" + otherHome);
      }
    };
  }

  /** Returns nothing if the run failed or found a wrong row. */
  private Optional<CatchUpResult> runCase(
      CatchUpTraffic traffic, Candidate system, List<String> options)
      throws IOException, InterruptedException {
    String name = (traffic.shape() + "-" + system).toLowerCase(Locale.ROOT);
    List<String> arguments =
        Lists.newArrayList(
            "bench",
            "ci",
            "--json",
            "--table-size=10kB",
            "--steady=10s",
            "--target=10s",
            "--restores=2",
            "--outage=" + outage,
            "--csv=" + outputDirectory.resolve(name + ".csv"));
    arguments.addAll(traffic.toArguments());
    arguments.addAll(options);
    TallowCli.Output output = TallowCli.runLauncher(arguments, CASE_TIMEOUT);
    Path log = Files.writeString(outputDirectory.resolve(name + ".log"), output.stderr());
    Files.writeString(outputDirectory.resolve(name + ".json"), output.stdout());
    if (output.exitCode() != 0) {
      System.err.println(
          "tallow: %s exited with code %d; see %s".formatted(name, output.exitCode(), log));
      return Optional.empty();
    }
    CatchUpResult result =
        CatchUpResult.of(traffic, system, new ObjectMapper().readTree(output.stdout()));
    System.err.println(result.formatRow().strip());
    return Optional.of(result);
  }
}
