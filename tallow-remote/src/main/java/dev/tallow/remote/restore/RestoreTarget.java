package dev.tallow.remote.restore;

import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.RefusedException;
import dev.tallow.remote.image.TenantImage;
import java.io.IOException;
import java.util.List;

/**
 * The cluster that a restore writes to. Every step may be repeated, also by two servers at once. A
 * {@link RefusedException} means that repeating it cannot succeed.
 */
public interface RestoreTarget {
  /** What one key range added; {@code rowCount} counts the rows that a scan returns. */
  record Totals(long rowCount, long rawBytes) {}

  /** Serialized grants, and a warning for each user who has fewer than at the cut. */
  record Grants(byte[] permissions, List<String> warnings) {}

  /**
   * Refuses the tables of a tenant with grants, if every client of this cluster could read them.
   */
  void requireProtection(NamespaceSettings settings) throws IOException;

  /** Removes from the serialized {@code permissions} each action that {@code later} lacks. */
  Grants removeRevokedGrants(byte[] permissions, LaterGrants later) throws IOException;

  /**
   * Refuses invalid names, existing tables, and additions beyond the namespace's limits.
   *
   * @param regionCount a lower bound of the regions that {@code tables} will have
   * @return whether {@code namespace} exists
   */
  boolean checkTarget(String namespace, List<String> tables, int regionCount) throws IOException;

  /** Creates the staging tables; {@code tables} and {@code splitKeys} follow the spec's order. */
  void prepare(
      RestoreSpec spec,
      List<? extends TenantImage.TableDefinition> tables,
      List<List<byte[]>> splitKeys)
      throws IOException;

  /**
   * Creates the staging tables of {@code layout}. Only a target that has clones must omit those.
   */
  default void prepare(
      RestoreSpec spec, List<? extends TenantImage.TableDefinition> tables, RestoreLayout layout)
      throws IOException {
    prepare(spec, tables, layout.splitKeys());
  }

  /** Loads canonical cells into a staging table, and closes them. */
  Totals load(RestoreSpec spec, int tableIndex, CellCursor cells) throws IOException;

  /** Freezes the staging tables. */
  void seal(RestoreSpec spec, List<? extends TenantImage.TableDefinition> tables)
      throws IOException;

  /**
   * Makes each target table appear whole, and returns warnings for the operator. Clients may write
   * to a table as soon as it appears, so nothing removes it after a failure.
   */
  List<String> publish(
      RestoreSpec spec,
      List<? extends TenantImage.TableDefinition> tables,
      NamespaceSettings settings)
      throws IOException;

  /** Whether an earlier call of {@link #publish} for {@code spec} has created the namespace. */
  boolean hasCreatedNamespace(RestoreSpec spec) throws IOException;

  /** Removes the staging tables and their files. */
  void deleteStaging(RestoreSpec spec) throws IOException;
}
