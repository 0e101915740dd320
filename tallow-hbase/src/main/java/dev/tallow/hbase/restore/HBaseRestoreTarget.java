package dev.tallow.hbase.restore;

import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.SelectionSettings;
import dev.tallow.common.link.ReturnBudget;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.work.Failures;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.NameLimits;
import dev.tallow.hbase.NamespaceSettingsConverter;
import dev.tallow.hbase.Procedures;
import dev.tallow.hbase.SnapshotDirectory;
import dev.tallow.hbase.adapt.TableAdapter;
import dev.tallow.plugin.LoadingTable;
import dev.tallow.plugin.source.StoreFileLinks;
import dev.tallow.plugin.standby.ClonedTable;
import dev.tallow.remote.image.TenantImage;
import dev.tallow.remote.restore.LaterGrants;
import dev.tallow.remote.restore.RestoreLayout;
import dev.tallow.remote.restore.RestoreSpec;
import dev.tallow.remote.restore.RestoreTarget;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.SnapshotDescription;
import org.apache.hadoop.hbase.client.SnapshotType;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.constraint.ConstraintException;
import org.apache.hadoop.hbase.quotas.QuotaExceededException;
import org.apache.hadoop.hbase.security.AccessDeniedException;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * Builds each table in a staging namespace and clones its snapshot to the target name, because
 * HBase cannot rename a table. Staging tables never split: a clone of a split parent can lose its
 * files.
 */
public final class HBaseRestoreTarget implements RestoreTarget {

  private static final int MAX_STAGING_NAME_BYTES = 100;
  public static final int MAX_CLONE_NAME_BYTES =
      TableLoader.MAX_FILE_NAME_BYTES - RegionInfo.MD5_HEX_LENGTH - 1;

  private final HBaseSite site;
  private final TableLoader loader;
  private final ExecutorService executor;

  @FunctionalInterface
  private interface TableAction {
    void run(Admin admin, int tableIndex) throws IOException;
  }

  /** Runs the DDL of a job's tables in parallel on {@code executor}. */
  public HBaseRestoreTarget(HBaseSite site, ExecutorService executor) {
    this(site, executor, null);
  }

  /** Writes files within {@code budget}, for a site that is across the link. */
  public HBaseRestoreTarget(
      HBaseSite site, ExecutorService executor, @Nullable ReturnBudget budget) {
    this.site = site;
    this.loader = new TableLoader(site, budget);
    this.executor = executor;
  }

  @Override
  public void requireProtection(NamespaceSettings settings) throws IOException {
    site.requireProtection(settings);
  }

  @Override
  public Grants removeRevokedGrants(byte[] permissions, LaterGrants later) throws IOException {
    return RevokedGrants.removeGrants(permissions, later);
  }

  @Override
  public boolean checkTarget(String namespace, List<String> tables, int regionCount)
      throws IOException {
    if (namespace.equals(NamespaceDescriptor.SYSTEM_NAMESPACE_NAME_STR)
        || namespace.startsWith(SelectionSettings.STAGING_PREFIX)) {
      throw new ConfigException("the namespace " + namespace + " is reserved; choose another");
    }
    List<TableName> names;
    try {
      NameLimits.checkNamespace(namespace);
      names = tables.stream().map(table -> NameLimits.createTableName(namespace, table)).toList();
    } catch (IllegalArgumentException e) {
      throw new ConfigException(
          "cannot restore %s to the namespace '%s': %s"
              .formatted(tables, namespace, e.getMessage()));
    }
    try (Admin admin = site.getConnection().getAdmin()) {
      for (TableName name : names) {
        if (admin.tableExists(name)) {
          throw refuseOverwrite(name);
        }
      }
      boolean exists = NamespaceSettingsConverter.hasNamespace(admin, namespace);
      if (exists) {
        NamespaceLimits.requireCapacity(admin, namespace, tables.size(), regionCount);
      }
      return exists;
    }
  }

  @Override
  public void prepare(
      RestoreSpec spec,
      List<? extends TenantImage.TableDefinition> tables,
      List<List<byte[]>> splitKeys)
      throws IOException {
    prepare(spec, tables, new RestoreLayout(splitKeys, List.of()));
  }

