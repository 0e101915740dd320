package dev.tallow.hbase.wal;

import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Set;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.io.compress.Compression.Algorithm;
import org.apache.hadoop.hbase.io.crypto.Decryptor;
import org.apache.hadoop.hbase.io.util.Dictionary;
import org.apache.hadoop.hbase.io.util.StreamUtils;
import org.apache.hadoop.hbase.regionserver.wal.CompressionContext;
import org.apache.hadoop.hbase.regionserver.wal.CompressionContext.DictionaryIndex;
import org.apache.hadoop.io.compress.ZStandardCodec;

/**
 * Validates the lengths that the next cell of a WAL declares, for each of HBase's cell encodings.
 * Every check advances the input.
 */
final class CellLengthChecks {
  /** The largest cell of a run. Only a compressed cell can be longer than the rest of its file. */
  private static final int MAX_CELL_BYTES = 256 << 20;

  /** The key, value and tags lengths, as varints. */
  private static final int MAX_HEADER_BYTES = 15;

  private static final DictionaryIndex[] KEY_FIELDS = {
    DictionaryIndex.ROW, DictionaryIndex.FAMILY, DictionaryIndex.QUALIFIER
  };

  private static final Set<Algorithm> UNFRAMED_ALGORITHMS =
      Set.of(Algorithm.NONE, Algorithm.GZ, Algorithm.BZIP2);

  /** Hadoop's native zstd codec has no block framing either, and starts with this number. */
  private static final long ZSTD_MAGIC = 0x28B52FFD;

  private CellLengthChecks() {}

  /** Reads a varint. HBase's own method does not tell the end of the stream from damage. */
  static long readLength(InputStream stream) throws IOException {
    long length = 0;
    for (int shift = 0; shift < Integer.SIZE; shift += 7) {
      byte next = StreamUtils.readByte(stream);
      length |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        return length;
      }
    }
    throw new IOException("a length has more than 5 bytes");
  }

  static void checkPlainCell(WalInputStream input) throws IOException {
    requireAvailable(input, readUnsignedInt(input));
  }

  /**
   * HBase adds the lengths of the key's fields to an offset at which it writes without a bounds
   * check, so a negative one would overwrite the heap.
   */
  static void checkCompressedCell(
      WalInputStream input, CompressionContext compression, Algorithm valueAlgorithm)
      throws IOException {
    long keyLength = readLength(input);
    long valueLength = readLength(input);
    requireAtMost(keyLength + valueLength + readLength(input), MAX_CELL_BYTES);
    long fieldBytes = KeyValue.KEY_INFRASTRUCTURE_SIZE;
    for (DictionaryIndex field : KEY_FIELDS) {
      fieldBytes += skipKeyField(input, compression.getDictionary(field));
    }
    if (fieldBytes != keyLength) {
      throw new IOException("a key declares " + keyLength + " bytes and has " + fieldBytes);
    }
    if (valueLength > 0 && compression.hasValueCompression()) {
      input.seek(input.getPos() + KeyValue.TIMESTAMP_TYPE_SIZE);
      checkCompressedValue(input, valueAlgorithm, valueLength);
    }
  }

  /** Returns whether the cell has tags. */
  static boolean checkEncryptedCell(WalInputStream input, Decryptor decryptor) throws IOException {
    int ivLength = decryptor.getIvLength();
    if (readLength(input) != ivLength) {
      throw new IOException("a cell's initialization vector does not have " + ivLength + " bytes");
    }
    byte[] iv = input.readNBytes(ivLength);
    long ciphertextLength = readLength(input);
    requireAvailable(input, ciphertextLength);
    decryptor.setIv(iv);
    decryptor.reset();
    InputStream header =
        decryptor.createDecryptionStream(
            new ByteArrayInputStream(input.readNBytes(MAX_HEADER_BYTES)));
    long keyAndValueLength = readLength(header) + readLength(header);
    long tagsLength = readLength(header);
    requireAtMost(keyAndValueLength + tagsLength, ciphertextLength);
    return tagsLength > 0;
  }

  /** Hadoop's block framing is the value's length, then chunks that start with their own. */
  private static void checkCompressedValue(
      WalInputStream input, Algorithm algorithm, long valueLength) throws IOException {
    long compressedLength = readLength(input);
    requireAvailable(input, compressedLength);
    if (UNFRAMED_ALGORITHMS.contains(algorithm)) {
      return;
    }
    long end = input.getPos() + compressedLength;
    long header = readUnsignedInt(input);
    if (algorithm == Algorithm.ZSTD
        && header == ZSTD_MAGIC
        && ZStandardCodec.isNativeCodeLoaded()) {
      return;
    }
    if (header != valueLength) {
      throw new IOException("a value of " + valueLength + " bytes declares " + header);
    }
    do {
      long chunkLength = readUnsignedInt(input);
      requireAtMost(chunkLength, end - input.getPos());
      input.seek(input.getPos() + chunkLength);
    } while (input.getPos() < end);
  }

  private static long readUnsignedInt(WalInputStream input) throws IOException {
    long value = 0;
    for (int index = 0; index < Integer.BYTES; index++) {
      value = value << Byte.SIZE | Byte.toUnsignedInt(StreamUtils.readByte(input));
    }
    return value;
  }

  /** Returns the field's length. The decoder repeats the look-up, so the LRU order is the same. */
  private static long skipKeyField(WalInputStream input, Dictionary dictionary) throws IOException {
    byte status = StreamUtils.readByte(input);
    if (status == Dictionary.NOT_IN_DICTIONARY) {
      long length = readLength(input);
      requireAtMost(length, MAX_CELL_BYTES);
      requireAvailable(input, length);
      input.seek(input.getPos() + length);
      return length;
    }
    return dictionary.getEntry(StreamUtils.toShort(status, StreamUtils.readByte(input))).length;
  }

  private static void requireAtMost(long length, long maxLength) throws IOException {
    if (length > maxLength) {
      throw new IOException("a cell declares " + length + " bytes, over the limit " + maxLength);
    }
  }

  static void requireAvailable(WalInputStream input, long length) throws EOFException {
    if (length > input.available()) {
      throw new EOFException("the cell at offset " + input.getPos() + " is incomplete");
    }
  }
}
