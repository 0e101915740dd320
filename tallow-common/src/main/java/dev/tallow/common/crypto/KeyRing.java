package dev.tallow.common.crypto;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import dev.tallow.common.log.StrayObjects;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.CachedValue;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Trash;
import dev.tallow.common.store.UnreadableObjectException;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.LoggerFactory;

/**
 * One data key per tenant, and one for the objects that tenants share. Each is stored in the
 * repository, wrapped by a master key, in two copies so that one damaged object loses nothing.
 */
public final class KeyRing {
  public static final String SHARED_SCOPE = "shared";
  private static final String DIRECTORY = "keys";
  private static final int COPY_COUNT = 2;
  private static final Duration CACHE_AGE = Duration.ofSeconds(30);

  /** After the repository is emptied, processes can use different shared keys for this long. */
  private static final Duration SHARED_CACHE_AGE = Duration.ofSeconds(2);

  private static final Pattern COPY_NAME = Pattern.compile("\\d{6}");

  private final ObjectStore store;
  private final Supplier<MasterKeys> masterKeys;
  private final Map<String, CachedValue<Optional<byte[]>>> keys = new ConcurrentHashMap<>();

  /** The last key loaded for each scope, with which this process may have written objects. */
  private final Map<String, byte[]> loadedKeys = new ConcurrentHashMap<>();

  /** Reads {@code masterKeys} again whenever a key is loaded, so they rotate without a restart. */
  public KeyRing(ObjectStore store, Supplier<MasterKeys> masterKeys) {
    this.store = store;
    this.masterKeys = masterKeys;
  }

  /** Returns the scope's key; empty if it has none or was erased. */
  Optional<byte[]> findKey(String scope) throws IOException {
    CachedValue<Optional<byte[]>> cached =
        keys.computeIfAbsent(
            scope,
            name ->
                new CachedValue<>(
                    InstantSource.system(),
                    name.equals(SHARED_SCOPE) ? SHARED_CACHE_AGE : CACHE_AGE,
                    () -> loadOrRestoreKey(name)));
    try {
      Optional<byte[]> key = cached.get();
      return key.isPresent() ? key : cached.refresh();
    } catch (FileNotFoundException | EOFException | CorruptObjectException e) {
      // Callers take these classes for damage to the object that they are reading.
      throw new IOException("cannot load the key of " + scope + ": " + e, e);
    }
  }

  /**
   * Loads the stored key. If the repository lost it, stores the one that this process had, so that
   * what it wrote since the loss stays readable. An erasure's tombstone precedes the key's
   * deletion.
   */
  private Optional<byte[]> loadOrRestoreKey(String scope) throws IOException {
    List<ObjectStore.Entry> copies = listCopies(scope);
    Optional<byte[]> key = isAbandoned(scope, copies) ? Optional.empty() : loadKey(scope, copies);
    if (key.isPresent() && isProposal(copies)) {
      key = Optional.of(electKey(scope, key.get()));
    }
    byte[] lostKey = key.isEmpty() ? loadedKeys.get(scope) : null;
    if (lostKey != null && !isErased(scope)) {
      key = Optional.of(electKey(scope, lostKey));
    }
    key.ifPresentOrElse(value -> loadedKeys.put(scope, value), () -> loadedKeys.remove(scope));
    return key;
  }

  private boolean isErased(String scope) throws IOException {
    try {
      store.read("tenants/" + scope + ".erased");
      return true;
    } catch (FileNotFoundException e) {
      return false;
    }
  }

  /** Makes the next use of the scope's key read the repository. */
  void invalidateKey(String scope) {
    keys.remove(scope);
  }

  /** Drops the cached key, and returns whether the stored one differs from {@code key}. */
  boolean hasKeyChanged(String scope, byte[] key) throws IOException {
    invalidateKey(scope);
    return findKey(scope).filter(stored -> !Arrays.equals(stored, key)).isPresent();
  }

  byte[] getOrCreateKey(String scope) throws IOException {
    Optional<byte[]> existing = findKey(scope);
    if (existing.isPresent()) {
      return existing.get();
    }
    if (!scope.equals(SHARED_SCOPE)) {
      // Proves that this process has the master key that the other processes use.
      getOrCreateKey(SHARED_SCOPE);
      requireNoLostKey(scope);
    }
    byte[] key = electKey(scope, MasterKeys.newKey());
    loadedKeys.put(scope, key);
    return key;
  }

