package dev.tallow.common.resolve;

import com.google.common.primitives.Bytes;
import dev.tallow.common.model.Cell;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Reads HBase's per-cell TTL. A tag is a two-byte length, then a type byte and a value. */
public final class CellTtl {
  private static final byte TTL_TAG_TYPE = 8;
  private static final int TAG_SIZE = Short.BYTES + 1 + Long.BYTES;

  private CellTtl() {}

  static boolean isExpired(Cell cell, long ttlTime) {
    int offset = findTag(cell.tags());
    return offset >= 0
        && cell.timestamp() + ByteBuffer.wrap(cell.tags()).getLong(offset + Short.BYTES + 1)
            < ttlTime;
  }

  /** Returns {@code cell} without a TTL; the same instance if it has none. */
  public static Cell removeTtl(Cell cell) {
    byte[] tags = cell.tags();
    int offset = findTag(tags);
    if (offset < 0) {
      return cell;
    }
    return removeTtl(
        new Cell(
            cell.row(),
            cell.family(),
            cell.qualifier(),
            cell.timestamp(),
            cell.type(),
            cell.value(),
            Bytes.concat(
                Arrays.copyOf(tags, offset),
                Arrays.copyOfRange(tags, offset + TAG_SIZE, tags.length)),
            cell.commitTime(),
            cell.sequenceId()));
  }

  private static int findTag(byte[] tags) {
    int offset = 0;
    while (offset + TAG_SIZE <= tags.length) {
      if (tags[offset + Short.BYTES] == TTL_TAG_TYPE) {
        return offset;
      }
      offset += Short.BYTES + Short.toUnsignedInt(ByteBuffer.wrap(tags).getShort(offset));
    }
    return -1;
  }
}
