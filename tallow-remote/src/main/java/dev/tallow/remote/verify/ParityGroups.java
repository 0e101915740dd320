package dev.tallow.remote.verify;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Striped;
import dev.tallow.common.store.Checksums;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.UnreadableObjectException;
import dev.tallow.remote.catalog.RepositoryLayout;
import dev.tallow.remote.catalog.TenantRepository;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.locks.Lock;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the XOR of groups of a tenant's objects, from which any one lost member of a group is
 * rebuilt. Nothing refers to a group, so it may be deleted at any time.
 */
record ParityGroups(TenantRepository catalog) {
  private static final Logger LOG = LoggerFactory.getLogger(ParityGroups.class);
  private static final String MEMBERS_SUFFIX = ".members";
  private static final int SLICE_BYTES = 8 << 20;

  /** A process holds one parity object at a time, which bounds its memory. */
  private static final Object BUFFER_LOCK = new Object();

  /**
   * By tenant. A listing during {@link #removeMembers} would make the new group look like garbage.
   */
  private static final Striped<Lock> REPLACEMENT_LOCKS = Striped.lazyWeakLock(1 << 16);

  /** An object as it was read; {@code name} is relative to the tenant's directory. */
  record Member(String name, int size, long checksum) {}

  /** The document beside a parity object, which is written after it. */
  record Group(Member parity, List<Member> members) {}

  /**
   * One reading of the parity directory.
   *
   * @param unavailableNames the objects of groups whose members are unknown for now
   */
  record Listing(Set<String> names, List<Group> groups, Set<String> unavailableNames) {}

  /** Lists the complete groups. */
  List<Group> listGroups() throws IOException {
    return readListing().groups();
  }

  Listing readListing() throws IOException {
    Set<String> names = listNames();
    Set<String> unavailableNames = new TreeSet<>();
    List<Group> groups = new ArrayList<>();
    for (String name : names) {
      if (names.contains(name + MEMBERS_SUFFIX)) {
        try {
          groups.add(
              catalog.getStorage().readDocument(getPath(name + MEMBERS_SUFFIX), Group.class));
        } catch (FileNotFoundException | CorruptObjectException | UnreadableObjectException e) {
          LOG.warn("parity {} is unusable: {}", getPath(name), e.toString());
          if (e instanceof UnreadableObjectException) {
            unavailableNames.addAll(List.of(name, name + MEMBERS_SUFFIX));
          }
        }
      }
    }
    return new Listing(names, groups, unavailableNames);
  }

  /** Deletes those of {@code candidateNames} that belong to no group of {@code retained}. */
  void deleteOtherGroups(Set<String> candidateNames, List<Group> retained) throws IOException {
    Set<String> names = new TreeSet<>(candidateNames);
    for (Group group : retained) {
      names.removeAll(List.of(group.parity().name(), group.parity().name() + MEMBERS_SUFFIX));
    }
    for (String name : names) {
      getObjects().deleteObject(getPath(name));
    }
  }

  void deleteGroup(Group group) throws IOException {
    getObjects().deleteObject(getPath(group.parity().name()));
    getObjects().deleteObject(getPath(group.parity().name() + MEMBERS_SUFFIX));
  }

  /** Deletes the groups that have recorded another {@code content} for the object {@code path}. */
  void deleteGroupsOf(String path, byte[] content) throws IOException {
    long checksum = Checksums.compute(content);
    for (Group group : listGroups()) {
      if (group.members().stream()
          .anyMatch(
              member -> getPath(member.name()).equals(path) && member.checksum() != checksum)) {
        deleteGroup(group);
      }
    }
  }

  /** Checks each parity object, and returns one message for each that stays damaged. */
  List<String> repairGroups() throws IOException {
    List<String> problems = new ArrayList<>();
    Listing listing = readListing();
    for (Group group : listing.groups()) {
      if (!tryRepairGroup(group)) {
        problems.add(
            "parity %s is damaged, and one of its members is unreadable"
                .formatted(getPath(group.parity().name())));
      }
    }
    // The keeper replaces a group whose list of members is gone.
    Set<String> memberLists = Sets.filter(listing.names(), name -> name.endsWith(MEMBERS_SUFFIX));
    deleteOtherGroups(Sets.difference(memberLists, listing.unavailableNames()), listing.groups());
    return problems;
  }

  /** Computes a damaged parity object again, and returns whether it is intact now. */
  boolean tryRepairGroup(Group group) throws IOException {
    return isIntact(group.parity())
        || tryRebuildObject(group, group.parity())
        || !listGroups().contains(group);
  }

  /**
   * Stores a group of those of {@code names} that are readable, and returns the bytes that it has
   * read. It reports a missing or corrupt one to the catalog.
   */
  long createGroup(List<String> names) throws IOException {
    synchronized (BUFFER_LOCK) {
      XorBuffer buffer = new XorBuffer();
      List<Member> members = new ArrayList<>();
      for (String name : names) {
        try {
          members.add(buffer.addObject(name));
        } catch (FileNotFoundException | CorruptObjectException | UnreadableObjectException e) {
          LOG.warn("object {} gets no parity: {}", getPath(name), e.toString());
          if (!(e instanceof UnreadableObjectException)) {
            catalog.reportDamage(getPath(name), e.toString());
          }
          // The buffer may hold a part of the object.
          buffer.content = new byte[0];
          return createGroup(names.stream().filter(other -> !other.equals(name)).toList());
        }
      }
      if (!members.isEmpty()) {
        storeGroup(buffer.content, members);
      }
      return members.stream().mapToLong(Member::size).sum();
    }
  }

