package dev.tallow.hbase.wal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.plugin.source.WalFileName;
import dev.tallow.source.capture.WalSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.HConstants;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WalChainTest {
  private static final String SERVER = "host,1,2";
  private static final String STREAM = "host%2C1%2C2";

  @TempDir private Path directory;
  private SourceCluster cluster;

  @BeforeEach
  void openCluster() throws IOException {
    Configuration configuration = HBaseConfiguration.create();
    configuration.set(HConstants.HBASE_DIR, directory.toUri().toString());
    cluster = SourceCluster.open(configuration, directory.toUri());
  }

  @Test
  void heldFilesOfFailedRollsAreNotRead() throws IOException {
    createLinks("10", "30,10,500");
    for (int number : List.of(10, 20, 30, 40)) {
      cluster.control().getServer(SERVER).addWalFile(getFile(number));
    }

    WalChain chain = openChain(30);
    assertThat(chain.isContiguousFromStart()).isTrue();
    assertThat(chain.getNextFile(getFile(10))).isEqualTo(getFile(30));
    assertThat(chain.isContiguousAfter(getFile(10))).isTrue();
    assertThat(chain.findSyncedLength(getFile(10))).hasValue(500);
    WalSource.Sample sample =
        new DeadServerSampler(cluster, new ServerRegistry(cluster))
            .takeSample(SERVER, new RegionEpochs(cluster.control().getServer(SERVER)));
    assertThat(sample.ends().get(STREAM).file()).isEqualTo(getFile(30).toString());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void unlinkedFileOfADeadServerIsALossIfItHasAnEntry(int entryCount) throws IOException {
    LocalWal wal = new LocalWal(directory, LocalWal.Encoding.PLAIN);
    wal.writeEntries(entryCount, 1, 1);
    cluster = wal.openCluster();
    Files.createDirectories(directory.resolve("data/a"));
    createLinks(Long.toString(LocalWal.FILE.number() - 1));

    WalSource.Sample sample =
        new DeadServerSampler(cluster, new ServerRegistry(cluster))
            .takeSample(SERVER, new RegionEpochs(cluster.control().getServer(SERVER)));

    assertThat(sample.losses()).hasSize(entryCount).allMatch(loss -> loss.tenants().contains("a"));
  }

  @Test
  void linkedFileIsReadWithoutItsHoldMarker() throws IOException {
    createLinks("20,10,500", "30,20,500");
    assertThat(openChain(30).getNextFile(getFile(10))).isEqualTo(getFile(20));
  }

  @Test
  void missingLinkIsALossUnlessItPrecedesCapture() throws IOException {
    cluster.control().markAttached();
    createLinks("30,20,500");
    assertThat(openChain(30).isContiguousFromStart()).isFalse();
    assertThat(openChain(30).isContiguousAfter(getFile(10))).isFalse();

    createLinks("10");
    assertThat(openChain(30).isContiguousFromStart()).isTrue();
    assertThat(openChain(30).isContiguousAfter(getFile(10))).isTrue();
  }

  private void createLinks(String... suffixes) throws IOException {
    Path links = Files.createDirectories(directory.resolve(".tallow/wals/" + SERVER));
    for (String suffix : suffixes) {
      Files.createFile(links.resolve(STREAM + "." + suffix));
    }
  }

  private WalChain openChain(int lastNumber) throws IOException {
    return new WalChain(cluster.control(), cluster.flags(), getFile(lastNumber));
  }

  private static WalFileName getFile(int number) {
    return new WalFileName(SERVER, STREAM, number);
  }
}
