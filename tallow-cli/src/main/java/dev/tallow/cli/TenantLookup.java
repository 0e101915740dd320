package dev.tallow.cli;

import dev.tallow.common.config.ApiSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.operations.status.RemoteReport;
import dev.tallow.operations.status.RemoteTenant;
import dev.tallow.rpc.api.ApiClient;
import dev.tallow.rpc.api.ApiException;
import dev.tallow.rpc.api.HttpSiteReader;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Finds a tenant at the remote site, telling a new namespace from a misspelt name. */
final class TenantLookup {
  /** An agent that is starting or busy may miss a probe. */
  private static final Duration SOURCE_TIMEOUT = Duration.ofSeconds(15);

  private final String tenant;
  private final HttpSiteReader<RemoteReport> remote;
  private final ApiClient sourceApi;
  private final boolean hasSourceUrls;
  private boolean isExpected;

  TenantLookup(Settings settings, String tenant) {
    this.tenant = tenant;
    this.remote = HttpSiteReader.ofRemote(settings);
    this.sourceApi = new ApiClient(settings, ApiSettings.SOURCE_URLS);
    this.hasSourceUrls = !settings.get(ApiSettings.SOURCE_URLS).isEmpty();
  }

  /** Returns the tenant's report; empty if its namespace has not reached the remote site yet. */
  Optional<RemoteTenant> findReport() throws IOException, InterruptedException {
    RemoteReport report = remote.readReport(tenant);
    if (!report.problems().isEmpty()) {
      throw new IOException(String.join("; ", report.problems()));
    }
    Optional<RemoteTenant> newest = report.selectCurrentTenants().values().stream().findAny();
    if (newest.isPresent() && !newest.get().dropped()) {
      return newest;
    }
    isExpected = isExpected || existsAtSource();
    if (!isExpected && newest.isEmpty()) {
      throw ApiException.ofUnknownTenant(tenant);
    }
    return isExpected ? Optional.empty() : newest;
  }

  private boolean existsAtSource() throws InterruptedException {
    try {
      return hasSourceUrls
          && new Poller(SOURCE_TIMEOUT)
              .poll(
                  () ->
                      Optional.of(List.of(sourceApi.get("/v1/source/namespaces", String[].class))),
                  () -> "the source site does not list its namespaces")
              .contains(tenant);
    } catch (IOException | ApiException e) {
      System.err.println(
          "tallow: cannot tell whether namespace " + tenant + " is new: " + e.getMessage());
      return false;
    }
  }
}
