package dev.tallow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.config.ApiSettings;
import dev.tallow.common.config.PolicySettings;
import dev.tallow.common.config.SelectionSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SettingsFile;
import dev.tallow.common.config.SpoolSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InitCommandTest {
  @TempDir Path directory;

  @Test
  void aSecondRunChangesNoFile() throws IOException {
    assertThat(runInit("--set", "Log.Cap=4 TB", "--set", "namespaces.exclude=*_tmp")).isZero();
    Map<Path, String> first = readFiles();

    assertThat(runInit("--set", "log.cap=1TB")).isZero();

    assertThat(readFiles())
        .isEqualTo(first)
        .containsKeys(directory.resolve("repository.key"), directory.resolve("tls/ca.pem"));
    Settings settings = new SettingsFile(directory.resolve("tallow.yaml"), Map.of()).get();
    assertThat(settings.get(SpoolSettings.CAP)).isEqualTo(4_000_000_000_000L);
    assertThat(SelectionSettings.isIncluded(settings, "a_tmp")).isFalse();
  }

  @Test
  void everyCommentedDefaultIsValidOnceUncommented() throws IOException {
    runInit();
    Path file = directory.resolve("tallow.yaml");
    Files.writeString(file, Files.readString(file).replaceAll("(?m)^#([a-z][^:\n]*: )", "$1"));

    Settings settings = new SettingsFile(file, Map.of()).get();

    assertThat(Files.readString(file)).contains("\npolicy.target: 60m\n");
    assertThat(settings.get(PolicySettings.TARGET)).isEqualTo(Duration.ofHours(1));
  }

  @Test
  void theSourceDirectoryHasNoSecretOfTheRemoteSite() throws IOException {
    runInit("--set", "api.source=https://agent1:7421", "--set", "api.remote=https://backup1:7421");
    Path source = directory.resolve("source");

    assertThat(
            readFiles().keySet().stream()
                .filter(file -> file.startsWith(source))
                .map(file -> source.relativize(file).toString()))
        .containsExactlyInAnyOrder(
            "tallow.yaml",
            "source.token",
            "tls/ca.pem",
            "tls/agent.pem",
            "tls/agent.key",
            "api/api-source.pem",
            "api/api-source.key",
            "api/api-remote.pem");
    Settings settings = new SettingsFile(source.resolve("tallow.yaml"), Map.of()).get();
    assertThat(settings.find(ApiSettings.TOKEN_FILE)).isEmpty();
    assertThat(settings.get(ApiSettings.TLS_KEY)).endsWith("api-source.key");
    assertThat(Files.getPosixFilePermissions(source.resolve("tls/agent.key")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void aBadValueWritesNothing() {
    assertThat(runInit("--set", "log.cap=much")).isEqualTo(2);
    assertThat(directory).isEmptyDirectory();
  }

  private int runInit(String... options) {
    String[] arguments =
        Stream.concat(Stream.of("init", "--dir", directory.toString()), Stream.of(options))
            .toArray(String[]::new);
    return TallowCommand.buildCommandLine(arguments).execute(arguments);
  }

  private Map<Path, String> readFiles() throws IOException {
    Map<Path, String> contents = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        contents.put(file, Files.readString(file));
      }
    }
    return contents;
  }
}
