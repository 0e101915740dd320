package dev.tallow.hbase.wal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.plugin.PluginSettings;
import dev.tallow.plugin.source.PluginRecords;
import dev.tallow.source.capture.WalSource;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.function.Consumer;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hdfs.protocol.DSQuotaExceededException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A RegionServer dies with a pending loss record, and without a WAL roll. */
class DeadServerSamplerTest {
  private static final String SERVER = "host,1,2";
  private static final String READ_ONLY_KEY = "test.read-only-directory";

  @TempDir private File directory;

  /** Refuses writes under the directory in {@link #READ_ONLY_KEY}. */
  public static final class FailingFileSystem extends RawLocalFileSystem {
    @Override
    public boolean mkdirs(Path path) throws IOException {
      requireWritable(path);
      return super.mkdirs(path);
    }

    @Override
    public boolean rename(Path source, Path target) throws IOException {
      requireWritable(target);
      return super.rename(source, target);
    }

    /** A hook does not wait out its deadline after this exception. */
    private void requireWritable(Path path) throws IOException {
      String prefix = getConf().get(READ_ONLY_KEY);
      if (prefix != null && path.toUri().getPath().startsWith(prefix)) {
        throw new DSQuotaExceededException("cannot write " + path);
      }
    }
  }

  @Test
  void lossRecordThatTheSpoolRefusedIsReported() throws IOException {
    assertLossIsReported(new File(directory, "spool"));
  }

  @Test
  @ExpectedToFail(
      value = "the backlog flag needs the same NameNode as the loss record",
      withExceptions = AssertionError.class)
  void lossRecordThatAwaitsTheNameNodeIsReported() throws IOException {
    assertLossIsReported(directory);
  }

  /** The server's writes under {@code readOnlyDirectory} never succeed again. */
  private void assertLossIsReported(File readOnlyDirectory) throws IOException {
    File spool = new File(directory, "spool");
    Configuration configuration = HBaseConfiguration.create();
    configuration.set(HConstants.HBASE_DIR, directory.toURI().toString());
    configuration.set(PluginSettings.SPOOL_KEY, spool.toURI().toString());
    configuration.set("fs.file.impl", FailingFileSystem.class.getName());
    configuration.setBoolean("fs.file.impl.disable.cache", true);
    Files.createDirectories(directory.toPath().resolve("data/a"));
    Configuration serverConfiguration = new Configuration(configuration);
    Consumer<String> lossRecorder = PluginRecords.startLossRecorder(serverConfiguration, SERVER);

    serverConfiguration.set(READ_ONLY_KEY, readOnlyDirectory.getPath());
    lossRecorder.accept("a");

    SourceCluster cluster = SourceCluster.open(configuration, spool.toURI());
    WalSource.Sample sample =
        new DeadServerSampler(cluster, new ServerRegistry(cluster))
            .takeSample(SERVER, new RegionEpochs(cluster.control().getServer(SERVER)));
    assertThat(sample.losses()).singleElement().matches(loss -> loss.tenants().contains("a"));
  }
}
