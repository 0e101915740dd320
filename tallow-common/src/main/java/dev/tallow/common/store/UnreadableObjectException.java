package dev.tallow.common.store;

import java.io.IOException;

/**
 * The store lists an object, but can read no replica of some of its bytes. That may be temporary.
 */
public final class UnreadableObjectException extends IOException {
  private static final long serialVersionUID = 1L;

  private final String objectName;

  public UnreadableObjectException(String objectName, IOException cause) {
    super("object " + objectName + " has no readable replica: " + cause.getMessage(), cause);
    this.objectName = objectName;
  }

  public String getObjectName() {
    return objectName;
  }
}
