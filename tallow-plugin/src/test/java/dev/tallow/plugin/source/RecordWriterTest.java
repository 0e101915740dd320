package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.plugin.PluginSettings;
import java.io.File;
import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HConstants;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordWriterTest {
  @Test
  void interruptedHookStillWaitsForItsRecord(@TempDir File directory) throws IOException {
    Configuration configuration = new Configuration();
    configuration.set(HConstants.HBASE_DIR, directory.toURI().toString());
    configuration.set(PluginSettings.SPOOL_KEY, directory.toURI().toString());
    RecordWriter writer =
        new RecordWriter(configuration, "server", cause -> control -> {}, control -> {});

    Thread.currentThread().interrupt();
    boolean durable = writer.write(ControlDirectory::markAttached);

    assertThat(Thread.interrupted()).isTrue();
    assertThat(durable).isTrue();
    assertThat(ControlDirectory.open(configuration).findAttachTime()).isPresent();
  }
}
