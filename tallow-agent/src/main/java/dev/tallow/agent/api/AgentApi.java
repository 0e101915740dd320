package dev.tallow.agent.api;

import dev.tallow.agent.AgentContext;
import dev.tallow.core.config.ApiSettings;
import dev.tallow.rpc.api.ApiServer;
import java.io.IOException;
import java.util.List;

/** The HTTP API of an agent. */
public final class AgentApi {
  private AgentApi() {}

  /** Starts serving on {@code api.listen}. */
  public static ApiServer start(AgentContext context) throws IOException {
    return new ApiServer(
        context.settings().get().get(ApiSettings.LISTEN), List.of(), context.tasks());
  }
}
