package dev.tallow.plugin.standby;

import com.google.protobuf.Service;
import dev.tallow.plugin.CoprocessorReload;
import dev.tallow.plugin.NamespaceRole;
import dev.tallow.plugin.PluginSettings;
import dev.tallow.plugin.RunningDdl;
import dev.tallow.plugin.source.MasterRoles;
import dev.tallow.plugin.source.RoleService;
import dev.tallow.plugin.source.RoleStore;
import dev.tallow.plugin.source.SnapshotQuotas;
import dev.tallow.plugin.source.UnlinkableSnapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.CoprocessorEnvironment;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.NamespaceNotFoundException;
import org.apache.hadoop.hbase.PleaseHoldException;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.SnapshotDescription;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableState;
import org.apache.hadoop.hbase.coprocessor.CoreCoprocessor;
import org.apache.hadoop.hbase.coprocessor.HasMasterServices;
import org.apache.hadoop.hbase.coprocessor.MasterCoprocessor;
import org.apache.hadoop.hbase.coprocessor.MasterCoprocessorEnvironment;
import org.apache.hadoop.hbase.coprocessor.MasterObserver;
import org.apache.hadoop.hbase.coprocessor.ObserverContext;
import org.apache.hadoop.hbase.master.MasterServices;
import org.apache.hadoop.hbase.quotas.QuotaUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Restricts the DDL of a standby namespace to the holder of its {@link Fence}. A holder that
 * rewrites its own fence is answered only when no earlier DDL of the namespace is in flight.
 */
@CoreCoprocessor
public final class StandbyMasterObserver implements MasterCoprocessor, MasterObserver {
  private final RunningDdl runningDdl = RunningDdl.getInstance();
  private @Nullable MasterServices master;

  /** The master's first instance, which its services use. */
  private volatile Optional<MasterObserver> observer = Optional.of(this);

  private interface FenceCheck {
    void run() throws IOException;
  }

  @Override
  @SuppressWarnings("rawtypes") // The signature is HBase's.
  public void start(CoprocessorEnvironment environment) {
    MasterServices services = ((HasMasterServices) environment).getMasterServices();
    master = services;
    observer =
        Optional.of(
            CoprocessorReload.getServerState(services, StandbyMasterObserver.class, () -> this));
    // The master writes the reference files of splits and merges, and the table descriptors.
    BlockSync.enableAtRemoteSite(environment::getConfiguration);
    MetadataSync.enableForMaster(services);
  }

  /** The hooks also run after a linkage fault. One that meets the fault refuses its DDL. */
  @Override
  public Optional<MasterObserver> getMasterObserver() {
    return observer;
  }

  @Override
  public Iterable<Service> getServices() {
    List<Service> services =
        new ArrayList<>(RoleService.createServices(() -> Objects.requireNonNull(master)));
    services.add(NamespaceService.createService(() -> Objects.requireNonNull(master), this));
    return services;
  }

  /**
   * A new namespace does not inherit the role of a dropped primary. A read-only role reserves its
   * name.
   */
  @Override
  public void preCreateNamespace(
      ObserverContext<MasterCoprocessorEnvironment> context, NamespaceDescriptor namespace)
      throws IOException {
    runGuarded(
        () -> {
          MasterServices services = Objects.requireNonNull(master);
          // HBase admits DDL a moment earlier, and then leaves a namespace that refuses all tables.
          if (QuotaUtil.isQuotaEnabled(services.getConfiguration())
              && services.getMasterQuotaManager() == null) {
            throw new PleaseHoldException("the master's quota manager is starting");
          }
          try {
            services.getClusterSchema().getNamespace(namespace.getName());
          } catch (NamespaceNotFoundException e) {
            MasterRoles roles = MasterRoles.getInstance(services);
            if (roles.getRole(namespace.getName()).admitsClients()) {
              roles.removeRecord(namespace.getName());
            }
            roles
                .getRole(namespace.getName())
                .checkCaller(
                    namespace.getName(), PluginSettings.isRemoteSite(services.getConfiguration()));
          }
        });
  }

  @Override
  public void preCreateTable(
      ObserverContext<MasterCoprocessorEnvironment> context,
      TableDescriptor table,
      RegionInfo[] regions)
      throws IOException {
    runGuarded(() -> checkTable(table.getTableName()));
  }

  @Override
  public void preDeleteTable(ObserverContext<MasterCoprocessorEnvironment> context, TableName table)
      throws IOException {
    runGuarded(() -> checkTable(table));
  }

  @Override
  public void preTruncateTable(
      ObserverContext<MasterCoprocessorEnvironment> context, TableName table) throws IOException {
    runGuarded(() -> checkTable(table));
  }

