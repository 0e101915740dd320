package dev.tallow.remote.primary;

import com.google.common.collect.Comparators;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.standby.CopyEligibility;
import dev.tallow.remote.standby.StandbyCluster;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Optional;

/** Finds what would keep a switchover to {@code standby} from its drain, for a dry run. */
public record SwitchoverObstacles(
    TenantCatalog catalog, StandbyCluster standby, InstantSource clock) {
  /** A log that ends this recently is advancing. */
  private static final Duration MAX_LOG_AGE = Duration.ofSeconds(4);

  /** Below the timeout of the API's clients. */
  private static final Duration MAX_LOG_TIMEOUT = Duration.ofSeconds(20);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** An older log must advance within about {@code sealInterval}, as a backlog does. */
  public Optional<String> findObstacle(Duration sealInterval)
      throws IOException, InterruptedException {
    CatalogState state = catalog.refresh();
    if (state.standby().error() != null) {
      return Optional.of("its standby fails: " + state.standby().error());
    }
    if (!waitForLog(
        state.logEnd(), Comparators.min(sealInterval.plus(MAX_LOG_AGE), MAX_LOG_TIMEOUT))) {
      return Optional.of(
          "its log has not advanced since %s; resume it if it is paused, or run 'tallow status %s'"
              .formatted(Instant.ofEpochMilli(state.logEnd()), catalog.getTenant().name()));
    }
    return CopyEligibility.findUnreadableTable(standby, catalog);
  }

  private boolean waitForLog(long logEnd, Duration timeout)
      throws IOException, InterruptedException {
    long startTime = clock.millis();
    if (startTime - logEnd <= MAX_LOG_AGE.toMillis()) {
      return true;
    }
    while (catalog.refreshLog().logEnd() <= logEnd) {
      if (clock.millis() - startTime >= timeout.toMillis()) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL.toMillis());
    }
    return true;
  }
}
