package dev.tallow.cli;

import dev.tallow.cli.install.ConfigTemplate;
import dev.tallow.core.config.LinkSettings;
import dev.tallow.core.config.RepositorySettings;
import dev.tallow.core.config.Setting;
import dev.tallow.core.config.Settings;
import dev.tallow.rpc.link.Certificates;
import dev.tallow.storage.config.SettingsFile;
import dev.tallow.storage.crypto.MasterKeys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tallow init}. */
@Command(
    description = {
      "Write a configuration, link certificates, a master key and API tokens.",
      "Run it once and copy the files to both sites. Existing files are never changed. Values given with --set go into a new configuration."
    })
final class InitCommand extends Subcommand {
  @Option(
      names = "--dir",
      paramLabel = "DIRECTORY",
      description = "Where to write (default: the directory of --config, else the current one).")
  @Nullable Path directory;

  private final List<String> created = new ArrayList<>();
  private final List<String> kept = new ArrayList<>();

  record Result(String config, List<String> created, List<String> kept, List<String> missingKeys) {}

  @FunctionalInterface
  private interface Generator {
    void generate(Path path) throws IOException;
  }

  @Override
  public Integer call() throws IOException {
    Path configFile =
        Objects.requireNonNullElse(
                getRoot().configFile,
                Objects.requireNonNullElse(directory, Path.of("")).resolve("tallow.yaml"))
            .toAbsolutePath()
            .normalize();
    Path base =
        directory != null ? directory.toAbsolutePath().normalize() : configFile.resolveSibling("");
    Map<String, String> values = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    values.put(LinkSettings.TLS_DIRECTORY.key(), base.resolve("tls").toString());
    values.put(RepositorySettings.KEY_FILE.key(), base.resolve("repository.key").toString());
    Map<String, String> merged = new LinkedHashMap<>(getRoot().overrides);
    merged.keySet().forEach(values::remove);
    merged.putAll(values);
    new Settings(merged);
    createUnlessPresent(
        configFile,
        path ->
            Files.writeString(
                path, ConfigTemplate.formatFile(merged), StandardOpenOption.CREATE_NEW));

    Settings settings = new SettingsFile(configFile, getRoot().overrides).get();
    createConfigured(settings, LinkSettings.TLS_DIRECTORY, Certificates::generate);
    createConfigured(
        settings, RepositorySettings.KEY_FILE, path -> MasterKeys.generate().write(path));
    Result result =
        new Result(configFile.toString(), created, kept, ConfigTemplate.listMissingKeys(settings));
    print(result, () -> formatResult(result));
    return 0;
  }

  private void createConfigured(Settings settings, Setting<String> setting, Generator generator)
      throws IOException {
    if (settings.find(setting).isPresent()) {
      createUnlessPresent(Path.of(settings.get(setting)).toAbsolutePath(), generator);
    }
  }

  private void createUnlessPresent(Path path, Generator generator) throws IOException {
    if (Files.exists(path, java.nio.file.LinkOption.NOFOLLOW_LINKS) && !isEmptyDirectory(path)) {
      kept.add(path.toString());
      return;
    }
    try {
      Files.createDirectories(path.resolveSibling(""));
      generator.generate(path);
    } catch (IOException e) {
      throw new IOException("cannot write " + path + ": " + e, e);
    }
    created.add(path.toString());
  }

  private static boolean isEmptyDirectory(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      return false;
    }
    try (Stream<Path> entries = Files.list(path)) {
      return entries.findAny().isEmpty();
    }
  }

  private static String formatResult(Result result) {
    StringBuilder text = new StringBuilder();
    result.created().forEach(path -> text.append("created  " + path + "\n"));
    result.kept().forEach(path -> text.append("kept     " + path + "\n"));
    text.append(
        "\nKeep a copy of the master key outside both sites: without it no backup can be read.\n");
    if (!result.missingKeys().isEmpty()) {
      text.append("Set " + String.join(", ", result.missingKeys()) + " in the configuration.\n");
    }
    return text.append("Next: tallow check --config " + result.config()).toString();
  }
}
