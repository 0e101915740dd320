package dev.tallow.common.store;

import dev.tallow.common.config.ConfigException;
import java.io.IOException;
import java.util.Comparator;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Binds a repository or a spool to the id of one HBase cluster. Processes of two clusters would
 * share its work, and each would do its part in a different HBase.
 *
 * <p>A binding is an empty object named {@code GENERATION.CLUSTER_ID}, and the greatest one counts.
 * The first daemon creates generation zero, and only an operator creates a later one.
 */
public final class ClusterBinding {
  private static final Pattern NAME = Pattern.compile("(\\d{18})\\.([\\w-]+)");

  private final ObjectStore store;
  private final String directory;
  private final String kind;
  private final ClusterIdReader clusterIds;

  /** The binding that {@link #maintainBinding} last found to be this cluster's. */
  private volatile @Nullable Entry verified;

  /** Reads the id of the HBase cluster that this process is configured for. */
  @FunctionalInterface
  public interface ClusterIdReader {
    /** Returns empty if that HBase has never started. */
    Optional<String> readClusterId() throws IOException;
  }

  /** The id that the store is bound to and this process's; null where there is none. */
  public record Ids(@Nullable String boundClusterId, @Nullable String clusterId) {}

  private record Entry(long generation, String clusterId) {}

  /** {@code kind} is the argument of {@code tallow bind} for {@code store}. */
  public ClusterBinding(
      ObjectStore store, String directory, String kind, ClusterIdReader clusterIds) {
    this.store = store;
    this.directory = directory;
    this.kind = kind;
    this.clusterIds = clusterIds;
  }

  public Ids readIds() throws IOException {
    return new Ids(
        findCurrent().map(Entry::clusterId).orElse(null), clusterIds.readClusterId().orElse(null));
  }

  /** Throws {@link ConfigException} if the store is bound to another cluster. Changes nothing. */
  public Ids requireOwnCluster() throws IOException {
    Ids ids = readIds();
    if (ids.boundClusterId() != null) {
      requireMatch(ids.boundClusterId(), ids.clusterId());
    }
    return ids;
  }

  /**
   * As {@link #requireOwnCluster}, and binds an unbound store. If the store was emptied or returned
   * to an older copy since the last call, it gets the later binding back.
   */
  public void maintainBinding() throws IOException {
    Entry current = findCurrent().orElse(null);
    Entry previous = verified;
    if (current != null && current.equals(previous)) {
      return;
    }
    String clusterId = clusterIds.readClusterId().orElse(null);
    if (clusterId != null) {
      long generation =
          previous != null && previous.clusterId().equals(clusterId) ? previous.generation() : 0;
      if (current == null || current.generation() < generation) {
        createEntry(new Entry(generation, clusterId));
        current = findCurrent().orElse(null);
      }
    }
    if (current != null) {
      requireMatch(current.clusterId(), clusterId);
      verified = current;
    }
  }

  /** Whether a call of {@link #maintainBinding} has found the store bound to this cluster. */
  public boolean isVerified() {
    return verified != null;
  }

  /** Binds the store to {@code clusterId}. The other cluster's daemons then stop. */
  public void bindCluster(String clusterId, long time) throws IOException {
    Optional<Entry> current = findCurrent();
    if (current.filter(entry -> entry.clusterId().equals(clusterId)).isEmpty()) {
      // The time exceeds the generations that an older copy of the store lacks.
      createEntry(
          new Entry(Math.max(time, current.map(Entry::generation).orElse(0L) + 1), clusterId));
    }
  }

  private void requireMatch(String boundClusterId, @Nullable String clusterId) {
    if (!boundClusterId.equals(clusterId)) {
      throw new ConfigException(
          "the %s belongs to HBase cluster %s, but this host's HBase %s; correct the configuration or, if this cluster replaces that one, run 'tallow bind %1$s'"
              .formatted(
                  kind,
                  boundClusterId,
                  clusterId == null ? "has no hbase.id yet" : "is cluster " + clusterId));
    }
  }

  private void createEntry(Entry entry) throws IOException {
    store.create(
        String.format(Locale.ROOT, "%s/%018d.%s", directory, entry.generation(), entry.clusterId()),
        new byte[0]);
  }

  private Optional<Entry> findCurrent() throws IOException {
    return store.list(directory).stream()
        .map(object -> NAME.matcher(object.name()))
        .filter(Matcher::matches)
        .map(name -> new Entry(Long.parseLong(name.group(1)), name.group(2)))
        .max(Comparator.comparingLong(Entry::generation).thenComparing(Entry::clusterId));
  }
}
