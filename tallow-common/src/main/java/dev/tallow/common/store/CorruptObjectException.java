package dev.tallow.common.store;

import java.io.IOException;

/** Stored or received bytes fail their checksum or do not follow their format. */
public final class CorruptObjectException extends IOException {
  private static final long serialVersionUID = 1L;

  public CorruptObjectException(String objectName, String problem) {
    super("object " + objectName + " is corrupt: " + problem);
  }
}
