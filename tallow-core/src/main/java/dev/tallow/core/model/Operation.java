package dev.tallow.core.model;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/**
 * A change to a tenant that is not a cell. Operations may be recorded more than once, so applying
 * one twice in a row has the effect of applying it once.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface Operation {

  /** The namespace was created, or its settings changed. */
  record DefineNamespace(NamespaceSettings settings) implements Operation {}

  /** The namespace was dropped. Nothing follows under the same {@link TenantId}. */
  record DropNamespace() implements Operation {}

  /** The table now exists and is empty. */
  record CreateTable(TableSchema schema, List<byte[]> splitKeys) implements Operation {}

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
   */
  record PurgeTombstones(String table, KeyRange range, byte[] family, long maxSequenceId)
      implements Operation {}

  /**
   * The table changed in a way that the log cannot reproduce. No later cut is restorable from an
   * earlier full.
   */
  record InvalidateTable(String table, String cause) implements Operation {}
}
