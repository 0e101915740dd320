package dev.tallow.hbase.wal;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.tallow.plugin.PluginSettings;
import dev.tallow.plugin.source.PluginRecords;
import dev.tallow.source.capture.WalPosition;
import dev.tallow.source.capture.WalSource;
import java.io.File;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.RegionInfoBuilder;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.MemStoreLAB;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.apache.hadoop.hbase.wal.WALFactory;
import org.apache.hadoop.hdfs.protocol.DSQuotaExceededException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A RegionServer dies with a pending loss record, and without a WAL roll. */
class DeadServerSamplerTest {
  private static final String SERVER = "host,1,2";
  private static final String READ_ONLY_KEY = "test.read-only-directory";

  /** By read-only directory: one permit for each refused write. */
  private static final Map<String, Semaphore> REFUSALS = new ConcurrentHashMap<>();

  private final Configuration configuration = HBaseConfiguration.create();
  @TempDir private File directory;
  private Configuration serverConfiguration;
  private WALFactory wals;
  private HRegion region;
  private Consumer<String> lossRecorder;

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
        getRefusals(prefix).release();
        throw new DSQuotaExceededException("cannot write " + path);
      }
    }
  }

  @BeforeEach
  void openRegion() throws IOException {
    configuration.set(HConstants.HBASE_DIR, directory.toURI().toString());
    configuration.set(PluginSettings.SPOOL_KEY, getSpool().toURI().toString());
    configuration.set("fs.file.impl", FailingFileSystem.class.getName());
    configuration.setBoolean("fs.file.impl.disable.cache", true);
    configuration.set(WALFactory.WAL_PROVIDER, "filesystem");
    configuration.setBoolean(CommonFSUtils.UNSAFE_STREAM_CAPABILITY_ENFORCE, false);
    configuration.setBoolean(MemStoreLAB.USEMSLAB_KEY, false);
    RegionInfo info = RegionInfoBuilder.newBuilder(TableName.valueOf("a:t")).build();
    wals = new WALFactory(configuration, SERVER);
    region =
        HRegion.createHRegion(
            info,
            new Path(directory.toURI()),
            configuration,
            TableDescriptorBuilder.newBuilder(info.getTable())
                .setColumnFamily(ColumnFamilyDescriptorBuilder.of("f"))
                .build(),
            wals.getWAL(info));
    serverConfiguration = new Configuration(configuration);
    lossRecorder = PluginRecords.startLossRecorder(serverConfiguration, SERVER, region);
  }

  @Test
  void lossRecordThatTheSpoolRefusedIsReported() throws IOException {
    serverConfiguration.set(READ_ONLY_KEY, getSpool().getPath());
    lossRecorder.accept("a");

    assertThat(stopServer().losses()).singleElement().matches(loss -> loss.tenants().contains("a"));
  }

  @Test
  void lossRecordThatAwaitsTheNameNodeIsReported() throws IOException {
    serverConfiguration.set(READ_ONLY_KEY, directory.getPath());
    lossRecorder.accept("a");

    assertThat(captureLosses(stopServer()))
        .singleElement()
        .matches(loss -> loss.tenants().equals(Set.of("a")));
  }

  @Test
  void repeatedLossWaitsUntilTheFirstIsDurable() throws Exception {
    serverConfiguration.set(READ_ONLY_KEY, directory.getPath());
    FutureTask<Void> first = new FutureTask<>(() -> lossRecorder.accept("a"), null);
    new Thread(first).start();
    getRefusals(directory.getPath()).acquire();

    lossRecorder.accept("a");
    WalSource.Sample sample = stopServer();
    first.get();

    assertThat(captureLosses(sample)).hasSize(1);
  }

  @Test
  void outageWithoutALossIsNoGap() throws IOException {
    serverConfiguration.set(READ_ONLY_KEY, directory.getPath());

    assertThat(captureLosses(stopServer())).isEmpty();
  }

  private static Semaphore getRefusals(String readOnlyDirectory) {
    return REFUSALS.computeIfAbsent(readOnlyDirectory, key -> new Semaphore(0));
  }

  private File getSpool() {
    return new File(directory, "spool");
  }

  private WalSource.Sample stopServer() throws IOException {
    wals.close();
    region.close(/* abort= */ true);
    SourceCluster cluster = SourceCluster.open(configuration, getSpool().toURI());
    return new DeadServerSampler(cluster, new ServerRegistry(cluster))
        .takeSample(SERVER, new RegionEpochs(cluster.control().getServer(SERVER)));
  }

  /** Returns the losses of {@code sample} and of the WAL up to its end. */
  private List<WalSource.Loss> captureLosses(WalSource.Sample sample) throws IOException {
    SourceCluster cluster = SourceCluster.open(configuration, getSpool().toURI());
    RegionEpochs epochs = new RegionEpochs(cluster.control().getServer(SERVER));
    WalPosition end = Iterables.getOnlyElement(sample.ends().values());
    try (StreamReader reader = new StreamReader(cluster, SERVER, epochs)) {
      WalSource.Read read = reader.read(WalPosition.START, end, Long.MAX_VALUE);
      return Stream.concat(sample.losses().stream(), read.losses().stream()).toList();
    }
  }
}
