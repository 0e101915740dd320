package dev.tallow.server.api;

import dev.tallow.common.model.TenantId;
import dev.tallow.remote.catalog.Catalog;
import dev.tallow.rpc.api.ApiException;
import dev.tallow.rpc.api.ApiRequest;
import java.io.IOException;

/** Resolves the tenant that a request names, and refuses one that the catalog does not have. */
public final class TenantParameter {
  private TenantParameter() {}

  public static TenantId requireTenant(Catalog catalog, ApiRequest request) throws IOException {
    return requireTenant(catalog, request.getParameter("tenant"));
  }

  static TenantId requireTenant(Catalog catalog, String nameOrId) throws IOException {
    return catalog.findTenant(nameOrId).orElseThrow(() -> ApiException.ofUnknownTenant(nameOrId));
  }
}
