package dev.tallow.common.store;

/** Encodes records as versioned, checksummed bytes. Implementations are thread-safe. */
public interface DocumentFormat {
  /** The format version that this release writes, and the highest that it reads. */
  int VERSION = 6;

  byte[] encode(Object document);

  /** Marks {@code document}, whose type is unchanged since {@code version}, with that version. */
  byte[] encodeAsVersion(Object document, int version);

  /** Decodes {@code content}; {@code name} appears in error messages. */
  <T> T decode(String name, byte[] content, Class<T> type)
      throws CorruptObjectException, NewerFormatException;
}
