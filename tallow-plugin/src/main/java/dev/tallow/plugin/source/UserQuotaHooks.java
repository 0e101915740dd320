package dev.tallow.plugin.source;

import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.coprocessor.MasterCoprocessorEnvironment;
import org.apache.hadoop.hbase.coprocessor.MasterObserver;
import org.apache.hadoop.hbase.coprocessor.ObserverContext;
import org.apache.hadoop.hbase.master.MasterServices;
import org.apache.hadoop.hbase.quotas.GlobalQuotaSettings;
import org.jspecify.annotations.Nullable;

/** The removal of a user's global quota also deletes that user's quotas in every namespace. */
interface UserQuotaHooks extends MasterObserver {
  MasterServices getMaster();

  @Override
  void postStartMaster(ObserverContext<MasterCoprocessorEnvironment> context);

  /** {@code quotas} is null after a removal. */
  @Override
  default void postSetUserQuota(
      ObserverContext<MasterCoprocessorEnvironment> context,
      String user,
      @Nullable GlobalQuotaSettings quotas) {
    if (quotas == null) {
      Hook.runGuarded(
          () -> {
            for (NamespaceDescriptor namespace : getMaster().getClusterSchema().getNamespaces()) {
              postSetUserQuota(context, user, namespace.getName(), quotas);
            }
          },
          // That hook defines every namespace too, and records a loss if it fails.
          cause -> postStartMaster(context));
    }
  }
}
