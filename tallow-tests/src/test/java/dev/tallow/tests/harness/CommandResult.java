package dev.tallow.tests.harness;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;

/** The outcome of one run of {@code bin/tallow}. */
public record CommandResult(int exitCode, String stdout, String stderr) {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** Parses standard output, whatever the exit code. */
  public JsonNode parseJson() throws IOException {
    return MAPPER.readTree(stdout);
  }
}
