package dev.tallow.storage.crypto;

import com.google.common.primitives.Longs;
import com.google.crypto.tink.Aead;
import com.google.crypto.tink.subtle.AesGcmJce;
import com.google.crypto.tink.subtle.Hkdf;
import dev.tallow.core.store.CorruptObjectException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.Arrays;

/**
 * Encrypts one object as a series of AES-GCM frames, so that a range decrypts without the rest. The
 * key is derived from the object's name and each frame authenticates its index, so neither objects
 * nor frames can be swapped. The last frame is always short, so truncation shows.
 */
final class FrameCipher {
  static final int PLAIN_FRAME_BYTES = 32 << 10;
  private static final byte FORMAT_VERSION = 1;

  /** The version, a 12-byte nonce and a 16-byte tag. */
  private static final int FRAME_OVERHEAD_BYTES = 29;

  static final int STORED_FRAME_BYTES = PLAIN_FRAME_BYTES + FRAME_OVERHEAD_BYTES;

  private final String name;
  private final Aead aead;

  FrameCipher(byte[] dataKey, String name) throws IOException {
    this.name = name;
    try {
      aead =
          new AesGcmJce(
              Hkdf.computeHkdf(
                  "HmacSha256",
                  dataKey,
                  null,
                  name.getBytes(StandardCharsets.UTF_8),
                  MasterKeys.KEY_BYTES));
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
        byte[] frame =
            Arrays.copyOfRange(content, start, Math.min(content.length, start + PLAIN_FRAME_BYTES));
        stored.put(FORMAT_VERSION).put(aead.encrypt(frame, Longs.toByteArray(index)));
      }
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot encrypt object " + name, e);
    }
    return stored.array();
  }

  /** Decrypts consecutive frames, of which the first has index {@code firstIndex}. */
  byte[] decrypt(byte[] stored, long firstIndex) throws CorruptObjectException {
    ByteArrayOutputStream content = new ByteArrayOutputStream(stored.length);
    long index = firstIndex;
    for (int start = 0; start < stored.length; start += STORED_FRAME_BYTES) {
      if (stored[start] != FORMAT_VERSION) {
        throw new CorruptObjectException(
            name,
            "frame "
                + index
                + " has encryption format "
                + stored[start]
                + ", and this release reads "
                + FORMAT_VERSION);
      }
      byte[] frame =
          Arrays.copyOfRange(
              stored, start + 1, Math.min(stored.length, start + STORED_FRAME_BYTES));
      try {
        content.writeBytes(aead.decrypt(frame, Longs.toByteArray(index)));
      } catch (GeneralSecurityException e) {
        throw new CorruptObjectException(
            name, "frame " + index + " fails its authentication checksum");
      }
      index++;
    }
    return content.toByteArray();
  }
}
