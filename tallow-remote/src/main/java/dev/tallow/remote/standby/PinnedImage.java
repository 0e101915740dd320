package dev.tallow.remote.standby;

import dev.tallow.common.model.RefusedException;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.PinLease;
import dev.tallow.remote.catalog.RestorePlan;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.image.TenantImage;
import dev.tallow.remote.image.TenantImages;
import java.io.Closeable;
import java.io.IOException;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A tenant's image whose objects stay pinned while it is open and {@link #renewPin} is called. */
final class PinnedImage implements Closeable {
  private final PinLease lease;
  private final TenantImage image;
  private final long cut;

  /** The repository has no chain that holds the requested cut. */
  static final class UnavailableException extends IOException {
    private static final long serialVersionUID = 1L;

    UnavailableException(RefusedException cause) {
      super(cause.getMessage(), cause);
    }
  }

  /** Opens the selected tables at {@code cut}, or all at the recovery point if that is null. */
  PinnedImage(StandbyContext context, @Nullable Long cut, Predicate<String> selection)
      throws IOException {
    TenantCatalog catalog = context.catalog();
    this.lease = createLease(context);
    CatalogState state = lease.acquire();
    try {
      RestorePlan plan =
          cut == null
              ? Chains.planLatest(catalog.getTenant(), state)
              : Chains.planRestore(catalog.getTenant(), state, cut, selection);
      this.image = TenantImages.open(context.storage(), catalog, plan, context.readExecutor());
      this.cut = plan.cut();
    } catch (RefusedException e) {
      lease.close();
      throw new UnavailableException(e);
    } catch (IOException e) {
      lease.close();
      throw e;
    }
  }

  TenantImage getImage() {
    return image;
  }

  TenantImage.TableImage getTable(String table) throws UnavailableException {
    return image
        .findTable(table)
        .orElseThrow(
            () ->
                new UnavailableException(
                    new RefusedException("the repository has no table " + table + " at " + cut)));
  }

  /** Several servers and threads pin for one standby at once. */
  static PinLease createLease(StandbyContext context) {
    return new PinLease(context.catalog(), "standby-" + UUID.randomUUID(), context.clock());
  }

  long getCut() {
    return cut;
  }

  void renewPin() throws IOException {
    lease.maybeRenew();
  }

  @Override
  public void close() throws IOException {
    try (image) {
      lease.close();
    }
  }
}
