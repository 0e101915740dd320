package dev.tallow.devcluster;

import dev.tallow.common.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Finds the jars of a built checkout or of a distribution archive. */
public record Installation(Path home) {
  /** Returns the installation that the system property {@code tallow.home} names. */
  public static Installation getCurrent() {
    String home = System.getProperty("tallow.home");
    if (home == null) {
      throw new ConfigException("system property tallow.home is not set; run bin/tallow");
    }
    return new Installation(Path.of(home).toAbsolutePath());
  }

  public Path getLauncher() {
    return home.resolve("bin/tallow");
  }

  /** Returns the file from which the launcher takes the default cluster's directory. */
  Path getDefaultClusterFile() {
    return home.resolve(".dev/cluster-directory");
  }

  Path getJar(String module) {
    return getJarDirectory(module).resolve("tallow-" + module + ".jar");
  }

  /** Lists a module's dependencies. Those of {@code plugin} are the stock HBase jars. */
  List<Path> listDependencies(String module) throws IOException {
    Path directory = getJarDirectory(module);
    String name = isCheckout() ? "runtime" : "tallow-" + module;
    return Stream.of(Files.readString(directory.resolve(name + ".classpath")).strip().split(":"))
        .map(directory::resolve)
        .toList();
  }

  private Path getJarDirectory(String module) {
    if (!isCheckout()) {
      return home.resolve("lib");
    }
    Path tool = home.resolve("tools/tallow-" + module);
    return (Files.isDirectory(tool) ? tool : home.resolve("tallow-" + module)).resolve("target");
  }

  private boolean isCheckout() {
    return Files.exists(home.resolve("pom.xml"));
  }
}
