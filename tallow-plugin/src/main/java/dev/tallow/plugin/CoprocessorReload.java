package dev.tallow.plugin;

import java.util.Optional;
import org.apache.hadoop.hbase.coprocessor.RegionCoprocessor;
import org.apache.hadoop.hbase.coprocessor.RegionObserver;
import org.apache.hadoop.hbase.regionserver.HRegion;

/**
 * A configuration update can give an open region new coprocessor instances, without any opening
 * hook and during its writes and compactions. While they start, the region still has its old ones.
 */
public final class CoprocessorReload {
  private CoprocessorReload() {}

  /** Call this only from a coprocessor's {@code start}. */
  public static boolean isReloading(HRegion region) {
    return region.getCoprocessorHost() != null;
  }

  /** Returns the observer, with its state, that a starting instance of {@code type} must keep. */
  public static Optional<RegionObserver> findRunningObserver(
      HRegion region, Class<? extends RegionCoprocessor> type) {
    return Optional.ofNullable(region.getCoprocessorHost())
        .<RegionCoprocessor>map(host -> host.findCoprocessor(type))
        .flatMap(RegionCoprocessor::getRegionObserver);
  }
}
