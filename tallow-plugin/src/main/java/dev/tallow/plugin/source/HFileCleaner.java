package dev.tallow.plugin.source;

import dev.tallow.plugin.PluginLinkage;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.hbase.master.HMaster;
import org.apache.hadoop.hbase.master.MasterServices;
import org.apache.hadoop.hbase.master.cleaner.BaseHFileCleanerDelegate;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Holds the archived files that a WAL marker names until they are captured, within the budget, and
 * the {@link LinkedMobFiles}.
 */
public final class HFileCleaner extends BaseHFileCleanerDelegate implements HoldingCleaner {
  /** HBase adds this to the name of a loaded file that has a sequence id. */
  private static final String LOADED_FILE_INFIX = "_SeqId_";

  /** The holds as of the start of the pass, so that other files cost no call to the spool. */
  private volatile Set<String> heldNames = Set.of();

  private volatile @Nullable StuckSnapshots stuckSnapshots;
  private volatile @Nullable LinkedMobFiles linkedMobFiles;

  public HFileCleaner() {
    HeldFiles.markLoaded(HFileCleaner.class);
  }

  @Override
  public void init(Map<String, Object> parameters) {
    if (parameters != null
        && parameters.get(HMaster.MASTER) instanceof MasterServices services
        && PluginLinkage.findSourceFault().isEmpty()) {
      linkedMobFiles =
          new LinkedMobFiles(
              services.getConfiguration(), () -> services.getTableDescriptors().getAll().values());
      StuckSnapshots snapshots = new StuckSnapshots(services);
      stuckSnapshots = snapshots;
      Hook.runGuarded(() -> snapshots.scheduleRetries(this), cause -> {});
    }
  }

  @Override
  public void preClean() {
    HoldingCleaner.super.preClean();
    Optional.ofNullable(linkedMobFiles).ifPresent(LinkedMobFiles::beginPass);
    StuckSnapshots snapshots = stuckSnapshots;
    if (snapshots != null) {
      Hook.runGuarded(snapshots::beginCleanerPass, cause -> {});
    }
    try {
      if (!new ClusterFlags(getConf()).isDisabled()) {
        heldNames = ControlDirectory.open(getConf()).listHeldStoreFiles();
      }
    } catch (IOException | RuntimeException e) {
      LoggerFactory.getLogger(HFileCleaner.class)
          .warn("Tallow cannot list the held store files: {}", e.toString());
    }
  }

  @Override
  public void postClean() {
    StuckSnapshots snapshots = stuckSnapshots;
    if (snapshots != null) {
      Hook.runGuarded(snapshots::endCleanerPass, cause -> {});
    }
    HoldingCleaner.super.postClean();
  }

  @Override
  public Iterable<FileStatus> getDeletableFiles(Iterable<FileStatus> files) {
    LinkedMobFiles mobFiles = linkedMobFiles;
    return selectDeletable(mobFiles == null ? files : mobFiles.selectDeletable(files));
  }

  @Override
  protected boolean isFileDeletable(FileStatus file) {
    return getDeletableFiles(List.of(file)).iterator().hasNext();
  }

  @Override
  public boolean isCandidate(String fileName) {
    return fileName.contains(LOADED_FILE_INFIX) || heldNames.contains(fileName);
  }

  @Override
  public boolean isNeeded(ControlDirectory control, FileStatus file) throws IOException {
    return control.findLoadedFileTenant(file.getPath().getName()).isPresent();
  }

  @Override
  public void recordRelease(
      ControlDirectory control, FileStatus file, boolean attached, String cause)
      throws IOException {
    String name = file.getPath().getName();
    Optional<String> tenant = control.findLoadedFileTenant(name);
    if (attached && tenant.isPresent()) {
      long now = System.currentTimeMillis();
      control.addLoss(
          new LossRecord(
              name, "", Set.of(tenant.get()), true, file.getModificationTime(), now, cause));
    }
    control.releaseLoadedFile(name);
  }
}
