package dev.tallow.plugin.source;

import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.client.Durability;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.regionserver.HRegion;

/**
 * On a RegionServer with {@code hbase.wal.hsync}, records the tenants that override it. The others
 * lose nothing in a power loss, so they need no gap. Thread-safe.
 */
final class UnsyncedWrites {
  private final WalTails tails;
  private final RecordWriter writer;
  private final boolean hsyncByDefault;
  private final Set<String> submittedTenants = ConcurrentHashMap.newKeySet();
  private final Set<String> recordedTenants = ConcurrentHashMap.newKeySet();

  UnsyncedWrites(Configuration configuration, WalTails tails, RecordWriter writer) {
    this.tails = tails;
    this.writer = writer;
    this.hsyncByDefault = WriteDurability.isHsyncDefault(configuration);
    if (hsyncByDefault) {
      writer.write(control -> tails.markHsync());
    }
  }

  /**
   * Must precede HBase's choice of the sync for {@code mutation}. No write waits for the spool:
   * until its tenant's marker is durable, it is synced to disk itself.
   */
  void trackMutation(Mutation mutation, HRegion region) {
    if (!hsyncByDefault) {
      return;
    }
    String tenant = region.getRegionInfo().getTable().getNamespaceAsString();
    if (!recordedTenants.contains(tenant) && !WriteDurability.requestsHsync(mutation, region)) {
      mutation.setDurability(Durability.FSYNC_WAL);
      if (submittedTenants.add(tenant) && !writer.submitWrite(control -> recordTenant(tenant))) {
        submittedTenants.remove(tenant);
      }
    }
  }

  private void recordTenant(String tenant) throws IOException {
    tails.addUnsyncedTenant(tenant);
    recordedTenants.add(tenant);
  }
}
