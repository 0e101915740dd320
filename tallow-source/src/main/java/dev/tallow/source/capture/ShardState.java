package dev.tallow.source.capture;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The durable state of one capture shard.
 *
 * @param revision the number of changes; each change is conditional on it
 * @param pass the number of capture passes
 * @param sampleTime taken before the last pass listed its servers
 * @param progress of every tenant that {@code delays} lacks
 * @param marks by server, then by epoch or bulk load: what identifies a rewritten entry
 * @param collectedTo by tenant: slices with final times up to this one may have been removed
 * @param walBytes raw WAL captured since the first start
 * @param clockErrors of the passes, without those that a later and larger error covers
 * @param heldBatches those that a slice refers to, oldest first
 */
public record ShardState(
    long revision,
    long pass,
    long sampleTime,
    Progress progress,
    Map<String, Progress> delays,
    Map<String, ServerCursor> servers,
    Map<String, Map<String, Mark>> marks,
    List<Slice> slices,
    Map<String, Long> collectedTo,
    long walBytes,
    List<ClockError> clockErrors,
    List<HeldBatch> heldBatches) {

  static final ShardState EMPTY =
      new ShardState(
          0,
          0,
          0,
          Progress.NONE,
          Map.of(),
          Map.of(),
          Map.of(),
          List.of(),
          Map.of(),
          0,
          List.of(),
          List.of());

  /**
   * A state of format 4 or earlier has no {@code clockErrors} or {@code heldBatches}, and its times
   * were not corrected.
   */
  public ShardState {
    heldBatches = Objects.requireNonNullElse(heldBatches, List.of());
    if (clockErrors == null) {
      clockErrors =
          List.of(ClockError.createRounded(sampleTime, ClockOffset.UNMEASURED.getErrorMillis()));
    }
  }

  /** The last sequence id of an epoch, and the sample time at which it was captured. */
  public record Mark(long sequenceId, long time) {}

  /** An older copy of the spool reuses revision numbers, with later sample times. */
  public record Revision(long number, long sampleTime) {}

  boolean isSameRevision(ShardState other) {
    return toRevision().equals(other.toRevision());
  }

  public Revision toRevision() {
    return new Revision(revision, sampleTime);
  }

  /** Returns this state with cursors that give no unread entry a time before {@code time}. */
  ShardState withMinCommitTime(long time) {
    return new ShardState(
        revision,
        pass,
        sampleTime,
        progress,
        delays,
        new TreeMap<>(Maps.transformValues(servers, server -> server.withMinCommitTime(time))),
        marks,
        slices,
        collectedTo,
        walBytes,
        clockErrors,
        heldBatches);
  }

  public Progress getProgress(String tenant) {
    return delays.getOrDefault(tenant, progress);
  }

  /** Returns the largest error of the commit times from {@code time} on. */
  long findClockErrorMillis(long time) {
    return clockErrors.stream()
        .filter(error -> error.time() >= time)
        .mapToLong(ClockError::millis)
        .reduce(0, Math::max);
  }

  ServerCursor getServer(String server) {
    return servers.getOrDefault(server, ServerCursor.NEW);
  }

  ServerCursor.StreamCursor getCursor(StreamId stream) {
    return getServer(stream.server()).getStream(stream.stream());
  }

  /** Returns the position before which no held batch needs the server's WALs, by stream. */
  Map<String, WalPosition> findReleasablePositions(String server) {
    Map<String, WalPosition> positions = new TreeMap<>();
    streamHeldReads(server).forEach(read -> positions.putIfAbsent(read.stream(), read.from()));
    getServer(server)
        .streams()
        .forEach((name, cursor) -> positions.putIfAbsent(name, cursor.position()));
    return positions;
  }

  /** Whether the server is dead, and nothing needs its WALs. */
  boolean canRetire(String server) {
    return getServer(server).finished() && streamHeldReads(server).findAny().isEmpty();
  }

  private Stream<HeldBatch.ReadRange> streamHeldReads(String server) {
    return heldBatches.stream()
        .flatMap(batch -> batch.reads().stream())
        .filter(read -> read.server().equals(server));
  }

  /** Returns the part of {@link #getBatchBytes} that is not stored. */
  long getHeldBytes() {
    Map<String, Integer> sizes = getBatchSizes();
    return heldBatches.stream().mapToLong(batch -> sizes.getOrDefault(batch.name(), 0)).sum();
  }

  /** Returns the size of each batch that a slice refers to, by name. */
  public Map<String, Integer> getBatchSizes() {
    Map<String, Integer> sizes = new HashMap<>();
    for (Slice slice : slices) {
      if (slice.extent() != null) {
        sizes.put(slice.extent().batch(), slice.extent().batchSize());
      }
    }
    return sizes;
  }

  public long getBatchBytes() {
    return getBatchSizes().values().stream().mapToLong(Integer::longValue).sum();
  }

  /** Whether a stream has durable entries that the last pass left unread. */
  public boolean isBacklogged() {
    return streamCursors().anyMatch(ServerCursor.StreamCursor::backlogged);
  }

  Stream<ServerCursor.StreamCursor> streamCursors() {
    return servers.values().stream().flatMap(server -> server.streams().values().stream());
  }
}
