package dev.tallow.bench.link;

import dev.tallow.common.config.Settings;
import dev.tallow.rpc.link.Certificates;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import picocli.CommandLine.Option;

/** The options that both ends of a link measurement take. */
final class EndOptions {
  @Option(
      names = "--tls-directory",
      required = true,
      paramLabel = "D",
      description =
          "The link's certificates, the same on all hosts. They are generated if D does not exist.")
  Path tlsDirectory;

  Settings buildSettings(Map<String, String> values) throws IOException {
    if (!Files.exists(tlsDirectory)) {
      Certificates.generate(tlsDirectory);
    }
    Map<String, String> texts = new HashMap<>(values);
    texts.put("node.name", UUID.randomUUID().toString());
    texts.put("link.tls-directory", tlsDirectory.toString());
    return new Settings(texts);
  }
}
