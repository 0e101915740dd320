package dev.tallow.devcluster;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.UUID;

/** The dev cluster's JSON: fields in snake case. */
final class JsonFiles {
  static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .setVisibility(PropertyAccessor.FIELD, Visibility.ANY)
          .enable(SerializationFeature.INDENT_OUTPUT);

  private JsonFiles() {}

  static void writeJson(Path file, Object value) throws IOException {
    replaceFile(file, MAPPER.writeValueAsString(value) + "\n");
  }

  /** Replaces a file atomically, because running processes read it. */
  static void replaceFile(Path file, String content) throws IOException {
    Files.createDirectories(file.getParent());
    Path temporary = file.resolveSibling("." + UUID.randomUUID());
    Files.move(Files.writeString(temporary, content), file, StandardCopyOption.ATOMIC_MOVE);
  }
}
