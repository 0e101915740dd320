package dev.tallow.plugin.source;

import dev.tallow.plugin.PrivateField;
import dev.tallow.plugin.QuotasAndGrants;
import dev.tallow.plugin.source.JournalRecord.Kind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.SnapshotDescription;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.client.TableState;
import org.apache.hadoop.hbase.coprocessor.MasterCoprocessorEnvironment;
import org.apache.hadoop.hbase.coprocessor.ObserverContext;
import org.apache.hadoop.hbase.master.MasterServices;
import org.apache.hadoop.hbase.master.procedure.AbstractStateMachineTableProcedure;
import org.apache.hadoop.hbase.master.procedure.CloneSnapshotProcedure;
import org.apache.hadoop.hbase.master.procedure.CreateTableProcedure;
import org.apache.hadoop.hbase.master.procedure.DeleteTableProcedure;
import org.apache.hadoop.hbase.master.procedure.ModifyTableProcedure;
import org.apache.hadoop.hbase.master.procedure.TruncateRegionProcedure;
import org.apache.hadoop.hbase.master.procedure.TruncateTableProcedure;
import org.apache.hadoop.hbase.procedure2.Procedure;
import org.apache.hadoop.hbase.quotas.GlobalQuotaSettings;
import org.apache.hadoop.hbase.security.AccessDeniedException;
import org.apache.hadoop.hbase.security.access.NamespacePermission;
import org.apache.hadoop.hbase.security.access.TablePermission;
import org.apache.hadoop.hbase.security.access.UserPermission;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.jspecify.annotations.Nullable;

/**
 * Writes DDL to the journal. Table operations use procedure-level hooks, which HBase runs after its
 * own validation and runs again after a crash.
 */
final class MasterHooks extends RegionBoundaryHooks implements DdlFenceHooks {
  private static final long DIRECTORY_TIMEOUT_MILLIS = 10_000;

  private final MasterServices master;
  private @Nullable MasterJournal journal;

  /** A null {@code journal} is opened on first use. */
  MasterHooks(MasterServices master, @Nullable MasterJournal journal) {
    this.master = master;
    this.journal = journal;
  }

  @Override
  public MasterServices getMaster() {
    return master;
  }

  /** Namespace hooks are not persisted, so a previous master may have skipped some. */
  @Override
  public void postStartMaster(ObserverContext<MasterCoprocessorEnvironment> context) {
    runHook(
        "",
        () -> {
          getJournal().dropMissingNamespaces(namespace -> !hasDirectory(namespace));
          getJournal().defineNamespaces(master.getClusterSchema().getNamespaces());
        });
  }

  @Override
  public void preCreateNamespace(
      ObserverContext<MasterCoprocessorEnvironment> context, NamespaceDescriptor namespace)
      throws IOException {
    runHook(namespace.getName(), () -> recordDropIfMissing(namespace.getName()));
  }

  /** HBase may call this before it creates the directory, whose id reveals a lost drop later. */
  @Override
  public void postCreateNamespace(
      ObserverContext<MasterCoprocessorEnvironment> context, NamespaceDescriptor namespace) {
    // Unlike runHook, this includes a standby, which an applier creates at a rebuilt site.
    Hook.runGuarded(
        () -> {
          waitForDirectory(() -> hasDirectory(namespace.getName()));
          getJournal().defineNamespaces(List.of(namespace));
        },
        cause -> getJournal().recordLoss(namespace.getName(), cause));
  }

  @Override
  public void postModifyNamespace(
      ObserverContext<MasterCoprocessorEnvironment> context,
      NamespaceDescriptor previous,
      NamespaceDescriptor current) {
    postCreateNamespace(context, current);
  }

  @Override
  public void preDeleteNamespace(
      ObserverContext<MasterCoprocessorEnvironment> context, String namespace) throws IOException {
    DdlFences.checkAdministration(master, namespace);
    SettingsRecorder.saveSettings(master, namespace);
  }

  /** HBase calls this once the drop is validated, which may be before the directory is deleted. */
  @Override
  public void postDeleteNamespace(
      ObserverContext<MasterCoprocessorEnvironment> context, String namespace) {
    // The drop proceeds even if the directory cannot be read, and the journal retries its write.
    Hook.runGuarded(() -> waitForDirectory(() -> !hasDirectory(namespace)), cause -> {});
    runHook(namespace, () -> getJournal().dropNamespace(namespace));
  }

