package dev.tallow.hbase.standby;

import com.google.common.collect.MapMaker;
import dev.tallow.common.link.ReturnBudget;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.SiteRecord;
import dev.tallow.common.primary.SiteRole;
import dev.tallow.common.store.IoFutures;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.plugin.standby.Fence;
import dev.tallow.plugin.standby.NamespaceRows;
import dev.tallow.remote.standby.JobRecords;
import dev.tallow.remote.standby.StandbyCluster;
import dev.tallow.remote.standby.StandbyReplica;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Table;
import org.jspecify.annotations.Nullable;

/** Either site's HBase cluster as a standby. */
public final class HBaseStandby implements StandbyCluster, Closeable {

  private final HBaseSite site;
  private final Map<String, Session> sessionsById = new MapMaker().weakValues().makeMap();
  private final ScrubClient scrubClient;
  private final MarkClient markClient;
  private final HBasePrimarySite records;
  private final @Nullable ReturnBudget budget;
  private Session session;

  /** Opens the remote site. */
  public HBaseStandby(HBaseSite site) {
    this(site, null);
  }

  /** With a {@code budget}, opens the source, which is across the link. */
  public HBaseStandby(HBaseSite site, @Nullable ReturnBudget budget) {
    this.records = new HBasePrimarySite(site);
    this.budget = budget;
    this.site = site;
    this.scrubClient = new ScrubClient(site);
    this.markClient = new MarkClient(site);
    this.session = createSession();
  }

  public boolean hasNamespace(String namespace) throws IOException {
    return readDescriptor(namespace) != null;
  }

  public boolean hasApplierFence(String namespace) throws IOException {
    Fence fence = readFence(namespace);
    return fence != null && !fence.promoted();
  }

  public HBaseSite getSite() {
    return site;
  }

  MarkClient getMarkClient() {
    return markClient;
  }

  public HBasePrimarySite getRecords() {
    return records;
  }

  @Override
  public Optional<UnreadableFile> scrubTable(String namespace, String table) throws IOException {
    return scrubClient.scrubTable(TableName.valueOf(namespace, table));
  }

  @Override
  public TableRead readTable(String namespace, String table, long maxBytes) throws IOException {
    return scrubClient.readTable(TableName.valueOf(namespace, table), maxBytes);
  }

  /** Counts the regions that one scrub of each of {@code namespaces} probes. */
  public int countScrubbedRegions(Set<String> namespaces) {
    return scrubClient.countRegions(namespaces);
  }

  @Override
  public long readClockTime(String namespace) throws IOException {
    return records.readClockTime(namespace);
  }

  @Override
  public Optional<Holder> inspect(String namespace) throws IOException {
    try (Admin admin = site.getConnection().getAdmin()) {
      NamespaceDescriptor descriptor = readDescriptor(namespace);
      Fence fence = descriptor == null ? null : Fence.find(descriptor);
      if (descriptor == null) {
        return Optional.empty();
      }
      SiteRecord record =
          fence == null || fence.promoted() ? records.findRecord(namespace).orElse(null) : null;
      if (record != null) {
        // Clients have written since the last applier, so its marks say nothing.
        return Optional.of(
            new Holder(
                record.tenant().incarnation(),
                fence == null ? 0 : fence.epoch(),
                record.role() != SiteRole.STANDBY,
                HBaseReplica.listTables(admin, namespace),
                0,
                Target.NONE,
                0,
                record.role()));
      }
      if (fence == null) {
        return Optional.empty();
      }
      Set<String> tables = HBaseReplica.listTables(admin, namespace);
      StandbyMarks marks =
          StandbyMarks.read(
              site.getConnection(), new TenantId(namespace, fence.incarnation()), fence.epoch());
      return Optional.of(
          new Holder(
              fence.incarnation(),
              fence.epoch(),
              fence.promoted(),
              tables,
              marks.getMark(),
              marks.getTarget(),
              parseFrozenBranch(descriptor)));
    }
  }

  /** Returns the incarnation of the branch whose failback froze the namespace, or zero. */
  static long parseFrozenBranch(NamespaceDescriptor descriptor) {
    return Long.parseLong(
        descriptor.getConfiguration().getOrDefault(Fence.FROZEN_BRANCH_PROPERTY, "0"));
  }

