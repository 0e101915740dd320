package dev.tallow.common.resolve;

import com.google.common.primitives.Bytes;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.TableSchema;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Reads HBase's per-cell TTL. A tag is a two-byte length, then a type byte and a value. */
public final class CellTtl {
  private static final byte TTL_TAG_TYPE = 8;
  private static final int TAG_SIZE = Short.BYTES + 1 + Long.BYTES;

  private CellTtl() {}

  public static boolean isExpired(Cell cell, long ttlTime) {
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

  /** Returns {@code put} at the later {@code timestamp}, with a TTL that keeps its expiry time. */
  public static Cell moveKeepingExpiry(Cell put, long timestamp, TableSchema.Family family) {
    int offset = findTag(put.tags());
    long ttlMillis =
        offset < 0 ? Long.MAX_VALUE : ByteBuffer.wrap(put.tags()).getLong(offset + Short.BYTES + 1);
    // MIN_VERSIONS exempts a version from its family's TTL, but not from a TTL of its own.
    if (family.ttlSeconds() != Integer.MAX_VALUE && family.minVersions() == 0) {
      ttlMillis = Math.min(ttlMillis, family.ttlSeconds() * 1000L);
    }
    byte[] tags = put.tags();
    if (ttlMillis != Long.MAX_VALUE && timestamp != put.timestamp()) {
      tags =
          Bytes.concat(
              removeTtl(put).tags(),
              ByteBuffer.allocate(TAG_SIZE)
                  .putShort((short) (TAG_SIZE - Short.BYTES))
                  .put(TTL_TAG_TYPE)
                  .putLong(ttlMillis - (timestamp - put.timestamp()))
                  .array());
    }
    return new Cell(
        put.row(), put.family(), put.qualifier(), timestamp, put.type(), put.value(), tags, 0, 0);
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
