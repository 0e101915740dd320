package dev.tallow.core.store;

/** Encodes records as versioned, checksummed bytes. Implementations are thread-safe. */
public interface DocumentFormat {
  byte[] encode(Object document);

  /** Decodes {@code content}; {@code name} appears in error messages. */
  <T> T decode(String name, byte[] content, Class<T> type)
      throws CorruptObjectException, NewerFormatException;
}
