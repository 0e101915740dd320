package dev.tallow.common.group;

import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Storage;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;

/** Damages the shared packs of a store without encryption. */
public final class PackDamage {
  private PackDamage() {}

  /**
   * Deletes a pack's copy. Then deletes the pack, truncates it or flips a bit, and returns the
   * tenants that may lose a frame.
   */
  public static List<TenantId> damageRandomPack(Storage storage, String log, Random random)
      throws IOException {
    GroupState state =
        storage.logs().open("groups/" + log, new GroupMachine(() -> false)).refresh().state();
    if (state.packs().isEmpty()) {
      return List.of();
    }
    Pack pack = state.packs().get(random.nextInt(state.packs().size()));
    String name = PackStore.getDirectory(log) + "/" + pack.formatName();
    ObjectStore store = storage.objects();
    byte[] content;
    List<PackIndex.Entry> entries;
    try {
      content = store.read(name).clone();
      byte[] copies = ObjectStore.slice(content, pack.indexOffset(), 2 * pack.indexLength());
      entries =
          PackIndex.parse(storage.documents(), name, pack, copies).entriesByTail().values().stream()
              .toList();
    } catch (FileNotFoundException | CorruptObjectException e) {
      return List.of();
    }
    PackIndex.Entry entry = entries.get(random.nextInt(entries.size()));
    int offset = entry.offset() + (int) (random.nextDouble() * entry.length());
    int kind = random.nextInt(3);
    store.delete(name);
    store.delete(PackStore.getDirectory(log) + "/" + Pack.COPY_PREFIX + pack.formatName());
    if (kind == 0) {
      content[offset] ^= 1;
      store.create(name, content);
      entries = List.of(entry);
    } else if (kind == 1) {
      store.create(name, Arrays.copyOf(content, offset));
    }
    return entries.stream()
        .map(damaged -> state.tails().get(damaged.tailId()))
        .filter(Objects::nonNull)
        .map(Tail::tenant)
        .toList();
  }
}
