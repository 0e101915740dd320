package dev.tallow.cli;

import dev.tallow.common.model.RefusedException;
import dev.tallow.operations.access.Tokens;
import dev.tallow.rpc.api.ApiClient;
import dev.tallow.rpc.api.ApiException;
import dev.tallow.rpc.api.TokenView;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Revokes one token name at every site. */
record TokenRevocation(String name) {
  /** Returns the revoked token once each of {@code sites} refuses it, now and later. */
  TokenView revokeAt(List<ApiClient> sites) throws IOException, InterruptedException {
    List<TokenView> revoked = new ArrayList<>();
    List<ApiClient> sitesWithoutToken = new ArrayList<>();
    List<String> failures = new ArrayList<>();
    for (ApiClient site : sites) {
      try {
        revoked.add(postRevocation(site));
      } catch (IOException | ApiException e) {
        if (e instanceof ApiException api && api.getStatusCode() == ApiException.NOT_FOUND) {
          sitesWithoutToken.add(site);
        } else {
          failures.add(e.getMessage());
        }
      }
    }
    if (revoked.isEmpty() && failures.isEmpty()) {
      throw new RefusedException("unknown token " + name + "; run 'tallow token list'");
    }
    for (ApiClient site : revoked.isEmpty() ? List.<ApiClient>of() : sitesWithoutToken) {
      try {
        reserveName(site, revoked.get(0));
        postRevocation(site);
      } catch (IOException | ApiException e) {
        failures.add(e.getMessage());
      }
    }
    if (!failures.isEmpty()) {
      throw new IOException(
          "token %s may still be valid at %d of %d sites: %s. Repeat the command"
              .formatted(name, failures.size(), sites.size(), String.join("; ", failures)));
    }
    return revoked.get(0);
  }

  private TokenView postRevocation(ApiClient site) throws IOException, InterruptedException {
    String path = ApiClient.formatPath("/v1/tokens/%s/revoke", name);
    return site.post(path, Map.of(), ApiClient.DEFAULT_TIMEOUT, TokenView.class);
  }

  /**
   * Creates the name with a discarded secret. A creation that timed out may still arrive at {@code
   * site}, which then refuses it.
   */
  private void reserveName(ApiClient site, TokenView token)
      throws IOException, InterruptedException {
    TokenView.Request request =
        new TokenView.Request(
            name, token.role(), token.tenant(), Tokens.computeHash(Tokens.generateToken()));
    try {
      site.post("/v1/tokens", request, ApiClient.DEFAULT_TIMEOUT, TokenView.class);
    } catch (ApiException e) {
      if (e.getStatusCode() != ApiException.REFUSED) {
        throw e;
      }
    }
  }
}
