package dev.tallow.plugin.source;

import java.io.IOException;
import java.util.Set;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.hbase.master.cleaner.BaseLogCleanerDelegate;

/** Holds archived WALs until they are captured, within the budget. It needs no running agent. */
public final class WalCleaner extends BaseLogCleanerDelegate implements HoldingCleaner {
  public WalCleaner() {
    HeldFiles.markLoaded(WalCleaner.class);
  }

  @Override
  public Iterable<FileStatus> getDeletableFiles(Iterable<FileStatus> files) {
    return selectDeletable(files);
  }

  @Override
  public boolean isCandidate(String fileName) {
    return WalFileName.tryParse(fileName).isPresent();
  }

  @Override
  public boolean isNeeded(ControlDirectory control, FileStatus file) throws IOException {
    return control.claimArchivedWal(
        WalFileName.parse(file.getPath().getName()), file.getModificationTime());
  }

  /** The file still exists, so its deletion failed and the release lost nothing. */
  @Override
  public void revokeRelease(ControlDirectory control, FileStatus file) throws IOException {
    control.removeLoss(WalFileName.parse(file.getPath().getName()).toString());
  }

  @Override
  public void recordRelease(
      ControlDirectory control, FileStatus file, boolean attached, String cause)
      throws IOException {
    WalFileName name = WalFileName.parse(file.getPath().getName());
    ServerRecords server = control.getServer(name.server());
    if (!attached) {
      server.removeWalFile(name);
      // The first link stays, as the proof that capture has released nothing.
      new ClusterFlags(getConf())
          .getWalLinks(name.server())
          .removeLinks(link -> link.file().equals(name) && link.predecessor() != null);
      return;
    }
    Set<String> tenants = server.isCovered() ? server.listTenants() : Set.of();
    // HBase numbers a WAL file with its creation time.
    control.addLoss(
        new LossRecord(
            name.toString(),
            name.server(),
            tenants,
            true,
            name.number(),
            System.currentTimeMillis(),
            cause));
  }
}
