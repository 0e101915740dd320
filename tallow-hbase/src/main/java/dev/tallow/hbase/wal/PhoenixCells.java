package dev.tallow.hbase.wal;

import java.io.DataInputStream;
import java.io.IOException;
import org.apache.hadoop.hbase.regionserver.wal.CompressionContext;
import org.apache.hadoop.io.WritableUtils;
import org.jspecify.annotations.Nullable;

/**
 * The framing that Apache Phoenix's WAL codec adds to HBase's. An index cell holds a copy of a
 * mutation of an index table. That table's own WAL entry carries it, so the copy is not data.
 */
final class PhoenixCells {
  static final String CODEC = "org.apache.hadoop.hbase.regionserver.wal.IndexedWALEditCodec";

  /** In a compressed WAL each cell starts with one byte, which is this if HBase encoded it. */
  private static final int COMPRESSED_CELL_MARKER = 0;

  /** Stands in place of the length of a plain cell. */
  private static final int INDEX_CELL_MARKER = -1;

  /** The index table's name and the mutation. */
  private static final int INDEX_FIELD_COUNT = 2;

  private PhoenixCells() {}

  /** Skips the next cell if it is an index cell. Otherwise skips only Phoenix's framing of it. */
  static boolean skipIndexCell(WalInputStream input, @Nullable CompressionContext compression)
      throws IOException {
    DataInputStream data = new DataInputStream(input);
    if (compression != null && data.readByte() == COMPRESSED_CELL_MARKER) {
      return false;
    }
    if (data.readInt() != INDEX_CELL_MARKER) {
      input.seek(input.getPos() - Integer.BYTES);
      return false;
    }
    for (int field = 0; field < INDEX_FIELD_COUNT; field++) {
      long length = Integer.toUnsignedLong(WritableUtils.readVInt(data));
      CellLengthChecks.requireAvailable(input, length);
      input.seek(input.getPos() + length);
    }
    return true;
  }
}
