package dev.tallow.source.spool;

import dev.tallow.common.model.Gap;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.CommitLog;
import dev.tallow.common.store.RunFormat;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The source's durable queue of one namespace's segments. Every change is a conditional commit, so
 * any agent may call any method. Implementations are thread-safe.
 */
public interface TenantSpool extends PartStore {
  /** Returns the newest state that this process has seen. */
  SpoolState getState() throws IOException;

  SpoolState refresh() throws IOException;

  /** Returns a state for polling; see {@link CommitLog#getRecent}. */
  SpoolState getRecent() throws IOException;

  /** Returns a recent time up to which the log is durable, without reading the queue again. */
  long getSealedTime() throws IOException;

  /** Gives the namespace a tenant id, unless it has one. */
  default SpoolState register() throws IOException {
    return register(OptionalLong.empty());
  }

  /** As {@link #register()}, but restores an incarnation that the spool has lost. */
  SpoolState register(OptionalLong recordedIncarnation) throws IOException;

  /**
   * Gives the queue the id of a tenant that rejoins this site, although that id has ended here or
   * has a successor. Does nothing while the queue has an id or any segment.
   */
  SpoolState registerAgain(TenantId tenant) throws IOException;

  /**
   * Restores an incarnation that the spool has lost, with {@code gap} up to {@code time}. Does
   * nothing if the queue has an id, or had this or a later one.
   *
   * @param namespaceDropped whether the id ends at {@code time}
   */
  void registerWithGap(long incarnation, Gap gap, long time, boolean namespaceDropped)
      throws IOException;

  /**
   * Reserves space for a part and stores it durably. Under pressure, the tenant furthest over its
   * share is evicted first.
   *
   * @return false if this tenant was evicted instead, or is discarding log. The caller then passes
   *     the range to {@link #discard}.
   */
  @Override
  boolean storePart(RunFormat.Encoded part) throws IOException;

  PartReservations getReservations();

  /**
   * Appends a segment whose parts are stored. A segment that ends with {@link
   * Operation.DropNamespace} ends the tenant id. A gap segment is also recorded as an event.
   *
   * @return false if the segment does not start at {@link SpoolState#sealedTo}, or the tenant is
   *     discarding log; its parts are then deleted
   */
  boolean append(Segment segment) throws IOException;

  /**
   * Extends the gap of a tenant that {@link SpoolState#isDiscarding} to {@code time}.
   *
   * @param namespaceDropped whether the namespace was dropped at {@code time}
   */
  void discard(long time, boolean namespaceDropped) throws IOException;

  /**
   * Whether a segment that ends at {@code time} could be sent at once as a frame. It then costs the
   * spool nothing, and need not wait for {@code log.seal-interval}.
   */
  default boolean isFrameDue(long time) throws IOException {
    return false;
  }

  /** Notes in memory that the tenant has no change in {@code idle}, which starts at sealedTo. */
  void reportIdle(Segment idle);

  /** Returns the idle range that follows the last sealed segment, if one is known. */
  Optional<Segment> findIdleRange() throws IOException;

  /** Reads {@code maxLength} bytes of a part, or fewer if it is truncated. */
  byte[] readPart(ObjectRef part, int offset, int maxLength) throws IOException;

  /**
   * Keeps this process from replacing the segments up to {@code time}, whose parts are in flight or
   * stored at the remote site and would cross the link again. Replaces the previous report.
   */
  void reportShipping(long time);

  /**
   * Frees the segments of {@code tenant} up to {@code time}, which are durable at the remote site.
   */
  void release(TenantId tenant, long time) throws IOException;

  /** Replaces the queued log by a gap, and discards new log until {@link #admitBaseline}. */
  void evict(Gap gap) throws IOException;

  /**
   * Ends {@code tenant}, whose drop the spool has lost. Its queued log may hold writes of a later
   * namespace, and becomes a gap. Does nothing if the queue has no log and no id of {@code tenant}.
   */
  void endTenant(TenantId tenant) throws IOException;

  /** Keeps log again, for a full that is about to take its snapshots. Idempotent. */
  SpoolState admitBaseline() throws IOException;

  void setMode(SpoolState.Mode mode) throws IOException;

  /** Raises {@link SpoolState#answeredGenerations} to {@code generations}. */
  void recordAnsweredGenerations(Map<String, Integer> generations) throws IOException;
}
