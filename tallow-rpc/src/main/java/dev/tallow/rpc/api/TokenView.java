package dev.tallow.rpc.api;

import dev.tallow.common.config.ConfigException;
import dev.tallow.common.model.TenantId;
import dev.tallow.operations.access.Actor;
import dev.tallow.operations.access.TokenStore;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** An issued token as the API and the CLI show it. */
public record TokenView(
    String name,
    Actor.Role role,
    @Nullable TenantId tenant,
    Instant created,
    @Nullable Instant revoked) {
  /** The client generates the token and sends only its hash. */
  public record Request(String name, Actor.Role role, @Nullable TenantId tenant, String hash) {
    public Request {
      if (name == null || role == null || hash == null) {
        throw new ConfigException("a token needs name, role and hash");
      }
    }
  }

  static TokenView of(TokenStore.Token token) {
    Actor actor = token.actor();
    return new TokenView(
        actor.name(),
        actor.role(),
        actor.tenant(),
        Instant.ofEpochMilli(token.created()),
        token.revoked() == null ? null : Instant.ofEpochMilli(token.revoked()));
  }
}
