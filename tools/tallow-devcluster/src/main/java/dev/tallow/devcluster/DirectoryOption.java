package dev.tallow.devcluster;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --dir} option of every {@code dev} command. */
final class DirectoryOption {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "D",
      description = "The cluster's directory.")
  Path path;

  DevCluster openCluster() throws IOException {
    return DevCluster.open(path);
  }
}
