package dev.tallow.workload.traffic;

import dev.tallow.workload.RegionChange;
import dev.tallow.workload.Writers;
import dev.tallow.workload.Zipf;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Connection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Changes one region of a plan's tables every two seconds, those of busy tenants most often. */
public final class RegionChurn implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RegionChurn.class);
  private static final Duration INTERVAL = Duration.ofSeconds(2);
  private static final List<RegionChange> CHANGES =
      List.of(
          RegionChange.FLUSH,
          RegionChange.FLUSH,
          RegionChange.REGION_PURGE,
          RegionChange.REGION_PURGE,
          RegionChange.REGION_PURGE,
          RegionChange.REGION_MOVE,
          RegionChange.REGION_SPLIT,
          RegionChange.REGION_MERGE);

  private final Connection source;
  private final TrafficPlan plan;
  private final Writers threads = new Writers();
  private final Map<RegionChange, Integer> counts = new ConcurrentHashMap<>();

  public RegionChurn(Connection source, TrafficPlan plan) {
    this.source = source;
    this.plan = plan;
  }

  public void start() {
    threads.start(
        "region-churn",
        1,
        new SplittableRandom(plan.seed()),
        (index, random) -> {
          changeRegion(random);
          return INTERVAL.toNanos();
        });
  }

  /** Returns the number of changes that HBase confirmed, by kind. */
  public Map<RegionChange, Integer> getCounts() {
    return new TreeMap<>(counts);
  }

  private void changeRegion(SplittableRandom random) {
    String tenant = plan.tenants().get(Zipf.drawIndex(random, plan.tenants().size()));
    RegionChange change = CHANGES.get(random.nextInt(CHANGES.size()));
    try (Admin admin = source.getAdmin()) {
      if (change.applyTo(
          admin, TableName.valueOf(tenant, plan.table()), Integer.MAX_VALUE, random)) {
        counts.merge(change, 1, Integer::sum);
      }
    } catch (IOException e) {
      LOG.debug("{} of tenant {} failed", change, tenant, e);
    } catch (InterruptedException e) {
      throw new IllegalStateException("interrupted during " + change, e);
    }
  }

  @Override
  public void close() {
    threads.stop();
  }
}
