package dev.tallow.common.log;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.FactStore;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.OverlappingStore;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores each commit, checkpoint and set of facts twice in one object, each copy followed by its
 * CRC-32C. A commit log has no other source, so one damaged object would otherwise make its whole
 * state unreadable. One object keeps create-if-absent atomic and adds no request.
 *
 * <p>This belongs below encryption, where damage to one copy cannot fail the other's
 * authentication. Listings report the stored size.
 */
public final class RedundantLogStore implements OverlappingStore {
  private static final Logger LOG = LoggerFactory.getLogger(RedundantLogStore.class);

  private final ObjectStore store;

  public RedundantLogStore(ObjectStore store) {
    this.store = store;
  }

  @Override
  public boolean create(String name, byte[] content) throws IOException {
    return store.create(name, encode(name, content));
  }

  @Override
  public void replace(String name, byte[] content) throws IOException {
    store.replace(name, encode(name, content));
  }

  @Override
  public void replaceDurably(String name, byte[] content) throws IOException {
    store.replaceDurably(name, encode(name, content));
  }

  @Override
  public boolean createAfter(Prerequisite prerequisite, String name, byte[] content)
      throws IOException {
    return OverlappingStore.createInOrder(store, prerequisite, name, encode(name, content));
  }

  @Override
  public void createUnique(String name, byte[] content) throws IOException {
    store.createUnique(name, encode(name, content));
  }

  @Override
  public byte[] read(String name) throws IOException {
    byte[] stored = store.read(name);
    if (!isRedundant(name)) {
      return stored;
    }
    int copyLength = stored.length / 2;
    for (int offset : new int[] {0, stored.length - copyLength}) {
      byte[] content =
          Arrays.copyOfRange(stored, offset, offset + Math.max(0, copyLength - Integer.BYTES));
      if (Arrays.equals(
          appendChecksum(content), Arrays.copyOfRange(stored, offset, offset + copyLength))) {
        if (offset > 0) {
          LOG.warn("the first copy in {} fails its checksum; reading the second", name);
        }
        return content;
      }
    }
    throw new CorruptObjectException(name, "both of its copies fail their checksums");
  }

  @Override
  public byte[] readUpTo(String name, long offset, int maxLength) throws IOException {
    return isRedundant(name)
        ? ObjectStore.slice(read(name), offset, maxLength)
        : store.readUpTo(name, offset, maxLength);
  }

  @Override
  public List<Entry> list(String directory) throws IOException {
    return store.list(directory);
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

  private static byte[] encode(String name, byte[] content) {
    if (!isRedundant(name)) {
      return content;
    }
    byte[] copy = appendChecksum(content);
    return Bytes.concat(copy, copy);
  }

  private static byte[] appendChecksum(byte[] content) {
    return Bytes.concat(content, Hashing.crc32c().hashBytes(content).asBytes());
  }

  private static boolean isRedundant(String name) {
    return name.endsWith(FactStore.SUFFIX) || LogListing.isLogObject(name);
  }
}
