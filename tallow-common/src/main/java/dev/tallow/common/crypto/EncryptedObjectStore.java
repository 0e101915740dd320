package dev.tallow.common.crypto;

import dev.tallow.common.log.StrayObjects;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.OverlappingStore;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Encrypts the objects under {@code tenants/ID/} with that tenant's key, and the rest with one key.
 */
public final class EncryptedObjectStore implements OverlappingStore {
  private static final Pattern TENANT_OBJECT = Pattern.compile("tenants/([^/]+)/.+");

  private final ObjectStore store;
  private final KeyRing keys;

  public EncryptedObjectStore(ObjectStore store, KeyRing keys) {
    this.store = store;
    this.keys = keys;
  }

  @Override
  public boolean create(String name, byte[] content) throws IOException {
    return store.create(name, encryptNewObject(name, content));
  }

  private byte[] encryptNewObject(String name, byte[] content) throws IOException {
    if (StrayObjects.isFirstCommit(name)) {
      // The repository may have been emptied. A later commit follows one that the key has read.
      keys.invalidateKey(getScope(name));
    }
    return encrypt(name, content);
  }

  @Override
  public void replace(String name, byte[] content) throws IOException {
    store.replace(name, encrypt(name, content));
  }

  @Override
  public void replaceDurably(String name, byte[] content) throws IOException {
    store.replaceDurably(name, encrypt(name, content));
  }

  @Override
  public boolean createAfter(Prerequisite prerequisite, String name, byte[] content)
      throws IOException {
    return OverlappingStore.createInOrder(
        store, prerequisite, name, encryptNewObject(name, content));
  }

  @Override
  public void createUnique(String name, byte[] content) throws IOException {
    store.createUnique(name, encrypt(name, content));
  }

  @Override
  public byte[] read(String name) throws IOException {
    byte[] stored = store.read(name);
    if (stored.length % FrameCipher.STORED_FRAME_BYTES == 0) {
      throw new CorruptObjectException(name, "it is truncated at " + stored.length + " bytes");
    }
    return decrypt(name, stored, 0, 0, stored.length);
  }

  @Override
  public byte[] readUpTo(String name, long offset, int maxLength) throws IOException {
    long firstFrame = offset / FrameCipher.PLAIN_FRAME_BYTES;
    int skippedBytes = (int) (offset % FrameCipher.PLAIN_FRAME_BYTES);
    long frameCount =
        ((long) skippedBytes + maxLength + FrameCipher.PLAIN_FRAME_BYTES - 1)
            / FrameCipher.PLAIN_FRAME_BYTES;
    byte[] stored =
        store.readUpTo(
            name,
            firstFrame * FrameCipher.STORED_FRAME_BYTES,
            Math.toIntExact(frameCount * FrameCipher.STORED_FRAME_BYTES));
    return decrypt(name, stored, firstFrame, skippedBytes, maxLength);
  }

  @Override
  public List<Entry> list(String directory) throws IOException {
    return store.list(directory).stream()
        .map(
            entry ->
                new Entry(
                    entry.name(),
                    entry.directory(),
                    FrameCipher.getPlainSize(entry.size()),
                    entry.modifiedTime()))
        .toList();
  }

  @Override
  public void deleteObject(String name) throws IOException {
    store.deleteObject(name);
  }

  @Override
  public Optional<String> createTrashDirectory() throws IOException {
    return store.createTrashDirectory();
  }

  @Override
  public boolean deleteObject(String name, String trashDirectory) throws IOException {
    return store.deleteObject(name, trashDirectory);
  }

  @Override
  public boolean delete(String name, String trashDirectory) throws IOException {
    return store.delete(name, trashDirectory);
  }

  @Override
  public void delete(String name) throws IOException {
    store.delete(name);
  }

  private byte[] encrypt(String name, byte[] content) throws IOException {
    return new FrameCipher(keys.getOrCreateKey(getScope(name)), name).encrypt(content);
  }

  private byte[] decrypt(
      String name, byte[] stored, long firstFrame, int skippedBytes, int maxLength)
      throws IOException {
    String scope = getScope(name);
    byte[] key = keys.findKey(scope).orElse(null);
    if (key == null) {
      String cause = "the repository has no key for " + scope;
      throw keys.hasOnlyStrayCommits(scope)
          ? new CorruptObjectException(name, cause)
          : new IOException("object " + name + " cannot be decrypted: " + cause);
    }
    try {
      return new FrameCipher(key, name).decrypt(stored, firstFrame, skippedBytes, maxLength);
    } catch (CorruptObjectException e) {
      if (keys.hasKeyChanged(scope, key)) {
        return decrypt(name, stored, firstFrame, skippedBytes, maxLength);
      }
      throw e;
    }
  }

  private static String getScope(String name) {
    Matcher matcher = TENANT_OBJECT.matcher(name);
    return matcher.matches() ? matcher.group(1) : KeyRing.SHARED_SCOPE;
  }

  /** Returns the store below the encryption, for objects that hold shares of several tenants. */
  public ObjectStore getUnencryptedStore() {
    return store;
  }

  public KeyRing getKeys() {
    return keys;
  }
}
