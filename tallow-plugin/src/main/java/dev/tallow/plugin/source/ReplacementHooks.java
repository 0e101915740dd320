package dev.tallow.plugin.source;

import java.io.IOException;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.SnapshotDescription;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.coprocessor.MasterCoprocessorEnvironment;
import org.apache.hadoop.hbase.coprocessor.ObserverContext;
import org.apache.hadoop.hbase.quotas.GlobalQuotaSettings;
import org.apache.hadoop.hbase.security.access.UserPermission;
import org.jspecify.annotations.Nullable;

/** The master's hooks that only call {@link ReplacementGuard}. {@link MasterHooks} has the rest. */
interface ReplacementHooks extends UserQuotaHooks {
  @Override
  default void preCreateTable(
      ObserverContext<MasterCoprocessorEnvironment> context,
      TableDescriptor descriptor,
      RegionInfo @Nullable [] regions)
      throws IOException {
    ReplacementGuard.checkDefinition(getMaster(), descriptor.getTableName());
  }

  @Override
  default void preCloneSnapshot(
      ObserverContext<MasterCoprocessorEnvironment> context,
      SnapshotDescription snapshot,
      TableDescriptor descriptor)
      throws IOException {
    ReplacementGuard.checkDefinition(getMaster(), descriptor.getTableName());
  }

  @Override
  default TableDescriptor preModifyTable(
      ObserverContext<MasterCoprocessorEnvironment> context,
      TableName table,
      TableDescriptor current,
      TableDescriptor descriptor)
      throws IOException {
    ReplacementGuard.checkDefinition(getMaster(), descriptor.getTableName());
    return descriptor;
  }

  @Override
  default void preEnableTable(
      ObserverContext<MasterCoprocessorEnvironment> context, TableName table) throws IOException {
    ReplacementGuard.checkAttempt(getMaster());
  }

  @Override
  default void preModifyNamespace(
      ObserverContext<MasterCoprocessorEnvironment> context,
      NamespaceDescriptor current,
      NamespaceDescriptor modified)
      throws IOException {
    ReplacementGuard.checkAttempt(getMaster());
  }

  @Override
  default void preSetNamespaceQuota(
      ObserverContext<MasterCoprocessorEnvironment> context,
      String namespace,
      GlobalQuotaSettings quotas)
      throws IOException {
    ReplacementGuard.checkAttempt(getMaster());
  }

  @Override
  default void preSetTableQuota(
      ObserverContext<MasterCoprocessorEnvironment> context,
      TableName table,
      GlobalQuotaSettings quotas)
      throws IOException {
    ReplacementGuard.checkAttempt(getMaster());
  }

  @Override
  default void preSetUserQuota(
      ObserverContext<MasterCoprocessorEnvironment> context,
      String user,
      String namespace,
      GlobalQuotaSettings quotas)
      throws IOException {
    ReplacementGuard.checkAttempt(getMaster());
  }

  @Override
  default void preSetUserQuota(
      ObserverContext<MasterCoprocessorEnvironment> context,
      String user,
      TableName table,
      GlobalQuotaSettings quotas)
      throws IOException {
    ReplacementGuard.checkAttempt(getMaster());
  }

  @Override
  default void preGrant(
      ObserverContext<MasterCoprocessorEnvironment> context, UserPermission grant, boolean merge)
      throws IOException {
    ReplacementGuard.checkAttempt(getMaster());
  }

  @Override
  default void preRevoke(
      ObserverContext<MasterCoprocessorEnvironment> context, UserPermission grant)
      throws IOException {
    ReplacementGuard.checkAttempt(getMaster());
  }
}
