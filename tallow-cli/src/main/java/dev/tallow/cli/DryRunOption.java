package dev.tallow.cli;

import picocli.CommandLine.Option;

/** The {@code --dry-run} option of destructive commands. */
final class DryRunOption {
  static final String PREFIX = "Dry run; nothing was changed. The result would be:\n";

  @Option(
      names = "--dry-run",
      description = "Check the request and show its effect, but change nothing.")
  boolean isSet;

  String getPrefix() {
    return isSet ? PREFIX : "";
  }
}
