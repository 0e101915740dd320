package dev.tallow.plugin.source;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.TableName;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The stores of one table whose limits were raised, and that have not logged a {@link StoreMarker}
 * since. The markers do not expire, because a table can stay disabled for any time.
 */
final class PendingRaises {
  static final String DIRECTORY = "raises/";

  /** The procedure id of a change to a disabled table, whose regions no procedure reopens. */
  static final long NO_PROCEDURE = 0;

  private static final String MOB_INFIX = "-mob-";

  private final RecordDirectory records;
  private final String directory;

  /**
   * The log may lack the store's cells that {@code before} hides.
   *
   * @param mobEnabled if not null, the change is instead that of IS_MOB to this value
   */
  record Raise(
      String encodedRegion, long procedureId, FamilyLimits before, @Nullable Boolean mobEnabled) {
    Raise(String encodedRegion, long procedureId, FamilyLimits before) {
      this(encodedRegion, procedureId, before, null);
    }
  }

  PendingRaises(RecordDirectory records, TableName table) {
    this.records = records;
    this.directory = JournalFiles.getTableDirectory(DIRECTORY, table);
  }

  void addRaise(Raise raise) throws IOException {
    records.createMarker(getName(raise));
  }

  void removeRaise(Raise raise) throws IOException {
    records.delete(getName(raise));
  }

  void clear() throws IOException {
    records.delete(directory);
  }

  List<Raise> listRaises(String encodedRegion) throws IOException {
    return readRaises().filter(raise -> raise.encodedRegion().equals(encodedRegion)).toList();
  }

  /** Also true if the table's markers are unreadable, which must not fail every tenant's sample. */
  boolean mayHaveRaise(long procedureId) {
    try {
      return readRaises().anyMatch(raise -> raise.procedureId() == procedureId);
    } catch (IOException | RuntimeException e) {
      LoggerFactory.getLogger(PendingRaises.class).warn("Tallow cannot read {}", directory, e);
      return true;
    }
  }

  private Stream<Raise> readRaises() throws IOException {
    return records.listNames(directory).stream().map(PendingRaises::parseRaise);
  }

  private static Raise parseRaise(String name) {
    String[] fields = name.split(",", 3);
    String[] region = fields[0].split(MOB_INFIX, 2);
    return new Raise(
        region[0],
        Long.parseLong(fields[1]),
        FamilyLimits.parse(fields[2]),
        region.length == 1 ? null : Boolean.valueOf(region[1]));
  }

  private String getName(Raise raise) {
    return directory
        + "/"
        + raise.encodedRegion()
        + (raise.mobEnabled() == null ? "" : MOB_INFIX + raise.mobEnabled())
        + ","
        + raise.procedureId()
        + ","
        + raise.before().format();
  }
}