  @Override
  public void prepare(
      RestoreSpec spec, List<? extends TenantImage.TableDefinition> tables, RestoreLayout layout)
      throws IOException {
    try (Admin admin = site.getConnection().getAdmin()) {
      NamespaceSettingsConverter.createNamespace(admin, getStagingNamespace(spec), Map.of());
    }
    forEachTable(
        spec,
        (admin, index) -> {
          TableName staging = getStagingName(spec, index);
          if (!layout.isClone(index) && !admin.tableExists(staging)) {
            if (!canCloneFiles(spec, index)) {
              loader.createKeptMarker(staging);
            }
            loader.createTable(
                getDescriptors(spec, tables, index).createStagingDescriptor(staging),
                layout.splitKeys().get(index));
          }
        });
  }

  @Override
  public Totals load(RestoreSpec spec, int tableIndex, CellCursor cells) throws IOException {
    try (cells;
        Admin admin = site.getConnection().getAdmin()) {
      TableName staging = requireStaging(admin, spec, tableIndex);
      if (admin.isTableDisabled(staging)) {
        throw refuseRevivedJob(spec, staging + " is already sealed");
      }
      TableLoader.Totals totals =
          canCloneFiles(spec, tableIndex)
              ? loader.load(staging, cells)
              : loader.keepFiles(staging, cells);
      return new Totals(totals.rowCount(), totals.rawBytes());
    } catch (IOException e) {
      try (Admin admin = site.getConnection().getAdmin()) {
        RegionRepair.recoverUnknownServers(admin, getStagingName(spec, tableIndex));
        RegionRepair.assignClosedRegions(admin, getStagingName(spec, tableIndex));
      } catch (IOException repairFailure) {
        e.addSuppressed(repairFailure);
      }
      throw e;
    }
  }

  @Override
  public void seal(RestoreSpec spec, List<? extends TenantImage.TableDefinition> tables)
      throws IOException {
    seal(spec, tables, true);
  }

  /** {@code marked} adds a {@link CloneMarker}, which only {@link #publish} removes. */
  void seal(RestoreSpec spec, List<? extends TenantImage.TableDefinition> tables, boolean marked)
      throws IOException {
    forEachTable(
        spec,
        (admin, index) -> {
          if (!hasSnapshot(spec, index)) {
            sealTable(
                admin,
                spec,
                index,
                tables.get(index),
                requireStaging(admin, spec, index),
                marked,
                UnaryOperator.identity());
          }
        });
  }

  /**
   * Takes the snapshot from which {@link #publish} clones the table, of a {@code staging} table
   * that holds a clone of a standby.
   */
  public static void sealClone(
      HBaseSite site,
      Admin admin,
      RestoreSpec spec,
      int index,
      TenantImage.TableDefinition definition,
      TableName staging,
      ClonedTable attribute)
      throws IOException {
    // An attempt that died after this step has left an equal snapshot.
    if (!new SnapshotDirectory(site).hasSnapshot(getSnapshotName(spec, index))) {
      sealTable(admin, spec, index, definition, staging, true, attribute::addTo);
    }
  }

  private static void sealTable(
      Admin admin,
      RestoreSpec spec,
      int index,
      TenantImage.TableDefinition definition,
      TableName staging,
      boolean marked,
      UnaryOperator<TableDescriptor> addAttributes)
      throws IOException {
    if (!admin.isTableDisabled(staging)) {
      // Closing a region on an unknown server never ends.
      RegionRepair.recoverUnknownServers(admin, staging);
      Procedures.waitForProcedure(admin, admin.disableTableAsync(staging));
    }
    LayerOrder.requireAscendingLoads(admin.getConfiguration(), admin.getDescriptor(staging));
    TableDescriptor serving =
        addAttributes.apply(
            new RestoredDescriptors(admin.getConnection(), spec, index, definition)
                .createServingDescriptor(admin.getDescriptor(staging)));
    if (!canCloneFiles(spec, index)) {
      serving = LoadingTable.addMarker(serving, getTargetName(spec, index));
    }
    Procedures.waitForProcedure(
        admin, admin.modifyTableAsync(marked ? getMarker(spec, index).addTo(serving) : serving));
    Procedures.waitForProcedure(
        admin,
        admin.snapshotAsync(
            new SnapshotDescription(getSnapshotName(spec, index), staging, SnapshotType.FLUSH)));
  }

