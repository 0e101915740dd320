package dev.tallow.tests.simulation;

import dev.tallow.common.store.ObjectStore;
import java.io.FileNotFoundException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/** One site's disk. */
public final class MemoryObjectStore implements ObjectStore {
  private static final int METADATA_BYTES = 500;

  private final NavigableMap<String, Stored> objects = new TreeMap<>();
  private final Map<String, Stored> syncedBeforeReplace = new TreeMap<>();
  private BiConsumer<String, Long> sizeListener = (name, difference) -> {};
  private LongSupplier clock = () -> 0;
  private long lastVersion;

  private record Stored(byte[] content, long version) {}

  /** Reports each change of an object's size. */
  void setSizeListener(BiConsumer<String, Long> listener) {
    sizeListener = listener;
  }

  @Override
  public boolean create(String name, byte[] content) {
    if (objects.containsKey(name)) {
      return false;
    }
    put(name, newVersion(content));
    return true;
  }

  @Override
  public void replace(String name, byte[] content) {
    if (!syncedBeforeReplace.containsKey(name)) {
      syncedBeforeReplace.put(name, objects.get(name));
    }
    put(name, newVersion(content));
  }

  boolean contains(String name) {
    return objects.containsKey(name);
  }

  /** Makes modification times follow {@code clock}. They stay distinct. */
  void setClock(LongSupplier clock) {
    this.clock = clock;
  }

  private Stored newVersion(byte[] content) {
    lastVersion = Math.max(lastVersion + 1, clock.getAsLong());
    return new Stored(content.clone(), lastVersion);
  }

  /** Makes this store an exact copy of {@code other}. */
  void copyFrom(MemoryObjectStore other) {
    List.copyOf(objects.keySet()).forEach(name -> put(name, null));
    other.objects.forEach(this::put);
    syncedBeforeReplace.clear();
  }

  /** Undoes the writes that were not synced. */
  void losePower() {
    syncedBeforeReplace.forEach(this::put);
    syncedBeforeReplace.clear();
  }

  @Override
  public byte[] read(String name) throws FileNotFoundException {
    Stored stored = objects.get(name);
    if (stored == null) {
      throw new FileNotFoundException(name);
    }
    return stored.content();
  }

  @Override
  public List<Entry> list(String directory) {
    String prefix = directory + "/";
    List<Entry> entries = new ArrayList<>();
    Map.Entry<String, Stored> next = objects.ceilingEntry(prefix);
    while (next != null && next.getKey().startsWith(prefix)) {
      String name = next.getKey();
      int end = name.indexOf('/', prefix.length());
      if (end < 0) {
        Stored stored = next.getValue();
        // The compressed size of a commit depends on random ids, and decides when a log
        // checkpoints.
        boolean isData = prefix.endsWith("/batches/") || prefix.endsWith("/parts/");
        long size = isData ? stored.content().length : METADATA_BYTES;
        entries.add(new Entry(name.substring(prefix.length()), false, size, stored.version()));
        next = objects.higherEntry(name);
      } else {
        entries.add(new Entry(name.substring(prefix.length(), end), true, 0, 0));
        next = objects.ceilingEntry(name.substring(0, end) + '0');
      }
    }
    return entries;
  }

  @Override
  public void delete(String name) {
    put(name, null);
    List.copyOf(objects.subMap(name + '/', name + '0').keySet()).forEach(child -> put(child, null));
  }

  private void put(String name, Stored stored) {
    Stored previous = stored == null ? objects.remove(name) : objects.put(name, stored);
    sizeListener.accept(name, getSize(stored) - getSize(previous));
  }

  private static long getSize(Stored stored) {
    return stored == null ? 0 : stored.content().length;
  }
}
