package dev.tallow.common.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A change to a tenant that is not a cell. Operations may be recorded more than once, so applying
 * one twice in a row has the effect of applying it once.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface Operation {

  /** Returns the table that the operation changes; empty for an operation on the namespace. */
  default Optional<String> findTable() {
    if (this instanceof CreateTable create) {
      return Optional.of(create.schema().name());
    } else if (this instanceof AlterTable alter) {
      return Optional.of(alter.schema().name());
    } else if (this instanceof SetTableEnabled set) {
      return Optional.of(set.table());
    } else if (this instanceof TruncateTable truncate) {
      return Optional.of(truncate.table());
    } else if (this instanceof DropTable drop) {
      return Optional.of(drop.table());
    } else if (this instanceof PurgeTombstones purge) {
      return Optional.of(purge.table());
    } else if (this instanceof UncoverCells uncover) {
      return Optional.of(uncover.table());
    } else if (this instanceof InvalidateTable invalidation) {
      return Optional.of(invalidation.table());
    }
    return Optional.empty();
  }

  /** The namespace was created, or its settings changed. */
  record DefineNamespace(NamespaceSettings settings) implements Operation {}

  /** The namespace was dropped. Nothing follows under the same {@link TenantId}. */
  record DropNamespace() implements Operation {}

  /**
   * A master became active at {@code startTime}, which changes nothing. The commit time directly
   * follows what capture had read from its predecessor. So a log that passes that commit time
   * without this operation comes from a history of the source that a rollback has discarded.
   */
  record StartMaster(long startTime) implements Operation {}

  /** The table now exists and is empty. */
  record CreateTable(TableSchema schema, List<byte[]> splitKeys) implements Operation {}

  /**
   * A split or merge made {@code range} one region of {@code table}. No row changes, so {@link
   * #findTable} is empty.
   */
  record DefineRegion(String table, KeyRange range) implements Operation {}

  /** The schema changed. A family that it omits loses its cells; a new family starts empty. */
  record AlterTable(TableSchema schema) implements Operation {}

  /** The table was enabled or disabled. */
  record SetTableEnabled(String table, boolean enabled) implements Operation {}

  /** Every earlier cell of the table was removed. */
  record TruncateTable(String table) implements Operation {}

  record DropTable(String table) implements Operation {}

  /**
   * A compaction of all of a store's files dropped the tombstones with sequence ids up to {@code
   * maxSequenceId}, with the cells up to that id that they masked. Those tombstones do not mask
   * puts with greater sequence ids.
   *
   * @param retained the exceptions; null if there are none
   * @param uncoveredAgeMillis bounds the time since the store's first write above {@code
   *     maxSequenceId}; null if it is not known
   */
  record PurgeTombstones(
      String table,
      KeyRange range,
      byte[] family,
      long maxSequenceId,
      @Nullable RetainedTombstones retained,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long uncoveredAgeMillis)
      implements Operation {
    public PurgeTombstones(String table, KeyRange range, byte[] family, long maxSequenceId) {
      this(table, range, family, maxSequenceId, null, null);
    }

    public PurgeTombstones withRange(KeyRange rows) {
      return new PurgeTombstones(table, rows, family, maxSequenceId, retained, uncoveredAgeMillis);
    }

    /** Whether the compaction dropped {@code tombstone}, which belongs to its family. */
    public boolean drops(Cell tombstone) {
      return tombstone.sequenceId() <= maxSequenceId
          && range.contains(tombstone.row())
          && (retained == null || !retained.contains(tombstone));
    }
  }

  /**
   * The tombstones that a compaction kept for an open scanner or under HBase's purge delay: those
   * that reach either bound. {@link Long#MAX_VALUE} is no bound.
   */
  record RetainedTombstones(long minSequenceId, long minTimestamp) {
    boolean contains(Cell tombstone) {
      return tombstone.sequenceId() >= minSequenceId
          || (minTimestamp != Long.MAX_VALUE && tombstone.timestamp() >= minTimestamp);
    }
  }

  /**
   * A store opened with the rules {@code after}, which keep more than {@code before}. Of the
   * earlier cells that {@code before} hides at this commit time, only those exist that are logged
   * again at this time: the source has discarded the others.
   */
  record UncoverCells(
      String table, KeyRange range, TableSchema.Family before, TableSchema.Family after)
      implements Operation {
    /** Whether {@code cell} belongs to the store. */
    public boolean contains(Cell cell) {
      return Arrays.equals(cell.family(), before.name()) && range.contains(cell.row());
    }
  }

  /**
   * The table changed in a way that the log cannot reproduce. It is not restorable again until a
   * later full of it, and other tables are unaffected.
   */
  record InvalidateTable(String table, String cause) implements Operation {}

  /**
   * The procedure that began {@code generation} rolled back. The sequencer omits that generation's
   * operations and this one, so it is never in a segment.
   */
  record RollBack(String table, long generation) implements Operation {}
}
