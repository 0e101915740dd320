package dev.tallow.devcluster;

import dev.tallow.core.config.ConfigException;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The part of {@code tallow} that runs local clusters. */
@Command(
    name = "tallow",
    subcommands = {DevCommand.class})
public final class DevMain {
  @Option(names = "--json", scope = ScopeType.INHERIT, description = "Print JSON.")
  boolean json;

  @Option(names = "--config", scope = ScopeType.INHERIT, hidden = true)
  @Nullable Path config;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new DevMain())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setExecutionExceptionHandler(
                (failure, command, parsed) -> {
                  if (failure instanceof ConfigException || failure instanceof IOException) {
                    System.err.println("tallow: " + failure.getMessage());
                    return failure instanceof ConfigException ? 2 : 1;
                  }
                  throw failure;
                })
            .execute(arguments));
  }

  /** Prints {@code value} with {@code --json}, and otherwise {@code text}. */
  void print(Object value, String text) throws IOException {
    System.out.println(json ? JsonFiles.MAPPER.writeValueAsString(value) : text);
  }
}
