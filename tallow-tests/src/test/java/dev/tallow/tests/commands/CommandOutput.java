package dev.tallow.tests.commands;

/**
 * What a command has told the operator.
 *
 * @param bound null unless the command has reported a new primary, or repeated a promotion's bound
 */
public record CommandOutput(Status status, LossBound bound, String message) {
  /** How a command ends. */
  public enum Status {
    SUCCEEDED,
    REFUSED,
    /** The previous primary is writable. */
    CANCELLED,
    /** The command timed out, was interrupted or got no answer, and its request may go on. */
    PENDING,
    /** The command outlasted its timeout. */
    HUNG
  }

  /**
   * The writes that a new primary may lack.
   *
   * @param fromTime it has every write that was acknowledged earlier; zero if that is unknown
   * @param toTime the other site acknowledges no write that starts later; {@link Long#MAX_VALUE} if
   *     it may still be writable
   */
  public record LossBound(long fromTime, long toTime) {
    public static final LossBound NONE = new LossBound(Long.MAX_VALUE, 0);
    public static final LossBound UNKNOWN = new LossBound(0, Long.MAX_VALUE);

    /** Takes the fields of a promotion's output. */
    public static LossBound ofPromotion(long recoveryPoint, boolean isDrained, long lossSeconds) {
      if (recoveryPoint == 0 || !isDrained) {
        return new LossBound(recoveryPoint, Long.MAX_VALUE);
      }
      return lossSeconds == 0
          ? NONE
          : new LossBound(recoveryPoint, recoveryPoint + 1_000 * lossSeconds);
    }

    boolean isDrained() {
      return toTime != Long.MAX_VALUE;
    }
  }

  public static CommandOutput of(Status status, String message) {
    return new CommandOutput(status, null, message);
  }

  public static CommandOutput ofBound(LossBound bound) {
    return new CommandOutput(Status.SUCCEEDED, bound, "");
  }

  @Override
  public String toString() {
    return status
        + (bound == null ? "" : bound.equals(LossBound.NONE) ? " lossless" : " " + bound)
        + " "
        + message.strip();
  }
}
