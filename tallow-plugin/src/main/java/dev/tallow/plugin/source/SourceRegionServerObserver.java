package dev.tallow.plugin.source;

import com.google.protobuf.Service;
import java.util.Objects;
import org.apache.hadoop.hbase.CoprocessorEnvironment;
import org.apache.hadoop.hbase.coprocessor.CoreCoprocessor;
import org.apache.hadoop.hbase.coprocessor.HasRegionServerServices;
import org.apache.hadoop.hbase.coprocessor.RegionServerCoprocessor;
import org.apache.hadoop.hbase.regionserver.RegionServerServices;
import org.jspecify.annotations.Nullable;

/** Serves a RegionServer's synced WAL lengths. */
@CoreCoprocessor
public final class SourceRegionServerObserver implements RegionServerCoprocessor {
  private volatile @Nullable RegionServerServices services;

  @Override
  @SuppressWarnings("rawtypes")
  public void start(CoprocessorEnvironment environment) {
    Hook.runGuarded(
        () -> services = ((HasRegionServerServices) environment).getRegionServerServices(),
        cause -> {});
  }

  @Override
  public Iterable<Service> getServices() {
    return SampleService.createServices(
        () -> Objects.requireNonNull(services),
        purpose ->
            ServerRecorder.getInstance(Objects.requireNonNull(services)).takeSample(purpose));
  }
}