  private void storeGroup(byte[] content, List<Member> members) throws IOException {
    String name = RepositoryLayout.PARITY + "/" + UUID.randomUUID();
    Member parity = new Member(name, content.length, Checksums.compute(content));
    getObjects().create(getPath(name), content);
    getObjects()
        .create(
            getPath(name + MEMBERS_SUFFIX),
            catalog.getStorage().documents().encode(new Group(parity, members)));
  }

  /**
   * Replaces {@code group} by one without {@code removed}, and reads no other member. If one of
   * those or the parity is damaged, the group could rebuild nothing, and is only deleted.
   */
  void removeMembers(Group group, List<Member> removed) throws IOException {
    synchronized (BUFFER_LOCK) {
      XorBuffer buffer = new XorBuffer();
      Lock lock = REPLACEMENT_LOCKS.get(catalog.getTenant());
      lock.lock();
      try {
        for (Member member : Iterables.concat(List.of(group.parity()), removed)) {
          if (!buffer.addObject(member.name()).equals(member)) {
            throw new CorruptObjectException(getPath(member.name()), "its checksum has changed");
          }
        }
        List<Member> kept = group.members().stream().filter(m -> !removed.contains(m)).toList();
        int size = kept.stream().mapToInt(Member::size).max().orElseThrow();
        storeGroup(Arrays.copyOf(buffer.content, size), kept);
        deleteGroup(group);
      } catch (FileNotFoundException | CorruptObjectException e) {
        LOG.warn("parity {} is deleted: {}", getPath(group.parity().name()), e.toString());
        deleteGroup(group);
      } finally {
        lock.unlock();
      }
    }
  }

  /** Whether the object has the content that its group has recorded. */
  boolean isIntact(Member member) throws IOException {
    return findMember(member.name()).filter(member::equals).isPresent();
  }

  boolean isReadable(String name) throws IOException {
    return findMember(name).isPresent();
  }

  private Optional<Member> findMember(String name) throws IOException {
    try {
      return Optional.of(readSlices(name, (slice, offset) -> {}));
    } catch (FileNotFoundException | CorruptObjectException | UnreadableObjectException e) {
      return Optional.empty();
    }
  }

  /** Rewrites those of {@code paths} that their groups can rebuild, and returns them. */
  Set<String> rebuildObjects(Set<String> paths) throws IOException {
    Set<String> rebuiltPaths = new TreeSet<>();
    for (Group group : listGroups()) {
      for (Member member : group.members()) {
        String path = getPath(member.name());
        if (paths.contains(path) && !isIntact(member) && tryRebuildObject(group, member)) {
          rebuiltPaths.add(path);
        }
      }
    }
    return rebuiltPaths;
  }

  private boolean tryRebuildObject(Group group, Member lost) throws IOException {
    synchronized (BUFFER_LOCK) {
      XorBuffer buffer = new XorBuffer();
      try {
        for (Member member : Iterables.concat(List.of(group.parity()), group.members())) {
          if (!member.equals(lost)) {
            buffer.addObject(member.name());
          }
        }
      } catch (FileNotFoundException | CorruptObjectException | UnreadableObjectException e) {
        LOG.warn("parity cannot rebuild object {}: {}", getPath(lost.name()), e.toString());
        return false;
      }
      buffer.content = Arrays.copyOf(buffer.content, lost.size());
      if (Checksums.compute(buffer.content) != lost.checksum()) {
        LOG.warn("parity cannot rebuild object {}: another member changed", getPath(lost.name()));
        return false;
      }
      getObjects().replaceDurably(getPath(lost.name()), buffer.content);
      LOG.info("object {} is rebuilt from parity", getPath(lost.name()));
      return true;
    }
  }

  private Member readSlices(String name, ObjIntConsumer<byte[]> consumer) throws IOException {
    String path = getPath(name);
    HashStream64 checksum = Checksums.openStream();
    // A cached stream returns the content of an object that was deleted or replaced since.
    getObjects().readUpTo(path, 0, 0);
    int size = 0;
    byte[] slice;
    do {
      slice = getObjects().readUpTo(path, size, SLICE_BYTES);
      checksum.putBytes(slice);
      consumer.accept(slice, size);
      size = Math.addExact(size, slice.length);
    } while (slice.length == SLICE_BYTES);
    return new Member(name, size, checksum.getAsLong());
  }

  Set<String> listNames() throws IOException {
    Lock lock = REPLACEMENT_LOCKS.get(catalog.getTenant());
    lock.lock();
    try {
      return getObjects().list(getPath(RepositoryLayout.PARITY)).stream()
          .map(entry -> RepositoryLayout.PARITY + "/" + entry.name())
          .collect(Collectors.toCollection(TreeSet::new));
    } finally {
      lock.unlock();
    }
  }

  private String getPath(String name) {
    return catalog.getDirectory() + "/" + name;
  }

  private ObjectStore getObjects() {
    return catalog.getStorage().objects();
  }

  /** The XOR of objects, each padded with zeros to the longest. */
  private final class XorBuffer {
    byte[] content = new byte[0];

    Member addObject(String name) throws IOException {
      return readSlices(name, this::addSlice);
    }

    private void addSlice(byte[] slice, int offset) {
      if (content.length < offset + slice.length) {
        content = Arrays.copyOf(content, offset + slice.length);
      }
      for (int index = 0; index < slice.length; index++) {
        content[offset + index] ^= slice[index];
      }
    }
  }
}
