package dev.tallow.plugin.source;

import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The order and the synced lengths of one RegionServer's WAL files, as their writer reports them.
 * They are markers under HBase's root directory, so they do not share the spool's fate.
 */
public final class WalLinks {
  private final RecordDirectory records;
  private final String directory;

  /**
   * One file and the file that it follows.
   *
   * @param predecessor the previous file with a length up to which it was synced; null for the
   *     first file of a stream
   */
  public record Link(WalFileName file, @Nullable WalOffset predecessor) {
    private String formatName() {
      return predecessor == null
          ? file.toString()
          : file + "," + predecessor.file().number() + "," + predecessor.offset();
    }

    private static Link parse(String name) {
      String[] fields = name.split(",", -1);
      WalFileName file = WalFileName.parse(fields[0]);
      if (fields.length == 1) {
        return new Link(file, null);
      }
      var previous = new WalFileName(file.server(), file.stream(), Long.parseLong(fields[1]));
      return new Link(file, new WalOffset(previous, Long.parseLong(fields[2])));
    }
  }

  WalLinks(RecordDirectory records, String server) {
    this.records = records;
    this.directory = "wals/" + server + "/";
  }

  /** Lists the links of the files that capture has not released; none for an older plugin. */
  public List<Link> listLinks() throws IOException {
    return records.listNames(directory).stream().map(Link::parse).toList();
  }

  void addLink(Link link) throws IOException {
    records.createMarker(directory + link.formatName());
  }

  void replaceLink(Link previous, Link link) throws IOException {
    records.renameMarker(directory + previous.formatName(), directory + link.formatName());
  }

  public void removeLinks(Predicate<Link> filter) throws IOException {
    for (Link link : listLinks()) {
      if (filter.test(link)) {
        records.delete(directory + link.formatName());
      }
    }
  }

  void delete() throws IOException {
    records.delete(directory);
  }
}
