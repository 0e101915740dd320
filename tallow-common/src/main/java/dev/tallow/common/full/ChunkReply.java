package dev.tallow.common.full;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.KeyRange;
import java.util.List;

/**
 * The server's answer to a {@link ChunkRequest}.
 *
 * @param rowCount of the candidate
 * @param holes ranges of timestamps in which the candidate has no cell
 * @param missing what the candidate lacks: a bit per probe, or the packed ids of rows. In a reply
 *     to {@code REUSE}, the end of the rows that the outcome concerns.
 */
public record ChunkReply(Outcome outcome, int rowCount, List<Hole> holes, byte[] missing) {
  /** What the sender does next. */
  public enum Outcome {
    /** The chunk, or the run, is durable. */
    STORED,
    /** The server is at {@code full.comparisons}; repeat the request later. */
    BUSY,
    DIFFERS,
    NEEDS_SYMBOLS,
    NEEDS_ROWS,
    /** The candidate has the cells, but with other sequence ids. */
    NEEDS_POSITIONS,
    NEEDS_ALL
  }

  /** The timestamps strictly between {@code after} and {@code before}. */
  public record Hole(long after, long before) {
    public boolean contains(long timestamp) {
      return after < timestamp && timestamp < before;
    }
  }

  public static ChunkReply of(Outcome outcome) {
    return new ChunkReply(outcome, 0, List.of(), Cell.EMPTY);
  }

  /** Returns a reply to {@code REUSE} whose outcome concerns only the first rows {@code prefix}. */
  public static ChunkReply ofPrefix(Outcome outcome, KeyRange prefix) {
    return new ChunkReply(outcome, 0, List.of(), prefix.end());
  }

  /** Returns the rows of {@code requested} that this reply to {@code REUSE} concerns. */
  public KeyRange getPrefix(KeyRange requested) {
    return requested.intersect(new KeyRange(requested.start(), missing));
  }
}