  @Override
  public void postSetNamespaceQuota(
      ObserverContext<MasterCoprocessorEnvironment> context,
      String namespace,
      GlobalQuotaSettings quotas) {
    redefineNamespace(namespace);
  }

  @Override
  public void postSetTableQuota(
      ObserverContext<MasterCoprocessorEnvironment> context,
      TableName table,
      GlobalQuotaSettings quotas) {
    redefineNamespace(table.getNamespaceAsString());
  }

  @Override
  public void postSetUserQuota(
      ObserverContext<MasterCoprocessorEnvironment> context,
      String user,
      String namespace,
      GlobalQuotaSettings quotas) {
    redefineNamespace(namespace);
  }

  @Override
  public void postSetUserQuota(
      ObserverContext<MasterCoprocessorEnvironment> context,
      String user,
      TableName table,
      GlobalQuotaSettings quotas) {
    redefineNamespace(table.getNamespaceAsString());
  }

  @Override
  public void postGrant(
      ObserverContext<MasterCoprocessorEnvironment> context, UserPermission grant, boolean merge) {
    postRevoke(context, grant);
  }

  @Override
  public void postRevoke(
      ObserverContext<MasterCoprocessorEnvironment> context, UserPermission grant) {
    if (grant.getPermission() instanceof NamespacePermission permission) {
      redefineNamespace(permission.getNamespace());
    } else if (grant.getPermission() instanceof TablePermission permission) {
      redefineNamespace(permission.getTableName().getNamespaceAsString());
    }
  }

  /** A clone runs the same hook, without regions. */
  @Override
  public void preCreateTableAction(
      ObserverContext<MasterCoprocessorEnvironment> context,
      TableDescriptor descriptor,
      RegionInfo @Nullable [] regions) {
    TableName table = descriptor.getTableName();
    runHook(
        table,
        () -> {
          OptionalLong clone = findProcedure(CloneSnapshotProcedure.class, table);
          if (clone.isPresent()) {
            invalidateRegions(table, clone.getAsLong(), "it was cloned from a snapshot");
            return;
          }
          List<byte[]> arguments =
              describeTable(descriptor, regions == null ? List.of() : List.of(regions));
          getJournal()
              .beginGeneration(
                  getIntent(CreateTableProcedure.class, table), Kind.CREATE_TABLE, arguments);
        });
  }

  @Override
  public void postCompletedCreateTableAction(
      ObserverContext<MasterCoprocessorEnvironment> context,
      TableDescriptor descriptor,
      RegionInfo[] regions) {
    completeIntent(CreateTableProcedure.class, descriptor.getTableName());
    redefineGrants(descriptor.getTableName());
  }

  @Override
  public void preDisableTable(
      ObserverContext<MasterCoprocessorEnvironment> context, TableName table) throws IOException {
    DdlFences.checkAdministration(master, table.getNamespaceAsString());
  }

  @Override
  public void preDeleteTable(ObserverContext<MasterCoprocessorEnvironment> context, TableName table)
      throws IOException {
    DdlFences.checkAdministration(master, table.getNamespaceAsString());
    SettingsRecorder.saveSettings(master, table.getNamespaceAsString());
  }

  @Override
  public void preDeleteTableAction(
      ObserverContext<MasterCoprocessorEnvironment> context, TableName table) {
    runHook(
        table,
        () ->
            getJournal()
                .beginGeneration(
                    getIntent(DeleteTableProcedure.class, table), Kind.DROP_TABLE, List.of()));
  }

  @Override
  public void postCompletedDeleteTableAction(
      ObserverContext<MasterCoprocessorEnvironment> context, TableName table) {
    completeIntent(DeleteTableProcedure.class, table);
    runHook(table, () -> getJournal().clearRaises(table));
    redefineGrants(table);
  }

  @Override
  public void preTruncateTableAction(
      ObserverContext<MasterCoprocessorEnvironment> context, TableName table) {
    // Capture reports a held file that is deleted, so a failure needs no record.
    Hook.runGuarded(() -> new SplitParentFiles(master, table).archiveNeededFiles(), cause -> {});
    runHook(
        table,
        () -> {
          Procedure<?> procedure = listProcedures(TruncateTableProcedure.class, table).get(0);
          List<byte[]> arguments =
              describeTable(
                  master.getTableDescriptors().get(table),
                  PrivateField.TRUNCATION_PRESERVES_SPLITS.getField().getBoolean(procedure)
                      ? master.getAssignmentManager().getRegionStates().getRegionsOfTable(table)
                      : List.of());
          getJournal()
              .beginGeneration(
                  getIntent(TruncateTableProcedure.class, table), Kind.TRUNCATE_TABLE, arguments);
        });
  }

