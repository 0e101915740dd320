package dev.tallow.plugin.source;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records that a region's opening depends on. The first result is kept, so a presence
 * record that is written late has the same content as a timely one. Thread-safe.
 */
final class OpeningReader {
  private final RegionInfo region;
  private final Configuration configuration;
  private final AtomicReference<@Nullable Result> result = new AtomicReference<>();

  private volatile boolean skipsPendingRecords;

  /** {@code raises} is read first, so {@code generation} follows their schema changes. */
  record Result(
      List<PendingRaises.Raise> raises, long generation, PendingChanges.Content pending) {}

  OpeningReader(RegionInfo region, Configuration configuration) {
    this.region = region;
    this.configuration = configuration;
  }

  /**
   * Leaves only the generation to read, for an opening that is a loss of its tenant. One table's
   * unreadable record would otherwise block all later records of the server.
   */
  void skipPendingRecords() {
    skipsPendingRecords = true;
  }

  long readGeneration(ControlDirectory control) throws IOException {
    if (skipsPendingRecords && result.get() == null) {
      requireCompleteJournal(control);
      return control.getJournal().readGeneration(region.getTable());
    }
    return readOnce(control).generation();
  }

  Result readOnce(ControlDirectory control) throws IOException {
    if (result.get() == null) {
      requireCompleteJournal(control);
      result.compareAndSet(
          null,
          new Result(
              control.getPendingRaises(region.getTable()).listRaises(region.getEncodedName()),
              control.getJournal().readGeneration(region.getTable()),
              control.getPendingChanges(region.getEncodedName()).read(control)));
    }
    return getResult();
  }

  /** Requires a successful {@link #readOnce}. */
  Result getResult() {
    return Objects.requireNonNull(result.get());
  }

  private void requireCompleteJournal(ControlDirectory control) throws IOException {
    // A generation that the master has yet to write would order this region's entries before
    // the creation of their table, which a restore would then replay over them.
    if (MasterJournal.isBacklogged(configuration)) {
      // Reports an exhausted quota as such, because a hook does not wait for that to end.
      control.getRecords().requireFreeSpace();
      throw new IOException("the master has not written its pending records yet");
    }
    if (MasterJournal.hasMissingRecords(control, new ClusterFlags(configuration))) {
      control.recordReset();
    }
  }
}