  /**
   * Reads table hbase:namespace. The master answers from a cache that returns to an older
   * descriptor for a moment when another namespace is created, which would look like data loss.
   */
  @Nullable Fence readFence(String namespace) throws IOException {
    try (Table table = site.getConnection().getTable(TableName.NAMESPACE_TABLE_NAME)) {
      return NamespaceRows.readFence(table, namespace);
    }
  }

  /** Bypasses the master's cache, as {@link #readFence} does. */
  private @Nullable NamespaceDescriptor readDescriptor(String namespace) throws IOException {
    try (Table table = site.getConnection().getTable(TableName.NAMESPACE_TABLE_NAME)) {
      byte[] row = NamespaceRows.readDescriptor(table, namespace);
      return row == null ? null : NamespaceRows.decodeDescriptor(row);
    }
  }

  @Override
  public StandbyReplica claim(TenantId tenant, long epoch) throws IOException {
    return claimFence(tenant, epoch, true);
  }

  /** As {@link #claim}; without {@code suspendsAttributes}, the tables stay as clients had them. */
  HBaseReplica claimFence(TenantId tenant, long epoch, boolean suspendsAttributes)
      throws IOException {
    HBaseReplica replica =
        new HBaseReplica(acquireSession(tenant.name()), this, tenant, epoch, budget);
    try {
      replica.installFence(suspendsAttributes, records);
      if (suspendsAttributes) {
        replica.suspendAttributes();
      }
      return replica;
    } catch (IOException | RuntimeException e) {
      replica.close();
      throw e;
    }
  }

  @Override
  public void unfreezeCopy(TenantId tenant, long epoch) throws IOException {
    try (StandbyReplica replica = claimFence(tenant, epoch, false)) {
      replica.promote(null, -1);
    }
  }

  @Override
  public StandbyReplica join(TenantId tenant, long epoch, String secret) throws IOException {
    return joinEpoch(tenant, epoch, secret);
  }

  HBaseReplica joinEpoch(TenantId tenant, long epoch, String secret) throws IOException {
    Fence fence = readFence(tenant.name());
    if (fence == null
        || fence.promoted()
        || fence.incarnation() != tenant.incarnation()
        || fence.epoch() != epoch) {
      throw new IOException(
          "the standby of %s has fence %s, not one of epoch %d".formatted(tenant, fence, epoch));
    }
    return new HBaseReplica(joinSession(secret), this, tenant, epoch, budget);
  }

  private synchronized Session joinSession(String secret) {
    String id = Session.computeId(secret);
    Session joined = sessionsById.get(id);
    if (joined == null || !joined.tryRetain()) {
      joined = new Session(site, secret, budget);
      sessionsById.put(id, joined);
    }
    return joined;
  }

  /** A table's DDL mostly waits for the master's procedures. */
  @Override
  public <I, T> List<T> mapTables(List<I> tables, IoFutures.Mapper<I, T> operation)
      throws IOException {
    return IoFutures.mapAll(tables, operation);
  }

  @Override
  public JobRecords openJob(TenantId tenant, String jobId) {
    return new HBaseJobRecords(site, tenant, jobId);
  }

  @Override
  public void publishFence(String namespace) throws IOException {
    try (Admin admin = site.getConnection().getAdmin()) {
      NamespaceDescriptor stored = readDescriptor(namespace);
      if (stored == null) {
        return;
      }
      Fence fence = Fence.find(stored);
      if (fence != null && !fence.equals(Fence.find(admin.getNamespaceDescriptor(namespace)))) {
        NamespaceClient.writeDescriptor(admin, stored, fence);
      }
    }
  }

  private Session createSession() {
    return new Session(site, UUID.randomUUID().toString(), budget);
  }

  synchronized Session acquireSession(String namespace) throws IOException {
    while (!session.tryAcquire(namespace)) {
      Session previous = session;
      session = createSession();
      previous.release();
    }
    sessionsById.put(session.getId(), session);
    return session;
  }

  @Override
  public synchronized void close() throws IOException {
    try (scrubClient;
        markClient;
        records) {
      session.release();
    }
  }
}