  @Override
  public void postCompletedTruncateTableAction(
      ObserverContext<MasterCoprocessorEnvironment> context, TableName table) {
    postCompletedEnableTableAction(context, table);
    completeIntent(TruncateTableProcedure.class, table);
    runHook(table, () -> getJournal().clearRaises(table));
    // A standby creates the table again, which deletes its grants.
    redefineGrants(table);
  }

  @Override
  public void postCompletedEnableTableAction(
      ObserverContext<MasterCoprocessorEnvironment> context, TableName table) {
    runHook(table, () -> getJournal().append(Kind.ENABLE_TABLE, table));
  }

  @Override
  public void postCompletedDisableTableAction(
      ObserverContext<MasterCoprocessorEnvironment> context, TableName table) {
    runHook(table, () -> getJournal().append(Kind.DISABLE_TABLE, table));
  }

  /** Runs when the procedure can no longer roll back, and before it reopens the regions. */
  @Override
  public void postCompletedModifyTableAction(
      ObserverContext<MasterCoprocessorEnvironment> context,
      TableName table,
      TableDescriptor previous,
      TableDescriptor current) {
    runHook(table, () -> getJournal().recordAlter(getModifyIntent(table), previous, current));
  }

  /** HBase grants the table to its owner, or else to the caller, in this hook. */
  @Override
  public void postModifyTable(
      ObserverContext<MasterCoprocessorEnvironment> context,
      TableName table,
      TableDescriptor previous,
      TableDescriptor current) {
    runHook(table, () -> getJournal().recordFinishedAlters());
    redefineGrants(table);
  }

  @Override
  public void preTruncateRegionAction(
      ObserverContext<MasterCoprocessorEnvironment> context, RegionInfo region) {
    runTruncateRegionHook(region, (intent, cause) -> getJournal().beginInvalidation(intent, cause));
  }

  @Override
  public void postTruncateRegionAction(
      ObserverContext<MasterCoprocessorEnvironment> context, RegionInfo region) {
    runTruncateRegionHook(
        region, (intent, cause) -> getJournal().repeatInvalidation(intent, cause, region));
  }

  private void runTruncateRegionHook(RegionInfo region, BiConsumer<DdlIntent, String> action) {
    TableName table = region.getTable();
    runHook(
        table,
        () -> {
          String cause = "region " + region.getEncodedName() + " was truncated";
          for (Procedure<?> procedure : listProcedures(TruncateRegionProcedure.class, table)) {
            if (((TruncateRegionProcedure) procedure).getRegion().equals(region)) {
              action.accept(new DdlIntent(table, procedure.getProcId(), false), cause);
            }
          }
        });
  }

  @Override
  public void postSnapshot(
      ObserverContext<MasterCoprocessorEnvironment> context,
      SnapshotDescription snapshot,
      TableDescriptor table) {
    UnlinkableSnapshot.observeProcedure(master, snapshot);
  }

  @Override
  public void preRestoreSnapshot(
      ObserverContext<MasterCoprocessorEnvironment> context,
      SnapshotDescription snapshot,
      TableDescriptor descriptor)
      throws IOException {
    TableName table = descriptor.getTableName();
    DdlFences.checkDefinition(master, table.getNamespaceAsString());
    String cause = "snapshot " + snapshot.getName() + " was restored";
    runHook(
        table,
        () -> {
          if (master.getTableStateManager().isTableState(table, TableState.State.DISABLED)) {
            invalidateRegions(table, DdlIntent.SNAPSHOT_RESTORE, cause);
          } else {
            getJournal()
                .beginInvalidation(new DdlIntent(table, DdlIntent.SNAPSHOT_RESTORE, false), cause);
          }
        });
  }

  @Override
  public void postRestoreSnapshot(
      ObserverContext<MasterCoprocessorEnvironment> context,
      SnapshotDescription snapshot,
      TableDescriptor descriptor) {
    TableName table = descriptor.getTableName();
    runHook(table, () -> getJournal().markRestoreSubmitted(table));
  }

  @Override
  public void preListSnapshot(
      ObserverContext<MasterCoprocessorEnvironment> context, SnapshotDescription snapshot)
      throws AccessDeniedException {
    Hook.runGuarded(
        () -> SnapshotQuotas.hideSnapshot(snapshot), AccessDeniedException.class, cause -> {});
  }

