package dev.tallow.hbase.wal;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.tallow.plugin.source.WalFileName;
import dev.tallow.plugin.source.WalLeaseRecovery;
import dev.tallow.plugin.source.WalLinks;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds entries that a dead server wrote after its last linked WAL file. Without a NameNode, a roll
 * can complete while the plugin stores neither the link nor its backlog flag. Thread-safe.
 */
final class UnlinkedWals {
  private final SourceCluster cluster;

  /** A search lists the archive, and a server is sampled until its backlog is captured. */
  private final Cache<String, Boolean> resultsByServer =
      CacheBuilder.newBuilder().expireAfterAccess(Duration.ofMinutes(10)).build();

  /** A second request would restart a running recovery. */
  private final Cache<WalFileName, Boolean> requestedRecoveries =
      CacheBuilder.newBuilder().expireAfterWrite(WalLeaseRecovery.RETRY_INTERVAL).build();

  UnlinkedWals(SourceCluster cluster) {
    this.cluster = cluster;
  }

  /** False for a server without links. Fails while a file after its last link is open. */
  boolean hasUnlinkedEntries(String server) throws IOException {
    Boolean known = resultsByServer.getIfPresent(server);
    if (known != null) {
      return known;
    }
    boolean found = false;
    for (WalFileName file : listUnlinkedFiles(server)) {
      found |= hasEntry(file);
    }
    resultsByServer.put(server, found);
    return found;
  }

  private Set<WalFileName> listUnlinkedFiles(String server) throws IOException {
    Map<String, Long> lastNumbers = new HashMap<>();
    for (WalLinks.Link link : cluster.flags().getWalLinks(server).listLinks()) {
      lastNumbers.merge(link.file().stream(), link.file().number(), Math::max);
    }
    if (lastNumbers.isEmpty()) {
      return Set.of();
    }
    // In the order in which a file moves.
    Set<WalFileName> files = new TreeSet<>(cluster.wals().listUnsplitFiles(server));
    files.addAll(cluster.wals().listArchive().keySet());
    files.removeIf(
        file -> file.number() <= lastNumbers.getOrDefault(file.stream(), Long.MAX_VALUE));
    return files;
  }

  /** A failed roll leaves a file without an entry. */
  private boolean hasEntry(WalFileName file) throws IOException {
    try (WalFileReader reader =
        new WalFileReader(cluster.wals(), file, 0, cluster.configuration())) {
      OptionalLong length = cluster.wals().findClosedLength(file);
      if (length.isEmpty()) {
        if (requestedRecoveries.asMap().putIfAbsent(file, true) == null) {
          cluster.wals().recoverAbandonedFile(file);
        }
        throw new IOException("WAL " + file + " of a dead server is not closed yet");
      }
      return reader.readEntry(length.getAsLong()) != null;
    } catch (WalFileReader.DamagedWalException e) {
      return true;
    } catch (FileNotFoundException e) {
      // The cleaner records a loss before it deletes a file that follows a held one.
      return false;
    }
  }
}
