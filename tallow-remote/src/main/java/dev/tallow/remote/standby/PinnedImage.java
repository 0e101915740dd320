package dev.tallow.remote.standby;

import dev.tallow.common.model.RefusedException;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.RestorePlan;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.image.TenantImage;
import dev.tallow.remote.image.TenantImages;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A tenant's image whose objects stay pinned while it is open and {@link #renewPin} is called. */
final class PinnedImage implements Closeable {
  private static final Duration LEASE = Duration.ofHours(2);
  private static final Duration RENEWAL_INTERVAL = Duration.ofMinutes(10);

  private final StandbyContext context;
  private final String pinId;
  private final TenantImage image;
  private final long cut;
  private long renewalTime;

  /** The repository has no chain that holds the requested cut. */
  static final class UnavailableException extends IOException {
    private static final long serialVersionUID = 1L;

    UnavailableException(RefusedException cause) {
      super(cause.getMessage(), cause);
    }
  }

  /** Opens the selected tables at {@code cut}, or all at the recovery point if that is null. */
  PinnedImage(StandbyContext context, long epoch, @Nullable Long cut, Predicate<String> selection)
      throws IOException {
    this.context = context;
    this.pinId = "standby-" + epoch;
    this.renewalTime = context.clock().millis();
    TenantCatalog catalog = context.catalog();
    CatalogState state = catalog.pin(pinId, LEASE);
    try {
      RestorePlan plan =
          cut == null
              ? Chains.planLatest(catalog.getTenant(), state)
              : Chains.planRestore(catalog.getTenant(), state, cut, selection);
      this.image = TenantImages.open(context.storage(), catalog, plan);
      this.cut = plan.cut();
    } catch (RefusedException e) {
      catalog.unpin(pinId);
      throw new UnavailableException(e);
    } catch (IOException e) {
      catalog.unpin(pinId);
      throw e;
    }
  }

  TenantImage getImage() {
    return image;
  }

  long getCut() {
    return cut;
  }

  synchronized void renewPin() throws IOException {
    long now = context.clock().millis();
    if (now - renewalTime >= RENEWAL_INTERVAL.toMillis()) {
      context.catalog().pin(pinId, LEASE);
      renewalTime = now;
    }
  }

  @Override
  public void close() throws IOException {
    try (image) {
      context.catalog().unpin(pinId);
    }
  }
}