  /**
   * Stores {@code candidate} unless the scope has a key, and returns the scope's key. Copy 0
   * proposes a key, and copy 1 elects it. A stale creator loses to the copies with greater indexes.
   */
  private byte[] electKey(String scope, byte[] candidate) throws IOException {
    MasterKeys initialKey = findActiveKey();
    store.create(formatName(scope, 0), initialKey.wrap(candidate, scope));
    // A concurrent rewrapKeys either lists copy 0 or has already changed the active key.
    MasterKeys activeKey = findActiveKey();
    List<ObjectStore.Entry> copies = listCopies(scope);
    if (!isProposal(copies)) {
      return requireKey(scope);
    }
    boolean isReplaced = isAbandoned(scope, copies);
    store.create(
        formatName(scope, 1), activeKey.wrap(isReplaced ? candidate : requireKey(scope), scope));
    byte[] key = requireKey(scope);
    if (activeKey.unwrap(readProposal(scope), scope).isEmpty()) {
      store.create(formatName(scope, 2), activeKey.wrap(key, scope));
      store.delete(formatName(scope, 0));
    }
    return key;
  }

  /** Returns copy 0, or no bytes if a rotation has deleted it. */
  private byte[] readProposal(String scope) throws IOException {
    try {
      return store.read(formatName(scope, 0));
    } catch (FileNotFoundException e) {
      return new byte[0];
    }
  }

  private static boolean isProposal(List<ObjectStore.Entry> copies) {
    return copies.size() == 1 && Integer.parseInt(copies.get(0).name()) == 0;
  }

  /** Whether a tenant has only a proposed key, which cannot be unwrapped and encrypts nothing. */
  private boolean isAbandoned(String scope, List<ObjectStore.Entry> copies) throws IOException {
    return isProposal(copies)
        && !scope.equals(SHARED_SCOPE)
        && masterKeys.get().unwrap(readProposal(scope), scope).isEmpty()
        && store.list("tenants/" + scope).isEmpty();
  }

  private byte[] requireKey(String scope) throws IOException {
    return loadKey(scope, listCopies(scope))
        .orElseThrow(() -> new IOException("the key of " + scope + " was erased"));
  }

  /** Under a second key, the tenant's intact objects would be taken for corrupt ones. */
  private void requireNoLostKey(String scope) throws IOException {
    // A key precedes its first commit, so it is read after the listing.
    if (!store.list(formatCatalogName(scope)).isEmpty()
        && !hasOnlyStrayCommits(scope)
        && listCopies(scope).isEmpty()) {
      throw new IOException(
          "tenant %s has a catalog, but no key; restore %s/%1$s from a copy of the repository"
              .formatted(scope, DIRECTORY));
    }
  }

  /**
   * Whether the scope's catalog holds objects, but only such as writers create after an emptying.
   */
  boolean hasOnlyStrayCommits(String scope) throws IOException {
    return StrayObjects.hasOnlyStrays(store, formatCatalogName(scope));
  }

  private static String formatCatalogName(String scope) {
    return "tenants/" + scope + "/catalog";
  }

  /**
   * Returns the master key that wraps the shared key. A newer one in this process's file may not
   * have reached the other servers yet.
   */
  private MasterKeys findActiveKey() throws IOException {
    MasterKeys keys = masterKeys.get();
    List<ObjectStore.Entry> copies = listCopies(SHARED_SCOPE);
    for (ObjectStore.Entry copy : Lists.reverse(copies)) {
      Optional<MasterKeys> key =
          keys.findWrappingKey(readNeededCopy(SHARED_SCOPE, copy, copies), SHARED_SCOPE);
      if (key.isPresent()) {
        return key.get();
      }
    }
    if (!copies.isEmpty()) {
      throw createUnwrapFailure(SHARED_SCOPE);
    }
    return keys;
  }

  /** Returns the SHA-256 hash of the scope's key; empty if it has none. */
  public Optional<byte[]> findKeyHash(String scope) throws IOException {
    return findKey(scope).map(key -> Hashing.sha256().hashBytes(key).asBytes());
  }

