package dev.tallow.devcluster;

import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.Units;
import dev.tallow.workload.traffic.Mutations;
import dev.tallow.workload.traffic.Shape;
import dev.tallow.workload.traffic.TrafficPlan;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.apache.hadoop.hbase.io.compress.Compression;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe generated traffic. Each getter takes the command's default. */
public final class TrafficOptions {
  private static final int MAX_TENANT_COUNT = 10_000;

  @Option(
      names = "--tenants",
      paramLabel = "N",
      description = "Number of tenants; their rates follow a Zipf distribution.")
  @Nullable Integer tenantCount;

  @Option(
      names = "--rate",
      paramLabel = "RATE",
      description = "Raw WAL rate of all tenants, such as 2MB/s or 16Mbps.")
  @Nullable String rate;

  @Option(
      names = "--shapes",
      paramLabel = "SHAPE",
      split = ",",
      description =
          "Data shapes, at equal rates: ycsb, json, records, series, blob (default: all but records).")
  @Nullable List<Shape> shapes;

  @Option(
      names = "--mutations",
      paramLabel = "KIND",
      description =
          "inserts; puts, which adds overwrites; or all, which adds deletes, increments, versions and large values.")
  @Nullable Mutations mutations;

  @Option(
      names = "--table-size",
      paramLabel = "SIZE",
      description = "Data loaded into the busiest tenant's table first, such as 500MB.")
  @Nullable String tableSize;

  @Option(
      names = "--compression",
      paramLabel = "CODEC",
      description = "Compression of the tables' store files, such as zstd (default none).")
  Compression.Algorithm compression = Compression.Algorithm.NONE;

  @Option(
      names = "--table",
      paramLabel = "NAME",
      description = "The table of each tenant (default data). A checked run needs new tables.")
  String table = "data";

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Seed of the generated data (default: random).")
  long seed = ThreadLocalRandom.current().nextLong();

  /** Parses an option's text, or returns {@code fallback} if the option is absent. */
  public static <T> T parseOption(
      String name, @Nullable String text, Function<String, T> parser, T fallback) {
    try {
      return text == null ? fallback : parser.apply(text);
    } catch (IllegalArgumentException e) {
      throw new ConfigException(name + " is '" + text + "': " + e.getMessage());
    }
  }

  public TrafficPlan buildPlan(
      int defaultTenantCount, long defaultBytesPerSecond, Mutations defaultMutations) {
    int count = Objects.requireNonNullElse(tenantCount, defaultTenantCount);
    if (count < 1 || count > MAX_TENANT_COUNT) {
      throw new ConfigException("--tenants is " + count + "; expected 1 to " + MAX_TENANT_COUNT);
    }
    return TrafficPlan.of(
            count,
            Objects.requireNonNullElse(shapes, Shape.MIX),
            parseOption("--rate", rate, Units::parseBandwidth, defaultBytesPerSecond),
            seed)
        .withMutations(Objects.requireNonNullElse(mutations, defaultMutations))
        .withTable(table)
        .withCompression(compression);
  }

  public long getTableBytes(long defaultBytes) {
    return parseOption("--table-size", tableSize, Units::parseSize, defaultBytes);
  }
}
