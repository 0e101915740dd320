package dev.tallow.devcluster;

import picocli.CommandLine.Command;

/** The part of {@code tallow} that runs local clusters. */
@Command(
    name = "tallow",
    subcommands = {DevCommand.class, DemoCommand.class})
public final class DevMain extends CommonOptions {
  public static void main(String[] arguments) {
    System.exit(executeCommand(new DevMain(), arguments));
  }
}
