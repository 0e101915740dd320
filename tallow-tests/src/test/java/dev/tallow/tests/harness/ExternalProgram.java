package dev.tallow.tests.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Programs that the CI script installs. Elsewhere, their tests are skipped. */
public final class ExternalProgram {
  private ExternalProgram() {}

  public static boolean isInstalled(String program) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .anyMatch(directory -> Files.isExecutable(Path.of(directory, program)));
  }

  /** Runs a command that must succeed, and returns its standard output. */
  public static String runCommand(Path directory, String input, List<String> command)
      throws IOException, InterruptedException {
    assumeTrue(
        command.get(0).contains("/") || isInstalled(command.get(0)) || System.getenv("CI") != null,
        command.get(0) + " is not installed");
    Path stdout = directory.resolve("stdout");
    Path stderr = directory.resolve("stderr");
    Process process =
        new ProcessBuilder(command)
            .redirectInput(Files.writeString(directory.resolve("stdin"), input).toFile())
            .redirectOutput(stdout.toFile())
            .redirectError(stderr.toFile())
            .start();
    try {
      assertThat(process.waitFor(5, TimeUnit.MINUTES)).as("%s ended", command.get(0)).isTrue();
    } finally {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
    }
    assertThat(process.exitValue())
        .as(Files.readString(stdout) + Files.readString(stderr))
        .isZero();
    return Files.readString(stdout);
  }

  /** Returns the DOM of a page after its scripts have run in headless Chromium. */
  public static String renderPage(Path directory, String url)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                "chromium",
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--user-data-dir=" + Files.createTempDirectory(directory, "profile"),
                "--virtual-time-budget=2000",
                "--dump-dom"));
    if (System.getProperty("user.name").equals("root")) {
      command.add("--no-sandbox");
    }
    command.add(url);
    return runCommand(directory, "", command);
  }
}
