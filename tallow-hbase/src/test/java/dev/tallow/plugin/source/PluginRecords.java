package dev.tallow.plugin.source;

import com.google.common.reflect.Reflection;
import dev.tallow.plugin.QuotasAndGrants;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.RegionServerServices;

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

  /** Records the opening of {@code region}, and returns a task that records a tenant's loss. */
  public static Consumer<String> startLossRecorder(
      Configuration configuration, String server, HRegion region) throws IOException {
    ServerRecorder recorder =
        ServerRecorder.getInstance(
            Reflection.newProxy(
                RegionServerServices.class,
                (proxy, method, arguments) ->
                    switch (method.getName()) {
                      case "getConfiguration" -> configuration;
                      case "getServerName" -> ServerName.valueOf(server);
                      case "hashCode" -> System.identityHashCode(proxy);
                      default -> throw new UnsupportedOperationException(method.getName());
                    }));
    recorder.recordOpening(region);
    return tenant -> recorder.recordLoss(tenant, "a change is in no WAL");
  }

  /** Records that a region of {@code tenant} opened at the start of {@code file}. */
  public static void addPresence(
      ControlDirectory control, WalFileName file, String tenant, String encodedRegion)
      throws IOException {
    RegionPresence presence =
        new RegionPresence(
            encodedRegion, new byte[0], new byte[0], 1, 1, new WalOffset(file, 0), false);
    control.getServer(file.server()).addPresence(tenant + ".1", presence);
  }

  public static void recordReset(ControlDirectory control) throws IOException {
    control.recordReset();
  }

  /** Stores the first site record of {@code namespace}. */
  public static void storeRole(Configuration configuration, String namespace, String recordText)
      throws IOException {
    new RoleStore(configuration).tryAppend(namespace, RoleStore.Entry.INITIAL, recordText, true);
  }
}
