package dev.tallow.plugin.standby;

import java.io.IOException;
import java.util.List;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.MultiVersionConcurrencyControl;
import org.apache.hadoop.hbase.util.Pair;

/**
 * Gives an applier's HFiles a sequence id where HBase gives none: during another flush, and in a
 * store with the FILE tracker. Without one, earlier cells with equal keys would override theirs.
 */
final class LoadOrder {
  static final String SEQUENCE_ID_INFIX = "_SeqId_";

  private static final int MAX_FLUSH_ATTEMPTS = 100;

  private LoadOrder() {}

  /** Changes the final names in {@code files}, the pairs of one family's staged and final paths. */
  static void assignSequenceIds(HRegion region, List<Pair<Path, Path>> files) throws IOException {
    if (files.stream().allMatch(file -> file.getSecond().getName().contains(SEQUENCE_ID_INFIX))) {
      return;
    }
    MultiVersionConcurrencyControl.WriteEntry entry = region.getMVCC().begin();
    region.getMVCC().completeAndWait(entry);
    flushRegion(region);
    for (Pair<Path, Path> file : files) {
      file.setSecond(file.getSecond().suffix(SEQUENCE_ID_INFIX + entry.getWriteNumber() + "_"));
    }
  }

  /** Recovery skips the WAL entries below the sequence id of a store's files. */
  private static void flushRegion(HRegion region) throws IOException {
    for (int attempt = 0; attempt < MAX_FLUSH_ATTEMPTS; attempt++) {
      if (region.flush(true).getResult() != HRegion.FlushResult.Result.CANNOT_FLUSH) {
        return;
      }
      region.waitForFlushes();
    }
    throw new IOException(
        "region %s could not flush before a bulk load in %d attempts"
            .formatted(region.getRegionInfo().getEncodedName(), MAX_FLUSH_ATTEMPTS));
  }
}
