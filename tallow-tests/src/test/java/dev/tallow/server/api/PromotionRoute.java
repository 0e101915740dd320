package dev.tallow.server.api;

import com.google.common.base.Throwables;
import dev.tallow.common.primary.Site;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.remote.branch.OverflowPromotions;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.primary.LostTermCheck;
import dev.tallow.remote.standby.Predecessors;
import dev.tallow.rpc.api.ApiRequest;
import dev.tallow.rpc.api.Promotion;
import dev.tallow.server.recovery.PauseDetector;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.time.InstantSource;
import java.util.Map;
import java.util.function.LongSupplier;

/** Calls the servers' route of promotions without HTTP. */
public record PromotionRoute(
    Repository repository,
    InstantSource clock,
    HBaseSite site,
    OverflowPromotions promotions,
    LostTermCheck lostTerms,
    Predecessors predecessors) {
  /** A detector with a constant clock sees no pause, however loaded the machine is. */
  private static final long START_NANOS = System.nanoTime();

  public Promotion sendRequest(String tenant, Site target, boolean keepsCopy, boolean isDryRun)
      throws IOException {
    Map<String, String> parameters =
        Map.of(
            "tenant", tenant,
            "to", target.toString(),
            "keep_copy", Boolean.toString(keepsCopy),
            "dry_run", Boolean.toString(isDryRun));
    try {
      Constructor<PauseDetector> detector =
          PauseDetector.class.getDeclaredConstructor(LongSupplier.class);
      detector.setAccessible(true);
      Constructor<?> request = ApiRequest.class.getDeclaredConstructors()[0];
      request.setAccessible(true);
      PauseDetector pauses = detector.newInstance((LongSupplier) () -> START_NANOS);
      return (Promotion)
          new StandbyRoutes(repository, clock, site, promotions, lostTerms, predecessors, pauses)
              .listRoutes()
              .get(0)
              .handler()
              .handle((ApiRequest) request.newInstance(parameters, new byte[0], null));
    } catch (Exception e) {
      Throwables.throwIfInstanceOf(e, IOException.class);
      Throwables.throwIfUnchecked(e);
      throw new AssertionError(e);
    }
  }
}
