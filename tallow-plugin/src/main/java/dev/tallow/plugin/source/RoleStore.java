package dev.tallow.plugin.source;

import java.io.IOException;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.apache.hbase.thirdparty.com.google.common.base.Strings;

/**
 * The site's record of each namespace, in numbered files under HBase's root directory. A region
 * reads it as it opens, when neither the master nor table hbase:namespace need be available.
 */
public final class RoleStore {
  private static final String DIRECTORY = "roles";

  private final RecordDirectory records;

  /**
   * One version of a record.
   *
   * @param text empty if the namespace has no record
   * @param isApplied whether every region that opened with an intolerable role has closed
   */
  record Entry(long version, String text, boolean isApplied) {
    static final Entry INITIAL = new Entry(0, "", true);
  }

  public RoleStore(Configuration configuration) throws IOException {
    Path root = new Path(CommonFSUtils.getRootDir(configuration), ".tallow");
    this.records = new RecordDirectory(root, configuration);
  }

  public Set<String> listNamespaces() throws IOException {
    return records.listNames(DIRECTORY);
  }

  /** Returns when each namespace's record last changed, in one listing. */
  public Map<String, Long> listModificationTimes() throws IOException {
    return records.listModificationTimes(DIRECTORY);
  }

  /** Returns the namespace's record, which is empty if it has none. */
  public String readText(String namespace) throws IOException {
    return readEntry(namespace).text();
  }

  Entry readEntry(String namespace) throws IOException {
    while (true) {
      NavigableSet<String> names =
          records.listNames(formatDirectory(namespace), RecordDirectory.NUMBER_NAME);
      if (names.isEmpty()) {
        return Entry.INITIAL;
      }
      long version = Long.parseLong(names.last());
      Optional<Entry> entry =
          records.findRecord(
              formatName(namespace, version),
              input -> new Entry(version, input.readUTF(), input.readBoolean()));
      // Otherwise a later version has replaced it since the listing.
      if (entry.isPresent()) {
        return entry.get();
      }
    }
  }

  /** Returns false if {@code previous} has another successor, as a former master may find. */
  boolean tryAppend(String namespace, Entry previous, String text, boolean isApplied)
      throws IOException {
    long version = previous.version() + 1;
    boolean isCreated =
        records.createRecord(
            formatName(namespace, version),
            output -> {
              output.writeUTF(text);
              output.writeBoolean(isApplied);
            });
    NavigableSet<String> names =
        records.listNames(formatDirectory(namespace), RecordDirectory.NUMBER_NAME);
    for (String name : names.headSet(names.last())) {
      records.delete(formatDirectory(namespace) + "/" + name);
    }
    return isCreated && Long.parseLong(names.last()) == version;
  }

  private static String formatDirectory(String namespace) {
    return DIRECTORY + "/" + namespace;
  }

  private static String formatName(String namespace, long version) {
    return formatDirectory(namespace) + "/" + Strings.padStart(Long.toString(version), 19, '0');
  }
}
