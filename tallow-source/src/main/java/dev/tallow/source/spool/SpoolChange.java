package dev.tallow.source.spool;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One step of a namespace's commit log at the source. {@link SpoolMachine} applies it. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface SpoolChange {
  /** Gives the namespace a tenant id. */
  record Register(TenantId tenant) implements SpoolChange {}

  /** Queues a segment that starts at {@code sealedTo}. */
  record Append(Segment segment) implements SpoolChange {}

  /** Replaces the queued segments inside the range of {@code replacement}. */
  record Replace(SpoolState.Queued replacement) implements SpoolChange {}

  /** Removes the queued segments that end at or before {@code time}. */
  record Release(long time) implements SpoolChange {}

  /** Starts discarding log, or stops if {@code eviction} is null. */
  record SetEviction(@Nullable Gap eviction) implements SpoolChange {}

  /** Replaces the backfill inside the range of {@code backfill}; a finished one only removes. */
  record PutBackfill(Backfill backfill) implements SpoolChange {}

  /** The remote site has confirmed the backfill part with {@code checksum}. */
  record ConfirmBackfillPart(long checksum) implements SpoolChange {}

  /** Sets {@link SpoolState#mode} and {@link SpoolState#pauseSuspended}. */
  record SetMode(SpoolState.Mode mode, boolean pauseSuspended) implements SpoolChange {}

  /** Replaces {@link SpoolState#answeredGenerations}. */
  record SetAnsweredGenerations(Map<String, Integer> generations) implements SpoolChange {}

  record AddEvent(Event event) implements SpoolChange {}

  /** Invalidates every stored part that no commit refers to yet. */
  record AdvancePartEpoch() implements SpoolChange {}

  /**
   * Ends an eviction or an open gap: new log is kept for a baseline that starts after {@code time}.
   */
  record AdmitBaseline(long time) implements SpoolChange {}
}
