package dev.tallow.server.api;

import dev.tallow.core.config.ConfigException;
import dev.tallow.core.model.KeyRange;
import dev.tallow.core.restore.RestoreRequest;
import dev.tallow.rpc.api.ApiRequest;
import dev.tallow.rpc.api.RestoreView;
import dev.tallow.rpc.api.Route;
import dev.tallow.server.restore.RestoreService;
import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/** Starts, shows and cancels restores. */
record RestoreRoutes(RestoreService restores) {
  private static final Pattern ROW_KEY =
      Pattern.compile("(?:[\\x20-\\x5b\\x5d-\\x7e]++|\\\\x[0-9A-F]{2})*+");

  List<Route> listRoutes() {
    return List.of(
        Route.ofPost("/v1/restores", this::startRestore),
        Route.ofGet(
            "/v1/restores", request -> restores.listJobs().stream().map(RestoreView::of).toList()),
        Route.ofGet(
            "/v1/restores/{id}",
            request -> RestoreView.of(restores.getJob(request.getParameter("id")))),
        Route.ofPost(
            "/v1/restores/{id}/cancel",
            request -> RestoreView.of(restores.cancel(request.getParameter("id")))),
        Route.ofGet(
            "/v1/tenants/{tenant}/drops",
            request ->
                restores.listDestructiveOperations(request.getParameter("tenant")).stream()
                    .map(RestoreView.Drop::of)
                    .toList()));
  }

  private RestoreView startRestore(ApiRequest request) throws IOException {
    RestoreView.Request body = request.parseBody(RestoreView.Request.class);
    return RestoreView.of(restores.submit(convertRequest(body)));
  }

  private static RestoreRequest convertRequest(RestoreView.Request body) {
    Scan rows =
        body.rowPrefix() != null
            ? new Scan().setStartStopRowForPrefixScan(parseRow(body.rowPrefix()))
            : new Scan()
                .withStartRow(parseRow(body.startRow()))
                .withStopRow(parseRow(body.stopRow()));
    try {
      return new RestoreRequest(
          body.tenant(),
          body.backup(),
          body.time() == null ? null : body.time().toEpochMilli(),
          body.toNamespace(),
          body.table(),
          body.toTable(),
          new KeyRange(rows.getStartRow(), rows.getStopRow()),
          body.keepTtl(),
          body.site() == RestoreView.TargetSite.SOURCE
              ? RestoreRequest.Site.SOURCE
              : RestoreRequest.Site.REMOTE);
    } catch (IllegalArgumentException e) {
      throw new ConfigException("invalid restore: " + e.getMessage());
    }
  }

  private static byte[] parseRow(@Nullable String text) {
    if (text != null && !ROW_KEY.matcher(text).matches()) {
      throw new ConfigException(
          "row key '"
              + text
              + "' must be printable ASCII, with other bytes and the backslash written as in \\x5C");
    }
    return Bytes.toBytesBinary(text == null ? "" : text);
  }
}