  /** Records an invalidation of a table that has no open region. */
  private void invalidateRegions(TableName table, long procedureId, String cause) {
    getJournal()
        .beginGeneration(
            new DdlIntent(table, procedureId, false),
            Kind.INVALIDATE_TABLE,
            List.of(Bytes.toBytes(cause)));
  }

  private static List<byte[]> describeTable(TableDescriptor descriptor, List<RegionInfo> regions) {
    Stream<byte[]> splitKeys =
        regions.stream()
            .filter(region -> ServerRecorder.isProtected(region) && !region.isFirst())
            .map(RegionInfo::getStartKey)
            .sorted(Bytes.BYTES_COMPARATOR);
    return Stream.concat(Stream.of(TableDescriptorBuilder.toByteArray(descriptor)), splitKeys)
        .toList();
  }

  private void completeIntent(Class<?> procedureType, TableName table) {
    runHook(
        table,
        () ->
            findProcedure(procedureType, table)
                .ifPresent(id -> getJournal().complete(new DdlIntent(table, id, true))));
  }

  /** HBase grants a new table to its creator, and deletes a dropped one's grants and quotas. */
  private void redefineGrants(TableName table) {
    runHook(
        table,
        () -> {
          if (QuotasAndGrants.isEnabled(master.getConfiguration())) {
            redefineNamespace(table.getNamespaceAsString());
          }
        });
  }

  private void redefineNamespace(String namespace) {
    runHook(
        namespace,
        () -> {
          // A quota or a grant may name a namespace that does not exist.
          if (hasDirectory(namespace)) {
            getJournal()
                .defineNamespaces(List.of(master.getClusterSchema().getNamespace(namespace)));
          }
        });
  }

  private void recordDropIfMissing(String namespace) {
    if (!hasDirectory(namespace)) {
      getJournal().dropNamespace(namespace);
    }
  }

  private static void waitForDirectory(BooleanSupplier condition) throws InterruptedException {
    long deadline = System.currentTimeMillis() + DIRECTORY_TIMEOUT_MILLIS;
    while (!condition.getAsBoolean() && System.currentTimeMillis() < deadline) {
      Thread.sleep(10);
    }
  }

  private boolean hasDirectory(String namespace) {
    try {
      Path root = master.getMasterFileSystem().getRootDir();
      return master.getFileSystem().exists(CommonFSUtils.getNamespaceDir(root, namespace));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private DdlIntent getModifyIntent(TableName table) throws IOException {
    return new DdlIntent(table, getIntent(ModifyTableProcedure.class, table).procedureId(), false);
  }

  private DdlIntent getIntent(Class<?> procedureType, TableName table) throws IOException {
    long procedureId =
        findProcedure(procedureType, table)
            .orElseThrow(
                () -> new IOException("no " + procedureType.getSimpleName() + " runs on " + table));
    return new DdlIntent(table, procedureId, true);
  }

  /** Finds the procedure that runs the current hook, which holds the table's exclusive lock. */
  private OptionalLong findProcedure(Class<?> type, TableName table) {
    return listProcedures(type, table).stream().mapToLong(Procedure::getProcId).findAny();
  }

  private List<Procedure<?>> listProcedures(Class<?> type, TableName table) {
    List<Procedure<?>> procedures = new ArrayList<>();
    for (Procedure<?> procedure : master.getMasterProcedureExecutor().getActiveProceduresNoCopy()) {
      if (type.isInstance(procedure)
          && procedure.hasLock()
          && ((AbstractStateMachineTableProcedure<?>) procedure).getTableName().equals(table)) {
        procedures.add(procedure);
      }
    }
    return procedures;
  }

  private void runHook(TableName table, Hook hook) {
    runHook(table.getNamespaceAsString(), hook);
  }

  /** An empty {@code tenant} stands for every tenant. */
  private void runHook(String tenant, Hook hook) {
    if (!isSystem(tenant) && MasterRoles.isJournaled(master, tenant)) {
      Hook.runGuarded(hook, cause -> getJournal().recordLoss(tenant, cause));
    }
  }

  private static boolean isSystem(String namespace) {
    return namespace.equals(NamespaceDescriptor.SYSTEM_NAMESPACE_NAME_STR);
  }

  @Override
  synchronized MasterJournal getJournal() {
    if (journal == null) {
      try {
        journal = new MasterJournal(master);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return journal;
  }
}
