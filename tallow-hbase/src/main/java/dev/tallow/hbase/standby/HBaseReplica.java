package dev.tallow.hbase.standby;

import dev.tallow.common.link.ReturnBudget;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.SiteRecord;
import dev.tallow.common.primary.SiteRole;
import dev.tallow.common.resolve.Purge;
import dev.tallow.hbase.DeferredSettings;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.NamespaceSettingsConverter;
import dev.tallow.hbase.NamespaceTables;
import dev.tallow.hbase.OwnerGrants;
import dev.tallow.hbase.SchemaConverter;
import dev.tallow.hbase.adapt.MobFamilies;
import dev.tallow.hbase.adapt.NamespaceAdapter;
import dev.tallow.hbase.adapt.TableAdapter;
import dev.tallow.hbase.restore.HBaseRestoreTarget;
import dev.tallow.hbase.restore.TableLoader;
import dev.tallow.plugin.standby.Fence;
import dev.tallow.plugin.standby.StoreInventory;
import dev.tallow.remote.standby.StagingTables;
import dev.tallow.remote.standby.StandbyCluster;
import dev.tallow.remote.standby.StandbyReplica;
import dev.tallow.remote.standby.WalLossReader;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.TableNotFoundException;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.RegionLocator;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.SnapshotDescription;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A tenant's namespace at the remote HBase, as one epoch sees it. */
final class HBaseReplica implements StandbyReplica, WalLossReader {
  private static final Logger LOG = LoggerFactory.getLogger(HBaseReplica.class);

  private final Session session;

  /** Not bound to the session, which may write only to fenced namespaces. */
  private final HBaseSite site;

  private final MarkClient marks;
  private final TenantId tenant;
  private final String namespace;
  private final Fence fence;
  private final TableLoader loader;
  private final FenceReloader reloader;

  /** Null at the remote site. */
  private final @Nullable ReturnBudget budget;

  /** Only this epoch changes them. */
  private final Map<String, TableSchema> schemas = new ConcurrentHashMap<>();

  HBaseReplica(
      Session session,
      HBaseStandby standby,
      TenantId tenant,
      long epoch,
      @Nullable ReturnBudget budget) {
    this.budget = budget;
    this.site = standby.getSite();
    this.marks = standby.getMarkClient();
    this.session = session;
    this.tenant = tenant;
    this.namespace = tenant.name();
    this.fence = new Fence(tenant.incarnation(), epoch, session.getId(), false);
    this.reloader = new FenceReloader(session, namespace, fence);
    this.loader = new TableLoader(session.getSite(), budget);
  }

  @Override
  public String getSecret() {
    return session.getSecret();
  }

  Admin openAdmin() throws IOException {
    return session.getSite().openAdminForDdl();
  }

  private TableName qualify(String table) {
    return TableName.valueOf(namespace, table);
  }

  /** An applier's fence also ends the frozen state that a finished failback has left. */
  void installFence(boolean isApplier, HBasePrimarySite records) throws IOException {
    StandbyMarks.createTableIfMissing(site.getConnection());
    try (Admin admin = openAdmin()) {
      if (NamespaceSettingsConverter.createNamespace(
          admin, namespace, Map.of(Fence.PROPERTY, fence.format()))) {
        return;
      }
      NamespaceDescriptor current = admin.getNamespaceDescriptor(namespace);
      Fence previous = Fence.find(current);
      boolean unusedDefault =
          namespace.equals(NamespaceDescriptor.DEFAULT_NAMESPACE_NAME_STR)
              && NamespaceTables.listNames(admin, namespace).isEmpty();
      SiteRecord record = records.findRecord(namespace).orElse(null);
      boolean isOwnRecord = record != null && record.tenant().equals(tenant);
      if (record != null
          && (record.role() == SiteRole.STANDBY
              || (isOwnRecord && record.role() == SiteRole.FENCED && previous != null))) {
        records.reopenAsStandby(namespace);
      } else if (previous == null ? !unusedDefault : previous.promoted()) {
        throw new RefusedException(
            "namespace %s exists at the remote site and is not a standby; drop it there, or set tenants.%1$s.standby to false"
                .formatted(namespace));
      }
      // A copy that was promoted before has the tenant's limits.
      Map<String, String> properties =
          new NamespaceAdapter(site.getConnection()).adaptForLoading(current.getConfiguration());
      NamespaceDescriptor.Builder descriptor =
          NamespaceDescriptor.create(namespace).addConfiguration(properties);
      if (isApplier) {
        descriptor.removeConfiguration(Fence.FROZEN_BRANCH_PROPERTY);
      }
      NamespaceClient.writeDescriptor(admin, descriptor.build(), fence);
      if (record != null && record.tenant().compareTo(tenant) < 0) {
        // The namespace was created again, and its new id has the initial roles.
        records.applyRecord(tenant, records.readState(tenant), null);
      }
      reloader.reloadFences(admin);
    }
  }

