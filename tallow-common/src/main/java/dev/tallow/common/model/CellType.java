package dev.tallow.common.model;

/** The kind of a cell. Declaration order is the sort order among cells of equal timestamp. */
public enum CellType {
  DELETE_FAMILY,
  DELETE_COLUMN,
  DELETE_FAMILY_VERSION,
  DELETE_VERSION,
  PUT,
  /**
   * Not an HBase cell. The source discarded every put of this column that precedes the marker in
   * commit order; the puts that survive are logged again with the marker's commit time and sequence
   * id. Its timestamp is {@link Long#MAX_VALUE}, so it sorts first in its column.
   */
  COLUMN_RESET;

  /** Returns whether this is a tombstone for every column of its family. */
  public boolean isFamilyTombstone() {
    return this == DELETE_FAMILY || this == DELETE_FAMILY_VERSION;
  }
}
