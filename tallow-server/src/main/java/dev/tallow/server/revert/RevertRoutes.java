package dev.tallow.server.revert;

import dev.tallow.common.config.ConfigException;
import dev.tallow.common.model.KeyRange;
import dev.tallow.remote.revert.RevertSpec;
import dev.tallow.remote.revert.Reverts;
import dev.tallow.rpc.api.ApiRequest;
import dev.tallow.rpc.api.RevertView;
import dev.tallow.rpc.api.Route;
import dev.tallow.rpc.api.RowKeys;
import dev.tallow.server.recovery.PauseDetector;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * Starts, shows, cancels and resumes reverts. Jobs hold samples of cells, so only operators see
 * them.
 */
record RevertRoutes(Reverts reverts, PauseDetector pauses) {
  List<Route> listRoutes() {
    return Stream.of(
            Route.ofPost("/v1/reverts", this::startRevert).withBody(),
            Route.ofGet(
                "/v1/reverts", request -> reverts.listJobs().stream().map(RevertView::of).toList()),
            Route.ofGet(
                "/v1/reverts/{id}",
                request -> RevertView.of(reverts.getJob(request.getParameter("id")))),
            Route.ofPost(
                "/v1/reverts/{id}/cancel",
                request -> RevertView.of(reverts.cancelJob(request.getParameter("id")))),
            Route.ofPost("/v1/reverts/{id}/resume", this::resumeRevert))
        .map(route -> route.withAccess(Route.Access.OPERATOR))
        .toList();
  }

  private RevertView startRevert(ApiRequest request) throws IOException {
    return RevertView.of(
        reverts.submitJob(
            convertRequest(
                request.parseBody(RevertView.Request.class),
                request.getReceivedNanos(),
                reverts.context().clock(),
                pauses::requireRecent)));
  }

  private RevertView resumeRevert(ApiRequest request) throws IOException {
    pauses.requireRecent(request.getReceivedNanos());
    return RevertView.of(reverts.resumeJob(request.getParameter("id")));
  }

  /**
   * {@code pauseCheck} refuses a request that may have arrived long before {@code receivedNanos}.
   */
  static Reverts.Request convertRequest(
      RevertView.Request body, long receivedNanos, InstantSource clock, LongConsumer pauseCheck) {
    long ageMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - receivedNanos);
    long receivedTime = clock.millis() - ageMillis;
    if (!body.dryRun()) {
      pauseCheck.accept(receivedNanos);
    }
    KeyRange rows =
        new KeyRange(RowKeys.parseRow(body.startRow()), RowKeys.parseRow(body.stopRow()));
    if (!rows.endsAfter(rows.start())) {
      throw new ConfigException(
          "the stop row '%s' must sort after the start row '%s'"
              .formatted(body.stopRow(), body.startRow()));
    }
    return new Reverts.Request(
        body.tenant(),
        body.table(),
        body.from().toEpochMilli(),
        body.to() == null ? receivedTime : body.to().toEpochMilli(),
        rows,
        body.dryRun() ? RevertSpec.Mode.DRY_RUN : RevertSpec.Mode.APPLY);
  }
}
