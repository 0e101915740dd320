package dev.tallow.plugin.source;

import dev.tallow.plugin.QuotasAndGrants;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.hadoop.conf.Configuration;

/** Writes the records that a master or a RegionServer would. */
public final class PluginRecords {
  private PluginRecords() {}

  public static void createJournalFile(ControlDirectory control, long number, JournalRecord record)
      throws IOException {
    control.getJournal().createFile(number, List.of(record));
  }

  public static void saveQuotas(
      ControlDirectory control, long number, String namespace, byte[] quotas) throws IOException {
    control.getJournal().saveSettings(number, namespace, new QuotasAndGrants(quotas, new byte[0]));
  }

  /**
   * Starts the record writer of {@code server}, and returns a task that records a tenant's loss.
   */
  public static Consumer<String> startLossRecorder(Configuration configuration, String server)
      throws IOException {
    RecordWriter writer =
        new RecordWriter(configuration, server, cause -> control -> {}, control -> {});
    if (!writer.write(control -> control.getServer(server).markCovered())) {
      throw new IOException("the first record of " + server + " missed its deadline");
    }
    return tenant -> {
      LossRecord loss =
          new LossRecord(
              server + ".1", server, Set.of(tenant), false, 1, 1, "a change is in no WAL");
      writer.write(control -> control.addLoss(loss));
    };
  }

  /** Records that a region of {@code tenant} opened at the start of {@code file}. */
  public static void addPresence(
      ControlDirectory control, WalFileName file, String tenant, String encodedRegion)
      throws IOException {
    RegionPresence presence =
        new RegionPresence(encodedRegion, new byte[0], new byte[0], 1, 1, new WalOffset(file, 0));
    control.getServer(file.server()).addPresence(tenant + ".1", presence);
  }
}
