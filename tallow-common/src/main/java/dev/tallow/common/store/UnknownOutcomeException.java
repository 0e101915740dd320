package dev.tallow.common.store;

import java.io.IOException;

/**
 * A commit may or may not have taken effect, now or later. Delete nothing that it refers to, and
 * read the log before deciding again.
 */
public final class UnknownOutcomeException extends IOException {
  private static final long serialVersionUID = 1L;

  public UnknownOutcomeException(String commitName, String reason) {
    super("the outcome of " + commitName + " is unknown: " + reason);
  }

  public UnknownOutcomeException(String commitName, IOException cause) {
    super("the outcome of " + commitName + " is unknown: " + cause.getMessage(), cause);
  }
}
