package dev.tallow.cli;

import dev.tallow.common.config.ConfigException;
import dev.tallow.common.model.TenantId;
import dev.tallow.operations.access.Actor;
import dev.tallow.operations.access.Tokens;
import dev.tallow.rpc.api.ApiClient;
import dev.tallow.rpc.api.ApiException;
import dev.tallow.rpc.api.TokenView;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * {@code tallow token}. Each site has its own list, so that it authenticates with the link down.
 */
@Command(
    description = "Manage the tokens of the HTTP API.",
    subcommands = {
      TokenCommand.Create.class,
      TokenCommand.ListAll.class,
      TokenCommand.Revoke.class
    })
final class TokenCommand {
  private static String formatTokens(TokenView... tokens) {
    TextTable table = new TextTable("NAME", "ROLE", "TENANT", "CREATED", "REVOKED");
    for (TokenView token : tokens) {
      table.addRow(token.name(), token.role(), token.tenant(), token.created(), token.revoked());
    }
    return table.toString();
  }

  @Command(name = "create", description = "Create a token and print it. It is not shown again.")
  static final class Create extends Subcommand {
    @Parameters(paramLabel = "NAME", description = "The actor's name in the audit log.")
    String name;

    @Option(names = "--role", paramLabel = "ROLE", description = "operator or viewer.")
    Actor.@Nullable Role role;

    @Option(names = "--tenant", paramLabel = "T", description = "See and restore only this tenant.")
    @Nullable String tenant;

    record Result(String name, Actor.Role role, @Nullable TenantId tenant, String token) {}

    @Override
    public Integer call() throws IOException, InterruptedException {
      if (role == null && tenant == null) {
        throw new ConfigException("a token needs --role operator, --role viewer or --tenant T");
      }
      String token = Tokens.generateToken();
      TokenView.Request request =
          new TokenView.Request(
              name,
              Objects.requireNonNullElse(role, Actor.Role.TENANT),
              tenant == null ? null : resolveTenant(tenant),
              Tokens.computeHash(token));
      getRemoteApi().post("/v1/tokens", request, ApiClient.DEFAULT_TIMEOUT, TokenView.class);
      try {
        getSourceApi().post("/v1/tokens", request, ApiClient.DEFAULT_TIMEOUT, TokenView.class);
      } catch (IOException | ApiException e) {
        System.err.println(
            "tallow: token " + name + " works only at the remote site, because " + e.getMessage());
      }
      print(new Result(name, request.role(), request.tenant(), token), () -> token);
      return 0;
    }

    private TenantId resolveTenant(String nameOrId) throws IOException, InterruptedException {
      return new TenantLookup(getSettings(), nameOrId)
          .findReport()
          .orElseThrow(() -> ApiException.ofUnknownTenant(nameOrId))
          .getId();
    }
  }

  @Command(name = "list", description = "List the tokens, revoked ones included.")
  static final class ListAll extends Subcommand {
    @Option(names = "--source", description = "List those of the source site.")
    boolean source;

    @Override
    public Integer call() throws IOException, InterruptedException {
      TokenView[] tokens =
          (source ? getSourceApi() : getRemoteApi()).get("/v1/tokens", TokenView[].class);
      print(tokens, () -> formatTokens(tokens));
      return 0;
    }
  }

  @Command(name = "revoke", description = "Revoke a token at both sites.")
  static final class Revoke extends Subcommand {
    @Parameters(paramLabel = "NAME")
    String name;

    @Override
    public Integer call() throws IOException, InterruptedException {
      TokenView revoked =
          new TokenRevocation(name).revokeAt(List.of(getRemoteApi(), getSourceApi()));
      print(revoked, () -> formatTokens(revoked));
      return 0;
    }
  }
}
