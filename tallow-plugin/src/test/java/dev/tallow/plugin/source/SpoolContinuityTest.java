package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.plugin.PluginSettings;
import java.io.File;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.io.FileUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.TableName;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpoolContinuityTest {
  private static final String SERVER = "host,1,2";

  @TempDir private File directory;
  private final AtomicInteger repairCount = new AtomicInteger();
  private File spool;
  private File copy;
  private ControlDirectory control;
  private ClusterFlags flags;
  private RecordWriter writer;

  @BeforeEach
  void writeRecordAndCopySpool() throws IOException {
    spool = new File(directory, "spool");
    copy = new File(directory, "copy");
    Configuration configuration = new Configuration();
    configuration.set(HConstants.HBASE_DIR, new File(directory, "hbase").toURI().toString());
    configuration.set(PluginSettings.SPOOL_KEY, spool.toURI().toString());
    control = ControlDirectory.open(configuration);
    flags = new ClusterFlags(configuration);
    writer =
        new RecordWriter(
            configuration,
            SERVER,
            cause -> records -> {},
            records -> repairCount.incrementAndGet());
    writer.write(ControlDirectory::markAttached);
    FileUtils.copyDirectory(spool, copy);
  }

  @Test
  void currentCopyIsNoLoss() throws IOException {
    replaceSpool();
    takeSample();
    assertThat(repairCount).hasValue(0);
    assertThat(SpoolContinuity.isIntact(control, flags, SERVER)).isTrue();
  }

  @Test
  void copyFromBeforeASampleIsRepairedOnce() throws IOException {
    takeSample();
    replaceSpool();
    takeSample();
    takeSample();
    assertThat(repairCount).hasValue(1);
  }

  @Test
  void recordsThatACopyRemovesAfterTheirRepairAreRepairedByTheNextSample() throws IOException {
    SampleEvidence evidence = new SampleEvidence(writer, records -> repairCount.get() > 1);
    takeSample();
    replaceSpool();
    takeSample();
    assertThat(repairCount).hasValue(1);

    writer.callAfterWrites(
        () -> {
          evidence.verifySpool(null);
          return true;
        });

    assertThat(repairCount).hasValue(2);
  }

  @Test
  void copyFromBeforeAWriteIsDetectedWithoutTheWriter() throws IOException {
    writer.write(records -> records.publishBudget(1));
    replaceSpool();
    assertThat(SpoolContinuity.isIntact(control, flags, SERVER)).isFalse();
  }

  @Test
  void copyFromBeforeARetirementIsDetected() throws IOException {
    control.getServer(SERVER).retire();
    flags.retireServer(SERVER);
    replaceSpool();
    assertThat(SpoolContinuity.isIntact(control, flags, SERVER)).isFalse();
  }

  @Test
  void retiredServerThatResumesRepairsNothing() throws IOException {
    control.getServer(SERVER).retire();
    flags.retireServer(SERVER);
    takeSample();
    assertThat(repairCount).hasValue(0);
  }

  @Test
  void resetRaisesGenerationsAndInvalidatesPendingChanges() throws IOException {
    TableName table = TableName.valueOf("a:t");
    long startTime = System.currentTimeMillis();
    FileUtils.deleteDirectory(spool);
    control
        .getPendingChanges("region")
        .addLoad(new ServerRecords.LoadIntent(table, "region", "f", "file"));
    takeSample();

    assertThat(control.getJournal().readGeneration(table)).isGreaterThanOrEqualTo(startTime);
    PendingChanges.Content pending = control.getPendingChanges("region").read(control);
    assertThat(pending.loads()).isEmpty();
    assertThat(pending.lossCauses())
        .singleElement()
        .asString()
        .contains(SpoolContinuity.describeReset(control.readResetTime()));
  }

  @Test
  void masterFailoverDuringTheComparisonIsNoReset() throws IOException {
    String master = "master," + SERVER;
    flags.getCounter(master).setValue(5);
    control.getCounter(master).setValue(5);
    Configuration configuration =
        InterceptedFileSystem.createConfiguration(
            path -> {
              if (path.getName().equals(master)) {
                flags.getCounter(master).delete();
              }
            });
    configuration.set(HConstants.HBASE_DIR, new File(directory, "hbase").toURI().toString());

    assertThat(MasterJournal.hasMissingRecords(control, new ClusterFlags(configuration))).isFalse();
  }

  private void takeSample() throws IOException {
    writer.callAfterWrites(
        () -> {
          writer.getContinuity().incrementCounter(control);
          return true;
        });
  }

  private void replaceSpool() throws IOException {
    FileUtils.deleteDirectory(spool);
    FileUtils.copyDirectory(copy, spool);
  }
}
