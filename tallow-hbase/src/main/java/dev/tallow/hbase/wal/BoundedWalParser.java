package dev.tallow.hbase.wal;

import static dev.tallow.hbase.wal.CellLengthChecks.readLength;

import java.io.EOFException;
import java.io.IOException;
import java.util.Set;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.codec.Codec;
import org.apache.hadoop.hbase.io.util.Dictionary;
import org.apache.hadoop.hbase.regionserver.wal.ProtobufWALTailingReader;
import org.apache.hadoop.hbase.regionserver.wal.SecureWALCellCodec;
import org.apache.hadoop.hbase.regionserver.wal.WALCellCodec;
import org.apache.hadoop.hbase.shaded.protobuf.generated.WALProtos;
import org.apache.hadoop.hbase.wal.WALEdit;
import org.apache.hbase.thirdparty.com.google.protobuf.WireFormat;

/**
 * HBase's WAL parser, which allocates whatever length the file declares, with a check before each
 * such allocation. One damaged length would otherwise exhaust the heap of every agent in turn.
 */
final class BoundedWalParser extends ProtobufWALTailingReader {
  /** A timestamp and a type, which no compression shortens. */
  private static final int MIN_CELL_BYTES = 9;

  /** The codecs whose framing is known. Any other one decodes its cells unchecked. */
  private static final Set<String> KNOWN_CODECS =
      Set.of(WALCellCodec.class.getName(), SecureWALCellCodec.class.getName(), PhoenixCells.CODEC);

  /** Stands for a skipped cell, because HBase counts an entry's cells. */
  private static final KeyValue PLACEHOLDER =
      new KeyValue(
          new byte[1],
          WALEdit.METAFAMILY,
          HConstants.EMPTY_BYTE_ARRAY,
          HConstants.EMPTY_BYTE_ARRAY);

  private final WalInputStream input;

  BoundedWalParser(WalInputStream input) {
    this.input = input;
  }

  /** Tests whether the protobuf message at the input's position ends within the input. */
  static boolean isMessageComplete(WalInputStream input) throws IOException {
    long position = input.getPos();
    try {
      return readLength(input) <= input.available();
    } catch (EOFException e) {
      return false;
    } finally {
      input.seek(position);
    }
  }

  @Override
  public Result next(long limit) {
    if (!(cellDecoder instanceof CheckingDecoder)) {
      cellDecoder = new CheckingDecoder(cellDecoder);
      if (hasCompression) {
        byteStringUncompressor = checkKeyFields(byteStringUncompressor);
      }
    }
    try {
      return isMessageComplete(input) && doCellsFit()
          ? super.next(limit)
          : State.EOF_AND_RESET.getResult();
    } catch (IOException e) {
      return State.ERROR_AND_RESET.getResult();
    }
  }

  /** Tests the cell count of the next entry's key, for which HBase allocates a list. */
  private boolean doCellsFit() throws IOException {
    long position = input.getPos();
    long end = readLength(input) + input.getPos();
    long cellCount = 0;
    while (input.getPos() < end) {
      int tag = (int) readLength(input);
      int wireType = WireFormat.getTagWireType(tag);
      if (WireFormat.getTagFieldNumber(tag) == WALProtos.WALKey.FOLLOWING_KV_COUNT_FIELD_NUMBER) {
        cellCount = Math.max(cellCount, readLength(input));
      } else if (wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        long length = readLength(input);
        input.seek(input.getPos() + length);
      } else if (wireType == WireFormat.WIRETYPE_VARINT) {
        while (input.read() >= 0x80) {}
      } else {
        throw new IOException("a key has a field of wire type " + wireType);
      }
    }
    input.seek(position);
    return cellCount <= input.available() / MIN_CELL_BYTES;
  }

  private static WALCellCodec.ByteStringUncompressor checkKeyFields(
      WALCellCodec.ByteStringUncompressor uncompressor) {
    return (field, dictionary) -> {
      if (!field.isEmpty()
          && field.byteAt(0) == Dictionary.NOT_IN_DICTIONARY
          && readLength(field.substring(1).newInput()) > field.size()) {
        throw new IOException("a key field of " + field.size() + " bytes declares more");
      }
      return uncompressor.uncompress(field, dictionary);
    };
  }

  private void checkCellLength() throws IOException {
    if (decryptor != null) {
      CellLengthChecks.checkEncryptedCell(input, decryptor);
    } else if (hasCompression) {
      CellLengthChecks.checkCompressedCell(input, compressionCtx, valueCompressionType);
    } else {
      CellLengthChecks.checkPlainCell(input);
    }
  }

  private final class CheckingDecoder implements Codec.Decoder {
    private final Codec.Decoder decoder;
    private final boolean isKnownCodec =
        codecClsName == null || KNOWN_CODECS.contains(codecClsName);
    private final boolean isPhoenixCodec = PhoenixCells.CODEC.equals(codecClsName);
    private boolean skipped;

    CheckingDecoder(Codec.Decoder decoder) {
      this.decoder = decoder;
    }

    @Override
    public boolean advance() throws IOException {
      long position = input.getPos();
      skipped = isPhoenixCodec && PhoenixCells.skipIndexCell(input, compressionCtx);
      if (skipped) {
        return true;
      }
      if (isKnownCodec) {
        checkCellLength();
        input.seek(position);
      }
      return decoder.advance();
    }

    @Override
    public org.apache.hadoop.hbase.Cell current() {
      return skipped ? PLACEHOLDER : decoder.current();
    }
  }
}
