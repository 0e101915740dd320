package dev.tallow.cli;

import dev.tallow.common.config.LinkSettings;
import dev.tallow.common.model.RefusedException;
import dev.tallow.rpc.link.ApiCertificateDirectory;
import dev.tallow.rpc.link.CertificateDirectory;
import dev.tallow.rpc.link.CertificateRotation;
import dev.tallow.rpc.link.Certificates;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tallow certificates}. */
@Command(description = "Rotate the link's or the API's certificates without a restart.")
final class CertificatesCommand extends Subcommand {
  enum Step {
    GENERATE,
    TRUST,
    ACTIVATE,
    RETIRE
  }

  @Parameters(
      index = "0",
      paramLabel = "STEP",
      description = {
        "generate: write a new set to DIRECTORY, once; copy it to every host.",
        "trust: accept the new authority too.",
        "activate: use the new certificates.",
        "retire: accept only the new authority.",
        "Finish each step on every host before the next."
      })
  Step step;

  @Parameters(index = "1", paramLabel = "DIRECTORY", description = "The new set.")
  Path directory;

  @Option(
      names = "--api",
      description = "Rotate the API's certificates that 'tallow init' generated.")
  boolean api;

  @Override
  public Integer call() throws IOException {
    switch (step) {
      case GENERATE -> generateSet();
      case TRUST -> getCurrent().trustAuthorities(directory);
      case ACTIVATE -> getCurrent().replaceIdentities(directory);
      case RETIRE -> getCurrent().retainAuthorities(directory);
    }
    print(
        Map.of("step", formatStep(step), "directory", directory.toString()),
        () ->
            step == Step.RETIRE
                ? "This host trusts only the new authority. Delete " + directory + "."
                : "Next, once this step is complete, on every host: tallow certificates %s%s %s"
                    .formatted(
                        formatStep(Step.values()[step.ordinal() + 1]),
                        api ? " --api" : "",
                        directory));
    return 0;
  }

  private void generateSet() throws IOException {
    if (Files.isDirectory(directory)) {
      try (Stream<Path> files = Files.list(directory)) {
        if (files.anyMatch(file -> file.toString().matches(".*\\.(pem|key)"))) {
          throw new RefusedException(
              directory + " already has certificates; choose a new directory");
        }
      }
    }
    if (api) {
      ApiCertificateDirectory.locateConfigured(getSettings())
          .generateSuccessors(directory, getSettings());
    } else {
      Certificates.generate(directory);
    }
  }

  private CertificateRotation getCurrent() {
    return api
        ? ApiCertificateDirectory.locateConfigured(getSettings())
        : new CertificateDirectory(Path.of(getSettings().get(LinkSettings.TLS_DIRECTORY)));
  }

  private static String formatStep(Step step) {
    return step.name().toLowerCase(Locale.ROOT);
  }
}
