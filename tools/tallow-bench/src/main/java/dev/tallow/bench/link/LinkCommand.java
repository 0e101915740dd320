package dev.tallow.bench.link;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.math.Quantiles;
import dev.tallow.devcluster.CommonOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tallow bench link}. */
@Command(
    name = "tallow bench link",
    description =
        "Measure the transport and plain TCP between two network namespaces that allow only CUBIC. Needs root or 'unshare --map-root-user'.",
    subcommands = {ServeCommand.class, SendCommand.class})
public final class LinkCommand implements Callable<Integer> {
  private static final int CUBIC_FLOW_COUNT = 30;
  private static final int BBR_FLOW_COUNT = 5;

  /** Time for the sending processes to start and connect. */
  private static final long START_MILLIS = 10_000;

  @Mixin CommonOptions common;
  @Mixin LoadOptions load;

  @Option(names = "--rtt-ms", paramLabel = "N", description = "Round-trip time (default 60).")
  long rttMs = 60;

  @Option(
      names = "--loss-percent",
      paramLabel = "P",
      description = "Packets lost in each direction (default 0.01).")
  double lossPercent = 0.01;

  @Option(
      names = "--agents",
      paramLabel = "N",
      description = "Processes that send log (default 2).")
  int agentCount = 2;

  @Option(names = "--servers", paramLabel = "N", description = "Receiving processes (default 2).")
  int serverCount = 2;

  @Option(
      names = "--beside",
      paramLabel = "TRAFFIC",
      description = "Competing traffic: full (of one more agent) or tcp (one plain flow).")
  @Nullable Competitor competitor;

  @Option(
      names = "--congestion-control",
      paramLabel = "NAME",
      description = "The algorithm of the agents' hosts (default cubic).")
  String congestionControl = "cubic";

  @Option(
      names = "--sender-queues",
      description =
          "Give each sending host its own queue at the link, and the busy ones equal shares.")
  boolean hasSenderQueues;

  @Option(names = "--no-controls", description = "Skip the three measurements of plain TCP.")
  boolean controlsSkipped;

  /** Traffic that competes with the log. */
  enum Competitor {
    FULL("--class=full", "goodput_mbps"),
    TCP("--plain-flows=1", "plain_tcp_mbps");

    final String option;
    final String resultField;

    Competitor(String option, String resultField) {
      this.option = option;
      this.resultField = resultField;
    }
  }

  private final Map<String, @Nullable Number> values = new LinkedHashMap<>();
  private final List<String> lines = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    load.validate();
    LoadOptions.requireRange("--rtt-ms", rttMs, 0, 1000);
    LoadOptions.requireRange("--loss-percent", lossPercent, 0, 50);
    LoadOptions.requireRange("--agents", agentCount, 1, 32);
    LoadOptions.requireRange("--servers", serverCount, 1, 32);
    try (LocalSites sites =
        new LocalSites(agentCount + (competitor == null ? 0 : 1), hasSenderQueues)) {
      sites.setConditions(load.linkMbps, rttMs, lossPercent);
      sites.lockCongestionControl(congestionControl);
      sites.startServers(serverCount);
      long failedCount = measureTransport(sites);
      if (!controlsSkipped) {
        measureControls(sites);
      }
      common.print(values, String.join("\n", lines));
      return failedCount == 0 ? 0 : 1;
    }
  }

  /** Returns the number of failed requests. */
  private long measureTransport(LocalSites sites) throws IOException, InterruptedException {
    System.err.println("Measuring the transport");
    String start = "--start-at=" + (System.currentTimeMillis() + START_MILLIS);
    List<Process> agents = new ArrayList<>();
    for (int index = 0; index < agentCount; index++) {
      agents.add(
          sites.startSender(
              index,
              load,
              start,
              "--class=" + load.trafficClass,
              "--live-mbps=" + load.liveMbps,
              "--agents=" + agentCount,
              "--agent-index=" + index));
    }
    Competitor other = competitor;
    if (other != null) {
      JsonNode result =
          LocalSites.readResult(sites.startSender(agentCount, load, start, other.option));
      addResult(
          "competitor_mbps", "Competing traffic, Mbps", result.path(other.resultField).asDouble());
    }
    List<JsonNode> results = new ArrayList<>();
    for (Process agent : agents) {
      results.add(LocalSites.readResult(agent));
    }
    long failedCount = (long) sumField(results, "failed_request_count");
    addResult("goodput_mbps", "Goodput, Mbps", sumField(results, "goodput_mbps"));
    addResult("failed_request_count", "Failed requests", failedCount);
    addResult(
        "max_control_millis",
        "Slowest small request, ms",
        results.stream()
            .mapToLong(result -> result.path("max_control_millis").asLong())
            .max()
            .orElseThrow());
    addResult(
        "connection_count",
        "Data connections at the end",
        (long) sumField(results, "connection_count"));
    addResult("agent_cpu_cores", "CPU of all agents, cores", sumField(results, "cpu_cores"));
    if (load.liveMbps > 0) {
      addPassResults(results);
    }
    return failedCount;
  }

  /** A pass has crossed when the slowest agent has its last receipt. */
  private void addPassResults(List<JsonNode> results) {
    double[] passMillis = new double[results.get(0).path("pass_millis").size()];
    for (JsonNode result : results) {
      Arrays.setAll(
          passMillis,
          index -> Math.max(passMillis[index], result.path("pass_millis").path(index).asLong()));
    }
    Quantiles.percentiles()
        .indexes(50, 90, 100)
        .compute(passMillis)
        .forEach(
            (percent, millis) ->
                addResult(
                    "pass_p%d_millis".formatted(percent),
                    "Pass to last receipt, p%d, ms".formatted(percent),
                    Math.round(millis)));
  }

  private static double sumField(List<JsonNode> results, String field) {
    return Math.round(
            100 * results.stream().mapToDouble(result -> result.path(field).asDouble()).sum())
        / 100.0;
  }

  private void measureControls(LocalSites sites) throws IOException, InterruptedException {
    System.err.println("Measuring plain TCP");
    sites.lockCongestionControl("cubic");
    addResult(
        "plain_tcp_mbps",
        CUBIC_FLOW_COUNT + " CUBIC flows, Mbps",
        measurePlainTcp(sites, CUBIC_FLOW_COUNT));
    sites.setConditions(load.linkMbps, rttMs, 0);
    addResult(
        "lossless_tcp_mbps",
        "The same without loss, Mbps",
        measurePlainTcp(sites, CUBIC_FLOW_COUNT));
    sites.setConditions(load.linkMbps, rttMs, lossPercent);
    Double bbrMbps = null;
    try {
      sites.lockCongestionControl("bbr");
      bbrMbps = measurePlainTcp(sites, BBR_FLOW_COUNT);
    } catch (IOException e) {
      System.err.println("tallow: warning: BBR was not measured: " + e.getMessage());
    }
    addResult("bbr_tcp_mbps", BBR_FLOW_COUNT + " BBR flows, Mbps", bbrMbps);
  }

  private double measurePlainTcp(LocalSites sites, int flowCount)
      throws IOException, InterruptedException {
    return LocalSites.readResult(sites.startSender(0, load, "--plain-flows=" + flowCount))
        .path("plain_tcp_mbps")
        .asDouble();
  }

  private void addResult(String field, String label, @Nullable Number value) {
    values.put(field, value);
    lines.add("%-31s%s".formatted(label, value == null ? "unknown" : value));
  }
}
