package dev.tallow.common.work;

import com.google.common.base.Strings;
import com.google.common.base.Throwables;
import java.util.Optional;

/** The text of exceptions in status and in job records. */
public final class Failures {
  private Failures() {}

  /**
   * Returns the first line of the message of {@code failure}, and its root cause if that line omits
   * it.
   */
  public static String describeFailure(Throwable failure) {
    return appendRootCause(getMessageOrClass(failure), failure);
  }

  /** As {@link #describeFailure}, but starts with the class name of {@code failure}. */
  public static String describeFailureWithClass(Throwable failure) {
    return appendRootCause(formatClassAndMessage(failure), failure);
  }

  private static String appendRootCause(String summary, Throwable failure) {
    Throwable rootCause = Throwables.getRootCause(failure);
    if (summary.contains(getMessageOrClass(rootCause))) {
      return summary;
    }
    return summary + (summary.endsWith(":") ? " " : ": ") + formatClassAndMessage(rootCause);
  }

  private static String getMessageOrClass(Throwable failure) {
    return findFirstLine(failure).orElse(failure.getClass().getName());
  }

  private static String formatClassAndMessage(Throwable failure) {
    return failure.getClass().getName()
        + findFirstLine(failure).map(line -> ": " + line).orElse("");
  }

  /** The later lines of a remote exception's message are the server's stack trace. */
  private static Optional<String> findFirstLine(Throwable failure) {
    return Strings.nullToEmpty(failure.getMessage()).strip().lines().findFirst().map(String::strip);
  }
}
