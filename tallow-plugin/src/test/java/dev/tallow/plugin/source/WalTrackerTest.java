package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tallow.plugin.PluginSettings;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.regionserver.wal.AbstractFSWAL;
import org.apache.hadoop.hbase.regionserver.wal.WALActionsListener;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.apache.hadoop.hbase.wal.WALFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class WalTrackerTest {
  private static Configuration createConfiguration(File directory) {
    Configuration configuration = HBaseConfiguration.create();
    configuration.set(HConstants.HBASE_DIR, directory.toURI().toString());
    configuration.set(PluginSettings.SPOOL_KEY, directory.toURI().toString());
    // The WAL writer reads the configuration of its filesystem, which must be this one.
    configuration.setBoolean("fs.file.impl.disable.cache", true);
    configuration.set(WALFactory.WAL_PROVIDER, "filesystem");
    configuration.setBoolean(CommonFSUtils.UNSAFE_STREAM_CAPABILITY_ENFORCE, false);
    assertThat(new File(directory, HConstants.HREGION_OLDLOGDIR_NAME).mkdir()).isTrue();
    return configuration;
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void syncedOffsetIsReadWhileARollCreatesItsFile(@TempDir File directory) throws Exception {
    Configuration configuration = createConfiguration(directory);
    String server = "host,1,2";
    WalLinks links = new ClusterFlags(configuration).getWalLinks(server);
    Semaphore creation = new Semaphore(0);
    try (var wal = (AbstractFSWAL<?>) new WALFactory(configuration, server).getWAL(null)) {
      // It precedes the tracker, for which its wait is part of the file's creation.
      wal.registerWALActionsListener(
          new WALActionsListener() {
            @Override
            public void preLogRoll(Path oldPath, Path newPath) {
              creation.acquireUninterruptibly();
            }
          });
      var writer = new RecordWriter(configuration, server, cause -> control -> {}, control -> {});
      WalTracker tracker = new WalTracker(wal, links, writer, cause -> {});
      tracker.startTracking();
      WalOffset first = tracker.getSyncedOffset();
      FutureTask<?> roll = new FutureTask<>(() -> wal.rollWriter(true));
      new Thread(roll).start();
      await().atMost(Duration.ofMinutes(1)).until(creation::hasQueuedThreads);

      assertThat(tracker.getSyncedOffset()).isEqualTo(first);

      creation.release();
      roll.get();
      assertThat(tracker.getSyncedOffset().file().toString())
          .isEqualTo(wal.getCurrentFileName().getName())
          .isNotEqualTo(first.file().toString());
    }
  }

  @Test
  void failedRollLeavesNoFileInSamplesOrLinks(@TempDir File directory) throws IOException {
    Configuration configuration = createConfiguration(directory);
    String server = "host,1,2";
    WalLinks links = new ClusterFlags(configuration).getWalLinks(server);
    List<String> losses = new ArrayList<>();
    try (var wal = (AbstractFSWAL<?>) new WALFactory(configuration, server).getWAL(null)) {
      var writer = new RecordWriter(configuration, server, cause -> control -> {}, control -> {});
      WalTracker tracker = new WalTracker(wal, links, writer, losses::add);
      tracker.startTracking();
      WalOffset first = tracker.getSyncedOffset();

      wal.rollWriter(true);
      WalOffset second = tracker.getSyncedOffset();

      // Local files lack the capabilities, so HBase creates the next file and then refuses it.
      configuration.setBoolean(CommonFSUtils.UNSAFE_STREAM_CAPABILITY_ENFORCE, true);
      assertThatThrownBy(() -> wal.rollWriter(true)).isInstanceOf(IOException.class);

      assertThat(wal.getCurrentFileName().getName()).isNotEqualTo(second.file().toString());
      assertThat(tracker.getSyncedOffset()).isEqualTo(second);
      assertThat(links.listLinks())
          .containsExactly(
              new WalLinks.Link(first.file(), null), new WalLinks.Link(second.file(), first));
      assertThat(tracker.isClosed()).isFalse();
      wal.shutdown();
      assertThat(tracker.isClosed()).isTrue();
    }
    assertThat(losses).isEmpty();
  }
}
