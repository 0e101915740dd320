package dev.tallow.rpc.api;

import dev.tallow.common.config.ApiSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.model.Event;
import dev.tallow.operations.access.Tokens;
import dev.tallow.operations.status.RemoteReport;
import dev.tallow.operations.status.SiteReader;
import dev.tallow.operations.status.SourceReport;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a site through its HTTP API. */
public record HttpSiteReader<R>(ApiClient client, String site, Class<R> reportType)
    implements SiteReader<R> {
  public static HttpSiteReader<SourceReport> ofSource(Settings settings) {
    return new HttpSiteReader<>(
        new ApiClient(settings, ApiSettings.SOURCE_URLS), "source", SourceReport.class);
  }

  public static HttpSiteReader<RemoteReport> ofRemote(Settings settings) {
    return ofRemote(settings, Tokens.readClientToken(settings));
  }

  public static HttpSiteReader<RemoteReport> ofRemote(Settings settings, String token) {
    return new HttpSiteReader<>(
        new ApiClient(settings, ApiSettings.REMOTE_URLS, token), "remote", RemoteReport.class);
  }

  @Override
  public R readReport(@Nullable String tenant) throws IOException, InterruptedException {
    return client.get("/v1/" + site + "/report?" + formatTenant(tenant), reportType);
  }

  @Override
  public List<Event> readEvents(@Nullable String tenant, int limit)
      throws IOException, InterruptedException {
    return List.of(
        client.get(
            "/v1/" + site + "/events?limit=" + limit + "&" + formatTenant(tenant), Event[].class));
  }

  private static String formatTenant(@Nullable String tenant) {
    return tenant == null ? "" : ApiClient.formatPath("tenant=%s", tenant);
  }
}
