package dev.tallow.common.store;

import java.io.IOException;

/** An intact object that a later release wrote. It is not damage, and nothing may discard it. */
public final class NewerFormatException extends IOException {
  private static final long serialVersionUID = 1L;

  public NewerFormatException(String objectName, String formatName, int version, int maxVersion) {
    super(
        "object %s has %s format version %d, and this release reads up to version %d; upgrade Tallow on this host"
            .formatted(objectName, formatName, version, maxVersion));
  }
}
