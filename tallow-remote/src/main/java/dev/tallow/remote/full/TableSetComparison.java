package dev.tallow.remote.full;

import com.google.common.collect.Sets;
import dev.tallow.common.model.Operation;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.UnreadableObjectException;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.RestorePlan;
import dev.tallow.remote.catalog.TableGap;
import dev.tallow.remote.image.TenantImage;
import dev.tallow.remote.image.TenantImages;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.slf4j.LoggerFactory;

/** Finds the tables that only a full or only its unbroken chain has, which no chunk can reveal. */
final class TableSetComparison {
  private TableSetComparison() {}

  /** Requires a full of every table, and the log up to the plan's cut. */
  static Set<String> listDifferingTables(FullContext context, FullState state, FullState.Plan plan)
      throws IOException {
    CatalogState catalog = context.catalog().getState();
    Backup anchor = CandidateSource.findAnchor(catalog, context.backup()).orElse(null);
    List<Operation> window = SnapshotWindows.listOperations(catalog, plan.logFrom(), plan.cut());
    if (anchor == null
        || Chains.findContiguousEnd(catalog, anchor.findStored().orElseThrow().logFrom())
            < plan.cut()
        || window.stream().anyMatch(Operation.DropNamespace.class::isInstance)) {
      return Set.of();
    }
    RestorePlan chain = RestorePlan.of(context.catalog().getTenant(), catalog, anchor, plan.cut());
    Set<String> differing;
    try (TenantImage image =
        TenantImages.openBestEffort(
            context.storage(), context.catalog(), chain, context.executor())) {
      differing =
          new TreeSet<>(
              Sets.symmetricDifference(
                  state.tables().stream().map(TableProgress::getName).collect(Collectors.toSet()),
                  image.getTables().stream()
                      .map(table -> table.getSchema().name())
                      .collect(Collectors.toSet())));
    } catch (CorruptObjectException | FileNotFoundException | UnreadableObjectException e) {
      LoggerFactory.getLogger(TableSetComparison.class)
          .warn("full {} cannot list its chain's tables: {}", context.backup().id(), e.toString());
      return Set.of();
    }
    // The listing and the cut are different moments for a table with an operation in the window.
    window.forEach(operation -> operation.findTable().ifPresent(differing::remove));
    TableGap.listGaps(catalog, anchor, plan.cut()).forEach(gap -> differing.remove(gap.table()));
    return differing;
  }
}