  /** A family that was dropped and is added again has none of its earlier files. */
  @Override
  public void preModifyTableAction(
      ObserverContext<MasterCoprocessorEnvironment> context,
      TableName table,
      TableDescriptor current,
      TableDescriptor modified)
      throws IOException {
    runGuarded(
        () -> {
          Configuration configuration = context.getEnvironment().getConfiguration();
          for (ColumnFamilyDescriptor family : modified.getColumnFamilies()) {
            if (!current.hasColumnFamily(family.getName())) {
              StoreInventory.deleteFamily(configuration, table, family.getNameAsString());
            }
          }
        });
  }

  @Override
  public TableDescriptor preModifyTable(
      ObserverContext<MasterCoprocessorEnvironment> context,
      TableName table,
      TableDescriptor current,
      TableDescriptor modified)
      throws IOException {
    boolean keepsFamilies =
        modified.getColumnFamilyNames().containsAll(current.getColumnFamilyNames());
    runGuarded(() -> checkTable(table, keepsFamilies));
    return ClonedTable.keepAttributes(current, modified);
  }

  @Override
  public void preEnableTable(ObserverContext<MasterCoprocessorEnvironment> context, TableName table)
      throws IOException {
    runGuarded(() -> checkTable(table));
  }

  @Override
  public void preDisableTable(
      ObserverContext<MasterCoprocessorEnvironment> context, TableName table) throws IOException {
    runGuarded(() -> checkTable(table));
  }

  @Override
  public void preTruncateRegion(
      ObserverContext<MasterCoprocessorEnvironment> context, RegionInfo region) {
    try {
      runGuarded(
          () -> {
            checkTable(region.getTable());
            MasterServices services = Objects.requireNonNull(master);
            for (ColumnFamilyDescriptor family :
                services.getTableDescriptors().get(region.getTable()).getColumnFamilies()) {
              new StoreInventory(services.getConfiguration(), region, family).markTruncation();
            }
          });
    } catch (IOException e) {
      RunningDdl.<RuntimeException>refuseUndeclared(e);
    }
  }

  @Override
  public void preSplitRegionBeforeMETAAction(
      ObserverContext<MasterCoprocessorEnvironment> context,
      byte[] splitRow,
      List<Mutation> metaEntries)
      throws IOException {
    runGuarded(() -> InheritedFiles.recordSplit(Objects.requireNonNull(master), splitRow));
  }

  @Override
  public void postMergeRegionsCommitAction(
      ObserverContext<MasterCoprocessorEnvironment> context,
      RegionInfo[] parents,
      RegionInfo merged) {
    InheritedFiles.recordMerge(Objects.requireNonNull(master), List.of(parents), merged);
  }

  @Override
  public void preCloneSnapshot(
      ObserverContext<MasterCoprocessorEnvironment> context,
      SnapshotDescription snapshot,
      TableDescriptor table)
      throws IOException {
    runGuarded(() -> checkTable(table.getTableName()));
  }

  @Override
  public void postSnapshot(
      ObserverContext<MasterCoprocessorEnvironment> context,
      SnapshotDescription snapshot,
      TableDescriptor table) {
    if (master != null) {
      UnlinkableSnapshot.observeProcedure(master, snapshot);
    }
  }

  @Override
  public void preRestoreSnapshot(
      ObserverContext<MasterCoprocessorEnvironment> context,
      SnapshotDescription snapshot,
      TableDescriptor table)
      throws IOException {
    runGuarded(
        () -> {
          checkTable(table.getTableName());
          MasterServices services = Objects.requireNonNull(master);
          // HBase refuses the restore of any other table.
          if (services
              .getTableStateManager()
              .isTableState(table.getTableName(), TableState.State.DISABLED)) {
            StoreInventory.deleteTable(services.getConfiguration(), table.getTableName());
          }
        });
  }

  @Override
  public void preListSnapshot(
      ObserverContext<MasterCoprocessorEnvironment> context, SnapshotDescription snapshot)
      throws IOException {
    runGuarded(
        () -> {
          if (QuotaUtil.isQuotaEnabled(Objects.requireNonNull(master).getConfiguration())) {
            SnapshotQuotas.hideSnapshot(snapshot);
          }
        });
  }

  @Override
  public void preDeleteNamespace(
      ObserverContext<MasterCoprocessorEnvironment> context, String namespace) throws IOException {
    runGuarded(
        () -> {
          checkNamespace(namespace, false);
          MasterServices services = Objects.requireNonNull(master);
          if (PluginSettings.isRemoteSite(services.getConfiguration())
              && MasterRoles.getInstance(services).getRole(namespace).kind()
                  == NamespaceRole.Kind.PRIMARY) {
            // Only the source's log can end a tenant.
            throw new DoNotRetryIOException(
                "namespace %s has a copy at the source; run 'tallow standby failback %1$s', and drop it there"
                    .formatted(namespace));
          }
        });
  }

