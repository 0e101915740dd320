package dev.tallow.common.model;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * A table's definition.
 *
 * @param name the table's qualifier, without its namespace
 * @param descriptor HBase's serialized TableDescriptor
 * @param families the attributes in {@code descriptor} that decide which cells are visible
 */
public record TableSchema(String name, byte[] descriptor, List<Family> families) {

  /**
   * One column family.
   *
   * @param ttlSeconds {@link Integer#MAX_VALUE} for no expiry
   */
  public record Family(
      byte[] name,
      int maxVersions,
      int minVersions,
      int ttlSeconds,
      KeepDeleted keepDeleted,
      boolean newVersionBehavior) {}

  /** HBase's KEEP_DELETED_CELLS values. */
  public enum KeepDeleted {
    FALSE,
    TRUE,
    TTL
  }

  /**
   * Returns a schema without a name or a descriptor, which serves to resolve one family's cells.
   */
  public static TableSchema ofFamily(Family family) {
    return new TableSchema("", Cell.EMPTY, List.of(family));
  }

  public TableSchema withName(String newName) {
    return new TableSchema(newName, descriptor, families);
  }

  public Optional<Family> findFamily(byte[] familyName) {
    // A loop, because the standby calls this for each cell.
    for (Family family : families) {
      if (Arrays.equals(family.name(), familyName)) {
        return Optional.of(family);
      }
    }
    return Optional.empty();
  }

  public boolean keepsDeletedCells(byte[] familyName) {
    return findFamily(familyName)
        .map(family -> family.keepDeleted() != KeepDeleted.FALSE)
        .orElse(false);
  }
}
