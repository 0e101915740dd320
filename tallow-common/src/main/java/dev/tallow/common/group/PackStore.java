package dev.tallow.common.group;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.RateLimiter;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.DocumentFormat;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.UnreadableObjectException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores and reads packs, with a cache on this host's disk. A fold reads one small range of
 * hundreds of packs, and each would otherwise be a request to the site's store. The cache is never
 * the only copy of an acknowledged frame unless the store is damaged. Thread-safe.
 */
final class PackStore {
  static final String DIRECTORY = "group-packs";

  private static final Logger LOG = LoggerFactory.getLogger(PackStore.class);

  /** About 60 MB of heap, and ten minutes of frames from 1,000 tenants at one per second. */
  private static final int MAX_CACHED_ENTRY_COUNT = 600_000;

  private final ObjectStore store;
  private final ObjectStore cache;
  private final DocumentFormat documents;
  private final FailureTimer failures;
  private final RateLimiter cacheWarnings = RateLimiter.create(1.0 / 60);
  private final Cache<String, PackIndex> indexes =
      CacheBuilder.newBuilder()
          .maximumWeight(MAX_CACHED_ENTRY_COUNT)
          .<String, PackIndex>weigher((name, index) -> index.entriesByTail().size())
          .build();

  /** Converts stored bytes, or throws {@link CorruptObjectException}. */
  @FunctionalInterface
  interface Parser<T> {
    T parse(byte[] stored) throws IOException;
  }

  PackStore(ObjectStore store, ObjectStore cache, DocumentFormat documents, FailureTimer failures) {
    this.failures = failures;
    this.store = store;
    this.cache = cache;
    this.documents = documents;
  }

  static String getDirectory(String log) {
    return DIRECTORY + "/" + log;
  }

  private static String getName(String log, Pack pack) {
    return getDirectory(log) + "/" + pack.formatName();
  }

  private static String getCopyName(String log, Pack pack) {
    return getDirectory(log) + "/" + Pack.COPY_PREFIX + pack.formatName();
  }

  /** The running write of a pack, its copy and its cache entry. */
  record PackWrite(PackBuilder.Built built, CompletableFuture<Void> completion) {
    boolean isDone() {
      return completion.isDone();
    }

    /** Nothing may refer to the pack before this call returns. */
    void await() throws IOException {
      IoFutures.getResult(completion);
    }
  }

  void storePack(String log, PackBuilder.Built built) throws IOException {
    startWrite(log, built, Runnable::run).await();
  }

  /**
   * Makes the pack durable in two objects, because the source releases a confirmed range long
   * before a fold would find it damaged.
   */
  PackWrite startWrite(String log, PackBuilder.Built built, Executor executor) {
    String name = getName(log, built.pack());
    String copyName = getCopyName(log, built.pack());
    return new PackWrite(
        built,
        CompletableFuture.allOf(
            IoFutures.run(() -> store.createUnique(name, built.content()), executor),
            IoFutures.run(() -> store.createUnique(copyName, built.content()), executor),
            IoFutures.run(() -> writeCache(name, built.content()), executor)));
  }

  /** Throws {@link FileNotFoundException} unless the site's store has {@code pack} now. */
  void requireStored(String log, Pack pack) throws IOException {
    store.readUpTo(getName(log, pack), 0, 0);
  }

  /** Whether the site's store has an object {@code name} among the packs of {@code log}. */
  boolean hasObject(String log, String name) throws IOException {
    try {
      store.readUpTo(getDirectory(log) + "/" + name, 0, 0);
      return true;
    } catch (FileNotFoundException e) {
      return false;
    }
  }

  void restorePack(String log, PackBuilder.Built built) throws IOException {
    LOG.warn("{} disappeared before its commit; storing it again", getName(log, built.pack()));
    store.create(getCopyName(log, built.pack()), built.content());
    store.create(getName(log, built.pack()), built.content());
  }

  /** Copies {@code packs} of another process into the cache, with one request each. */
  void cachePacks(String log, List<Pack> packs) throws IOException {
    Set<String> cachedNames = listNames(cache, getDirectory(log));
    for (Pack pack : packs) {
      if (!cachedNames.contains(pack.formatName())) {
        try {
          if (!writeCache(getName(log, pack), store.read(getName(log, pack)))) {
            return;
          }
        } catch (IOException e) {
          LOG.warn("cannot prefetch {}: {}", getName(log, pack), e.toString());
        }
      }
    }
  }