  /**
   * Suspends what would obstruct the applier. An interrupted promotion has resumed it, and earlier
   * releases suspended less.
   */
  void suspendAttributes() throws IOException {
    removeQuotas();
    try (Admin admin = openAdmin()) {
      adaptTables(admin, TableAdapter.Purpose.LOADING);
    }
  }

  private void adaptTables(Admin admin, TableAdapter.Purpose purpose) throws IOException {
    for (TableName name : NamespaceTables.listNames(admin, namespace)) {
      TableDescriptor table = admin.getDescriptor(name);
      TableDescriptor adapted = createAdapter().adaptExistingTable(table, table, purpose);
      if (!adapted.equals(table)) {
        OwnerGrants.modifyTable(admin, adapted);
        MobFamilies.maybeInlineValues(admin, table, adapted);
      }
    }
  }

  @Override
  public void requireProtection(NamespaceSettings settings) throws IOException {
    site.requireProtection(settings);
  }

  @Override
  public void applySettings(NamespaceSettings logged) throws IOException {
    NamespaceSettings settings = DeferredSettings.restoreSettings(logged);
    requireProtection(settings);
    removeQuotas();
    Map<String, String> properties =
        new NamespaceAdapter(site.getConnection()).adaptForLoading(settings.properties());
    try (Admin admin = openAdmin()) {
      var adapted = new NamespaceSettings(properties, settings.quotas(), settings.permissions());
      applySettings(DeferredSettings.deferSettings(admin, adapted), fence);
    }
  }

  /** A copy that was promoted before has the tenant's quotas. */
  private void removeQuotas() throws IOException {
    try (Admin admin = openAdmin()) {
      NamespaceSettingsConverter.removeQuotas(admin, namespace);
    }
  }

  private void applySettings(NamespaceSettings settings, Fence newFence) throws IOException {
    Map<String, String> properties = new TreeMap<>(settings.properties());
    properties.put(Fence.PROPERTY, newFence.format());
    try (Admin admin = openAdmin()) {
      if (!admin.getNamespaceDescriptor(namespace).getConfiguration().equals(properties)) {
        NamespaceClient.writeDescriptor(
            admin,
            NamespaceDescriptor.create(namespace).addConfiguration(properties).build(),
            newFence);
      }
    }
    NamespaceSettingsConverter.apply(
            session.getSite().getConnection(),
            namespace,
            new NamespaceSettings(properties, settings.quotas(), settings.permissions()))
        .forEach(warning -> LOG.warn("standby of {}: {}", namespace, warning));
  }

  private TableDescriptor toDescriptor(TableSchema schema) throws IOException {
    return SchemaConverter.toHBase(schema, qualify(schema.name()));
  }

  private TableAdapter createAdapter() throws IOException {
    return new TableAdapter(session.getSite().getConnection());
  }

  @Override
  public void createTable(TableSchema schema, List<byte[]> splitKeys) throws IOException {
    removeQuotas();
    dropTable(schema.name());
    loader.createTable(
        createAdapter().adaptNewTable(toDescriptor(schema), TableAdapter.Purpose.LOADING),
        splitKeys);
    reloader.reloadFences(qualify(schema.name()));
  }

  @Override
  public void alterTable(TableSchema schema) throws IOException {
    schemas.remove(schema.name());
    try (Admin admin = openAdmin()) {
      if (admin.tableExists(qualify(schema.name()))) {
        StoreInventory.requireTableDirectory(site.getConfiguration(), qualify(schema.name()));
        OwnerGrants.modifyTable(
            admin,
            createAdapter()
                .adaptExistingTable(
                    admin.getDescriptor(qualify(schema.name())),
                    toDescriptor(schema),
                    TableAdapter.Purpose.LOADING));
      }
    }
  }

