package dev.tallow.cli.install;

import dev.tallow.common.config.ApiSettings;
import dev.tallow.common.config.LinkSettings;
import dev.tallow.common.config.RepositorySettings;
import dev.tallow.common.config.Setting;
import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SettingsFile;
import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.operations.access.Tokens;
import dev.tallow.rpc.link.ApiCertificateDirectory;
import dev.tallow.rpc.link.Certificates;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** Generates an installation's files. It never changes one that exists. */
public final class InstallationFiles {
  private static final String SOURCE_API = ApiCertificateDirectory.SOURCE;
  private static final String REMOTE_API = ApiCertificateDirectory.REMOTE;

  /**
   * What an agent's host gets. It has neither the master key nor a token that can delete backups.
   */
  private static final List<String> SOURCE_FILES =
      List.of(
          "source.token",
          "tls/ca.pem",
          "tls/agent.pem",
          "tls/agent.key",
          "api/api-source.pem",
          "api/api-source.key",
          "api/api-remote.pem");

  private final Path directory;
  private final List<String> created = new ArrayList<>();
  private final List<String> kept = new ArrayList<>();

  /** The paths that were written and found, and the required keys that have no value yet. */
  public record Result(
      String config, List<String> created, List<String> kept, List<String> missingKeys) {}

  @FunctionalInterface
  private interface Generator {
    void generate(Path path) throws IOException;
  }

  private InstallationFiles(Path directory) {
    this.directory = directory;
  }

  /**
   * Creates {@code configFile} with {@code overrides}, then each missing file that it names. A new
   * configuration comes with {@code source/}, the content of {@code directory} at the source site.
   */
  public static Result generateMissing(
      Path directory, Path configFile, Map<String, String> overrides) throws IOException {
    InstallationFiles files = new InstallationFiles(directory);
    Settings given = new Settings(overrides);
    boolean isNew =
        files.createUnlessPresent(
            configFile, path -> writeConfig(path, files.buildValues(given, overrides, REMOTE_API)));
    Settings settings = new SettingsFile(configFile, overrides).get();
    files.createSecrets(settings);
    if (isNew) {
      files.createApiCertificate(SOURCE_API, listHttpsHosts(given, ApiSettings.SOURCE_URLS));
      files.createApiCertificate(REMOTE_API, listHttpsHosts(given, ApiSettings.REMOTE_URLS));
      files.createUnlessPresent(
          directory.resolve("source"),
          path ->
              files.writeSourceDirectory(path, files.buildValues(given, overrides, SOURCE_API)));
    }
    return new Result(
        configFile.toString(), files.created, files.kept, ConfigTemplate.listMissingKeys(settings));
  }

  private Map<String, String> buildValues(
      Settings given, Map<String, String> overrides, String apiName) {
    Map<String, String> values = new TreeMap<>();
    BiConsumer<Setting<?>, String> putPath =
        (setting, name) -> values.put(setting.key(), directory.resolve(name).toString());
    putPath.accept(LinkSettings.TLS_DIRECTORY, "tls");
    putPath.accept(ApiSettings.SOURCE_TOKEN_FILE, "source.token");
    putPath.accept(ApiSettings.TOKEN_FILE, "operator.token");
    putPath.accept(RepositorySettings.KEY_FILE, "repository.key");
    List<String> trusted = new ArrayList<>();
    for (String name : List.of(SOURCE_API, REMOTE_API)) {
      Setting<List<String>> urls =
          name.equals(SOURCE_API) ? ApiSettings.SOURCE_URLS : ApiSettings.REMOTE_URLS;
      if (!listHttpsHosts(given, urls).isEmpty()) {
        trusted.add(directory.resolve("api/" + name + ".pem").toString());
        values.put(ApiSettings.TLS_TRUST.key(), String.join(",", trusted));
        if (name.equals(apiName)) {
          putPath.accept(ApiSettings.TLS_CERTIFICATE, "api/" + name + ".pem");
          putPath.accept(ApiSettings.TLS_KEY, "api/" + name + ".key");
        }
      }
    }
    overrides.forEach((key, value) -> values.put(Settings.normalizeKey(key), value));
    if (apiName.equals(SOURCE_API)) {
      values.keySet().removeIf(key -> key.startsWith("remote.") || key.startsWith("repository."));
      values.remove(ApiSettings.TOKEN_FILE.key());
    }
    return values;
  }

  /** Lists the hosts that need a generated certificate; none if the operator supplies one. */
  private static List<String> listHttpsHosts(Settings given, Setting<List<String>> urls) {
    if (given.find(ApiSettings.TLS_CERTIFICATE).isPresent()) {
      return List.of();
    }
    return ApiCertificateDirectory.listHttpsHosts(given, urls);
  }

  private void createSecrets(Settings settings) throws IOException {
    createConfigured(settings, LinkSettings.TLS_DIRECTORY, Certificates::generate);
    createConfigured(
        settings, RepositorySettings.KEY_FILE, path -> MasterKeys.generate().write(path));
    createConfigured(
        settings, ApiSettings.TOKEN_FILE, path -> Tokens.writeFile(path, Tokens.generateToken()));
    createConfigured(
        settings,
        ApiSettings.SOURCE_TOKEN_FILE,
        path ->
            Tokens.writeFile(
                path, Tokens.toSourceForm(Tokens.readFile(settings, ApiSettings.TOKEN_FILE))));
  }

  private void createApiCertificate(String name, List<String> hosts) throws IOException {
    if (!hosts.isEmpty()) {
      createUnlessPresent(
          directory.resolve("api/" + name + ".key"),
          path -> Certificates.generateApiCertificate(directory.resolve("api"), name, hosts));
    }
  }

  private void writeSourceDirectory(Path target, Map<String, String> values) throws IOException {
    Files.createDirectories(target);
    for (String name : SOURCE_FILES) {
      if (Files.exists(directory.resolve(name))) {
        Files.createDirectories(target.resolve(name).getParent());
        Files.copy(directory.resolve(name), target.resolve(name));
      }
    }
    writeConfig(target.resolve("tallow.yaml"), values);
  }

  private static void writeConfig(Path file, Map<String, String> values) throws IOException {
    Files.writeString(file, ConfigTemplate.formatFile(values), StandardOpenOption.CREATE_NEW);
  }

  private void createConfigured(Settings settings, Setting<String> setting, Generator generator)
      throws IOException {
    if (settings.find(setting).isPresent()) {
      createUnlessPresent(Path.of(settings.get(setting)).toAbsolutePath(), generator);
    }
  }

  private boolean createUnlessPresent(Path path, Generator generator) throws IOException {
    if (Files.exists(path, LinkOption.NOFOLLOW_LINKS) && !isEmptyDirectory(path)) {
      kept.add(path.toString());
      return false;
    }
    try {
      Files.createDirectories(path.getParent());
      generator.generate(path);
    } catch (IOException e) {
      throw new IOException("cannot write " + path + ": " + e, e);
    }
    created.add(path.toString());
    return true;
  }

  private static boolean isEmptyDirectory(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      return false;
    }
    try (Stream<Path> entries = Files.list(path)) {
      return entries.findAny().isEmpty();
    }
  }
}
