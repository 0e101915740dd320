package dev.tallow.remote.image;

import dev.tallow.common.model.FullManifest;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.Operation;
import dev.tallow.common.resolve.Purge;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Folds operations over a full's manifest. */
final class TenantHistory {
  private final Map<String, TableHistory> tables = new TreeMap<>();
  private NamespaceSettings settings;

  TenantHistory(FullManifest manifest, String fullDirectory) {
    settings = manifest.settings();
    replaceTables(Set.of(), manifest, fullDirectory);
  }

  /** Removes {@code names} and adds the manifest's tables, as of its {@code logFrom}. */
  void replaceTables(Set<String> names, FullManifest manifest, String fullDirectory) {
    tables.keySet().removeAll(names);
    for (FullManifest.TableBaseline table : manifest.tables()) {
      tables.put(table.schema().name(), new TableHistory(table, fullDirectory));
    }
  }

  NamespaceSettings getSettings() {
    return settings;
  }

  Collection<TableHistory> getTables() {
    return tables.values();
  }

  void apply(long time, Operation operation) {
    if (operation instanceof Operation.DefineNamespace define) {
      settings = define.settings();
    } else if (operation instanceof Operation.DropNamespace) {
      tables.clear();
    } else if (operation instanceof Operation.CreateTable create) {
      String name = create.schema().name();
      TableHistory old = tables.get(name);
      if (old == null || time >= old.getStartTime()) {
        tables.put(name, new TableHistory(create.schema(), create.splitKeys(), time));
      }
    } else if (operation instanceof Operation.AlterTable alter) {
      update(alter.schema().name(), time, table -> table.alter(time, alter.schema()));
    } else if (operation instanceof Operation.DefineRegion region) {
      update(region.table(), time, table -> table.defineRegion(region.range()));
    } else if (operation instanceof Operation.SetTableEnabled set) {
      update(set.table(), time, table -> table.setEnabled(set.enabled()));
    } else if (operation instanceof Operation.TruncateTable truncate) {
      update(
          truncate.table(),
          time,
          table ->
              tables.put(
                  truncate.table(),
                  new TableHistory(table.getSchema(), table.getSplitKeys(), time)));
    } else if (operation instanceof Operation.DropTable drop) {
      update(drop.table(), time, table -> tables.remove(drop.table()));
    } else if (operation instanceof Operation.PurgeTombstones purge) {
      update(purge.table(), time, table -> table.addPurge(new Purge(time, purge)));
    } else if (operation instanceof Operation.UncoverCells uncover) {
      update(uncover.table(), time, table -> table.discardHiddenCells(time, uncover));
    } else if (operation instanceof Operation.InvalidateTable invalidate) {
      update(invalidate.table(), time, table -> table.invalidate(invalidate.cause()));
    } else if (!(operation instanceof Operation.StartMaster)) {
      throw new IllegalArgumentException("operation " + operation + " has no effect defined");
    }
  }

  /** Skips operations that precede the table's snapshot, which reflects them. */
  private void update(String name, long time, Consumer<TableHistory> change) {
    TableHistory table = tables.get(name);
    if (table != null && time >= table.getStartTime()) {
      change.accept(table);
    }
  }
}
