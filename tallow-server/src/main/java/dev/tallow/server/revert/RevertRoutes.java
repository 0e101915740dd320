package dev.tallow.server.revert;

import dev.tallow.common.config.ConfigException;
import dev.tallow.common.model.KeyRange;
import dev.tallow.remote.revert.RevertSpec;
import dev.tallow.remote.revert.Reverts;
import dev.tallow.rpc.api.ApiRequest;
import dev.tallow.rpc.api.RevertView;
import dev.tallow.rpc.api.Route;
import dev.tallow.rpc.api.RowKeys;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * Starts, shows, cancels and resumes reverts. Jobs hold samples of cells, so only operators see
 * them.
 */
record RevertRoutes(Reverts reverts) {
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
            Route.ofPost(
                "/v1/reverts/{id}/resume",
                request -> RevertView.of(reverts.resumeJob(request.getParameter("id")))))
        .map(route -> route.withAccess(Route.Access.OPERATOR))
        .toList();
  }

  private RevertView startRevert(ApiRequest request) throws IOException {
    RevertView.Request body = request.parseBody(RevertView.Request.class);
    KeyRange rows =
        new KeyRange(RowKeys.parseRow(body.startRow()), RowKeys.parseRow(body.stopRow()));
    if (!rows.endsAfter(rows.start())) {
      throw new ConfigException(
          "the stop row '%s' must sort after the start row '%s'"
              .formatted(body.stopRow(), body.startRow()));
    }
    return RevertView.of(
        reverts.submitJob(
            new Reverts.Request(
                body.tenant(),
                body.table(),
                body.from().toEpochMilli(),
                body.to() == null ? null : body.to().toEpochMilli(),
                rows,
                body.dryRun() ? RevertSpec.Mode.DRY_RUN : RevertSpec.Mode.APPLY)));
  }
}
