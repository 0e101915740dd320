package dev.tallow.cli;

import dev.tallow.core.config.ApiSettings;
import dev.tallow.core.config.Settings;
import dev.tallow.core.status.RemoteReport;
import dev.tallow.core.status.RemoteTenant;
import dev.tallow.rpc.api.ApiClient;
import dev.tallow.rpc.api.ApiException;
import dev.tallow.rpc.api.HttpSiteReader;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Finds a tenant at the remote site, telling a new namespace from a misspelt name. */
final class TenantLookup {
  private final String tenant;
  private final HttpSiteReader<RemoteReport> remote;
  private final ApiClient sourceApi;
  private boolean isExpected;

  TenantLookup(Settings settings, String tenant) {
    this.tenant = tenant;
    this.remote = HttpSiteReader.ofRemote(settings);
    this.sourceApi = new ApiClient(settings, ApiSettings.SOURCE_URLS);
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
      return List.of(sourceApi.get("/v1/source/namespaces", String[].class)).contains(tenant);
    } catch (IOException | ApiException sourceUnreachable) {
      return false;
    }
  }
}
