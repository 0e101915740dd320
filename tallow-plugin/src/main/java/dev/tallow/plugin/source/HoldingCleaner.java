package dev.tallow.plugin.source;

import dev.tallow.plugin.PluginLinkage;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.hbase.master.cleaner.FileCleanerDelegate;

/** The behaviour of both cleaners. HBase requires each to extend a different base class. */
interface HoldingCleaner extends FileCleanerDelegate, HeldFiles.Policy {
  @Override
  default void preClean() {
    runIfLinked(() -> HeldFiles.SHARED.refresh(getConf()));
  }

  @Override
  default void postClean() {
    runIfLinked(() -> HeldFiles.SHARED.finishPass(getClass(), getConf()));
  }

  @Override
  default void stop(String reason) {}

  /** A stopped cleaner would block every deletion, and this one has nothing to stop. */
  @Override
  default boolean isStopped() {
    return false;
  }

  /** A failure vetoes nothing, because HBase would then never delete a file again. */
  default Iterable<FileStatus> selectDeletable(Iterable<FileStatus> files) {
    AtomicReference<Iterable<FileStatus>> deletable = new AtomicReference<>(files);
    runIfLinked(() -> deletable.set(HeldFiles.SHARED.selectDeletable(files, this, getConf())));
    return Objects.requireNonNull(deletable.get());
  }

  /** Capture reports a file that was deleted too early, so a failure needs no record. */
  private static void runIfLinked(Hook hook) {
    if (PluginLinkage.findSourceFault().isEmpty()) {
      Hook.runGuarded(hook, cause -> {});
    }
  }
}
