package dev.tallow.common.format;

import com.google.common.primitives.Ints;
import dev.tallow.common.model.Cell;
import dev.tallow.common.store.CorruptObjectException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The pieces of one field of {@link FieldValues}. Each distinct piece is stored once, without the
 * prefix and suffix that all share, and without a terminator if all have one length. That leaves
 * zstd a fraction of the bytes, and leaves hashes as pure symbols for {@link AlphabetPacker}.
 */
final class FieldPieces {
  private static final int SAME_AS_PREVIOUS = 0;
  private static final int NEW_PIECE = 1;

  /** References from here on are the index of an earlier piece plus this. */
  private static final int EARLIER_PIECE = 2;

  private FieldPieces() {}

  static final class Writer {
    /** Bounds the cost of colliding hashes. A piece that is not found is only stored again. */
    private static final int MAX_PROBE_COUNT = 8;

    private final SplitIntegers.Writer references;
    private final ByteOutput bodies;
    private final List<Piece> pieces = new ArrayList<>();
    private @Nullable Piece[] table = new Piece[16];
    private @Nullable Piece previous;

    private static final class Piece {
      final byte[] value;
      final int start;
      final int end;
      final int hash;
      final int index;

      Piece(byte[] value, int start, int end, int hash, int index) {
        this.value = value;
        this.start = start;
        this.end = end;
        this.hash = hash;
        this.index = index;
      }
    }

    Writer(StreamSet.Writer streams) {
      references = new SplitIntegers.Writer(streams);
      bodies = streams.addTextStream(0);
    }

    /** Adds {@code value[start, end)}, which must not contain a zero byte. */
    void add(byte[] value, int start, int end) {
      int hash = ByteScan.hashRange(value, start, end);
      for (int probe = 0; probe < MAX_PROBE_COUNT; probe++) {
        Piece piece = table[(hash + probe) & (table.length - 1)];
        if (piece == null) {
          break;
        }
        if (piece.hash == hash
            && Arrays.equals(piece.value, piece.start, piece.end, value, start, end)) {
          references.writeUnsigned(
              piece == previous ? SAME_AS_PREVIOUS : EARLIER_PIECE + piece.index);
          previous = piece;
          return;
        }
      }
      references.writeUnsigned(NEW_PIECE);
      Piece piece = new Piece(value, start, end, hash, pieces.size());
      if (pieces.size() * 2 > table.length) {
        table = new Piece[table.length * 4];
        pieces.forEach(this::insert);
      }
      insert(piece);
      pieces.add(piece);
      previous = piece;
    }

    private void insert(Piece piece) {
      for (int probe = 0; probe < MAX_PROBE_COUNT; probe++) {
        int slot = (piece.hash + probe) & (table.length - 1);
        if (table[slot] == null) {
          table[slot] = piece;
          return;
        }
      }
    }

    /** Writes the distinct pieces, and to {@code header} what they share. */
    void finish(byte[] name, ByteOutput header) {
      Piece first = pieces.isEmpty() ? new Piece(Cell.EMPTY, 0, 0, 0, 0) : pieces.get(0);
      int firstLength = first.end - first.start;
      int prefixLength = firstLength;
      int suffixLength = firstLength;
      int minLength = firstLength;
      int maxLength = firstLength;
      int totalLength = 0;
      for (Piece piece : pieces) {
        int length = piece.end - piece.start;
        minLength = Math.min(minLength, length);
        maxLength = Math.max(maxLength, length);
        totalLength += length + 1;
        int mismatch =
            Arrays.mismatch(
                first.value,
                first.start,
                first.start + prefixLength,
                piece.value,
                piece.start,
                piece.end);
        prefixLength = mismatch < 0 ? prefixLength : mismatch;
        suffixLength = countCommonSuffix(first, piece, Math.min(suffixLength, length));
      }
      suffixLength = Math.min(suffixLength, minLength - prefixLength);
      header.writeUnsigned(name.length + prefixLength);
      header.writeBytes(name);
      header.writeBytes(first.value, first.start, prefixLength);
      header.writeUnsigned(suffixLength);
      header.writeBytes(first.value, first.end - suffixLength, suffixLength);
      header.writeUnsigned(
          minLength == maxLength ? minLength - prefixLength - suffixLength + 1 : 0);
      bodies.reserve(totalLength);
      for (Piece piece : pieces) {
        bodies.writeBytes(
            piece.value,
            piece.start + prefixLength,
            piece.end - piece.start - prefixLength - suffixLength);
        if (minLength != maxLength) {
          bodies.writeByte(0);
        }
      }
    }

    private static int countCommonSuffix(Piece left, Piece right, int limit) {
      int length = 0;
      while (length < limit
          && left.value[left.end - 1 - length] == right.value[right.end - 1 - length]) {
        length++;
      }
      return length;
    }
  }

  static final class Reader implements FieldValues.Field {
    private final byte[] prefix;
    private final byte[] suffix;

    /** The length of every body, or -1 if each ends with a zero byte. */
    private final int bodyLength;

    private final SplitIntegers.Reader references;
    private final ByteInput bodies;

    /** The offset in {@code bodies} of each distinct piece so far, and of the next one. */
    private int[] offsets = new int[16];

    private int pieceCount;
    private long index = -1;

    Reader(ByteInput header, StreamSet.Reader streams) throws CorruptObjectException {
      prefix = header.readBytes(header.readBounded("prefix length", Integer.MAX_VALUE));
      suffix = header.readBytes(header.readBounded("suffix length", Integer.MAX_VALUE));
      bodyLength = header.readBounded("piece length", Integer.MAX_VALUE) - 1;
      references = new SplitIntegers.Reader(streams);
      bodies = streams.readStream();
      offsets[0] = bodies.getPosition();
    }

    @Override
    public void appendPiece(ByteOutput value) throws CorruptObjectException {
      long reference = references.readUnsigned();
      if (reference == NEW_PIECE) {
        bodies.skip(bodyLength < 0 ? bodies.findTerminator() + 1 : bodyLength);
        index = pieceCount++;
        offsets = Ints.ensureCapacity(offsets, pieceCount + 1, pieceCount);
        offsets[pieceCount] = bodies.getPosition();
      } else if (reference != SAME_AS_PREVIOUS) {
        index = reference - EARLIER_PIECE;
      }
      if (index < 0 || index >= pieceCount) {
        throw bodies.newError("piece " + index + " is not below " + pieceCount);
      }
      int start = offsets[(int) index];
      value.writeBytes(prefix);
      value.writeBytes(
          bodies.getBuffer(),
          start,
          bodyLength < 0 ? offsets[(int) index + 1] - 1 - start : bodyLength);
      value.writeBytes(suffix);
    }
  }
}
