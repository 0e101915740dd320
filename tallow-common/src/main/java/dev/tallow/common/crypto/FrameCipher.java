package dev.tallow.common.crypto;

import com.google.common.math.IntMath;
import com.google.common.primitives.Longs;
import com.google.crypto.tink.subtle.Hkdf;
import com.google.crypto.tink.subtle.Random;
import dev.tallow.common.store.CorruptObjectException;
import java.io.IOException;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Encrypts one object as a series of AES-GCM frames, so that a range decrypts without the rest. The
 * key is derived from the object's name and each frame authenticates its index, so neither objects
 * nor frames can be swapped. The last frame is always short, so truncation shows.
 */
final class FrameCipher {
  static final int PLAIN_FRAME_BYTES = 32 << 10;
  private static final byte FORMAT_VERSION = 1;

  private static final int NONCE_BYTES = 12;
  private static final int TAG_BYTES = 16;

  /** A frame is the version, a random nonce, the ciphertext and the tag. */
  private static final int HEADER_BYTES = 1 + NONCE_BYTES;

  private static final int FRAME_OVERHEAD_BYTES = HEADER_BYTES + TAG_BYTES;

  static final int STORED_FRAME_BYTES = PLAIN_FRAME_BYTES + FRAME_OVERHEAD_BYTES;

  private final String name;
  private final SecretKeySpec key;
  private final Cipher cipher;

  FrameCipher(byte[] dataKey, String name) throws IOException {
    this.name = name;
    try {
      cipher = Cipher.getInstance("AES/GCM/NoPadding");
      key =
          new SecretKeySpec(
              Hkdf.computeHkdf(
                  "HmacSha256",
                  dataKey,
                  null,
                  name.getBytes(StandardCharsets.UTF_8),
                  MasterKeys.KEY_BYTES),
              "AES");
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot derive the key of object " + name, e);
    }
  }

  static long getPlainSize(long storedSize) {
    return Math.max(0, storedSize - (storedSize / STORED_FRAME_BYTES + 1) * FRAME_OVERHEAD_BYTES);
  }

  byte[] encrypt(byte[] content) throws IOException {
    int frameCount = content.length / PLAIN_FRAME_BYTES + 1;
    ByteBuffer stored = ByteBuffer.allocate(content.length + frameCount * FRAME_OVERHEAD_BYTES);
    try {
      for (int index = 0; index < frameCount; index++) {
        int start = index * PLAIN_FRAME_BYTES;
        int frameStart = stored.position();
        stored.put(FORMAT_VERSION).put(Random.randBytes(NONCE_BYTES));
        startFrame(Cipher.ENCRYPT_MODE, stored.array(), frameStart, index);
        int length = Math.min(content.length - start, PLAIN_FRAME_BYTES);
        int sealedLength =
            cipher.doFinal(content, start, length, stored.array(), stored.position());
        stored.position(stored.position() + sealedLength);
      }
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot encrypt object " + name, e);
    }
    return stored.array();
  }

  /**
   * Decrypts consecutive frames, of which the first has index {@code firstIndex}, and returns at
   * most {@code maxLength} bytes after the first {@code skippedBytes}. Only the frames at the two
   * ends are copied.
   */
  byte[] decrypt(byte[] stored, long firstIndex, int skippedBytes, int maxLength)
      throws CorruptObjectException {
    int frameCount = IntMath.divide(stored.length, STORED_FRAME_BYTES, RoundingMode.CEILING);
    int plainSize = stored.length - frameCount * FRAME_OVERHEAD_BYTES;
    byte[] content = new byte[Math.max(0, Math.min(maxLength, plainSize - skippedBytes))];
    for (int frame = 0; frame < frameCount; frame++) {
      int start = frame * STORED_FRAME_BYTES;
      int length = Math.min(stored.length - start, STORED_FRAME_BYTES) - FRAME_OVERHEAD_BYTES;
      int offset = frame * PLAIN_FRAME_BYTES - skippedBytes;
      if (offset >= 0 && offset + length <= content.length) {
        decryptFrame(stored, start, firstIndex + frame, content, offset);
      } else {
        byte[] plain = new byte[Math.max(0, length)];
        decryptFrame(stored, start, firstIndex + frame, plain, 0);
        int from = Math.max(0, offset);
        int to = Math.min(content.length, offset + length);
        if (from < to) {
          System.arraycopy(plain, from - offset, content, from, to - from);
        }
      }
    }
    return content;
  }

  private void decryptFrame(byte[] stored, int start, long index, byte[] target, int offset)
      throws CorruptObjectException {
    if (stored[start] != FORMAT_VERSION) {
      throw new CorruptObjectException(
          name,
          "frame %d has encryption format %d, and this release reads %d"
              .formatted(index, stored[start], FORMAT_VERSION));
    }
    int length = Math.min(stored.length - start, STORED_FRAME_BYTES);
    if (length < FRAME_OVERHEAD_BYTES) {
      throw new CorruptObjectException(name, "frame " + index + " is truncated");
    }
    try {
      startFrame(Cipher.DECRYPT_MODE, stored, start, index);
      cipher.doFinal(stored, start + HEADER_BYTES, length - HEADER_BYTES, target, offset);
    } catch (GeneralSecurityException e) {
      throw new CorruptObjectException(
          name, "frame " + index + " fails its authentication checksum");
    }
  }

  private void startFrame(int mode, byte[] stored, int start, long index)
      throws GeneralSecurityException {
    cipher.init(
        mode, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, stored, start + 1, NONCE_BYTES));
    cipher.updateAAD(Longs.toByteArray(index));
  }
}