  /** Returns false if the cache is full or broken, which only makes folds slower. */
  private boolean writeCache(String name, byte[] content) {
    try {
      cache.replace(name, content);
      return true;
    } catch (IOException e) {
      if (cacheWarnings.tryAcquire()) {
        LOG.warn("cannot copy {} to the local cache: {}", name, e.toString());
      }
      return false;
    }
  }

  /** Lists the frames of a tail in {@code pack}; none if the pack or its index is lost. */
  List<PackIndex.Entry> listEntries(String log, Pack pack, long tailId) throws IOException {
    String name = getName(log, pack);
    Optional<PackIndex> index = Optional.ofNullable(indexes.getIfPresent(name));
    if (index.isEmpty()) {
      index =
          readRange(
              log,
              pack,
              pack.indexOffset(),
              2 * pack.indexLength(),
              copies -> PackIndex.parse(documents, name, pack, copies));
      index.ifPresent(parsed -> indexes.put(name, parsed));
    }
    return index
        .<List<PackIndex.Entry>>map(parsed -> parsed.entriesByTail().get(tailId))
        .orElse(List.of());
  }

  /** Returns nothing if the frame is missing or corrupt, and throws if that is unknown. */
  <T> Optional<T> readFrame(String log, Pack pack, PackIndex.Entry entry, Parser<T> parser)
      throws IOException {
    return readRange(log, pack, entry.offset(), entry.length(), parser);
  }

  /** Returns a frame's bytes without its key; nothing if no copy has the entry's checksum. */
  Optional<byte[]> readEncryptedFrame(String log, Pack pack, PackIndex.Entry entry)
      throws IOException {
    return readFrame(
        log,
        pack,
        entry,
        bytes -> {
          if (PackIndex.computeChecksum(bytes) != entry.checksum()) {
            throw new CorruptObjectException(getName(log, pack), entry + " fails its checksum");
          }
          return bytes;
        });
  }

  private <T> Optional<T> readRange(String log, Pack pack, int offset, int length, Parser<T> parser)
      throws IOException {
    String name = getName(log, pack);
    try {
      return Optional.of(parser.parse(cache.read(name, offset, length)));
    } catch (IOException e) {
      LOG.debug("the local cache has no intact copy of {}", name, e);
    }
    Optional<T> result;
    try {
      result = readStoredRange(name, offset, length, parser);
    } catch (UnreadableObjectException e) {
      return Optional.of(
          readStoredRange(getCopyName(log, pack), offset, length, parser).orElseThrow(() -> e));
    }
    return result.isPresent()
        ? result
        : readStoredRange(getCopyName(log, pack), offset, length, parser);
  }

  private <T> Optional<T> readStoredRange(String name, int offset, int length, Parser<T> parser)
      throws IOException {
    try {
      byte[] stored = store.readUpTo(name, offset, length);
      failures.reset(name + ":" + offset);
      return Optional.of(parser.parse(stored));
    } catch (UnreadableObjectException e) {
      if (!failures.recordFailure(name + ":" + offset)) {
        throw e;
      }
      LOG.warn("{} counts as lost at offset={}: {}", name, offset, e.toString());
      return Optional.empty();
    } catch (FileNotFoundException | CorruptObjectException e) {
      LOG.debug("{} is deleted or damaged at offset={}", name, offset, e);
      return Optional.empty();
    }
  }

  /** Deletes the cached copies of the packs that {@code state} no longer needs. */
  void evictPacks(String log, GroupState state) throws IOException {
    for (String name : state.selectGarbage(listNames(cache, getDirectory(log)))) {
      cache.deleteObject(getDirectory(log) + "/" + name);
      indexes.invalidate(getDirectory(log) + "/" + name);
    }
  }

  /** Deletes the cached packs of all logs but {@code logs}. */
  void evictOtherLogs(Set<String> logs) throws IOException {
    for (String log : listNames(cache, DIRECTORY)) {
      if (!logs.contains(log)) {
        cache.delete(getDirectory(log));
      }
    }
  }

  static Set<String> listNames(ObjectStore objects, String directory) throws IOException {
    return objects.list(directory).stream()
        .map(ObjectStore.Entry::name)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