  /**
   * Makes the intact copies of the scope's key the only ones in {@code destination}, so that it
   * follows a rotation. That ring must have the same data key, or none.
   */
  public void copyKey(String scope, KeyRing destination) throws IOException {
    byte[] key = findKey(scope).orElse(null);
    String directory = DIRECTORY + "/" + scope + "/";
    Set<String> obsoleteNames =
        destination.listCopies(scope).stream()
            .map(ObjectStore.Entry::name)
            .collect(Collectors.toCollection(TreeSet::new));
    boolean hasIntactCopy = false;
    for (ObjectStore.Entry copy : Lists.reverse(listCopies(scope))) {
      String name = directory + copy.name();
      byte[] wrapped = readAvailableCopy(scope, copy);
      if (masterKeys
          .get()
          .unwrap(wrapped, scope)
          .filter(found -> Arrays.equals(found, key))
          .isPresent()) {
        hasIntactCopy = true;
        if (!obsoleteNames.remove(copy.name())
            || !Arrays.equals(destination.store.read(name), wrapped)) {
          destination.store.replaceDurably(name, wrapped);
        }
      }
    }
    if (!hasIntactCopy) {
      throw createUnwrapFailure(scope);
    }
    for (String name : obsoleteNames) {
      destination.store.deleteObject(directory + name);
    }
  }

  /**
   * Reads every copy of the scope's key, and adds copies until two are intact. It deletes none,
   * because a copy that does not unwrap may have a master key that this process lacks.
   *
   * @return why the key stays unreadable
   */
  public Optional<String> repairKey(String scope) throws IOException {
    byte[] key = loadedKeys.get(scope);
    List<ObjectStore.Entry> copies = listCopies(scope);
    if (copies.isEmpty() || isProposal(copies)) {
      // Loading completes an election, and stores a lost key again.
      invalidateKey(scope);
      findKey(scope);
      return Optional.empty();
    }
    int intactCount = 0;
    for (ObjectStore.Entry copy : copies) {
      Optional<byte[]> stored = masterKeys.get().unwrap(readAvailableCopy(scope, copy), scope);
      if (stored.isPresent()) {
        intactCount++;
        key = stored.get();
      }
    }
    // Only the shared key shows which master key is active, so a rotation is never undone.
    if (key == null || (intactCount == 0 && scope.equals(SHARED_SCOPE))) {
      return Optional.of(
          "no copy in %s/%s is readable with the master keys in repository.key-file; import the repository's keys, or put that directory back from a copy"
              .formatted(DIRECTORY, scope));
    }
    int index = Integer.parseInt(copies.get(copies.size() - 1).name());
    for (;
        intactCount < COPY_COUNT && copies.equals(listCopies(scope)) && !isErased(scope);
        intactCount++) {
      LoggerFactory.getLogger(KeyRing.class)
          .warn("adding a copy of the key of {}, which has {} intact ones", scope, intactCount);
      store.create(formatName(scope, ++index), findActiveKey().wrap(key, scope));
      copies = listCopies(scope);
    }
    return Optional.empty();
  }

  /** Returns no bytes for a copy that is gone or has no readable replica. */
  private byte[] readAvailableCopy(String scope, ObjectStore.Entry copy) throws IOException {
    try {
      return store.read(DIRECTORY + "/" + scope + "/" + copy.name());
    } catch (FileNotFoundException | UnreadableObjectException e) {
      return new byte[0];
    }
  }

  /** Lists the tenants that have a stored key. */
  public List<TenantId> listTenants() throws IOException {
    List<TenantId> tenants = new ArrayList<>();
    for (String scope : listScopes()) {
      if (!listCopies(scope).isEmpty()) {
        TenantId.tryParse(scope).ifPresent(tenants::add);
      }
    }
    return tenants;
  }

  /** Whether the repository has a key, which it has once a server has run. */
  public boolean hasAnyKey() throws IOException {
    return !listScopes().isEmpty();
  }

  /** Lists the scopes whose key the master keys cannot unwrap. */
  public List<String> listUnreadableScopes() throws IOException {
    return IoFutures.mapAll(
            listScopes(),
            scope -> isUnreadable(scope) ? Optional.of(scope) : Optional.<String>empty())
        .stream()
        .flatMap(Optional::stream)
        .toList();
  }

  private List<String> listScopes() throws IOException {
    return store.list(DIRECTORY).stream()
        .map(ObjectStore.Entry::name)
        .filter(name -> name.equals(SHARED_SCOPE) || TenantId.tryParse(name).isPresent())
        .toList();
  }

