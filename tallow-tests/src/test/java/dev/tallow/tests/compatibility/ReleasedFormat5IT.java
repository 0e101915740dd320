package dev.tallow.tests.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.Site;
import dev.tallow.tests.harness.ClusterFixture;
import java.io.File;
import java.time.Duration;
import java.util.Comparator;
import org.apache.commons.io.FileUtils;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A repository with format 5 documents, a group log, pages, terms, deltas and parity. */
class ReleasedFormat5IT extends ReleasedRepositoryCases {
  /** The row of the table {@code raised} that only the group log holds. */
  static final String UNFOLDED_ROW = "unfolded";

  private static final String NAME = "format-5";

  /** A server deletes the parity of fulls that are smaller than its threshold. */
  @RegisterExtension
  static final ClusterFixture FIXTURE =
      createFixture(
          NAME, new ClusterSpec().withAgents(0).withSetting("full.delta-threshold", "16KiB"));

  /** It is deleted before the server starts, so that only the stored parity can rebuild it. */
  private static final File LOST_PACK = deleteLargestPack();

  ReleasedFormat5IT() {
    super(FIXTURE, NAME);
  }

  private static File deleteLargestPack() {
    File pack =
        FileUtils.listFiles(getCopy(NAME).toFile(), null, true).stream()
            .filter(file -> file.getParentFile().getName().equals("packs"))
            .max(Comparator.comparingLong(File::length))
            .orElseThrow();
    assertThat(pack.delete()).isTrue();
    return pack;
  }

  @BeforeAll
  static void waitUntilParityRebuildsThePack() {
    await()
        .atMost(Duration.ofMinutes(5))
        .until(() -> FIXTURE.runCommand("verify", TENANT).exitCode() == 0);
    assertThat(LOST_PACK).exists();
  }

  @Test
  void logThatWasNeverFoldedRestores() throws Exception {
    FIXTURE.runJson("restore", TENANT, "--latest", "--table", "raised", "--to-namespace", "latest");

    try (Table table =
        FIXTURE.getConnection(Site.REMOTE).getTable(TableName.valueOf("latest", "raised"))) {
      assertThat(table.exists(new Get(Bytes.toBytes(UNFOLDED_ROW)))).isTrue();
    }
  }
}
