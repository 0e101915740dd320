package dev.tallow.plugin.source;

import com.google.protobuf.Service;
import dev.tallow.plugin.CoprocessorReload;
import dev.tallow.plugin.PluginLinkage;
import java.util.Objects;
import java.util.Optional;
import org.apache.hadoop.hbase.CoprocessorEnvironment;
import org.apache.hadoop.hbase.coprocessor.CoreCoprocessor;
import org.apache.hadoop.hbase.coprocessor.HasMasterServices;
import org.apache.hadoop.hbase.coprocessor.MasterCoprocessor;
import org.apache.hadoop.hbase.coprocessor.MasterObserver;
import org.apache.hadoop.hbase.master.MasterServices;
import org.jspecify.annotations.Nullable;

/** Runs the {@link MasterHooks}, and serves the end of their journal. */
@CoreCoprocessor
public final class SourceMasterObserver implements MasterCoprocessor {
  private volatile @Nullable MasterServices services;
  private volatile @Nullable MasterPresence presence;

  @Override
  @SuppressWarnings("rawtypes")
  public void start(CoprocessorEnvironment environment) {
    Hook.runGuarded(
        () -> {
          MasterServices master = ((HasMasterServices) environment).getMasterServices();
          services = master;
          if (PluginLinkage.findSourceFault().isEmpty()) {
            Hook.runGuarded(
                () ->
                    CoprocessorReload.getServerState(
                        master, MobFileCleaner.class, () -> MobFileCleaner.startChore(master)),
                cause -> {});
            SpoolBinding.publishClusterId(master);
            MasterPresence shared =
                CoprocessorReload.getServerState(
                    master, MasterPresence.class, () -> MasterPresence.startPolling(master));
            presence = shared;
            // The journal's counter is the evidence that this master has the plugin.
            shared.getHooks().getJournal();
            shared.detectAbsence();
          }
        },
        cause -> {});
  }

  @Override
  public Optional<MasterObserver> getMasterObserver() {
    return Optional.ofNullable(presence).map(MasterPresence::getHooks);
  }

  @Override
  public Iterable<Service> getServices() {
    return DrainService.addService(
        SampleService.createServices(
            () -> Objects.requireNonNull(services),
            (purpose, pass) -> Objects.requireNonNull(presence).takeSample(purpose)),
        () -> DdlFences.listDrainedNamespaces(Objects.requireNonNull(services)));
  }
}
