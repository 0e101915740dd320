package dev.tallow.plugin.standby;

import dev.tallow.plugin.NamespaceRole;
import dev.tallow.plugin.PluginSettings;
import dev.tallow.plugin.RemoteRegion;
import dev.tallow.plugin.RunningWrite;
import dev.tallow.plugin.source.RegionRoles;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.RegionTooBusyException;
import org.apache.hadoop.hbase.Server;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.coprocessor.RegionCoprocessorEnvironment;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.util.Pair;
import org.jspecify.annotations.Nullable;

/** One open region's copy of its namespace's {@link Fence}, and the writes that have passed it. */
final class RegionGate {
  private static final long DRAIN_TIMEOUT_MS = 20_000;

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_FENCE_AGE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Map<Thread, RunningWrite> writers = new HashMap<>();
  private final Object loadLock = new Object();
  private volatile boolean loaded;
  private volatile long loadTime;
  private volatile @Nullable Fence fence;
  private volatile @Nullable StaleTombstoneGuard tombstoneGuard;

  private volatile NamespaceRole role = NamespaceRole.NONE;
  private volatile boolean isRemoteSite = true;

  /**
   * Reads the role of a region that begins to open. Returns false if the region is an ordinary one
   * of the source, which needs no further hook.
   */
  boolean assignRole(RegionCoprocessorEnvironment environment) throws IOException {
    if (environment.getOnlineRegions() instanceof Server server
        && environment.getRegion() instanceof HRegion region) {
      isRemoteSite = PluginSettings.isRemoteSite(server.getConfiguration());
      role = RegionRoles.assignRole(region, server.getConfiguration());
      if (role.kind() == NamespaceRole.Kind.STANDBY) {
        BlockSync.enableSync(server::getConfiguration);
      } else if (role.kind() == NamespaceRole.Kind.NONE && !isRemoteSite) {
        RemoteRegion.getInstance(region).markOrdinary();
        return false;
      }
    }
    return true;
  }

  NamespaceRole getRole() {
    return role;
  }

  /**
   * Valid after {@link #getFence}. Null unless clients write to a copy that may have stale
   * tombstones.
   */
  @Nullable StaleTombstoneGuard getTombstoneGuard() {
    return tombstoneGuard;
  }

  /** Returns the fence, which the first call after the region opens reads from the master. */
  @Nullable Fence getFence(RegionCoprocessorEnvironment region) throws IOException {
    if (!loaded) {
      synchronized (loadLock) {
        if (!loaded) {
          loadFence(region);
        }
      }
    }
    return fence;
  }

  /**
   * Passes the results of an increment or append to the guard. HBase gives each the successor of
   * its column's timestamp if that is ahead of the clock, and leaves the request's cells unchanged.
   *
   * @param changes the pairs of a column's old and new cell
   */
  void checkComputedCells(
      RegionCoprocessorEnvironment region, byte[] row, List<Pair<Cell, Cell>> changes)
      throws IOException {
    getFence(region);
    StaleTombstoneGuard guard = tombstoneGuard;
    if (guard != null) {
      Put results = new Put(row);
      for (Pair<Cell, Cell> change : changes) {
        results.add(change.getSecond());
      }
      guard.checkMutation(results);
    }
  }

  /** Does not wait for the master, so it is true until the fence has been read. */
  boolean mayBeStandby() {
    return !loaded || !role.admitsClients() || Fence.isStandby(fence);
  }

  /** Refuses a cell block that would make its request's other tenants wait for the master. */
  void requireNoWait(Mutation mutation) throws RegionTooBusyException {
    if (!loaded && mutation instanceof CellBlockService.BlockPut) {
      throw new RegionTooBusyException("the region has not read its fence");
    }
  }

  /** Returns a fence that was read within the last few seconds. */
  @Nullable Fence getRecentFence(RegionCoprocessorEnvironment region) throws IOException {
    synchronized (loadLock) {
      loaded = loaded && System.nanoTime() - loadTime <= MAX_FENCE_AGE_NANOS;
      return getFence(region);
    }
  }

