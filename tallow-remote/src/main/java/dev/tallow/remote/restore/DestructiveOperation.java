package dev.tallow.remote.restore;

import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.common.store.Storage;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.RestorePlan;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.image.TenantImage;
import dev.tallow.remote.image.TenantImages;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A drop or truncation in a tenant's log.
 *
 * @param type {@code drop_table}, {@code drop_family}, {@code truncate_table} or {@code
 *     drop_namespace}
 * @param restoreTime the last cut before the operation, or null if its tables are not restorable
 *     there
 */
public record DestructiveOperation(
    long time, String type, @Nullable String table, @Nullable Long restoreTime) {
  boolean dropsTable(String name) {
    return type.equals("drop_table") && name.equals(table);
  }

  /** Lists the operations of the retained log, oldest first. */
  public static List<DestructiveOperation> listOperations(Storage storage, TenantCatalog catalog)
      throws IOException {
    CatalogState state = catalog.refresh();
    Map<String, TableSchema> schemas = new HashMap<>();
    List<Chains.Chain> chains = Chains.listChains(state);
    List<DestructiveOperation> result = new ArrayList<>();
    for (Segment segment : state.log()) {
      for (TimedOperation timed : segment.operations()) {
        long time = timed.commitTime();
        // Another table's gap does not keep this one from being restored.
        Predicate<String> selection =
            name -> timed.operation().findTable().map(name::equals).orElse(true);
        boolean restorable = chains.stream().anyMatch(chain -> chain.restores(time - 1, selection));
        Long restoreTime = restorable ? time - 1 : null;
        if (timed.operation() instanceof Operation.DropTable drop) {
          result.add(new DestructiveOperation(time, "drop_table", drop.table(), restoreTime));
        } else if (timed.operation() instanceof Operation.TruncateTable truncate) {
          result.add(
              new DestructiveOperation(time, "truncate_table", truncate.table(), restoreTime));
        } else if (timed.operation() instanceof Operation.DropNamespace) {
          result.add(new DestructiveOperation(time, "drop_namespace", null, restoreTime));
        } else if (timed.operation() instanceof Operation.InvalidateTable invalidation) {
          schemas.remove(invalidation.table());
        } else if (timed.operation() instanceof Operation.CreateTable create) {
          schemas.put(create.schema().name(), create.schema());
        } else if (timed.operation() instanceof Operation.AlterTable alter) {
          String table = alter.schema().name();
          TableSchema before = schemas.put(table, alter.schema());
          if (before == null && restorable) {
            before =
                findStoredSchema(
                    storage,
                    catalog,
                    Chains.planRestore(catalog.getTenant(), state, time - 1, selection),
                    table);
          }
          if (before != null && !listFamilies(alter.schema()).containsAll(listFamilies(before))) {
            result.add(new DestructiveOperation(time, "drop_family", table, restoreTime));
          }
        }
      }
    }
    return result;
  }

  private static @Nullable TableSchema findStoredSchema(
      Storage storage, TenantCatalog catalog, RestorePlan plan, String table) throws IOException {
    try (TenantImage image = TenantImages.open(storage, catalog, plan)) {
      return image.findTable(table).map(TenantImage.TableImage::getSchema).orElse(null);
    }
  }

  private static List<ByteBuffer> listFamilies(TableSchema schema) {
    return schema.families().stream().map(family -> ByteBuffer.wrap(family.name())).toList();
  }
}
