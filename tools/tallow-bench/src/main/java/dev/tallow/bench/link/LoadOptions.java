package dev.tallow.bench.link;

import com.google.common.collect.Lists;
import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.Settings;
import dev.tallow.common.link.TrafficClass;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import picocli.CommandLine.Option;

/** The traffic and the duration of a link measurement. */
final class LoadOptions {
  @Option(names = "--link-mbps", paramLabel = "M", description = "Rate of the link (default 800).")
  double linkMbps = 800;

  @Option(
      names = "--tenants",
      paramLabel = "N",
      description = "Backlogged tenants, with sizes by Zipf's law (default 400).")
  int tenantCount = 400;

  @Option(
      names = "--live-mbps",
      paramLabel = "M",
      description = "Live log of as many further tenants, in a burst every 750 ms (default 0).")
  double liveMbps;

  @Option(
      names = "--class",
      paramLabel = "CLASS",
      description =
          "What fills the link: backlog (default), full, or live_log for only the live log.")
  TrafficClass trafficClass = TrafficClass.BACKLOG;

  @Option(
      names = "--backlog-tenants",
      paramLabel = "N",
      description = "Only the N largest tenants have a backlog (default all).")
  int backlogTenantCount = Integer.MAX_VALUE;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description = "Time before each measurement (default 10).")
  int warmUpSeconds = 10;

  @Option(
      names = "--seconds",
      paramLabel = "SECONDS",
      description = "Length of each measurement (default 20).")
  int seconds = 20;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "A key of the agents' configuration.")
  Map<String, String> settings = new LinkedHashMap<>();

  void validate() {
    requireRange("--link-mbps", linkMbps, 0.1, 100_000);
    requireRange("--tenants", tenantCount, 1, 100_000);
    requireRange("--live-mbps", liveMbps, 0, linkMbps);
    requireRange("--backlog-tenants", backlogTenantCount, 1, Integer.MAX_VALUE);
    requireRange("--warm-up", warmUpSeconds, 0, 3600);
    requireRange("--seconds", seconds, 1, 3600);
    new Settings(settings);
  }

  static void requireRange(String option, Number value, Number minimum, Number maximum) {
    if (!(value.doubleValue() >= minimum.doubleValue()
        && value.doubleValue() <= maximum.doubleValue())) {
      throw new ConfigException(
          "%s is %s; expected %s to %s".formatted(option, value, minimum, maximum));
    }
  }

  /** Returns the rate, in Mbps, of {@code byteCount} bytes in one measurement. */
  double computeMbps(long byteCount) {
    return Math.round(byteCount / 1250.0 / seconds) / 100.0;
  }

  /** Returns the fraction of all bytes that a tenant has by Zipf's law. */
  static double computeShare(int tenantIndex, int count) {
    return 1
        / IntStream.rangeClosed(1, count).mapToDouble(rank -> 1.0 / rank).sum()
        / (tenantIndex + 1);
  }

  List<String> toArguments() {
    List<String> arguments =
        Lists.newArrayList(
            "--link-mbps=" + linkMbps,
            "--tenants=" + tenantCount,
            "--backlog-tenants=" + backlogTenantCount,
            "--warm-up=" + warmUpSeconds,
            "--seconds=" + seconds);
    settings.forEach((key, value) -> arguments.add("--set=" + key + "=" + value));
    return arguments;
  }
}
