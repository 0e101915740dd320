package dev.tallow.plugin;

import java.io.InterruptedIOException;
import org.apache.hadoop.hbase.Cell;

/** Learns of the {@link OutlivingVersions} that one flush or compaction drops. */
public interface VersionDropListener {
  /** For a table whose answers no log has to reproduce. */
  VersionDropListener NONE = new VersionDropListener() {};

  /**
   * Returns false if the output must keep {@code put}, which is valid only during the call.
   *
   * @param uncoverTime the earliest time at which an expiry would make {@code put} visible
   */
  default boolean addDroppedPut(Cell put, long uncoverTime) {
    return true;
  }

  /**
   * Follows the last cell, and precedes the commit.
   *
   * @throws InterruptedIOException to cancel a compaction; never for a flush
   */
  default void endOutput() throws InterruptedIOException {}
}
