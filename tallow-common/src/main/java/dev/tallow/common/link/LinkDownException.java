package dev.tallow.common.link;

import java.io.IOException;

/** A request failed because of its connection, so nothing is wrong with the request itself. */
public final class LinkDownException extends IOException {
  private static final long serialVersionUID = 1L;

  public LinkDownException(String message) {
    super(message);
  }
}
