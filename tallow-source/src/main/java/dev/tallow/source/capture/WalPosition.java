package dev.tallow.source.capture;

/** A position in a WAL stream. Only the {@link WalSource} interprets it. */
public record WalPosition(String file, long offset) {
  /** Before the first file that the stream still has. */
  public static final WalPosition START = new WalPosition("", 0);

  /** Estimates the distance to {@code end}; it is unknown, and thus largest, in another file. */
  long estimateBytesTo(WalPosition end) {
    return file.equals(end.file) ? Math.max(0, end.offset - offset) : Long.MAX_VALUE;
  }
}
