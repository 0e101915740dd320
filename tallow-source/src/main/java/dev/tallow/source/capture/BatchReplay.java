package dev.tallow.source.capture;

import com.google.common.collect.Multimaps;
import com.google.common.primitives.Bytes;
import dev.tallow.common.store.IoFutures;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;

/**
 * Computes the slices of a held batch from its WALs. A WAL may have lost entries since, so only a
 * slice's checksum proves a result.
 *
 * @param readers on which the streams are read concurrently
 */
record BatchReplay(WalSource source, Executor readers) {
  /** The contents by tenant, and the losses that the WALs' reads reported. */
  record Result(Map<String, byte[]> contents, List<WalSource.Loss> losses) {}

  private record RangeResult(Map<String, SliceCodec> codecs, List<WalSource.Loss> losses) {}

  /** Omits those of {@code tenants} that have no cells. Charges large entries to {@code pass}. */
  Result replayBatch(HeldBatch batch, Set<String> tenants, LargeEntryBudget.Pass pass)
      throws IOException {
    // After a rollback of the spool, a batch can refer to a server that is retired.
    Set<String> servers = source.listServers();
    List<HeldBatch.ReadRange> ranges =
        batch.reads().stream().filter(range -> servers.contains(range.server())).toList();
    Map<HeldBatch.ReadRange, RangeResult> results = new HashMap<>();
    IoFutures.callAll(prepareStreamReplays(ranges, tenants, pass), readers)
        .forEach(results::putAll);
    Map<String, List<byte[]>> pieces = new HashMap<>();
    List<WalSource.Loss> losses = new ArrayList<>();
    for (HeldBatch.ReadRange range : ranges) {
      RangeResult result = Objects.requireNonNull(results.get(range));
      losses.addAll(result.losses());
      result
          .codecs()
          .forEach(
              (tenant, codec) ->
                  pieces
                      .computeIfAbsent(tenant, name -> new ArrayList<>())
                      .addAll(codec.listFrames()));
    }
    Map<String, byte[]> contents = new HashMap<>();
    pieces.forEach(
        (tenant, list) -> contents.put(tenant, Bytes.concat(list.toArray(byte[][]::new))));
    return new Result(contents, losses);
  }

  /** Returns one call for each stream, since a stream's reader has one position. */
  private List<Callable<Map<HeldBatch.ReadRange, RangeResult>>> prepareStreamReplays(
      List<HeldBatch.ReadRange> ranges, Set<String> tenants, LargeEntryBudget.Pass pass) {
    List<Callable<Map<HeldBatch.ReadRange, RangeResult>>> replays = new ArrayList<>();
    for (Collection<HeldBatch.ReadRange> streamRanges :
        Multimaps.index(ranges, range -> new StreamId(range.server(), range.stream()))
            .asMap()
            .values()) {
      replays.add(
          () -> {
            Map<HeldBatch.ReadRange, RangeResult> results = new HashMap<>();
            for (HeldBatch.ReadRange range : streamRanges) {
              results.put(range, replayRange(range, tenants, pass));
            }
            return results;
          });
    }
    return replays;
  }

  private RangeResult replayRange(
      HeldBatch.ReadRange range, Set<String> tenants, LargeEntryBudget.Pass pass)
      throws IOException {
    List<WalSource.Loss> losses = new ArrayList<>();
    Map<String, SliceCodec> codecs = new HashMap<>();
    WalPosition position = range.from();
    long time = range.firstTime();
    while (true) {
      try (LargeEntryBudget.Lease lease = pass.openLease()) {
        WalSource.Read read =
            source.reread(
                range.server(),
                range.stream(),
                position,
                range.to(),
                PassReader.SOURCE_READ_BYTES,
                lease);
        losses.addAll(read.losses());
        long previousBytes = sumRawBytes(codecs);
        time = appendEntries(read.entries(), range, time, tenants, codecs);
        // The frames, and their concatenation.
        lease.retainBytes(2 * (sumRawBytes(codecs) - previousBytes));
        if (read.reachedEnd()) {
          codecs.values().forEach(SliceCodec::closeFrame);
          return new RangeResult(codecs, losses);
        }
        if (lease.isRefused()) {
          // The passes that can free space may need this thread for their writes.
          if (!pass.hasSpace() || Thread.currentThread().isInterrupted()) {
            throw new IOException(
                "the replay of %s has no heap for the large entry at %s"
                    .formatted(range, read.next()));
          }
        } else if (read.next().equals(position)) {
          throw new IOException(
              "the replay of %s does not advance at %s".formatted(range, position));
        }
        position = read.next();
      }
    }
  }

  /** Returns the time of the last entry with cells, or {@code previousTime} without one. */
  private static long appendEntries(
      List<WalEntry> entries,
      HeldBatch.ReadRange range,
      long previousTime,
      Set<String> tenants,
      Map<String, SliceCodec> codecs) {
    long time = previousTime;
    for (WalEntry entry : entries) {
      if (entry.payload() instanceof WalEntry.Cells cells) {
        time = StreamRead.advanceTime(time, entry, range.clockOffsetMillis(), range.latestTime());
        if (tenants.contains(entry.tenant())) {
          codecs
              .computeIfAbsent(entry.tenant(), tenant -> new SliceCodec(false))
              .append(
                  Slice.formatEpochKey(entry.table(), entry.epoch()),
                  time,
                  entry.sequenceId(),
                  cells.cells());
        }
      }
    }
    return time;
  }

  private static long sumRawBytes(Map<String, SliceCodec> codecs) {
    return codecs.values().stream().mapToLong(SliceCodec::getRawBytes).sum();
  }
}
