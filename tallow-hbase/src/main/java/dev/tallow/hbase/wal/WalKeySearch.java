package dev.tallow.hbase.wal;

import java.io.IOException;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.hadoop.hbase.shaded.protobuf.generated.WALProtos;
import org.apache.hbase.thirdparty.com.google.protobuf.InvalidProtocolBufferException;

/**
 * Finds a WAL entry without the lengths of the entries before it. In every encoding, an entry
 * starts with its key as a plain protobuf message.
 */
final class WalKeySearch {
  /** The tag of a key's first field, the encoded region name. */
  private static final int REGION_TAG = 0x0A;

  /** The name itself, a new dictionary entry, or a dictionary index. */
  private static final Set<Integer> REGION_FIELD_LENGTHS = Set.of(32, 34, 2);

  private WalKeySearch() {}

  /**
   * Returns the offset of the first key of under 16 KiB from {@code start} to the input's limit.
   */
  static OptionalLong findKey(WalInputStream input, long start) throws IOException {
    for (long offset = start; ; offset++) {
      input.seek(offset);
      if (input.available() == 0) {
        return OptionalLong.empty();
      }
      if (startsWithKey(input)) {
        return OptionalLong.of(offset);
      }
    }
  }

  private static boolean startsWithKey(WalInputStream input) throws IOException {
    // A varint of one or two bytes.
    int length = input.read();
    if (length > Byte.MAX_VALUE) {
      length = (length & Byte.MAX_VALUE) | ((byte) input.read() << 7);
    }
    if (length <= 0 || length > input.available()) {
      return false;
    }
    long messageOffset = input.getPos();
    if (input.read() != REGION_TAG || !REGION_FIELD_LENGTHS.contains(input.read())) {
      return false;
    }
    input.seek(messageOffset);
    byte[] message = input.readNBytes(length);
    try {
      WALProtos.WALKey key = WALProtos.WALKey.parseFrom(message);
      return key.hasFollowingKvCount() && key.getUnknownFields().asMap().isEmpty();
    } catch (InvalidProtocolBufferException e) {
      return false;
    }
  }
}
