package dev.tallow.cli;

import dev.tallow.cli.install.InstallationFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tallow init}. */
@Command(
    description = {
      "Write a configuration, certificates, a master key and API tokens.",
      "Run it once, at the remote site. Existing files are never changed. Values given with --set go into a new configuration."
    })
final class InitCommand extends Subcommand {
  @Option(
      names = "--dir",
      paramLabel = "DIRECTORY",
      description = "Where to write (default: the directory of --config, else the current one).")
  @Nullable Path directory;

  @Override
  public Integer call() throws IOException {
    Path configFile =
        Objects.requireNonNullElse(
                getRoot().configFile,
                Objects.requireNonNullElse(directory, Path.of("")).resolve("tallow.yaml"))
            .toAbsolutePath()
            .normalize();
    Path base =
        Objects.requireNonNullElse(directory, configFile.resolveSibling(""))
            .toAbsolutePath()
            .normalize();
    InstallationFiles.Result result =
        InstallationFiles.generateMissing(base, configFile, getRoot().overrides);
    print(result, () -> formatResult(result, base));
    return 0;
  }

  private static String formatResult(InstallationFiles.Result result, Path base) {
    StringBuilder text = new StringBuilder();
    result.created().forEach(path -> text.append("created  " + path + "\n"));
    result.kept().forEach(path -> text.append("kept     " + path + "\n"));
    text.append(
        "\nKeep a copy of the master key outside both sites: without it no backup can be read.\n");
    if (result.created().contains(base.resolve("source").toString())) {
      text.append(
          "Copy %s to each server, and only the content of %1$s/source to %1$s on each agent.%n"
              .formatted(base));
    }
    if (!result.missingKeys().isEmpty()) {
      text.append(
          "Required keys without a value: " + String.join(", ", result.missingKeys()) + ".\n");
    }
    return text.append("Next: tallow check --config " + result.config()).toString();
  }
}
