package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.plugin.PluginSettings;
import java.io.IOException;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HFileCleanerTest {
  @TempDir java.nio.file.Path directory;

  /** The names are those of an HFile, a reference, a link and a reference to a link. */
  @ParameterizedTest
  @ValueSource(strings = {"abc", "abc.12ef", "ns=t=34cd-abc", "ns=t=34cd-abc.12ef"})
  void holdsTheFileBehindAStoreMarkerUntilItIsReleased(String storeFileName) throws IOException {
    Configuration configuration = HBaseConfiguration.create();
    configuration.set("hbase.rootdir", directory.toUri().toString());
    configuration.set(PluginSettings.SPOOL_KEY, directory.toUri().toString());
    ControlDirectory control = ControlDirectory.open(configuration);
    control.publishBudget(100);
    control.holdLoadedFile(StoreMarker.resolveFileName(storeFileName), "ns");
    FileStatus held = new FileStatus(1, false, 1, 1, 1, new Path("/archive/abc"));
    FileStatus other = new FileStatus(1, false, 1, 1, 2, new Path("/archive/def"));
    HFileCleaner cleaner = new HFileCleaner();
    cleaner.setConf(configuration);

    cleaner.preClean();
    assertThat(cleaner.getDeletableFiles(List.of(held, other))).containsExactly(other);

    control.releaseLoadedFile("abc");
    assertThat(cleaner.getDeletableFiles(List.of(held, other))).containsExactly(held, other);
  }
}
