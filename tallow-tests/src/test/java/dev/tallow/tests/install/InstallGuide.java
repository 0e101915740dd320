package dev.tallow.tests.install;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.tests.harness.CommandResult;
import dev.tallow.tests.harness.ExternalProgram;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Runs the commands of docs/install.md and other pages from an archive, with their example values
 * replaced.
 */
final class InstallGuide {
  private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(20);
  private static final Pattern SCRIPT = Pattern.compile("(?s)```sh\n(.*?)```");

  private final Path checkout;
  private final Path directory;
  private final Map<String, String> pendingScripts = new TreeMap<>();
  private final Map<String, String> replacements = new LinkedHashMap<>();

  /** Installs under {@code directory}, which stands for the host's root. */
  InstallGuide(Path checkout, Path directory) throws IOException {
    this.checkout = checkout;
    this.directory = directory;
    for (String section : Files.readString(checkout.resolve("docs/install.md")).split("\n## ")) {
      String script = String.join("", parseScripts(section));
      if (!script.isEmpty()) {
        pendingScripts.put(section.lines().findFirst().orElseThrow(), script);
      }
    }
    replaceValue("/opt", Files.createDirectory(directory.resolve("opt")));
    replaceValue("/etc/tallow", getConfigDirectory());
    replaceValue("-xzf ", "-xzf " + checkout.resolve("tallow-dist/target") + "/");
  }

  private static List<String> parseScripts(String text) {
    return SCRIPT.matcher(text).results().map(match -> match.group(1)).toList();
  }

  List<String> listScripts(String page) throws IOException {
    return parseScripts(Files.readString(checkout.resolve(page)));
  }

  /** Runs every command of another page, which must succeed, and returns their output. */
  String runPage(String page) throws IOException, InterruptedException {
    return runExample(String.join("", listScripts(page)));
  }

  String runExample(String script) throws IOException, InterruptedException {
    return runScript(replaceExamples(script), 0).stdout();
  }

  /** Has systemd check the archive's units, with this installation's paths. */
  void verifyUnits() throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(List.of("systemd-analyze", "verify", "--man=no", "--recursive-errors=no"));
    for (String name : List.of("tallow-agent.service", "tallow-server.service")) {
      String unit = Files.readString(directory.resolve("opt/tallow/systemd").resolve(name));
      command.add(Files.writeString(directory.resolve(name), replaceExamples(unit)).toString());
    }
    ExternalProgram.runCommand(directory, "", command);
  }

  /** Adds the dev cluster and the demo, which the production archive must lack. */
  void unpackTools() throws IOException, InterruptedException {
    assertThat(runScript("tallow bench faults", 2).stderr()).contains("tools.tar.gz");
    String version = runScript("tallow --version", 0).stdout().split(" ")[1];
    runExample("tar -xzf tallow-" + version + "-tools.tar.gz -C /opt");
  }

  Path getConfigDirectory() {
    return directory.resolve("etc");
  }

  void replaceValue(String example, Object value) {
    replacements.put(example, value.toString());
  }

  Set<String> listPendingSections() {
    return pendingScripts.keySet();
  }

  /** Runs a section's commands, which must succeed, and returns their output. */
  String runSection(String heading) throws IOException, InterruptedException {
    return runExample(pendingScripts.remove(heading));
  }

  CommandResult runScript(String script, int expectedExitCode)
      throws IOException, InterruptedException {
    Path stdout = Files.createTempFile(directory, "script", ".stdout");
    Path stderr = Files.createTempFile(directory, "script", ".stderr");
    Process process =
        buildShell(script).redirectOutput(stdout.toFile()).redirectError(stderr.toFile()).start();
    try {
      assertThat(process.waitFor(COMMAND_TIMEOUT.toSeconds(), TimeUnit.SECONDS))
          .as(script)
          .isTrue();
      CommandResult result =
          new CommandResult(
              process.exitValue(), Files.readString(stdout), Files.readString(stderr));
      assertThat(result.exitCode()).as("%s: %s", script, result).isEqualTo(expectedExitCode);
      return result;
    } finally {
      // The demo stops its cluster on SIGTERM. After SIGKILL, the nodes would keep this fork's
      // ports.
      process.destroy();
      process.waitFor(1, TimeUnit.MINUTES);
      process.destroyForcibly();
    }
  }

  /**
   * Starts the command of the role's systemd unit, with its configuration in {@code
   * configDirectory}.
   */
  Process startUnit(String role, Path configDirectory, String options) throws IOException {
    String command =
        Files.readAllLines(directory.resolve("opt/tallow/systemd/tallow-" + role + ".service"))
            .stream()
            .filter(line -> line.startsWith("ExecStart="))
            .findFirst()
            .orElseThrow()
            .replace("ExecStart=", "exec ")
            .replace("%H", role + "1.example")
            .replace("/etc/tallow", "CONFIG_DIRECTORY");
    return buildShell(
            replaceExamples(command).replace("CONFIG_DIRECTORY", configDirectory.toString())
                + " "
                + options)
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(directory.resolve(role + ".log").toFile()))
        .start();
  }

  /** Replaces in one pass, so that a value is never taken for an example. */
  private String replaceExamples(String script) {
    return Pattern.compile(
            replacements.keySet().stream().map(Pattern::quote).collect(Collectors.joining("|")))
        .matcher(script)
        .replaceAll(match -> Matcher.quoteReplacement(replacements.get(match.group())));
  }

  private ProcessBuilder buildShell(String script) {
    ProcessBuilder builder =
        new ProcessBuilder("bash", "-e", "-c", script).directory(directory.toFile());
    builder
        .environment()
        .put(
            "PATH",
            directory.resolve("opt/tallow/bin") + File.pathSeparator + System.getenv("PATH"));
    builder
        .environment()
        .put("TALLOW_CONFIG", getConfigDirectory().resolve("tallow.yaml").toString());
    return builder;
  }
}
