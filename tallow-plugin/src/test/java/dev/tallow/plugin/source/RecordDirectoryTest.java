package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordDirectoryTest {
  @Test
  void namesLongerThanAPathComponentAreListedAndDeleted(@TempDir File directory)
      throws IOException {
    RecordDirectory records = new RecordDirectory(new Path(directory.toURI()), new Configuration());
    String longest = "t".repeat(600);
    List<String> others = List.of("t", "t".repeat(256), "t".repeat(300));
    records.createMarker("intents/" + longest);
    for (String name : others) {
      records.createMarker("intents/" + name);
    }

    assertThat(records.listNames("intents")).contains(longest);
    records.delete("intents/" + longest);
    assertThat(records.listNames("intents")).containsExactlyElementsOf(others);
  }
}
