package dev.tallow.common.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Keeps the table in docs/configuration.md equal to the keys in the code. */
class ConfigurationDocsTest {
  private static final String TABLE_HEADER = "| Key | Default | Meaning |\n| --- | --- | --- |\n";

  @Test
  void theTableListsEveryKeyWithItsDefault() throws IOException {
    Path file = Path.of(System.getProperty("tallow.home"), "docs/configuration.md");
    String text = Files.readString(file);
    String expected =
        text.substring(0, text.indexOf(TABLE_HEADER))
            + TABLE_HEADER
            + Settings.listKnown().stream()
                .map(ConfigurationDocsTest::formatRow)
                .collect(Collectors.joining());
    if (Boolean.getBoolean("docs.update")) {
      Files.writeString(file, expected);
    }

    assertThat(Files.readAllLines(file))
        .as(
            "regenerate with: mvn -q -pl tallow-common test -Dtest=ConfigurationDocsTest -Ddocs.update=true")
        .containsExactlyElementsOf(expected.lines().toList());
  }

  private static String formatRow(Setting<?> setting) {
    String value = setting.defaultValue();
    return "| `%s` | %s | %s |\n"
        .formatted(
            setting.key(),
            value == null || value.isEmpty() ? "" : "`" + value + "`",
            setting.description().replace("|", "\\|").replace("*", "\\*"));
  }
}
