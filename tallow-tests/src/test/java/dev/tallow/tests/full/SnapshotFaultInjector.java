package dev.tallow.tests.full;

import java.io.IOException;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.coprocessor.CoreCoprocessor;
import org.apache.hadoop.hbase.coprocessor.HasMasterServices;
import org.apache.hadoop.hbase.coprocessor.HasRegionServerServices;
import org.apache.hadoop.hbase.coprocessor.MasterCoprocessor;
import org.apache.hadoop.hbase.coprocessor.MasterCoprocessorEnvironment;
import org.apache.hadoop.hbase.coprocessor.MasterObserver;
import org.apache.hadoop.hbase.coprocessor.ObserverContext;
import org.apache.hadoop.hbase.coprocessor.RegionServerCoprocessor;
import org.apache.hadoop.hbase.coprocessor.RegionServerCoprocessorEnvironment;
import org.apache.hadoop.hbase.coprocessor.RegionServerObserver;
import org.apache.hadoop.hbase.master.MasterServices;
import org.apache.hadoop.hbase.master.procedure.SnapshotRegionProcedure;
import org.apache.hadoop.hbase.procedure2.Procedure;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.RegionServerServices;
import org.apache.hadoop.hbase.util.Threads;

/** Injects faults into HBase's processes. Two otherwise unused admin calls are the triggers. */
@CoreCoprocessor
public final class SnapshotFaultInjector
    implements MasterCoprocessor, MasterObserver, RegionServerCoprocessor, RegionServerObserver {
  static final String TENANT = "unserved";
  private static final long IDLE_MILLIS = 3000;

  private volatile List<HRegion> unservedRegions = List.of();

  @Override
  public Optional<MasterObserver> getMasterObserver() {
    return Optional.of(this);
  }

  @Override
  public Optional<RegionServerObserver> getRegionServerObserver() {
    return Optional.of(this);
  }

  /** Stops or resumes serving the table {@code t} of {@link #TENANT}, unknown to the master. */
  @Override
  public void preClearCompactionQueues(ObserverContext<RegionServerCoprocessorEnvironment> context)
      throws IOException {
    RegionServerServices server =
        ((HasRegionServerServices) context.getEnvironment()).getRegionServerServices();
    List<HRegion> servedRegions =
        server.getRegions(TableName.valueOf(TENANT, "t")).stream()
            .map(HRegion.class::cast)
            .toList();
    servedRegions.forEach(region -> server.removeRegion(region, null));
    unservedRegions.forEach(server::addRegion);
    unservedRegions = servedRegions;
  }

  /**
   * Clears the event of each running region procedure until it drops a reply, as in HBase's race.
   */
  @Override
  public void preListDecommissionedRegionServers(
      ObserverContext<MasterCoprocessorEnvironment> context) throws IOException {
    MasterServices master = ((HasMasterServices) context.getEnvironment()).getMasterServices();
    try {
      Field event = SnapshotRegionProcedure.class.getDeclaredField("event");
      event.setAccessible(true);
      for (Procedure<?> procedure : master.getProcedures()) {
        while (procedure instanceof SnapshotRegionProcedure
            && System.currentTimeMillis() - procedure.getLastUpdate() < IDLE_MILLIS) {
          event.set(procedure, null);
          Threads.sleep(5);
        }
      }
    } catch (ReflectiveOperationException e) {
      throw new IOException(e);
    }
  }
}
