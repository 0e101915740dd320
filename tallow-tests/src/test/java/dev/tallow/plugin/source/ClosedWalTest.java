package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.io.Closer;
import com.google.common.reflect.Reflection;
import dev.tallow.plugin.PluginSettings;
import dev.tallow.tests.plugin.LocalRegions;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.coprocessor.RegionObserver;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.RegionServerServices;
import org.apache.hadoop.hbase.util.Pair;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a failed WAL roll, HBase closes its WALs some seconds before it aborts. */
class ClosedWalTest {
  private static final byte[] KEY = {'k'};

  private final Closer resources = Closer.create();

  @TempDir private Path directory;
  private HRegion region;
  private ControlDirectory control;

  @AfterEach
  void abortRegion() throws IOException {
    region.close(/* abort= */ true);
    resources.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closedWalDefersThePurgeToTheNextOpening(boolean isMarkerLogged) throws IOException {
    openRegion("postCompact", isMarkerLogged);
    region.delete(new Delete(KEY));
    region.flush(true);

    assertThatThrownBy(() -> region.compact(true)).hasMessageContaining("log is closed");
    // A snapshot begins with this flush, which needs no WAL if the MemStore is empty.
    region.flush(true);

    assertThat(control.listLosses("")).isEmpty();
    PendingChanges.Content pending =
        control.getPendingChanges(region.getRegionInfo().getEncodedName()).read(control);
    assertThat(pending.lossCauses()).isEmpty();
    assertThat(pending.purges()).hasSize(1);
  }

  @Test
  void loadWithoutAMarkerIsNotCompacted() throws IOException {
    openRegion("postCommitStoreFile", true);
    region.put(new Put(KEY).addColumn(KEY, KEY, KEY));
    region.flush(true);
    var flushedFile = Iterables.getOnlyElement(region.getStore(KEY).getStorefiles()).getPath();
    Path file = Files.copy(Path.of(flushedFile.toUri()), directory.resolve("load"));
    var files = List.of(Pair.newPair(KEY, file.toUri().toString()));
    region.getCoprocessorHost().preBulkLoadHFile(files);
    region.bulkLoadHFiles(files, /* assignSeqId= */ true, null);

    assertThatThrownBy(() -> region.compact(true)).isInstanceOf(IOException.class);

    // The next opening would replace the loaded file by an output in the store's directory.
    assertThat(region.getFilesystem().listStatus(flushedFile.getParent())).hasSize(2);
    assertThat(control.listLosses("")).isEmpty();
  }

  /** Opens a region whose WAL closes before or after the plugin's hook {@code hookName}. */
  private void openRegion(String hookName, boolean closesAfterHook) throws IOException {
    region =
        LocalRegions.createRegion(
            directory, ColumnFamilyDescriptorBuilder.newBuilder(KEY), resources);
    Configuration configuration = LocalRegions.createConfiguration(directory);
    configuration.set(PluginSettings.SPOOL_KEY, directory.resolve("spool").toUri().toString());
    control = ControlDirectory.open(configuration);
    RegionHooks plugin = new RegionHooks(region, createServices(configuration));
    plugin.postOpen(null);
    LocalRegions.loadObserver(
        region,
        Reflection.newProxy(
            RegionObserver.class,
            (proxy, hook, arguments) -> {
              if (!hook.getName().equals(hookName)) {
                try {
                  return hook.invoke(plugin, arguments);
                } catch (InvocationTargetException e) {
                  throw e.getCause();
                }
              }
              if (!closesAfterHook) {
                region.getWAL().shutdown();
              }
              hook.invoke(plugin, arguments);
              region.getWAL().shutdown();
              return null;
            }));
  }

  static RegionServerServices createServices(Configuration configuration) {
    return createServices(configuration, () -> null);
  }

  static RegionServerServices createServices(
      Configuration configuration, Supplier<HRegion> onlineRegion) {
    return Reflection.newProxy(
        RegionServerServices.class,
        (proxy, method, arguments) ->
            switch (method.getName()) {
              case "getConfiguration" -> configuration;
              case "getServerName" -> ServerName.valueOf(LocalRegions.SERVER_NAME);
              case "isAborted", "isStopped" -> false;
              case "getRegion" -> onlineRegion.get();
              case "hashCode" -> System.identityHashCode(proxy);
              case "getZooKeeper" -> null;
              default -> throw new UnsupportedOperationException(method.getName());
            });
  }
}
