package dev.tallow.hbase.wal;

import static dev.tallow.hbase.wal.CellLengthChecks.readLength;

import dev.tallow.source.capture.WalSource;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.codec.Codec;
import org.apache.hadoop.hbase.io.util.Dictionary;
import org.apache.hadoop.hbase.regionserver.wal.AbstractProtobufWALReader;
import org.apache.hadoop.hbase.regionserver.wal.CompressionContext.DictionaryIndex;
import org.apache.hadoop.hbase.regionserver.wal.SecureWALCellCodec;
import org.apache.hadoop.hbase.regionserver.wal.WALCellCodec;
import org.apache.hadoop.hbase.shaded.protobuf.generated.WALProtos;
import org.apache.hadoop.hbase.wal.WAL;
import org.apache.hadoop.hbase.wal.WALEdit;
import org.apache.hadoop.hbase.wal.WALKeyImpl;
import org.jspecify.annotations.Nullable;

/**
 * HBase's WAL parser, which allocates whatever length the file declares, with a check before each
 * such allocation. One damaged length would otherwise exhaust the heap of every agent in turn.
 */
final class BoundedWalParser extends AbstractProtobufWALReader {
  /** A timestamp and a type, which no compression shortens. */
  private static final int MIN_CELL_BYTES = 9;

  /** An entry whose decoded cells exceed this needs admission. */
  private static final int LARGE_ENTRY_BYTES = 4 << 20;

  /** The heap that capturing and sealing need for each cell of an entry, and for each byte. */
  private static final int HEAP_BYTES_PER_CELL = 200;

  private static final int HEAP_BYTES_PER_CELL_BYTE = 4;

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

  /** Stands for a cell that HBase's writer accepts and its parser refuses. It has no valid type. */
  private static final KeyValue REFUSED_CELL = new KeyValue(new byte[1], new byte[1], new byte[0]);

  /** Stands for all cells of an entry that would exhaust the heap. */
  private static final KeyValue OVERSIZED_CELLS =
      new KeyValue(new byte[1], new byte[1], new byte[0]);

  /**
   * The parser checks these fields last, once it has consumed the cell and checked its lengths. It
   * refuses tags of over 32,767 bytes, which the writer accepts.
   */
  private static final Pattern REFUSED_FIELD =
      Pattern.compile("^(Timestamp cannot be negative|Invalid (type|tags length) in KeyValue)");

  private final WalInputStream input;

  /** HBase's own look-up compares a name with every table that the process has seen. */
  private final Map<ByteBuffer, TableName> tableNames = new HashMap<>();

  /** The next entry is large and was not admitted. The parser is unusable afterwards. */
  static final class DeferredEntryException extends IOException {}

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

  /** Returns null if the input ends inside the next entry, after which this parser is unusable. */
  WAL.@Nullable Entry readEntry(WalSource.Admission admission) throws IOException {
    return parseEntry(admission);
  }

  /** Whether {@link #readEntry} has discarded the cells of {@code edit} for lack of heap. */
  @SuppressWarnings("ReferenceEquality")
  static boolean isOversized(WALEdit edit) {
    return edit.size() == 1 && edit.getCells().get(0) == OVERSIZED_CELLS;
  }

  /** Discards the entry's cells if {@code admission} is null. */
  private WAL.@Nullable Entry parseEntry(WalSource.@Nullable Admission admission)
      throws IOException {
    if (!(cellDecoder instanceof CheckingDecoder)) {
      cellDecoder = new CheckingDecoder(cellDecoder);
      if (hasCompression) {
        byteStringUncompressor = checkKeyFields(byteStringUncompressor);
      }
    }
    if (!isMessageComplete(input)) {
      return null;
    }
    WALProtos.WALKey message =
        WALProtos.WALKey.parseFrom(input.readNBytes((int) readLength(input)));
    int cellCount = message.getFollowingKvCount();
    if (Integer.toUnsignedLong(cellCount) > input.available() / MIN_CELL_BYTES) {
      return null;
    }
    WAL.Entry entry = new WAL.Entry(convertKey(message), new WALEdit());
    try {
      long heapBytes = 0;
      long maxBytes = admission == null ? 0 : admission.getMaxEntryHeapBytes();
      long requiredBytes = (long) HEAP_BYTES_PER_CELL * cellCount;
      for (int index = 0; index < cellCount; index++) {
        if (!cellDecoder.advance()) {
          return null;
        }
        requiredBytes +=
            (long) HEAP_BYTES_PER_CELL_BYTE * cellDecoder.current().getSerializedSize();
        if (admission != null && requiredBytes <= maxBytes) {
          entry.getEdit().getCells().add(cellDecoder.current());
          heapBytes += cellDecoder.current().heapSize();
          if (heapBytes > LARGE_ENTRY_BYTES && !admission.admitLargeEntry()) {
            throw new DeferredEntryException();
          }
        }
      }
      if (admission != null && requiredBytes > maxBytes) {
        entry.getEdit().getCells().clear();
        entry.getEdit().getCells().add(OVERSIZED_CELLS);
      }
      return entry;
    } catch (IOException | RuntimeException e) {
      if (extractHiddenEof(e) == null) {
        throw e;
      }
      return null;
    }
  }

