package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.plugin.PluginSettings;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HConstants;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HeldFileBudgetTest {
  @Test
  void newMasterKeepsTheLoanOfItsPredecessorAfterTheOfferEnded(@TempDir Path directory)
      throws IOException {
    Configuration configuration = new Configuration();
    configuration.set(HConstants.HBASE_DIR, directory.resolve("hbase").toUri().toString());
    configuration.set(PluginSettings.SPOOL_KEY, directory.resolve("spool").toUri().toString());
    ControlDirectory control = ControlDirectory.open(configuration);
    control.publishBudget(60);
    control.publishOffer(1, 160);
    assertThat(new HeldFileBudget().tryReserve(140, configuration)).isTrue();
    control.publishOffer(2, 0);

    HeldFileBudget successor = new HeldFileBudget();

    assertThat(successor.tryReserve(140, configuration)).isTrue();
    assertThat(successor.tryReserve(141, configuration)).isFalse();
  }
}
