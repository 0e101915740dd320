package dev.tallow.common.crypto;

import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.CorruptObjectException;
import java.io.IOException;
import java.util.Base64;

/**
 * The key of one tenant's seeds. The repository keeps it under the tenant's data key, so erasing
 * the tenant makes its seeds unreadable.
 *
 * @param encodedKey 256 bits in Base64
 */
public record SeedKey(TenantId tenant, String encodedKey) {
  public static SeedKey generate(TenantId tenant) {
    return new SeedKey(tenant, Base64.getEncoder().encodeToString(MasterKeys.newKey()));
  }

  public byte[] encrypt(String name, byte[] content) throws IOException {
    return createCipher(name).encrypt(content);
  }

  /**
   * Throws {@link CorruptObjectException} if {@code stored} is damaged or has another key or name.
   */
  public byte[] decrypt(String name, byte[] stored) throws IOException {
    if (stored.length % FrameCipher.STORED_FRAME_BYTES == 0) {
      throw new CorruptObjectException(name, "it is truncated at " + stored.length + " bytes");
    }
    return createCipher(name).decrypt(stored, 0, 0, stored.length);
  }

  private FrameCipher createCipher(String name) throws IOException {
    return new FrameCipher(Base64.getDecoder().decode(encodedKey), name);
  }

  /** Omits the key, so that no log has it. */
  @Override
  public String toString() {
    return "the seed key of " + tenant;
  }
}
