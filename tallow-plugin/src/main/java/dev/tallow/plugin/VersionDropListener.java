package dev.tallow.plugin;

import org.apache.hadoop.hbase.Cell;

/** Learns of the {@link OutlivingVersions} that one flush or compaction drops. */
public interface VersionDropListener {
  /** For a table whose answers no log has to reproduce. */
  VersionDropListener NONE = new VersionDropListener() {};

  /** {@code put} is valid only during the call. */
  default void addDroppedPut(Cell put) {}

  /** Follows the last cell, and precedes the commit. */
  default void endOutput() {}
}
