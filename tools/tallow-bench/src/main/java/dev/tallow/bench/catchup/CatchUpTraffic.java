package dev.tallow.bench.catchup;

import dev.tallow.hbase.CellConverter;
import dev.tallow.hbase.plan.CellSample;
import dev.tallow.workload.Zipf;
import dev.tallow.workload.traffic.Shape;
import dev.tallow.workload.traffic.ShapeSample;
import dev.tallow.workload.traffic.TrafficWorkload;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.client.Mutation;

/** One shape of traffic, at a rate that takes about half of its link with stock replication. */
record CatchUpTraffic(Shape shape, long walBytesPerSecond, int linkMbps) {
  private static final int TENANT_COUNT = 10;

  static CatchUpTraffic of(Shape shape) {
    return new CatchUpTraffic(shape, 500_000, shape == Shape.COUNTER ? 1 : 8);
  }

  /** Returns the options of {@code tallow bench} that generate this traffic. */
  List<String> toArguments() {
    return List.of(
        "--shapes=" + shape,
        "--mutations=puts",
        "--tenants=" + TENANT_COUNT,
        "--rate=" + walBytesPerSecond + "B/s",
        "--link-mbps=" + linkMbps);
  }

  /**
   * Returns the encoded size of the last mutation of each row that an outage writes. It generates
   * such traffic anew, so the result does not depend on how well an agent divides its backlog.
   */
  long computeNetBytes(long outageWalBytes, Duration outage) {
    return Arrays.stream(Zipf.computeShares(TENANT_COUNT))
        .mapToLong(share -> computeTenantNetBytes(Math.round(share * outageWalBytes), outage))
        .sum();
  }

  private long computeTenantNetBytes(long walBytes, Duration outage) {
    ShapeSample traffic =
        new ShapeSample(shape, walBytes, TrafficWorkload.computeBatchBytes(walBytesPerSecond));
    CellSample cells = new CellSample();
    for (Mutation mutation : traffic.generateNetChanges(walBytes, outage)) {
      for (List<Cell> family : mutation.getFamilyCellMap().values()) {
        family.forEach(
            cell ->
                cells.addCell(
                    "data",
                    CellConverter.fromHBase(cell, 0)
                        .withPosition(cell.getTimestamp(), cell.getTimestamp())));
      }
    }
    return cells.computeStoredBytes();
  }
}
