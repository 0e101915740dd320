package dev.tallow.plugin.source;

import org.apache.hadoop.hbase.master.cleaner.FileCleanerDelegate;

/** The behaviour of both cleaners. HBase requires each to extend a different base class. */
interface HoldingCleaner extends FileCleanerDelegate, HeldFiles.Policy {
  @Override
  default void preClean() {
    HeldFiles.SHARED.refresh(getConf());
  }

  @Override
  default void postClean() {
    HeldFiles.SHARED.publishHeldBytes(getConf());
  }

  @Override
  default void stop(String reason) {}

  /** A stopped cleaner would block every deletion, and this one has nothing to stop. */
  @Override
  default boolean isStopped() {
    return false;
  }
}
