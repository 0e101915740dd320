package dev.tallow.common.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import com.google.crypto.tink.subtle.AesGcmJce;
import com.google.crypto.tink.subtle.Hkdf;
import dev.tallow.common.store.ObjectStore;
import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FrameCipherTest {
  private final byte[] key = new byte[MasterKeys.KEY_BYTES];
  private final byte[] content = new byte[3 * FrameCipher.PLAIN_FRAME_BYTES + 100];
  private final Random random = new Random(1);

  @BeforeEach
  void fillArrays() {
    random.nextBytes(key);
    random.nextBytes(content);
  }

  @Test
  void framesDecryptWithAnIndependentImplementation() throws Exception {
    byte[] stored = new FrameCipher(key, "n").encrypt(content);
    AesGcmJce tink =
        new AesGcmJce(Hkdf.computeHkdf("HmacSha256", key, null, new byte[] {'n'}, key.length));
    byte[] lastFrame =
        Arrays.copyOfRange(stored, 3 * FrameCipher.STORED_FRAME_BYTES + 1, stored.length);
    assertThat(tink.decrypt(lastFrame, Longs.toByteArray(3)))
        .isEqualTo(ObjectStore.slice(content, 3 * FrameCipher.PLAIN_FRAME_BYTES, 100));
  }

  @Test
  void everyRangeEqualsTheSliceOfTheContent() throws IOException {
    FrameCipher cipher = new FrameCipher(key, "n");
    byte[] stored = cipher.encrypt(content);
    for (int trial = 0; trial < 200; trial++) {
      int offset = random.nextInt(content.length + 1000);
      int maxLength = random.nextInt(content.length);
      assertThat(cipher.decrypt(stored, 0, offset, maxLength))
          .isEqualTo(ObjectStore.slice(content, offset, maxLength));
    }
  }
}
