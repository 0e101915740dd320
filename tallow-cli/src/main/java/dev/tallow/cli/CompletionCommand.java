package dev.tallow.cli;

import java.io.IOException;
import java.util.Map;
import picocli.AutoComplete;
import picocli.CommandLine.Command;

/** {@code tallow completion}. */
@Command(description = "Print a completion script for Bash and Zsh.")
final class CompletionCommand extends Subcommand {
  @Override
  public Integer call() throws IOException {
    String script = AutoComplete.bash("tallow", TallowCommand.buildCommandLine(new String[0]));
    print(Map.of("script", script), () -> script);
    return 0;
  }
}
