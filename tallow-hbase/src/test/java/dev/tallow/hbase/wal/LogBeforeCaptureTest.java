package dev.tallow.hbase.wal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.model.Operation;
import dev.tallow.plugin.source.PluginRecords;
import dev.tallow.plugin.source.WalCleaner;
import dev.tallow.plugin.source.WalFileName;
import dev.tallow.source.capture.WalEntry;
import dev.tallow.source.capture.WalPosition;
import dev.tallow.source.capture.WalSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.shaded.protobuf.ProtobufUtil;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.wal.WAL;
import org.apache.hadoop.hbase.wal.WALEdit;
import org.apache.hadoop.hbase.wal.WALKeyImpl;
import org.apache.hadoop.hbase.wal.WALProvider;
import org.apache.hbase.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A dead server has one WAL file, from before a site's capture began. */
class LogBeforeCaptureTest {
  private static final String SERVER = LocalWal.FILE.server();
  private static final String LOADED_FILE = "ab_SeqId_1_";
  private static final long LOAD_TIME = 5;
  private static final byte[] FAMILY = {'f'};

  @TempDir private Path directory;
  private LocalWal wal;
  private SourceCluster cluster;

  @BeforeEach
  void recordServer() throws IOException {
    wal = new LocalWal(directory, LocalWal.Encoding.PLAIN);
    cluster = wal.openCluster();
    createMarker(".tallow/wals/" + SERVER + "/" + LocalWal.FILE);
    createMarker("control/servers/" + SERVER + "/covered");
    cluster.control().getServer(SERVER).addWalFile(LocalWal.FILE);
    PluginRecords.addPresence(cluster.control(), LocalWal.FILE, "a", LocalWal.REGION);
    Files.createDirectories(directory.resolve("data/a"));
  }

  @Test
  void walThatTheCleanerReleasedBeforeCaptureIsNoLoss() throws IOException {
    releaseWal(/* attached= */ false);
    cluster.control().markAttached();

    WalSource.Read read = readStream();
    assertThat(read.losses()).isEmpty();
    assertThat(read.reachedEnd()).isTrue();
  }

  @Test
  void walThatTheCleanerReleasedDuringCaptureIsALoss() throws IOException {
    cluster.control().markAttached();
    releaseWal(/* attached= */ true);

    assertThat(readStream().losses()).hasSize(1);
  }

  @Test
  void missingWalThatIsStillHeldIsALoss() throws IOException {
    cluster.control().markAttached();

    assertThat(readStream().losses()).hasSize(1);
  }

  @Test
  void walThatWasReleasedAfterAResetOfTheSpoolIsALoss() throws IOException {
    releaseWal(/* attached= */ false);
    PluginRecords.recordReset(cluster.control());
    cluster.control().markAttached();

    assertThat(readStream().losses()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"true,60,0", "true,10,1", "false,60,0", "false,10,1"})
  void damagedWalIsALossUnlessItEndedWellBeforeCapture(
      boolean isRolled, long ageSeconds, int expectedLossCount) throws IOException {
    long length = wal.writeEntries(3, 1, 10).get(2);
    Files.write(wal.getFile(), new byte[100]);
    createMarker(".tallow/wals/%s/SYNCED=%s=%d".formatted(SERVER, LocalWal.FILE, length));
    Path endEvidence = wal.getFile();
    if (isRolled) {
      WalFileName next = new WalFileName(SERVER, LocalWal.FILE.stream(), 4);
      String link = ".tallow/wals/%s/%s,3,%d".formatted(SERVER, next, length);
      createMarker(link);
      endEvidence = directory.resolve(link);
      Files.delete(wal.getFile());
      wal.writeEntries(0, 1, 10);
      Files.move(wal.getFile(), wal.getFile().resolveSibling(next.toString()));
      Files.write(wal.getFile(), new byte[100]);
    }
    Files.setLastModifiedTime(endEvidence, FileTime.from(Instant.now().minusSeconds(ageSeconds)));
    cluster.control().markAttached();

    assertThat(readStream().losses()).hasSize(expectedLossCount);
  }

  @Test
  void missingLoadedFileThatWasNotHeldInvalidatesItsTableAtTheLoad() throws IOException {
    writeBulkLoad();

    WalSource.Read read = readStream();
    assertThat(read.losses()).isEmpty();
    assertThat(read.entries()).extracting(WalEntry::writeTime).containsExactly(LOAD_TIME);
    assertThat(((WalEntry.Change) read.entries().get(0).payload()).operation())
        .isEqualTo(
            new Operation.InvalidateTable(
                "t", LOADED_FILE + " was deleted before capture; run tallow check"));
  }

  @Test
  void missingLoadedFileThatWasHeldIsALoss() throws IOException {
    writeBulkLoad();
    createMarker("control/loads/" + LOADED_FILE + "/a");

    assertThat(readStream().losses()).extracting(WalSource.Loss::table).containsExactly("t");
  }

  private void releaseWal(boolean attached) throws IOException {
    WalCleaner cleaner = new WalCleaner();
    cleaner.setConf(cluster.configuration());
    FileStatus file = new FileStatus();
    file.setPath(new org.apache.hadoop.fs.Path(wal.getFile().toUri()));
    cleaner.recordRelease(cluster.control(), file, attached, "it was released");
  }

  private void writeBulkLoad() throws IOException {
    TableName table = TableName.valueOf("a:t");
    byte[] descriptor =
        ProtobufUtil.toBulkLoadDescriptor(
                table,
                ByteString.EMPTY,
                Map.of(FAMILY, List.of(new org.apache.hadoop.fs.Path(LOADED_FILE))),
                Map.of(LOADED_FILE, 1L),
                1)
            .toByteArray();
    KeyValue marker = new KeyValue(FAMILY, WALEdit.METAFAMILY, WALEdit.BULK_LOAD, 1, descriptor);
    WALKeyImpl key =
        new WALKeyImpl(
            Bytes.toBytes(LocalWal.REGION), table, 2, LOAD_TIME, HConstants.DEFAULT_CLUSTER_ID);
    try (WALProvider.Writer writer = wal.createWriter()) {
      writer.append(new WAL.Entry(key, new WALEdit().add(marker)));
    }
  }

  private WalSource.Read readStream() throws IOException {
    RegionEpochs epochs = new RegionEpochs(cluster.control().getServer(SERVER));
    WalSource.Sample sample =
        new DeadServerSampler(cluster, new ServerRegistry(cluster)).takeSample(SERVER, epochs);
    try (StreamReader reader = new StreamReader(cluster, SERVER, epochs)) {
      return reader.read(
          WalPosition.START, sample.ends().get(LocalWal.FILE.stream()), Long.MAX_VALUE);
    }
  }

  private void createMarker(String name) throws IOException {
    Files.createDirectories(directory.resolve(name).getParent());
    Files.createFile(directory.resolve(name));
  }
}