  @Override
  public List<String> publish(
      RestoreSpec spec,
      List<? extends TenantImage.TableDefinition> tables,
      NamespaceSettings settings)
      throws IOException {
    try (Admin admin = site.getConnection().getAdmin()) {
      for (int index = 0; index < tables.size(); index++) {
        if (!hasSnapshot(spec, index)) {
          requireStaging(admin, spec, index);
        }
        if (admin.tableExists(getTargetName(spec, index))) {
          requireOwnClone(admin, spec, index);
        }
      }
      TargetNamespace namespace = new TargetNamespace(admin, spec);
      namespace.createIfAbsent(settings);
      forEachTable(
          spec,
          (tableAdmin, index) ->
              publishTable(tableAdmin, spec, index, tables.get(index).isEnabled()));
      namespace.recordPublication();
      forEachTable(
          spec, (tableAdmin, index) -> getMarker(spec, index).removeFromTarget(tableAdmin));
      List<String> warnings = new ArrayList<>(namespace.applySettings(settings));
      for (int index = 0; index < tables.size(); index++) {
        warnings.addAll(TableAdapter.listWarnings(admin.getDescriptor(getTargetName(spec, index))));
        warnings.addAll(getDescriptors(spec, tables, index).listReplicationWarnings());
      }
      return warnings;
    }
  }

  @Override
  public boolean hasCreatedNamespace(RestoreSpec spec) throws IOException {
    try (Admin admin = site.getConnection().getAdmin()) {
      return new TargetNamespace(admin, spec).isCreatedByJob();
    }
  }

  private void publishTable(Admin admin, RestoreSpec spec, int index, boolean enabled)
      throws IOException {
    if (getMarker(spec, index).isPublicationRecorded(admin)) {
      return;
    }
    TableName target = getTargetName(spec, index);
    if (!admin.tableExists(target)) {
      Procedures.waitForProcedure(
          admin, admin.cloneSnapshotAsync(getSnapshotName(spec, index), target));
    }
    // If the name was taken meanwhile, HBase restores the snapshot in place and reports success.
    requireOwnClone(admin, spec, index);
    if (!admin.isTableDisabled(target) && !admin.isTableEnabled(target)) {
      throw new IOException("the clone to table " + target + " is still running");
    }
    if (!canCloneFiles(spec, index) && (enabled || !admin.isTableDisabled(target))) {
      loadClone(loader, admin, spec, index);
    }
    if (!enabled && !admin.isTableDisabled(target)) {
      admin.disableTable(target);
    }
  }

  /** Loads a clone that has no files, and then lets it answer reads. */
  private static void loadClone(TableLoader loader, Admin admin, RestoreSpec spec, int index)
      throws IOException {
    TableName target = getTargetName(spec, index);
    loader.loadKeptFiles(getStagingName(spec, index), target);
    for (var family : LoadingTable.removeMarkers(admin.getDescriptor(target))) {
      Procedures.waitForProcedure(admin, admin.modifyColumnFamilyAsync(target, family));
    }
  }

  private static void requireOwnClone(Admin admin, RestoreSpec spec, int index) throws IOException {
    TableName target = getTargetName(spec, index);
    if (admin.getRegions(target).isEmpty()) {
      throw new IOException("table " + target + " is being created");
    }
    if (!getMarker(spec, index).isTargetClone(admin)) {
      throw refuseOverwrite(target);
    }
  }

  private static CloneMarker getMarker(RestoreSpec spec, int index) {
    return new CloneMarker(
        getSnapshotName(spec, index), getStagingName(spec, index), getTargetName(spec, index));
  }

  @Override
  public void deleteStaging(RestoreSpec spec) throws IOException {
    forEachTable(
        spec,
        (admin, index) -> {
          if (hasSnapshot(spec, index)) {
            admin.deleteSnapshot(getSnapshotName(spec, index));
          }
          loader.dropTable(getStagingName(spec, index));
        });
    deleteEmptyNamespace(getStagingNamespace(spec));
  }

  private void deleteEmptyNamespace(String namespace) throws IOException {
    try (Admin admin = site.getConnection().getAdmin()) {
      if (NamespaceSettingsConverter.hasNamespace(admin, namespace)
          && admin.listTableNamesByNamespace(namespace).length == 0) {
        admin.deleteNamespace(namespace);
      }
    }
  }

