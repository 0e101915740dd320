package dev.tallow.remote.restore;

import dev.tallow.common.store.UnknownOutcomeException;
import dev.tallow.remote.branch.OverflowPromotions;
import dev.tallow.remote.catalog.PinLease;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.image.TenantImage;
import dev.tallow.remote.image.TenantImages;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A server's view of one active job. The plan and the layout are read on first use. */
final class OpenRestore implements Closeable {
  private final RestoreContext context;
  private final RestoreSpec spec;
  private final TenantCatalog catalog;
  private final Executor readExecutor;
  private @Nullable TenantImage image;
  private @Nullable RestoreLayout layout;
  private final PinLease lease;
  private final boolean isInOverflow;
  private volatile boolean isStagingDeleted;

  OpenRestore(RestoreContext context, RestoreSpec spec, Executor readExecutor) {
    this.readExecutor = readExecutor;
    this.context = context;
    this.spec = spec;
    this.catalog = context.catalog().open(spec.tenant());
    this.lease = new PinLease(catalog, spec.id(), Restores.PIN_LEASE, context.clock());
    this.isInOverflow = context.store().getDirectory().isOverflowId(spec.id());
    if (!isInOverflow) {
      lease.adopt(spec.started());
    }
  }

  RestoreSpec getSpec() {
    return spec;
  }

  RestoreTarget getTarget() {
    return context.getTarget(spec.request());
  }

  TenantCatalog getCatalog() {
    return catalog;
  }

  /** A job needs no pin while the collector cannot commit either. */
  void maybeRenewPin() throws IOException {
    try {
      lease.maybeRenew();
    } catch (UnknownOutcomeException e) {
      if (!isInOverflow) {
        OverflowPromotions.requireLackOfSpace(e);
      }
    }
  }

  /** Deletes the staging tables, unless this object has. */
  void deleteStaging(@Nullable TableCloner cloner) throws IOException {
    if (!isStagingDeleted) {
      // First, so that a paused server cannot seal a clone after its snapshot was deleted.
      if (cloner != null) {
        cloner.deleteStaging(spec);
      }
      getTarget().deleteStaging(spec);
      isStagingDeleted = true;
    }
  }

  synchronized TenantImage getImage() throws IOException {
    if (image == null) {
      image =
          TenantImages.open(
              context.storage(), catalog, context.store().readPlan(spec.id()), readExecutor);
    }
    return image;
  }

  /** Returns the tables in the spec's order. */
  List<TenantImage.TableImage> listTables() throws IOException {
    List<TenantImage.TableImage> tables = new ArrayList<>();
    for (int index = 0; index < spec.tables().size(); index++) {
      tables.add(getTable(index));
    }
    return tables;
  }

  TenantImage.TableImage getTable(int index) throws IOException {
    return getImage().findTable(spec.tables().get(index).source()).orElseThrow();
  }

  /**
   * Frees the merged log that no unloaded range needs, in the table of range {@code rangeIndex}.
   */
  void releaseLoadedSpans(int rangeIndex, Set<Integer> loadedIndexes) throws IOException {
    RestoreLayout ranges = getLayout();
    int tableIndex = ranges.ranges().get(rangeIndex).tableIndex();
    getTable(tableIndex).releaseSpans(span -> ranges.isSpanLoaded(tableIndex, span, loadedIndexes));
  }

  synchronized RestoreLayout getLayout() throws IOException {
    if (layout == null) {
      layout = context.store().readLayout(spec.id());
    }
    return layout;
  }

  @Override
  public synchronized void close() throws IOException {
    if (image != null) {
      image.close();
    }
  }
}
