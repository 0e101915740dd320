package dev.tallow.bench.catchup;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tallow.workload.traffic.Shape;
import java.time.Duration;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One system's catch-up on one shape. Times start when the link returns, and are null if the run
 * ended first.
 *
 * @param netBoundSeconds the outage's encoded net changes divided by the link's spare rate; null if
 *     live log leaves none
 * @param logBoundSeconds the same for all of its log
 * @param linkBytesPerWalByte from the start of the outage until the standbys have caught up
 * @param agentCores the mean of all agents together over that time
 */
record CatchUpResult(
    Shape shape,
    CatchUpCommand.Candidate system,
    @Nullable Double medianInTargetSeconds,
    @Nullable Double p90InTargetSeconds,
    @Nullable Double worstInTargetSeconds,
    @Nullable Double netBoundSeconds,
    @Nullable Double standbyCatchUpSeconds,
    @Nullable Double logBoundSeconds,
    double linkBytesPerWalByte,
    double agentCores,
    long checkedRowCount) {
  static final String HEADER =
      "shape    system  in target: median    90%  worst  net bound  all log  bound  link/WAL  agent cores  checked rows";

  /** {@code report} is the output of {@code tallow bench --json}. */
  static CatchUpResult of(
      CatchUpTraffic traffic, CatchUpCommand.Candidate system, JsonNode report) {
    double linkRate = traffic.linkMbps() * 1e6 / Byte.SIZE;
    double linkBytes = 0;
    double walBytes = 0;
    double agentSeconds = 0;
    double totalSeconds = 0;
    for (JsonNode period :
        report
            .path("periods")
            .valueStream()
            .dropWhile(period -> !period.path("name").asText().equals("outage"))
            .toList()) {
      double seconds = period.path("seconds").asDouble();
      linkBytes += seconds * period.path("goodput").asDouble() * linkRate;
      walBytes += seconds * period.path("wal_bytes_per_second").asDouble();
      agentSeconds += seconds * sumAgentCores(period);
      totalSeconds += seconds;
    }
    long netBytes =
        traffic.computeNetBytes(
            report.path("outage_wal_bytes").asLong(),
            Duration.ofSeconds(report.path("outage_seconds").asLong()));
    double liveRate =
        report.path("wal_bytes_per_second").asDouble()
            * report.path("link_bytes_per_wal_byte").asDouble();
    return new CatchUpResult(
        traffic.shape(),
        system,
        findSeconds(report, "median_in_target_seconds"),
        findSeconds(report, "p90_in_target_seconds"),
        findSeconds(report, "worst_in_target_seconds"),
        liveRate < linkRate ? netBytes / (linkRate - liveRate) : null,
        findSeconds(report, "standby_catch_up_seconds"),
        findSeconds(report, "catch_up_bound_seconds"),
        linkBytes / walBytes,
        agentSeconds / totalSeconds,
        report.path("checked_row_count").asLong());
  }

  private static double sumAgentCores(JsonNode period) {
    return period
        .path("cost")
        .path("cores")
        .propertyStream()
        .filter(process -> process.getKey().contains("agent"))
        .mapToDouble(process -> process.getValue().asDouble())
        .sum();
  }

  private static @Nullable Double findSeconds(JsonNode report, String field) {
    return report.hasNonNull(field) ? report.path(field).asDouble() : null;
  }

  String formatRow() {
    return String.format(
            Locale.ROOT,
            "%n%-9s%-19s%6.1f%7.1f%7.1f%11.1f%9.1f%7.1f%10.4f%13.3f%14d",
            shape,
            system,
            medianInTargetSeconds,
            p90InTargetSeconds,
            worstInTargetSeconds,
            netBoundSeconds,
            standbyCatchUpSeconds,
            logBoundSeconds,
            linkBytesPerWalByte,
            agentCores,
            checkedRowCount)
        .toLowerCase(Locale.ROOT);
  }
}
