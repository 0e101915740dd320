package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.plugin.PluginSettings;
import dev.tallow.plugin.source.JournalRecord.Kind;
import java.io.File;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The limit is 2 MB, of which one tenant may use 1.5 MB. */
class JournalLimitTest {
  private static final long CAP_BYTES = 200_000_000;
  private static final byte[] FAMILY_DROP = Bytes.toBytes(7L);

  private final Configuration configuration = new Configuration();
  private ControlDirectory control;
  private JournalLimit limit;
  private long lastNumber;

  @BeforeEach
  void publishBudget(@TempDir File directory) throws IOException {
    configuration.set(HConstants.HBASE_DIR, new File(directory, "hbase").toURI().toString());
    configuration.set(PluginSettings.SPOOL_KEY, new File(directory, "spool").toURI().toString());
    control = ControlDirectory.open(configuration);
    control.publishBudget(CAP_BYTES / 100 * 15);
    limit = new JournalLimit(configuration);
  }

  @Test
  void onlyTheTenantBeyondItsShareLosesDefinitionsAlsoAfterAFailover() throws IOException {
    for (int index = 0; index < 4; index++) {
      assertThat(appendAlter("large", 400_000).isOmitted()).isFalse();
    }
    assertThat(appendAlter("small", 10_000).isOmitted()).isFalse();
    limit = new JournalLimit(configuration);

    JournalRecord omitted = appendAlter("large", 400_000);
    assertThat(omitted.isOmitted()).isTrue();
    assertThat(omitted.generation()).isEqualTo(9);
    assertThat(omitted.arguments()).containsExactly(new byte[0], FAMILY_DROP);
    assertThat(appendAlter("large", 400_000).isOmitted()).isTrue();
    assertThat(appendAlter("small", 10_000).isOmitted()).isFalse();
    assertThat(control.listLosses(""))
        .singleElement()
        .matches(loss -> loss.capBreach() && loss.tenants().equals(Set.of("large")));
  }

  @Test
  void capturedDefinitionsDoNotCount() throws IOException {
    for (int index = 0; index < 4; index++) {
      assertThat(appendAlter("large", 1_400_000).isOmitted()).isFalse();
      control.getJournal().deleteBefore(lastNumber);
    }
    assertThat(control.listLosses("")).isEmpty();
  }

  private JournalRecord appendAlter(String tenant, int descriptorBytes) throws IOException {
    List<byte[]> arguments = List.of(new byte[descriptorBytes], FAMILY_DROP);
    JournalRecord record = new JournalRecord(Kind.ALTER_TABLE, tenant, "t", 9, 1, arguments);
    List<JournalRecord> content = limit.omitExcess(control.getJournal(), List.of(record));
    control.getJournal().createFile(++lastNumber, content);
    return content.get(0);
  }
}