  /** Decodes every compressed field, in the writer's order, because each changes a dictionary. */
  private WALKeyImpl convertKey(WALProtos.WALKey message) throws IOException {
    byte[] region =
        byteStringUncompressor.uncompress(message.getEncodedRegionName(), DictionaryIndex.REGION);
    byte[] table = byteStringUncompressor.uncompress(message.getTableName(), DictionaryIndex.TABLE);
    for (WALProtos.FamilyScope scope : message.getScopesList()) {
      byteStringUncompressor.uncompress(scope.getFamily(), DictionaryIndex.FAMILY);
    }
    WALKeyImpl key =
        new WALKeyImpl(
            region,
            tableNames.computeIfAbsent(
                ByteBuffer.wrap(table), name -> TableName.valueOf(name.array())),
            message.getLogSequenceNumber(),
            message.getWriteTime(),
            HConstants.DEFAULT_CLUSTER_ID);
    for (WALProtos.Attribute attribute : message.getExtendedAttributesList()) {
      key.addExtendedAttribute(
          attribute.getKey(),
          byteStringUncompressor.uncompress(attribute.getValue(), DictionaryIndex.TABLE));
    }
    return key;
  }

  @Override
  protected InputStream getCellCodecInputStream(FSDataInputStream stream) {
    return input;
  }

  /** Rebuilds the dictionaries of a compressed WAL. */
  @Override
  protected void skipTo(long position) throws IOException {
    while (input.getPos() != position) {
      if (input.getPos() > position || parseEntry(null) == null) {
        throw new IOException("no entry ends at offset " + position);
      }
    }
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

  /** Returns whether the cell is encrypted and has tags. */
  private boolean checkCellLength() throws IOException {
    if (decryptor != null) {
      return CellLengthChecks.checkEncryptedCell(input, decryptor);
    } else if (hasCompression) {
      CellLengthChecks.checkCompressedCell(input, compressionCtx, valueCompressionType);
    } else {
      CellLengthChecks.checkPlainCell(input);
    }
    return false;
  }

  private final class CheckingDecoder implements Codec.Decoder {
    private final Codec.Decoder decoder;
    private final boolean isKnownCodec =
        codecClsName == null || KNOWN_CODECS.contains(codecClsName);
    private final boolean isPhoenixCodec = PhoenixCells.CODEC.equals(codecClsName);
    private @Nullable KeyValue substitute;

    CheckingDecoder(Codec.Decoder decoder) {
      this.decoder = decoder;
    }

    @Override
    public boolean advance() throws IOException {
      long position = input.getPos();
      substitute = null;
      if (isPhoenixCodec && PhoenixCells.skipIndexCell(input, compressionCtx)) {
        substitute = PLACEHOLDER;
        return true;
      }
      boolean hasEncryptedTags = false;
      if (isKnownCodec) {
        hasEncryptedTags = checkCellLength();
        input.seek(position);
      }
      try {
        if (hasEncryptedTags) {
          substitute = EncryptedCells.readTaggedCell(input, decryptor);
          return true;
        }
        return decoder.advance();
      } catch (IllegalArgumentException e) {
        if (!REFUSED_FIELD.matcher(String.valueOf(e.getMessage())).find()) {
          throw e;
        }
        substitute = REFUSED_CELL;
        return true;
      }
    }

    @Override
    public org.apache.hadoop.hbase.Cell current() {
      return substitute == null ? decoder.current() : substitute;
    }
  }
}
