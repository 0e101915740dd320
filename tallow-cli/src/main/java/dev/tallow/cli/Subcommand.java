package dev.tallow.cli;

import dev.tallow.common.config.ApiSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.rpc.api.ApiClient;
import dev.tallow.rpc.api.ApiJson;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Gives a command the configuration, the two sites' APIs and the output. */
abstract class Subcommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  private @Nullable ApiClient remoteApi;

  /** Runs the command and returns its exit code. */
  @Override
  public abstract Integer call() throws IOException, InterruptedException;

  TallowCommand getRoot() {
    return (TallowCommand) spec.root().userObject();
  }

  Settings getSettings() {
    return getRoot().loadSettingsFile().get();
  }

  synchronized ApiClient getRemoteApi() {
    if (remoteApi == null) {
      remoteApi = new ApiClient(getSettings(), ApiSettings.REMOTE_URLS);
    }
    return remoteApi;
  }

  ApiClient getSourceApi() {
    return new ApiClient(getSettings(), ApiSettings.SOURCE_URLS);
  }

  /** Prints {@code value} with {@code --json}, and otherwise {@code text}. */
  void print(Object value, Supplier<String> text) throws IOException {
    String output =
        getRoot().json
            ? ApiJson.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value)
            : text.get().stripTrailing();
    System.out.writeBytes((output + "\n").getBytes(StandardCharsets.UTF_8));
    System.out.flush();
  }
}
