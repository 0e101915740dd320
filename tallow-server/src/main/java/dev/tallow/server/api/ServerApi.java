package dev.tallow.server.api;

import dev.tallow.core.config.ApiSettings;
import dev.tallow.rpc.api.ApiServer;
import dev.tallow.server.ServerContext;
import java.io.IOException;
import java.util.List;

/** The HTTP API of a server. */
public final class ServerApi {
  private ServerApi() {}

  /** Starts serving on {@code api.listen}. */
  public static ApiServer start(ServerContext context) throws IOException {
    return new ApiServer(
        context.settings().get().get(ApiSettings.LISTEN), List.of(), context.tasks());
  }
}