  @Override
  public void truncateTable(String table) throws IOException {
    setTableEnabled(table, false);
    try (Admin admin = openAdmin()) {
      if (admin.tableExists(qualify(table))) {
        admin.truncateTable(qualify(table), true);
      }
    }
    getMaskedPuts(table).removeAllEntries();
    getPurges().deletePurges(table);
  }

  @Override
  public void dropTable(String table) throws IOException {
    schemas.remove(table);
    if (table.startsWith(StagingTables.PREFIX)) {
      deleteSnapshots(table);
    }
    loader.dropTable(qualify(table));
    getMaskedPuts(table).removeAllEntries();
    getPurges().deletePurges(table);
  }

  @Override
  public void setTableEnabled(String table, boolean enabled) throws IOException {
    TableName name = qualify(table);
    try (Admin admin = openAdmin()) {
      if (!admin.tableExists(name) || admin.isTableEnabled(name) == enabled) {
        return;
      }
      if (enabled) {
        StoreInventory.requireTableDirectory(site.getConfiguration(), name);
        admin.enableTable(name);
      } else {
        admin.disableTable(name);
      }
    }
  }

  @Override
  public Optional<TableSchema> findSchema(String table) throws IOException {
    TableSchema schema = schemas.get(table);
    if (schema != null) {
      return Optional.of(schema);
    }
    try (Admin admin = openAdmin()) {
      schema = SchemaConverter.fromHBase(admin.getDescriptor(qualify(table)));
      schemas.put(table, schema);
      return Optional.of(schema);
    } catch (TableNotFoundException e) {
      return Optional.empty();
    }
  }

  @Override
  public List<byte[]> listStartKeys(String table) throws IOException {
    try (RegionLocator locator =
        session.getSite().getConnection().getRegionLocator(qualify(table))) {
      return List.of(locator.getStartKeys());
    }
  }

  @Override
  public Set<String> listTables() throws IOException {
    try (Admin admin = openAdmin()) {
      return listTables(admin, namespace);
    }
  }

  static Set<String> listTables(Admin admin, String namespace) throws IOException {
    return NamespaceTables.listNames(admin, namespace).stream()
        .map(TableName::getQualifierAsString)
        .collect(Collectors.toSet());
  }

  @Override
  public boolean canReplaceTable(String table) {
    return HBaseRestoreTarget.canCloneFiles(qualify(table));
  }

  /** A clone of a split parent can lose its files, so the regions stay as they are. */
  @Override
  public void createStagingTable(TableSchema schema, List<byte[]> splitKeys) throws IOException {
    TableDescriptorBuilder table = TableDescriptorBuilder.newBuilder(toDescriptor(schema));
    createTable(
        SchemaConverter.fromHBase(table.setSplitEnabled(false).setMergeEnabled(false).build()),
        splitKeys);
  }

  /** HBase cannot rename a table, so this clones a snapshot, which copies no file. */
  @Override
  public void replaceTable(TableSchema schema, String stagingTable) throws IOException {
    setTableEnabled(stagingTable, false);
    alterTable(schema.withName(stagingTable));
    String snapshot = formatSnapshotPrefix(stagingTable) + fence.epoch();
    try (Admin admin = openAdmin()) {
      admin.snapshot(snapshot, qualify(stagingTable));
      dropTable(schema.name());
      getPurges().copyPurges(stagingTable, schema.name());
      admin.cloneSnapshot(snapshot, qualify(schema.name()));
    }
    reloader.reloadFences(qualify(schema.name()));
  }

  private String formatSnapshotPrefix(String table) {
    return "tallow_standby_" + UUID.nameUUIDFromBytes(qualify(table).getName()) + "_";
  }

  /** Snapshots are not fenced, so those of later epochs stay. */
  private void deleteSnapshots(String table) throws IOException {
    String prefix = formatSnapshotPrefix(table);
    try (Admin admin = openAdmin()) {
      for (SnapshotDescription snapshot : admin.listSnapshots(Pattern.compile(prefix + "\\d+"))) {
        if (Long.parseLong(snapshot.getName().substring(prefix.length())) <= fence.epoch()) {
          admin.deleteSnapshot(snapshot.getName());
        }
      }
    }
  }

  @Override
  public void dropNamespace() throws IOException {
    loader.dropNamespace(namespace);
    HBaseStandbySnapshots.deleteSnapshots(site, tenant);
    getPurges().deleteAllPurges();
    deleteRecords();
  }

  private void deleteRecords() throws IOException {
    StandbyMarks.deleteRecords(
        site.getConnection(), StandbyMarks.formatRecordPrefix(tenant), fence.epoch());
  }

