package dev.tallow.common.log;

import com.google.common.primitives.Longs;
import dev.tallow.common.store.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One listing of a commit log's directory.
 *
 * <p>Trimming deletes only versions below a durable checkpoint. A name below the newest checkpoint
 * may therefore have been created again by a stale writer, and is ignored; a name at or above it
 * has never been deleted, so its content is the committed one.
 */
record LogListing(
    NavigableMap<Long, ObjectStore.Entry> commits,
    NavigableMap<Long, ObjectStore.Entry> checkpoints,
    NavigableMap<Long, ObjectStore.Entry> copies,
    NavigableMap<Long, ObjectStore.Entry> checkpointCopies) {
  static final String COMMIT = "commit";
  static final String CHECKPOINT = "checkpoint";
  static final String COPY = "copy";
  static final String CHECKPOINT_COPY = "checkpoint-copy";
  private static final Pattern COPY_NAME = Pattern.compile("(\\d{16})\\.(copy|checkpoint-copy)");
  private static final Pattern NAME = Pattern.compile("(\\d{16})\\.(commit|checkpoint)");

  /** What a commit costs a reader besides its bytes. */
  private static final int COMMIT_OVERHEAD_BYTES = 2 << 10;

  private static final int MIN_CHECKPOINT_INTERVAL_BYTES = 32 << 10;

  /** Keeps a listing within one page, which HDFS and S3 return atomically. */
  private static final int MAX_COMMIT_COUNT = 256;

  private static final int DEFERRED_COMMIT_COUNT = 32;

  static LogListing createEmpty() {
    return new LogListing(new TreeMap<>(), new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
  }

  static LogListing read(ObjectStore store, String directory) throws IOException {
    LogListing listing = createEmpty();
    for (ObjectStore.Entry entry : store.list(directory)) {
      Matcher matcher = NAME.matcher(entry.name());
      if (matcher.matches()) {
        (matcher.group(2).equals(COMMIT) ? listing.commits : listing.checkpoints)
            .put(Long.parseLong(matcher.group(1)), entry);
      } else if (matcher.usePattern(COPY_NAME).matches()) {
        (matcher.group(2).equals(COPY) ? listing.copies : listing.checkpointCopies)
            .put(Long.parseLong(matcher.group(1)), entry);
      }
    }
    return listing;
  }

  static boolean isLogObject(String name) {
    return NAME.matcher(name.substring(name.lastIndexOf('/') + 1)).matches();
  }

  static String formatName(String directory, long version, String kind) {
    return String.format(Locale.ROOT, "%s/%016d.%s", directory, version, kind);
  }

  /** Returns the version of the newest checkpoint, or zero. */
  long getFloor() {
    return checkpoints.isEmpty() ? 0 : checkpoints.lastKey();
  }

  long getHeadVersion() {
    return Math.max(getFloor(), commits.isEmpty() ? 0 : commits.lastKey());
  }

  /** Whether every commit between the floor and the head is listed. */
  boolean isContiguous() {
    return commits.tailMap(getFloor(), false).size() == getHeadVersion() - getFloor();
  }

  /** Returns the versions of the commits that follow the first missing one above the floor. */
  NavigableSet<Long> listVersionsAfterHole() {
    long version = getFloor() + 1;
    while (commits.containsKey(version)) {
      version++;
    }
    return commits.navigableKeySet().tailSet(version, false);
  }

  /** Returns this listing without its newest checkpoint. */
  LogListing withoutFloor() {
    return new LogListing(
        commits, new TreeMap<>(checkpoints.headMap(getFloor())), copies, checkpointCopies);
  }

  /**
   * Returns the entry whose size and modification time identify the history up to a version. After
   * a hole that is the checkpoint, which may supersede the commit.
   */
  ObjectStore.@Nullable Entry findFingerprint(long version) {
    return commits.containsKey(version - 1)
        ? commits.getOrDefault(version, checkpoints.get(version))
        : checkpoints.getOrDefault(version, commits.get(version));
  }

  /**
   * Whether replaying the commits above the floor costs as much as reading a checkpoint, or all
   * objects exceed {@code maxLogBytes}. The first counts only from {@code deferredBytes} on.
   */
  boolean isCheckpointDue(long maxLogBytes, long deferredBytes) {
    Collection<ObjectStore.Entry> pending = commits.tailMap(getFloor(), false).values();
    long pendingBytes =
        pending.stream().mapToLong(entry -> entry.size() + COMMIT_OVERHEAD_BYTES).sum();
    long checkpointBytes = checkpoints.isEmpty() ? 0 : checkpoints.lastEntry().getValue().size();
    long logBytes =
        Stream.concat(commits.values().stream(), checkpoints.values().stream())
            .mapToLong(ObjectStore.Entry::size)
            .sum();
    return logBytes > maxLogBytes
        || pending.size() >= MAX_COMMIT_COUNT
        || pendingBytes >= Longs.max(checkpointBytes, MIN_CHECKPOINT_INTERVAL_BYTES, deferredBytes);
  }

  boolean isDeferredCheckpointDue() {
    return getHeadVersion() - getFloor() >= DEFERRED_COMMIT_COUNT;
  }

  /** Returns the copies that a durable checkpoint at {@code floor} makes obsolete. */
  List<ObjectStore.Entry> listObsoleteCopies(long floor) {
    return Stream.of(copies, checkpointCopies)
        .flatMap(entries -> entries.headMap(floor).values().stream())
        .toList();
  }

  /**
   * Returns the entries that a durable checkpoint at {@code floor} makes obsolete. Two commits
   * stay, so that the loss of the checkpoint does not look like a stray commit in an emptied store.
   *
   * <p>The batches are the even commits, the odd commits and the checkpoints. An older copy that
   * loses one batch still has one of its last two commits, which identifies its state.
   */
  List<List<ObjectStore.Entry>> listObsoleteBatches(long floor) {
    List<ObjectStore.Entry> evenCommits = new ArrayList<>();
    List<ObjectStore.Entry> oddCommits = new ArrayList<>();
    commits
        .headMap(floor - 1)
        .forEach((version, entry) -> (version % 2 == 0 ? evenCommits : oddCommits).add(entry));
    return List.of(evenCommits, oddCommits, List.copyOf(checkpoints.headMap(floor).values()));
  }
}
