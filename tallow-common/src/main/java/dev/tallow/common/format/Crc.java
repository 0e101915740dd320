package dev.tallow.common.format;

import dev.tallow.common.store.CorruptObjectException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The CRC-32C that protects documents, run blocks and run indexes. */
final class Crc {
  private Crc() {}

  static int compute(byte[] bytes, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }

  /** Returns the content of {@code output} followed by its checksum. */
  static byte[] seal(ByteOutput output) {
    output.writeFixedInt(0);
    byte[] bytes = output.toArray();
    int length = bytes.length - Integer.BYTES;
    ByteBuffer.wrap(bytes).putInt(length, compute(bytes, 0, length));
    return bytes;
  }

  /** Verifies the result of {@link #seal} and returns its content without the checksum. */
  static ByteInput verify(String objectName, String section, byte[] bytes)
      throws CorruptObjectException {
    int length = bytes.length - Integer.BYTES;
    if (length < 0 || ByteBuffer.wrap(bytes).getInt(length) != compute(bytes, 0, length)) {
      throw new CorruptObjectException(objectName, section + " fails its checksum");
    }
    return new ByteInput(objectName, bytes, 0, length);
  }
}
