package dev.tallow.hbase.wal;

import dev.tallow.plugin.source.ClusterFlags;
import dev.tallow.plugin.source.ControlDirectory;
import dev.tallow.plugin.source.WalFileName;
import dev.tallow.plugin.source.WalLinks;
import dev.tallow.plugin.source.WalOffset;
import java.io.IOException;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The files of one WAL stream up to a sampled one, and the evidence that none is missing. A plugin
 * of format 2 writes no links, so only its hold markers in the spool give the order.
 */
final class WalChain {
  private final ControlDirectory control;
  private final List<WalLinks.Link> links;
  private final List<WalLinks.Length> lengths;
  private final NavigableSet<WalFileName> files = new TreeSet<>();

  WalChain(ControlDirectory control, ClusterFlags flags, WalFileName last) throws IOException {
    this.control = control;
    WalLinks.Listing listing = flags.getWalLinks(last.server()).listMarkers();
    this.lengths = listing.lengths();
    this.links =
        listing.links().stream()
            .filter(link -> link.file().stream().equals(last.stream()))
            .toList();
    files.add(last);
    if (links.isEmpty() || findOrigin().isPresent()) {
      // A later file without a link is left by a failed roll, and has no entry.
      files.addAll(
          control
              .getServer(last.server())
              .listWalFiles(last.stream())
              .headSet(findOrigin().orElse(last), true));
    }
    links.stream()
        .filter(link -> link.predecessor() != null)
        .forEach(link -> files.add(link.file()));
  }

  WalFileName getFirstFile() {
    return files.first();
  }

  /** Whether no file that capture needs precedes {@link #getFirstFile}. */
  boolean isContiguousFromStart() throws IOException {
    return links.isEmpty()
        || findOrigin().filter(origin -> getFirstFile().compareTo(origin) <= 0).isPresent()
        || precedesCapture(getFirstFile());
  }

  /** {@code file} must precede the sampled one. */
  WalFileName getNextFile(WalFileName file) {
    return findNextFile(file).orElseThrow();
  }

  Optional<WalFileName> findNextFile(WalFileName file) {
    return Optional.ofNullable(files.higher(file));
  }

  /** Whether no file that capture needs lies between {@code file} and {@link #getNextFile}. */
  boolean isContiguousAfter(WalFileName file) throws IOException {
    return links.isEmpty()
        || findSyncedLength(file).isPresent()
        || findOrigin().filter(origin -> file.compareTo(origin) < 0).isPresent()
        || precedesCapture(getNextFile(file));
  }

  /** Returns a length up to which {@code file} was synced when it was rolled. */
  OptionalLong findSyncedLength(WalFileName file) {
    return links.stream()
        .flatMap(link -> Stream.ofNullable(link.predecessor()))
        .filter(end -> end.file().equals(file))
        .mapToLong(WalOffset::offset)
        .max();
  }

  OptionalLong findRecordedLength(WalFileName file, WalLinks.LengthKind kind) {
    return lengths.stream()
        .filter(length -> length.kind() == kind && length.end().file().equals(file))
        .mapToLong(length -> length.end().offset())
        .max();
  }

  /** Returns the stream's first file, until capture releases it. */
  private Optional<WalFileName> findOrigin() {
    return links.stream()
        .filter(link -> link.predecessor() == null)
        .map(WalLinks.Link::file)
        .findAny();
  }

  /** No file is held before capture begins. HBase numbers a file with its creation time. */
  private boolean precedesCapture(WalFileName file) throws IOException {
    return findOrigin().isPresent() && file.number() < control.findAttachTime().orElse(0);
  }
}