  /** Loads are serialized, so an older fence never replaces a newer one. */
  private void loadFence(RegionCoprocessorEnvironment region) throws IOException {
    synchronized (loadLock) {
      loadTime = System.nanoTime();
      TableName table = region.getRegionInfo().getTable();
      if (!table.isSystemTable()) {
        try (Admin admin = region.getConnection().getAdmin()) {
          NamespaceDescriptor namespace =
              admin.getNamespaceDescriptor(table.getNamespaceAsString());
          Fence found = Fence.find(namespace);
          // Set first, so that every write that the new fence admits finds it.
          updateGuard(region, namespace, role.admitsClients() && !Fence.isStandby(found));
          RemoteRegion.getInstance(region.getRegion())
              .setFence(
                  Fence.isStandby(found),
                  namespace.getConfigurationValue(Fence.FROZEN_BRANCH_PROPERTY) != null);
          fence = found;
        } catch (RuntimeException e) {
          throw new IOException("cannot read the standby fence of table " + table, e);
        }
      }
      loaded = true;
    }
  }

  private void updateGuard(
      RegionCoprocessorEnvironment region, NamespaceDescriptor namespace, boolean admitsClients) {
    StaleTombstoneSource source =
        StaleTombstoneSource.find(namespace, region.getRegion().getTableDescriptor(), isRemoteSite)
            .orElse(null);
    if (source == null || !admitsClients) {
      tombstoneGuard = null;
    } else if (tombstoneGuard == null || !tombstoneGuard.usesSource(source)) {
      StaleTombstoneGuard guard =
          new StaleTombstoneGuard((HRegion) region.getRegion(), region.getConnection(), source);
      String purgedId = namespace.getConfigurationValue(Fence.PURGED_SEQUENCE_ID_PROPERTY);
      guard.raiseSequenceIds(purgedId == null ? 0 : Long.parseLong(purgedId));
      tombstoneGuard = guard;
    }
  }

  /** Admits the current thread's write until {@link #endWrite}, or throws. */
  void beginWrite(RegionCoprocessorEnvironment region) throws IOException {
    String namespace = region.getRegionInfo().getTable().getNamespaceAsString();
    role.checkCaller(namespace, isRemoteSite);
    if (Fence.isStandby(getFence(region))
        && Fence.findCallerSession() == null
        && System.nanoTime() - loadTime > MAX_FENCE_AGE_NANOS) {
      // An applier can crash between promoting the namespace and telling its regions.
      loadFence(region);
    }
    if (fence == null) {
      // Appliers write their marks as cell blocks, and a late mark lowers nothing.
      if (!region.getRegionInfo().getTable().equals(SourcePeerFilter.RECORD_TABLE)) {
        Fence.checkCaller(namespace, null);
      }
      return;
    }
    // Writes to a promoted copy are tracked too, because a failback drains them.
    synchronized (this) {
      Fence.checkCaller(namespace, fence);
      writers.put(Thread.currentThread(), RunningWrite.createForCurrentCall());
    }
  }

  /** Checks a client's edit, because {@code processRowsWithLocks} skips {@link #beginWrite}. */
  void checkEdit(RegionCoprocessorEnvironment region) throws IOException {
    if (Fence.findCallerSession() == null) {
      String namespace = region.getRegionInfo().getTable().getNamespaceAsString();
      role.checkCaller(namespace, isRemoteSite);
      Fence.checkCaller(namespace, getFence(region));
    }
  }

  void endWrite() {
    if (fence != null) {
      synchronized (this) {
        writers.remove(Thread.currentThread());
        notifyAll();
      }
    }
  }

  /** Reads the fence again and waits for the writes that an earlier one admitted. */
  void reloadAndDrain(RegionCoprocessorEnvironment region) throws IOException {
    loadFence(region);
    long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(DRAIN_TIMEOUT_MS);
    synchronized (this) {
      while (!writers.values().stream().allMatch(RunningWrite::isAnswered)) {
        long remainingNanos = deadline - System.nanoTime();
        if (remainingNanos <= 0) {
          throw new IOException(
              "region %s still has %d writes in flight after %d ms"
                  .formatted(
                      region.getRegionInfo().getEncodedName(), writers.size(), DRAIN_TIMEOUT_MS));
        }
        try {
          TimeUnit.NANOSECONDS.timedWait(this, Math.min(remainingNanos, POLL_INTERVAL_NANOS));
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
          throw new InterruptedIOException("interrupted while draining writes");
        }
      }
    }
  }
}
