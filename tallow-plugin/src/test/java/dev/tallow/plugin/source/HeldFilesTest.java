package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.plugin.PluginSettings;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.HConstants;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The WAL cleaner on a local file system, with a share of 15 bytes and WALs of 12 bytes. */
class HeldFilesTest {
  private final Configuration configuration = new Configuration();
  private final HeldFiles heldFiles = new HeldFiles();
  private final List<FileStatus> wals = new ArrayList<>();
  private ControlDirectory control;
  private ClusterFlags flags;

  @BeforeEach
  void archiveWals(@TempDir File directory) throws IOException {
    URI spool = new File(directory, "spool").toURI();
    configuration.set(HConstants.HBASE_DIR, directory.toURI().toString());
    configuration.set(PluginSettings.SPOOL_KEY, spool.toString());
    control = new ControlDirectory(spool, configuration);
    flags = new ClusterFlags(configuration);
    control.markAttached();
    control.publishBudget(15);
    for (int index = 0; index < 4; index++) {
      WalFileName name = WalFileName.parse("host%2C16020%2C1700000000000.170000000000" + index);
      control.getServer(name.server()).addWalFile(name);
      wals.add(new FileStatus(12, false, 1, 1, index, new Path("/oldWALs", name.toString())));
    }
  }

  @Test
  void borrowsUpToTheOfferAndKeepsItsFilesAfterARecall() throws IOException {
    control.publishOffer(1, 30);
    assertThat(runCleanerPass()).containsExactly(wals.get(3));
    assertThat(flags.readBorrowedBytes()).isEqualTo(3 * 12 - 15);

    control.publishOffer(2, 0);
    assertThat(runCleanerPass()).containsExactly(wals.get(3));

    wals.remove(3);
    markCaptured(0);
    assertThat(runCleanerPass()).containsExactly(wals.get(0));
    assertThat(flags.readBorrowedBytes()).isEqualTo(2 * 12 - 15);
  }

  @Test
  void ignoresAnOfferThatAPausedAgentPublishesAfterItsRecall() throws IOException {
    control.publishOffer(2, 0);
    control.publishOffer(1, 33);
    assertThat(runCleanerPass()).isEqualTo(wals.subList(1, 4));
    assertThat(flags.readBorrowedBytes()).isZero();
  }

  @Test
  void readsTheBudgetBeforeAReleaseIfTheRefreshFailed() {
    assertThat(heldFiles.selectDeletable(wals.subList(0, 1), new WalCleaner(), configuration))
        .isEmpty();
  }

  @Test
  void killSwitchReleasesBorrowedFiles() throws IOException {
    control.publishOffer(1, 33);
    assertThat(runCleanerPass()).isEmpty();
    flags.setDisabled(true);
    assertThat(runCleanerPass()).isEqualTo(wals);
    assertThat(flags.readBorrowedBytes()).isZero();
  }

  @Test
  void revokesTheBreachOfAWalThatWasCapturedOrHeldBeforeItsDeletion() throws IOException {
    runCleanerPass();
    assertThat(control.listLosses("")).hasSize(3);
    markCaptured(0);
    markCaptured(1);
    runCleanerPass();
    assertThat(control.listLosses(""))
        .extracting(LossRecord::id)
        .containsExactly(wals.get(3).getPath().getName());
  }

  private void markCaptured(int index) throws IOException {
    WalFileName name = WalFileName.parse(wals.get(index).getPath().getName());
    control.getServer(name.server()).removeWalFile(name);
  }

  private List<FileStatus> runCleanerPass() {
    heldFiles.refresh(configuration);
    List<FileStatus> deletable = heldFiles.selectDeletable(wals, new WalCleaner(), configuration);
    heldFiles.publishHeldBytes(configuration);
    return deletable;
  }
}
