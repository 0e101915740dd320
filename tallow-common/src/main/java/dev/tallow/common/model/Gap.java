package dev.tallow.common.model;

import org.jspecify.annotations.Nullable;

/**
 * Why a range of a tenant's log is missing.
 *
 * @param id shared by the segments and events of one loss; null until the loss is committed, and in
 *     earlier formats
 */
public record Gap(Cause cause, String message, @Nullable String id) {

  /** The first segment of an id that a replaced spool has registered again. */
  public static final Gap LOST_ID =
      new Gap(
          Cause.CAPTURE_LOSS,
          "the spool was emptied or replaced by a copy without the tenant's id");

  /** The kinds of loss. */
  public enum Cause {
    /** Retained log reached a cap. */
    CAP_BREACH(Event.Type.CAP_BREACH),
    /** Capture could not account for a WAL or a change. */
    CAPTURE_LOSS(Event.Type.CAPTURE_LOSS),
    /** An operator asked for a re-baseline. */
    OPERATOR(Event.Type.OPERATOR),
    /** An operator removed the tenant from protection. */
    TENANT_REMOVED(Event.Type.TENANT_REMOVED),
    /** The repository lacks log that the source had released. */
    REPOSITORY_LOSS(Event.Type.REPOSITORY_LOSS),
    /** An object is missing or fails its checksum. */
    CORRUPTION(Event.Type.CORRUPTION),
    /** The tenant ran on its promoted copy, whose log is not captured. */
    PROMOTION(Event.Type.PROMOTION),
    /** A failback replaced the source's tables. */
    FAILBACK(Event.Type.FAILBACK);

    private final Event.Type eventType;

    Cause(Event.Type eventType) {
      this.eventType = eventType;
    }

    public Event.Type getEventType() {
      return eventType;
    }
  }

  public Gap(Cause cause, String message) {
    this(cause, message, null);
  }

  /** Whether both gaps are equal apart from their ids. */
  public boolean hasSameReason(Gap other) {
    return cause == other.cause && message.equals(other.message);
  }

  /**
   * Gives a gap without an id that of a loss found at {@code time}, after the log position {@code
   * from}.
   */
  public Gap assignId(long time, long from) {
    String newId =
        "g"
            + Long.toString(time, Character.MAX_RADIX)
            + "-"
            + Long.toString(from, Character.MAX_RADIX);
    return id != null ? this : new Gap(cause, message, newId);
  }
}
