package dev.tallow.rpc.api;

import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.Units;
import dev.tallow.common.model.TenantId;
import dev.tallow.operations.access.Actor;
import dev.tallow.operations.access.AuditLog;
import dev.tallow.operations.access.TokenStore;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Manages one site's tokens and reads its audit log. */
record AccessRoutes(TokenStore tokens, AuditLog audit, String site, InstantSource clock) {
  private static final int MAX_AUDIT_LIMIT = 10_000;

  List<Route> listRoutes() {
    return List.of(
        Route.ofGet("/v1/session", AccessRoutes::describeSession).withAccess(Route.Access.TENANT),
        Route.ofGet(
                "/v1/tokens", request -> tokens.listTokens().stream().map(TokenView::of).toList())
            .withAccess(Route.Access.OPERATOR),
        Route.ofPost("/v1/tokens", this::addToken).withBody(),
        Route.ofPost("/v1/tokens/{name}/revoke", this::revokeToken),
        Route.ofGet("/v1/audit", this::listAuditEntries, "until", "limit")
            .withAccess(Route.Access.OPERATOR));
  }

  /** What the request's token permits; {@code tenant} is a namespace. */
  record Session(String name, Actor.Role role, @Nullable String tenant) {}

  private static Session describeSession(ApiRequest request) {
    AccessControl.Credential credential = request.getCredential();
    return new Session(
        credential.actor().name(),
        credential.readOnly() ? Actor.Role.VIEWER : credential.actor().role(),
        request.findScope().map(TenantId::name).orElse(null));
  }

  private TokenView addToken(ApiRequest request) throws IOException {
    TokenView.Request body = request.parseBody(TokenView.Request.class);
    return TokenView.of(
        tokens.addToken(new Actor(body.name(), body.role(), body.tenant()), body.hash()));
  }

  private TokenView revokeToken(ApiRequest request) throws IOException {
    String name = request.getParameter("name");
    return TokenView.of(
        tokens
            .revokeToken(name)
            .orElseThrow(
                () ->
                    new ApiException(
                        ApiException.NOT_FOUND,
                        "unknown token " + name + "; run 'tallow token list'")));
  }

  private List<AuditView> listAuditEntries(ApiRequest request) throws IOException {
    int limit = request.parseParameter("limit", Units::parseCount, AuditView.DEFAULT_LIMIT);
    if (limit > MAX_AUDIT_LIMIT) {
      throw new ConfigException(
          "limit is %d; expected at most %d. Read older entries with 'until'"
              .formatted(limit, MAX_AUDIT_LIMIT));
    }
    // The default includes the entries of a process whose clock is ahead.
    long until =
        request.parseTime("until", clock.instant(), clock.instant().plus(Duration.ofDays(1)));
    return audit.listEntries(until, limit).stream()
        .map(entry -> AuditView.of(site, entry))
        .toList();
  }
}
