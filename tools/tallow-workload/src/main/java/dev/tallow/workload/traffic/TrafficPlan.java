package dev.tallow.workload.traffic;

import dev.tallow.workload.Zipf;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.hadoop.hbase.io.compress.Compression;

/**
 * The tenants and the rate of a {@link TrafficWorkload}.
 *
 * @param tenants namespaces, busiest first; their byte rates follow a Zipf distribution
 * @param table the name of the table that is created in each
 * @param shapes each tenant gets one of these, so that all shapes have about equal byte rates
 * @param walBytesPerSecond the target for the sum of the cell sizes in the WAL
 * @param compression of the tables' store files
 */
public record TrafficPlan(
    List<String> tenants,
    String table,
    List<Shape> shapes,
    long walBytesPerSecond,
    long seed,
    Mutations mutations,
    Compression.Algorithm compression) {
  /** Plans traffic of {@link Mutations#PUTS}. */
  public TrafficPlan(
      List<String> tenants, String table, List<Shape> shapes, long walBytesPerSecond, long seed) {
    this(
        tenants,
        table,
        shapes,
        walBytesPerSecond,
        seed,
        Mutations.PUTS,
        Compression.Algorithm.NONE);
  }

  public TrafficPlan {
    if (tenants.isEmpty() || shapes.isEmpty() || walBytesPerSecond <= 0) {
      throw new IllegalArgumentException(
          "expected at least one tenant, one shape and a positive rate, got "
              + tenants.size()
              + " tenants, shapes "
              + shapes
              + " and "
              + walBytesPerSecond
              + " bytes/s");
    }
  }

  /** Plans a table named {@code data} in each of {@code tenant000}, {@code tenant001} and so on. */
  public static TrafficPlan of(
      int tenantCount, List<Shape> shapes, long walBytesPerSecond, long seed) {
    return new TrafficPlan(
        IntStream.range(0, tenantCount)
            .mapToObj(index -> String.format(Locale.ROOT, "tenant%03d", index))
            .toList(),
        "data",
        shapes,
        walBytesPerSecond,
        seed);
  }

  public TrafficPlan withMutations(Mutations value) {
    return new TrafficPlan(tenants, table, shapes, walBytesPerSecond, seed, value, compression);
  }

  public TrafficPlan withTable(String value) {
    return new TrafficPlan(tenants, value, shapes, walBytesPerSecond, seed, mutations, compression);
  }

  public TrafficPlan withCompression(Compression.Algorithm value) {
    return new TrafficPlan(tenants, table, shapes, walBytesPerSecond, seed, mutations, value);
  }

  /** Returns each tenant's shape: in order, the one with the smallest share so far. */
  public List<Shape> assignShapes() {
    Map<Shape, Double> totals = new EnumMap<>(Shape.class);
    List<Shape> assigned = new ArrayList<>();
    for (double share : Zipf.computeShares(tenants.size())) {
      Shape shape =
          Collections.min(
              shapes, Comparator.comparingDouble(candidate -> totals.getOrDefault(candidate, 0.0)));
      totals.merge(shape, share, Double::sum);
      assigned.add(shape);
    }
    return assigned;
  }
}
