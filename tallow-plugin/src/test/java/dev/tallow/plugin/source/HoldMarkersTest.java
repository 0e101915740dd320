package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.hbase.HConstants;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HoldMarkersTest {
  @Test
  void directoryAndMarkerMayHaveTheLongestTenantName(@TempDir Path root) throws IOException {
    Configuration configuration = new Configuration();
    configuration.set(HConstants.HBASE_DIR, root.toUri().toString());
    configuration.setClass("fs.file.impl", RawLocalFileSystem.class, FileSystem.class);
    configuration.setBoolean("fs.file.impl.disable.cache", true);
    String tenant = "t".repeat(255);
    String name = "tenants." + tenant + ".retention=90d";
    HoldMarkers markers = new HoldMarkers(configuration, "retention/" + tenant + "@1799496716971");

    markers.setMarker(name, true);
    assertThat(markers.listNames()).containsExactly(name);

    markers.setMarker(name, false);
    assertThat(markers.listNames()).isEmpty();
  }
}
