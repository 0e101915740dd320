package dev.tallow.plugin.source;

import java.io.IOException;
import org.apache.hadoop.hbase.master.MasterServices;

/**
 * Finds the masters that may have run DDL without the plugin.
 *
 * @param ranWithoutPlugin whether {@code master} served clients before it loaded the plugin
 * @param namespaceVersion from {@link MasterElection#readNamespaceVersion}, read before {@code
 *     master} writes its own namespaces
 */
record UnjournaledMasters(MasterServices master, boolean ranWithoutPlugin, long namespaceVersion) {

  /** Records a loss for each, unless no earlier master had the plugin, and deletes its marker. */
  void reportLosses(
      ControlDirectory control, ClusterFlags flags, JournalWriter.LossRecorder recorder)
      throws IOException {
    String self = master.getServerName().getServerName();
    boolean hasPredecessor =
        flags.listWriters().stream()
            .filter(process -> process.startsWith(MasterJournal.PROCESS_PREFIX))
            .anyMatch(process -> !process.equals(MasterJournal.PROCESS_PREFIX + self));
    if (hasPredecessor && ranWithoutPlugin) {
      recorder.recordLoss(describeMissingPlugin(self));
    }
    ProcessMarkers processes = new ProcessMarkers(master.getConfiguration());
    for (String name : processes.listActiveMasters()) {
      MasterElection previous = MasterElection.parse(name);
      if (!previous.master().equals(self)) {
        WriteCounter counter = control.getCounter(MasterJournal.PROCESS_PREFIX + previous.master());
        if (hasPredecessor
            && previous.mayHaveRunDdl(namespaceVersion)
            && counter.findValue().isEmpty()) {
          recorder.recordLoss(describeMissingPlugin(previous.master()));
        }
        processes.removeActiveMaster(name);
      }
    }
  }

  private static String describeMissingPlugin(String master) {
    return "master " + master + " was active without the plugin, so its DDL is not in the journal";
  }
}
