package dev.tallow.common.group;

import com.google.common.hash.HashCode;
import com.google.common.primitives.Bytes;
import dev.tallow.common.format.ByteInput;
import dev.tallow.common.format.ByteOutput;
import dev.tallow.common.format.LogFrame;
import java.io.IOException;

/**
 * A frame in a pack, with the position before it. A frame's digest is thus stored outside its own
 * pack: with the next frame, or in the group log as the tail's end.
 */
record StoredFrame(TailPosition start, LogFrame frame) {
  private static final int MAX_HEADER_BYTES = 10 + TailPosition.DIGEST_BYTES;

  /** The key is derived from this name, so a frame decrypts only at its own index in its tail. */
  private static String formatName(long tailId, long number) {
    return "tails/" + tailId + "/" + number;
  }

  byte[] encrypt(FrameEncryption cipher, long tailId) throws IOException {
    ByteOutput header = new ByteOutput(MAX_HEADER_BYTES);
    header.writeUnsigned(start.byteCount());
    header.writeBytes(HashCode.fromString(start.digest()).asBytes());
    return cipher.encrypt(
        formatName(tailId, start.frameCount() + 1),
        Bytes.concat(header.toArray(), frame.getContent()));
  }

  static StoredFrame decrypt(FrameEncryption cipher, long tailId, long number, byte[] stored)
      throws IOException {
    String name = formatName(tailId, number);
    byte[] content = cipher.decrypt(name, stored);
    ByteInput input = new ByteInput(name, content, 0, content.length);
    long byteCount = input.readUnsigned();
    String digest = HashCode.fromBytes(input.readBytes(TailPosition.DIGEST_BYTES)).toString();
    LogFrame frame = LogFrame.parse(name, input.readBytes(input.getRemaining()));
    return new StoredFrame(new TailPosition(frame.getFrom(), number - 1, byteCount, digest), frame);
  }
}
