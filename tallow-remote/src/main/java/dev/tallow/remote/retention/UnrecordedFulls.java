package dev.tallow.remote.retention;

import dev.tallow.common.model.Event;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.TenantRepository;
import java.io.IOException;
import java.util.Collection;

/**
 * Finds fulls that have a manifest and that the catalog knows nothing of. A full is committed long
 * before its manifest is written, so the catalog has lost commits, and cannot tell what is garbage.
 */
final class UnrecordedFulls {
  private UnrecordedFulls() {}

  /**
   * Returns whether {@code directories}, which were listed before {@code state} was read, include
   * such a full. Reports them once.
   */
  static boolean detectAndReport(
      TenantRepository catalog, CatalogState state, Collection<String> directories)
      throws IOException {
    String message =
        catalog.getReferenceChecker().describeUnrecordedFulls(state, directories).orElse(null);
    if (message == null) {
      return false;
    }
    catalog.commit(
        update -> {
          if (update.getState().events().stream().map(Event::message).noneMatch(message::equals)) {
            update.addEvent(Event.Type.REPOSITORY_LOSS, message);
          }
        });
    return true;
  }
}
