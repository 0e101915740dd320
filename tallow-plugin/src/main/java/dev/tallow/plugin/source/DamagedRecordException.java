package dev.tallow.plugin.source;

import java.io.IOException;

/** A record fails its checksum, as all do after a copy that dropped extended attributes. */
public final class DamagedRecordException extends IOException {
  private static final long serialVersionUID = 1L;

  DamagedRecordException(String message) {
    super(message);
  }
}
