package dev.tallow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** Covers the commands in running text, whose placeholders keep them from being executed. */
class DocumentedCommandsTest {
  private static final Pattern COMMAND = Pattern.compile("`(?:bin/)?tallow ([a-z][^`]*)`");
  private static final Set<String> OTHER_PROGRAMS = Set.of("dev", "demo", "bench");

  @Test
  void everyDocumentedCommandAndOptionExists() throws IOException {
    List<Path> pages = new ArrayList<>(List.of(Path.of("../README.md")));
    try (Stream<Path> files = Files.walk(Path.of("../docs"))) {
      files.filter(file -> file.toString().endsWith(".md")).forEach(pages::add);
    }
    CommandLine root = TallowCommand.buildCommandLine(new String[0]);
    List<String> unknownWords = new ArrayList<>();
    int commandCount = 0;
    for (Path page : pages) {
      for (Matcher matcher = COMMAND.matcher(Files.readString(page));
          matcher.find();
          commandCount++) {
        for (String word : listUnknownWords(root, matcher.group(1))) {
          unknownWords.add(page + ": " + word + " in " + matcher.group());
        }
      }
    }
    assertThat(commandCount).isPositive();
    assertThat(unknownWords).isEmpty();
    assertThat(listUnknownWords(root, "backup begin acme")).containsExactly("begin");
    assertThat(listUnknownWords(root, "backup start acme [--fast]")).containsExactly("--fast");
  }

  private static List<String> listUnknownWords(CommandLine root, String text) {
    List<String> words = List.of(text.split("[\\s\\[\\]()|\\\\]+"));
    if (OTHER_PROGRAMS.contains(words.get(0))) {
      return List.of();
    }
    CommandLine command = root;
    for (String word : words) {
      if (command.getSubcommands().isEmpty() || !word.matches("[a-z]+")) {
        break;
      }
      command = command.getSubcommands().get(word);
      if (command == null) {
        return List.of(word);
      }
    }
    Set<String> options = command.getCommandSpec().optionsMap().keySet();
    return words.stream().filter(word -> word.startsWith("--") && !options.contains(word)).toList();
  }
}