  @Override
  public void writeCells(String table, List<Cell> cells) throws IOException {
    new CellWriter(session, qualify(table)).writeCells(cells);
  }

  @Override
  public void loadCells(String table, CellCursor cells) throws IOException {
    loader.load(qualify(table), new DiscardEncoder(cells));
  }

  @Override
  public CellCursor readRawCells(String table, List<byte[]> rows) throws IOException {
    return session.getRowClient().readRawCells(qualify(table), rows);
  }

  @Override
  public HBaseMaskedPutIndex getMaskedPuts(String table) {
    return HBaseMaskedPutIndex.of(site, tenant, table, fence.epoch());
  }

  @Override
  public CellCursor scanRawCells(String table, byte[] family, KeyRange range) throws IOException {
    return new CellClient(session, qualify(table))
        .readCells(CellClient.createRawScan(range).addFamily(family));
  }

  CellCursor scanRawCells(String table, KeyRange range) throws IOException {
    return new CellClient(session, qualify(table)).readCells(CellClient.createRawScan(range));
  }

  boolean isTableEnabled(String table) throws IOException {
    try (Admin admin = openAdmin()) {
      return admin.tableExists(qualify(table)) && admin.isTableEnabled(qualify(table));
    }
  }

  @Override
  public CellCursor readVisibleCells(String table, List<byte[]> rows) throws IOException {
    return new CellClient(session, qualify(table)).readRows(rows, new Scan());
  }

  @Override
  public void purgeTombstones(String table, List<Cell> tombstones) throws IOException {
    new CellClient(session, qualify(table)).purgeTombstones(tombstones);
  }

  @Override
  public void recordPurges(String table, List<Purge> purges) throws IOException {
    getPurges().addPurges(table, purges);
  }

  private PurgeRecords getPurges() {
    return new PurgeRecords(site, namespace);
  }

  @Override
  public void recordTarget(StandbyCluster.Target target) throws IOException {
    marks.recordTarget(tenant, fence.epoch(), target);
  }

  @Override
  public void advanceMark(long expectedTime, long time) throws IOException {
    marks.advanceMark(tenant, fence.epoch(), expectedTime, time);
  }

  @Override
  public long readWalLossTime() throws IOException {
    return marks.readWalLossTime(namespace);
  }

  @Override
  public void promote(@Nullable NamespaceSettings settings, long maxStaleTimestamp)
      throws IOException {
    try (Admin admin = openAdmin()) {
      adaptTables(
          admin,
          budget == null
              ? TableAdapter.Purpose.REMOTE_SERVING
              : TableAdapter.Purpose.SOURCE_SERVING);
      if (settings != null) {
        applySettings(settings);
      }
      Map<String, String> properties =
          new NamespaceAdapter(site.getConnection())
              .adaptForServing(DeferredSettings.applyQuotas(admin, namespace));
      NamespaceDescriptor.Builder descriptor =
          NamespaceDescriptor.create(namespace)
              .addConfiguration(properties)
              .removeConfiguration(Fence.FROZEN_BRANCH_PROPERTY);
      if (maxStaleTimestamp >= 0) {
        descriptor.addConfiguration(
            Fence.STALE_TIMESTAMP_PROPERTY, Long.toString(maxStaleTimestamp));
        descriptor.addConfiguration(
            Fence.PURGED_SEQUENCE_ID_PROPERTY, Long.toString(getPurges().readMaxSequenceId()));
      } else if (!properties.containsKey(Fence.STALE_TIMESTAMP_PROPERTY)) {
        // The clients' sequence ids stay low, so a later guard would apply these purges to them.
        getPurges().deleteAllPurges();
      }
      writePromotedFence(admin, descriptor.build());
    }
    deleteRecords();
  }

  /** Gives a namespace without a fence that of a promoted copy. */
  void markPromoted() throws IOException {
    try (Admin admin = openAdmin()) {
      writePromotedFence(admin, admin.getNamespaceDescriptor(namespace));
    }
  }

  private void writePromotedFence(Admin admin, NamespaceDescriptor descriptor) throws IOException {
    NamespaceClient.writeDescriptor(
        admin, descriptor, new Fence(fence.incarnation(), fence.epoch(), fence.session(), true));
    reloader.reloadFences(admin);
  }

  @Override
  public void close() throws IOException {
    session.release();
  }
}
