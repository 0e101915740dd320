package dev.tallow.cli;

import dev.tallow.core.config.LinkSettings;
import dev.tallow.core.model.RefusedException;
import dev.tallow.rpc.link.CertificateDirectory;
import dev.tallow.rpc.link.Certificates;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code tallow certificates}. */
@Command(description = "Rotate the link's certificates while the link stays up.")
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

  @Override
  public Integer call() throws IOException {
    CertificateDirectory next = new CertificateDirectory(directory);
    switch (step) {
      case GENERATE -> {
        if (Files.exists(directory.resolve("ca.pem")) || !next.listRoles().isEmpty()) {
          throw new RefusedException(
              directory + " already has certificates; choose a new directory");
        }
        Certificates.generate(directory);
      }
      case TRUST -> getCurrent().trustAuthorities(next);
      case ACTIVATE -> getCurrent().replaceIdentities(next);
      case RETIRE -> getCurrent().retainAuthorities(next);
    }
    print(
        Map.of("step", formatStep(step), "directory", directory.toString()),
        () ->
            step == Step.RETIRE
                ? "This host trusts only the new authority. Delete " + directory + "."
                : "Next, once this step is complete, on every host: tallow certificates %s %s"
                    .formatted(formatStep(Step.values()[step.ordinal() + 1]), directory));
    return 0;
  }

  private CertificateDirectory getCurrent() {
    return new CertificateDirectory(Path.of(getSettings().get(LinkSettings.TLS_DIRECTORY)));
  }

  private static String formatStep(Step step) {
    return step.name().toLowerCase(Locale.ROOT);
  }
}
