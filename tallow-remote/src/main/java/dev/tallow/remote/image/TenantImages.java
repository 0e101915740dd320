package dev.tallow.remote.image;

import com.google.common.util.concurrent.MoreExecutors;
import dev.tallow.common.model.FullManifest;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.SpillFile;
import dev.tallow.common.store.Storage;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.RestorePlan;
import dev.tallow.remote.catalog.TableGap;
import dev.tallow.remote.catalog.TenantCatalog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;

/** Opens a tenant's content at a cut. The caller keeps the plan's objects pinned. */
public final class TenantImages {
  private TenantImages() {}

  /**
   * Opens the exact content at the plan's cut. A missing or corrupt object, now or during a read,
   * is reported to {@code catalog} and thrown as {@link CorruptObjectException}.
   *
   * @throws RefusedException if the plan's log is not contiguous from its anchor to its cut
   */
  public static TenantImage open(Storage storage, TenantCatalog catalog, RestorePlan plan)
      throws IOException {
    return open(storage, catalog, plan, MoreExecutors.directExecutor());
  }

  /** As {@link #open(Storage, TenantCatalog, RestorePlan)}, and opens parts on {@code executor}. */
  public static TenantImage open(
      Storage storage, TenantCatalog catalog, RestorePlan plan, Executor executor)
      throws IOException {
    return openImage(storage, catalog, plan, true, executor);
  }

  /**
   * Opens an approximation that ignores gaps in the log and invalidated tables. It serves only as
   * the base that a differential full compares a snapshot with.
   */
  public static TenantImage openBestEffort(
      Storage storage, TenantCatalog catalog, RestorePlan plan, Executor executor)
      throws IOException {
    return openImage(storage, catalog, plan, false, executor);
  }

  private static TenantImage openImage(
      Storage storage, TenantCatalog catalog, RestorePlan plan, boolean exact, Executor executor)
      throws IOException {
    Backup.Full full = plan.anchor().full();
    if (full == null || full.stored() == null) {
      throw new IllegalArgumentException("anchor " + plan.anchor().id() + " is not a stored full");
    }
    RunOpener opener = new RunOpener(storage, catalog);
    String fullDirectory = catalog.getFullDirectory(plan.anchor().id());
    FullManifest manifest = opener.readManifest(fullDirectory + "/" + full.stored().manifest());
    if (exact) {
      checkContiguous(plan, manifest);
    }
    TenantHistory history = new TenantHistory(manifest, fullDirectory);
    long time = manifest.logFrom();
    invalidateIncompleteTables(history, plan.anchor());
    for (Backup tableFull : plan.tableFulls()) {
      Backup.Stored stored = tableFull.findStored().orElseThrow();
      applyOperations(history, plan, time, stored.logFrom());
      time = stored.logFrom();
      String directory = catalog.getFullDirectory(tableFull.id());
      history.replaceTables(
          Objects.requireNonNull(stored.tables()),
          opener.readManifest(directory + "/" + stored.manifest()),
          directory);
      invalidateIncompleteTables(history, tableFull);
    }
    applyOperations(history, plan, time, plan.cut());
    LogIndex logIndex = new LogIndex(opener, catalog, plan.log(), plan.cut(), executor);
    var inputs = new MergedTableImage.Inputs(opener, logIndex, new SpillFile(), exact);
    List<TenantImage.TableImage> tables = new ArrayList<>();
    history.getTables().forEach(table -> tables.add(new MergedTableImage(table, inputs)));
    return new Image(history.getSettings(), List.copyOf(tables), inputs.spill());
  }

  private static void invalidateIncompleteTables(TenantHistory history, Backup full) {
    for (String table : full.listIncompleteTables()) {
      history.apply(
          Long.MAX_VALUE, new Operation.InvalidateTable(table, TableGap.UNREADABLE_CAUSE));
    }
  }

  private static void applyOperations(TenantHistory history, RestorePlan plan, long from, long to) {
    for (Segment segment : plan.log()) {
      for (TimedOperation timed : segment.operations()) {
        long time = timed.commitTime();
        if (time > Math.max(from, segment.from()) && time <= to) {
          history.apply(time, timed.operation());
        }
      }
    }
  }

  private static void checkContiguous(RestorePlan plan, FullManifest manifest) {
    long end = manifest.logFrom();
    for (Segment segment : plan.log()) {
      if (segment.gap() == null && segment.from() <= end && !segment.omitsCut(plan.cut())) {
        end = Math.max(end, segment.to());
      }
    }
    if (plan.cut() < manifest.cut() || plan.cut() > end) {
      throw new RefusedException(
          "full %s of tenant %s and its log cover the cuts from %d to %d, not cut %d"
              .formatted(plan.anchor().id(), plan.tenant(), manifest.cut(), end, plan.cut()));
    }
  }

  private record Image(NamespaceSettings settings, List<TableImage> tables, SpillFile spill)
      implements TenantImage {
    @Override
    public NamespaceSettings getSettings() {
      return settings;
    }

    @Override
    public List<TableImage> getTables() {
      return tables;
    }

    @Override
    public void close() throws IOException {
      spill.close();
    }
  }
}