  /** A master that dies first leaves the record to {@link #preCreateNamespace}. */
  @Override
  public void postDeleteNamespace(
      ObserverContext<MasterCoprocessorEnvironment> context, String namespace) throws IOException {
    runGuarded(
        () -> MasterRoles.getInstance(Objects.requireNonNull(master)).removeRecord(namespace));
  }

  @Override
  public void preModifyNamespace(
      ObserverContext<MasterCoprocessorEnvironment> context,
      NamespaceDescriptor current,
      NamespaceDescriptor modified)
      throws IOException {
    runGuarded(() -> checkModification(current, modified));
  }

  /** Refuses the DDL if {@code check} fails. Anything but an IOException would abort the master. */
  private static void runGuarded(FenceCheck check) throws IOException {
    try {
      check.run();
    } catch (RuntimeException | Error e) {
      String message =
          "the DDL is refused because Tallow's check of the standby fence failed: " + e;
      LoggerFactory.getLogger(StandbyMasterObserver.class).error(message, e);
      throw new IOException(message, e);
    }
  }

  private void checkModification(NamespaceDescriptor current, NamespaceDescriptor modified)
      throws IOException {
    String namespace = modified.getName();
    Fence fence = admitCall(namespace);
    if (isTakeover(fence, modified)) {
      return;
    }
    Fence.checkCaller(namespace, fence);
    if (Fence.isStandby(fence)) {
      requireNoOtherDdl(namespace);
    } else if (fence != null && Fence.find(modified) == null) {
      // A client's new descriptor replaces every property. HBase stores this same object.
      modified.setConfiguration(Fence.PROPERTY, fence.format());
      for (String key :
          List.of(
              Fence.STALE_TIMESTAMP_PROPERTY,
              Fence.PURGED_SEQUENCE_ID_PROPERTY,
              Fence.SPACE_LIMITS_PROPERTY)) {
        String value = current.getConfigurationValue(key);
        if (value != null) {
          modified.setConfiguration(key, value);
        }
      }
    }
  }

  /**
   * A read-only role overrides the fence of its last promotion. For the id in its record, that
   * includes the fence of an adopted namespace, whose incarnation can be the greater one.
   */
  boolean isTakeover(@Nullable Fence current, NamespaceDescriptor modified) throws IOException {
    Fence proposed = Fence.find(modified);
    if (proposed == null || Fence.findCallerSession() == null) {
      return false;
    }
    MasterServices services = Objects.requireNonNull(master);
    boolean isReadOnly =
        !MasterRoles.getInstance(services).getRole(modified.getName()).admitsClients();
    if (isReadOnly) {
      BlockSync.enableSync(services::getConfiguration);
    }
    if (isReadOnly
        && current != null
        && current.promoted()
        && current.incarnation() > proposed.incarnation()) {
      String recordText = new RoleStore(services.getConfiguration()).readText(modified.getName());
      return !proposed.promoted()
          && NamespaceRole.hasTenantId(recordText, modified.getName(), proposed.incarnation())
          && Fence.isTakeover(null, proposed);
    }
    return Fence.isTakeover(
        isReadOnly && current != null ? current.withoutPromotion() : current, proposed);
  }

  void requireNoOtherDdl(String namespace) throws PleaseHoldException {
    if (runningDdl.hasOtherDdl(Objects.requireNonNull(master), namespace)) {
      throw new PleaseHoldException("earlier DDL of namespace " + namespace + " is still running");
    }
  }

  private void checkTable(TableName table) throws IOException {
    checkTable(table, false);
  }

  private void checkTable(TableName table, boolean keepsData) throws IOException {
    if (!table.isSystemTable()) {
      checkNamespace(table.getNamespaceAsString(), keepsData);
    }
  }

  /** An applier may resume the attributes of a fenced namespace, which may have unique rows. */
  private void checkNamespace(String namespace, boolean keepsData) throws IOException {
    Fence.checkCaller(namespace, admitCall(namespace));
    if (!keepsData && Fence.findCallerSession() != null) {
      MasterServices services = Objects.requireNonNull(master);
      MasterRoles.getInstance(services)
          .getRole(namespace)
          .checkCaller(namespace, PluginSettings.isRemoteSite(services.getConfiguration()));
    }
  }

  /** Registers the call before it reads the fence, so that a later fence finds it in flight. */
  private @Nullable Fence admitCall(String namespace) throws IOException {
    runningDdl.registerCall(namespace);
    try {
      return Fence.find(Objects.requireNonNull(master).getClusterSchema().getNamespace(namespace));
    } catch (NamespaceNotFoundException e) {
      return null;
    }
  }
}
