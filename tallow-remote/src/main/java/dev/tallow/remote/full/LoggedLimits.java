package dev.tallow.remote.full;

import dev.tallow.common.model.FullManifest;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.model.TableSchema.Family;
import dev.tallow.common.model.TableSchema.KeepDeleted;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The limits within which the log has a disabled table's cells. What a raised limit uncovers is
 * logged when a region opens, but a snapshot shows it at once.
 */
final class LoggedLimits {
  private LoggedLimits() {}

  /**
   * Returns {@code current} with the lowest limits that the table has had since it was disabled.
   *
   * @param baseline the table in the chain's full; null if the log creates it
   * @param operations the tenant's, since that full
   */
  static TableSchema narrowSchema(
      TableSchema current,
      FullManifest.@Nullable TableBaseline baseline,
      List<Operation> operations) {
    List<TableSchema> schemas = new ArrayList<>();
    if (baseline != null) {
      schemas.add(baseline.schema());
    }
    boolean enabled = baseline == null || baseline.enabled();
    for (Operation operation : operations) {
      if (operation.findTable().filter(current.name()::equals).isEmpty()) {
        continue;
      }
      if (operation instanceof Operation.CreateTable create) {
        schemas.add(create.schema());
        enabled = true;
      } else if (operation instanceof Operation.AlterTable alter) {
        schemas.add(alter.schema());
      } else if (operation instanceof Operation.SetTableEnabled set) {
        enabled = set.enabled();
      }
      if (enabled && !schemas.isEmpty()) {
        schemas.subList(0, schemas.size() - 1).clear();
      }
    }
    return new TableSchema(
        current.name(),
        current.descriptor(),
        current.families().stream()
            .map(
                family ->
                    schemas.stream()
                        .flatMap(schema -> schema.findFamily(family.name()).stream())
                        .reduce(family, LoggedLimits::intersectLimits))
            .toList());
  }

  private static Family intersectLimits(Family current, Family earlier) {
    KeepDeleted keepDeleted =
        current.keepDeleted() == KeepDeleted.TRUE || earlier.keepDeleted() == KeepDeleted.FALSE
            ? earlier.keepDeleted()
            : current.keepDeleted();
    return new Family(
        current.name(),
        Math.min(current.maxVersions(), earlier.maxVersions()),
        Math.min(current.minVersions(), earlier.minVersions()),
        Math.min(current.ttlSeconds(), earlier.ttlSeconds()),
        keepDeleted,
        current.newVersionBehavior());
  }
}
