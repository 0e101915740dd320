package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.coprocessor.CoprocessorHost;
import org.apache.hadoop.hbase.coprocessor.HasRegionServerServices;
import org.apache.hadoop.hbase.coprocessor.RegionServerCoprocessorEnvironment;
import org.apache.hadoop.hbase.regionserver.RegionServerServices;
import org.apache.hbase.thirdparty.com.google.common.reflect.Reflection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartMarkerTest {
  private static final ServerName SERVER = ServerName.valueOf("localhost", 1, 2);

  @SuppressWarnings("deprecation")
  interface ServerEnvironment extends RegionServerCoprocessorEnvironment, HasRegionServerServices {}

  @Test
  void serverThatStartsWithoutItsFileSystemRecordsItsStartLater(@TempDir Path directory)
      throws Exception {
    Configuration configuration = new Configuration();
    configuration.set(HConstants.HBASE_DIR, directory.toUri().toString());
    configuration.set(
        CoprocessorHost.REGION_COPROCESSOR_CONF_KEY, SourceRegionObserver.class.getName());
    RegionServerServices server =
        Reflection.newProxy(
            RegionServerServices.class,
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "getConfiguration" -> configuration;
                  case "getServerName" -> SERVER;
                  case "getRegions" -> List.of();
                  case "isStopped" -> false;
                  default -> throw new UnsupportedOperationException(method.getName());
                });
    ProcessMarkers markers = new ProcessMarkers(configuration);
    // A file with the name of the markers' directory fails every write.
    Path file = Files.createFile(directory.resolve(".tallow"));

    new SourceRegionServerObserver()
        .start(Reflection.newProxy(ServerEnvironment.class, (proxy, method, arguments) -> server));
    assertThat(markers.hasStart(SERVER)).isFalse();
    Files.delete(file);

    await().atMost(Duration.ofMinutes(1)).until(() -> markers.hasStart(SERVER));
    // The retry still creates the marker's checksum file, which could fail the directory's cleanup.
    ForkJoinPool.commonPool().awaitQuiescence(1, TimeUnit.MINUTES);
  }
}
