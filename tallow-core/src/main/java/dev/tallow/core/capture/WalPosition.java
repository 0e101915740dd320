package dev.tallow.core.capture;

/** A position in a WAL stream. Only the {@link WalSource} interprets it. */
public record WalPosition(String file, long offset) {
  /** Before the first file that the stream still has. */
  public static final WalPosition START = new WalPosition("", 0);
}