  private void forEachTable(RestoreSpec spec, TableAction action) throws IOException {
    List<Callable<Integer>> calls = new ArrayList<>();
    for (int index : IntStream.range(0, spec.tables().size()).toArray()) {
      calls.add(
          () -> {
            try (Admin admin = site.getConnection().getAdmin()) {
              action.run(admin, index);
              return index;
            } catch (DoNotRetryIOException e) {
              if (isPermanent(e)) {
                throw new RefusedException(
                    "HBase refuses table %s: %s"
                        .formatted(getTargetName(spec, index), Failures.describeFailure(e)));
              }
              throw e;
            }
          });
    }
    IoFutures.callAll(calls, executor);
  }

  /** Other subclasses, such as TableExistsException, also result from a concurrent attempt. */
  private static boolean isPermanent(DoNotRetryIOException failure) {
    return failure.getClass() == DoNotRetryIOException.class
        || failure instanceof AccessDeniedException
        || failure instanceof ConstraintException
        || failure instanceof QuotaExceededException;
  }

  private RestoredDescriptors getDescriptors(
      RestoreSpec spec, List<? extends TenantImage.TableDefinition> tables, int index)
      throws IOException {
    return new RestoredDescriptors(site.getConnection(), spec, index, tables.get(index));
  }

  private static TableName requireStaging(Admin admin, RestoreSpec spec, int index)
      throws IOException {
    TableName staging = getStagingName(spec, index);
    if (!admin.tableExists(staging)) {
      throw refuseRevivedJob(spec, staging + " is missing");
    }
    return staging;
  }

  private static RefusedException refuseRevivedJob(RestoreSpec spec, String evidence) {
    return new RefusedException(
        "staging table %s, as after a return to an older copy of the repository; the job may have ended before, so check namespace %s, and restore again if it lacks a table"
            .formatted(evidence, spec.request().toNamespace()));
  }

  private static RefusedException refuseOverwrite(TableName name) {
    return new RefusedException(
        "table %s already exists and a restore never overwrites; drop it, or choose another namespace or table name"
            .formatted(name));
  }

  private boolean hasSnapshot(RestoreSpec spec, int index) throws IOException {
    return new SnapshotDirectory(site).hasSnapshot(getSnapshotName(spec, index));
  }

  /** Deletes the snapshots of the staging tables of job {@code jobId}. */
  public static void deleteSnapshots(HBaseSite site, String jobId) throws IOException {
    try (Admin admin = site.getConnection().getAdmin()) {
      for (SnapshotDescription snapshot :
          admin.listSnapshots(
              Pattern.compile(SelectionSettings.STAGING_PREFIX + jobId + "_[0-9]+"))) {
        admin.deleteSnapshot(snapshot.getName());
      }
    }
  }

  static String getStagingNamespace(RestoreSpec spec) {
    return SelectionSettings.STAGING_PREFIX + spec.id();
  }

  /** A bulk load puts the name into one HDFS path component, with the user's and 68 more bytes. */
  private static TableName getStagingName(RestoreSpec spec, int index) {
    String target = spec.tables().get(index).target();
    return TableName.valueOf(
        getStagingNamespace(spec),
        Bytes.toBytes(target).length <= MAX_STAGING_NAME_BYTES
            ? target
            : getSnapshotName(spec, index));
  }

  /**
   * A clone's back reference to a file is named after the table and a region. If that is too long
   * for HDFS, the staging table stays empty, and the files are loaded into its clone.
   */
  public static boolean canCloneFiles(RestoreSpec spec, int index) {
    return canCloneFiles(getTargetName(spec, index));
  }

  /** Whether HBase can snapshot the files of a table with this name, and clone files into one. */
  public static boolean canCloneFiles(TableName table) {
    return table.getName().length <= MAX_CLONE_NAME_BYTES && StoreFileLinks.isLinkable(table);
  }

  private static TableName getTargetName(RestoreSpec spec, int index) {
    return TableName.valueOf(spec.request().toNamespace(), spec.tables().get(index).target());
  }

  private static String getSnapshotName(RestoreSpec spec, int index) {
    return getStagingNamespace(spec) + "_" + index;
  }
}
