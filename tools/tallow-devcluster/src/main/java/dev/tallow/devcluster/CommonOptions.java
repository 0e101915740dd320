package dev.tallow.devcluster;

import dev.tallow.common.config.ConfigException;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The options and exit codes of every command that runs local clusters. */
public class CommonOptions {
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

  /** Runs a picocli command, and returns its exit code. */
  public static int executeCommand(Object root, String[] arguments) {
    return new CommandLine(root)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler(
            (failure, command, parsed) -> {
              if (failure instanceof ConfigException || failure instanceof IOException) {
                System.err.println("tallow: " + failure.getMessage());
                return failure instanceof ConfigException ? 2 : 1;
              }
              throw failure;
            })
        .execute(arguments);
  }

  /** Prints {@code value} with {@code --json}, and otherwise {@code text}. */
  public void print(Object value, String text) throws IOException {
    System.out.println(json ? JsonFiles.MAPPER.writeValueAsString(value) : text);
  }
}
