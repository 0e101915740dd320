package dev.tallow.plugin.source;

import dev.tallow.plugin.QuotasAndGrants;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.master.MasterServices;
import org.apache.hbase.thirdparty.com.google.common.collect.Lists;

/**
 * Saves a namespace's quotas and grants before a drop deletes them. Capture reads them from HBase
 * for each definition of the namespace in the journal, which may be after the drop. Thread-safe.
 */
final class SettingsRecorder {
  private static final long TIMEOUT_SECONDS = 10;

  /** Its thread reads as the master's user, not as the client that requested the drop. */
  private static final ExecutorService EXECUTOR = RecordWriter.createExecutor("tallow-settings");

  private SettingsRecorder() {}

  /** Never throws. After a failure, capture uses the settings that remain after the drop. */
  static void saveSettings(MasterServices master, String namespace) {
    Hook.runGuarded(
        () -> {
          Configuration configuration = master.getConfiguration();
          if (QuotasAndGrants.isEnabled(configuration)
              && !new ClusterFlags(configuration).isDisabled()) {
            Future<?> task =
                EXECUTOR.submit(
                    () -> {
                      writeSettings(master, namespace);
                      return null;
                    });
            try {
              task.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
            } finally {
              task.cancel(false);
            }
          }
        },
        cause -> {});
  }

  /** Writes them for the journal's last definition of {@code namespace}, unless it is released. */
  private static void writeSettings(MasterServices master, String namespace) throws IOException {
    JournalFiles files = ControlDirectory.open(master.getConfiguration()).getJournal();
    for (long number : Lists.reverse(files.listNumbers())) {
      if (files.findFile(number).orElse(List.of()).stream()
          .anyMatch(
              record ->
                  record.kind() == JournalRecord.Kind.DEFINE_NAMESPACE
                      && record.tenant().equals(namespace))) {
        try (Admin admin = master.getConnection().getAdmin()) {
          files.saveSettings(
              number,
              namespace,
              QuotasAndGrants.readSettings(
                  admin, namespace, () -> Set.of(admin.listTableNamesByNamespace(namespace))));
        }
        return;
      }
    }
  }
}