  private boolean isUnreadable(String scope) throws IOException {
    List<ObjectStore.Entry> copies = listCopies(scope);
    return !copies.isEmpty()
        && !isAbandoned(scope, copies)
        && unwrapNewest(scope, copies).isEmpty();
  }

  /**
   * Wraps every key with the first master key, then deletes the older copies. Returns the count.
   */
  public int rewrapKeys() throws IOException {
    // The shared key comes first, so that keys created from now on get the new master key.
    int sharedKeyCount = rewrapKey(SHARED_SCOPE) ? 1 : 0;
    List<String> tenantScopes =
        listScopes().stream().filter(scope -> !scope.equals(SHARED_SCOPE)).toList();
    return sharedKeyCount
        + Collections.frequency(IoFutures.mapAll(tenantScopes, this::rewrapKey), true);
  }

  private boolean rewrapKey(String scope) throws IOException {
    List<ObjectStore.Entry> copies = listCopies(scope);
    Optional<byte[]> key = isAbandoned(scope, copies) ? Optional.empty() : loadKey(scope, copies);
    if (copies.isEmpty() || key.isEmpty()) {
      return false;
    }
    int newestIndex = Integer.parseInt(copies.get(copies.size() - 1).name());
    for (int copy = 1; copy <= COPY_COUNT; copy++) {
      if (!store.create(
          formatName(scope, newestIndex + copy), masterKeys.get().wrap(key.get(), scope))) {
        throw new IOException("another process is wrapping the key of " + scope + "; try again");
      }
    }
    for (ObjectStore.Entry copy : copies) {
      store.delete(DIRECTORY + "/" + scope + "/" + copy.name());
    }
    return true;
  }

  /**
   * Deletes a tenant's key, which makes every object that it encrypted unreadable. Returns the
   * result of {@link Trash#delete}.
   */
  public boolean eraseKey(TenantId tenant, Trash trash) throws IOException {
    boolean isDeleted = trash.delete(DIRECTORY + "/" + tenant);
    loadedKeys.remove(tenant.toString());
    invalidateKey(tenant.toString());
    return isDeleted;
  }

  private Optional<byte[]> loadKey(String scope, List<ObjectStore.Entry> listedCopies)
      throws IOException {
    List<ObjectStore.Entry> copies = listedCopies;
    Optional<byte[]> key;
    try {
      key = unwrapNewest(scope, copies);
    } catch (FileNotFoundException e) {
      // A rotation has replaced the listed copies.
      copies = listCopies(scope);
      key = unwrapNewest(scope, copies);
    }
    if (key.isEmpty() && !copies.isEmpty()) {
      throw createUnwrapFailure(scope);
    }
    return key;
  }

  private Optional<byte[]> unwrapNewest(String scope, List<ObjectStore.Entry> copies)
      throws IOException {
    for (int index = copies.size() - 1; index >= 0; index--) {
      Optional<byte[]> key =
          masterKeys.get().unwrap(readNeededCopy(scope, copies.get(index), copies), scope);
      if (key.isPresent()) {
        return key;
      }
    }
    return Optional.empty();
  }

  /** Returns no bytes if {@code copy} has no readable replica, and an older one remains to try. */
  private byte[] readNeededCopy(
      String scope, ObjectStore.Entry copy, List<ObjectStore.Entry> copies) throws IOException {
    try {
      return store.read(DIRECTORY + "/" + scope + "/" + copy.name());
    } catch (UnreadableObjectException e) {
      if (copy.equals(copies.get(0))) {
        throw e;
      }
      return new byte[0];
    }
  }

  private List<ObjectStore.Entry> listCopies(String scope) throws IOException {
    return store.list(DIRECTORY + "/" + scope).stream()
        .filter(entry -> COPY_NAME.matcher(entry.name()).matches())
        .toList();
  }

  private static String formatName(String scope, int index) {
    return String.format(Locale.ROOT, "%s/%s/%06d", DIRECTORY, scope, index);
  }

  private static IOException createUnwrapFailure(String scope) {
    return new IOException(
        "no master key in repository.key-file unwraps the key of "
            + scope
            + "; add the repository's keys with 'tallow keys import'");
  }
}
