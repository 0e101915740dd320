package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.io.IOException;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.ipc.RemoteException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @Test
  void strayFilesAreIgnored(@TempDir File directory) throws IOException {
    RecordDirectory records = new RecordDirectory(new Path(directory.toURI()), new Configuration());
    records.createMarker("intents/a");
    records.createMarker("intents/a._COPYING_");
    records.createMarker("intents/.a.Xa41bQ");
    records.writeNumber("number", 7);
    records.createMarker("number/README");

    assertThat(records.listNames("intents")).containsExactly("a");
    assertThat(records.readNumber("number")).isEqualTo(7);
  }

  /** The file of a record that is stored as an attribute is empty. */
  @Test
  void failedReadOfTheAttributeIsNoDamage(@TempDir File directory) throws IOException {
    RecordDirectory records = openFailingDirectory(directory, "NameNode still not started");
    records.createMarker("record");

    assertThatThrownBy(() -> records.findRecord("record", input -> input.readInt()))
        .isNotInstanceOf(DamagedRecordException.class)
        .hasMessageContaining("NameNode still not started");
  }

  @Test
  void recordIsFileContentIfAttributesAreDisabled(@TempDir File directory) throws IOException {
    RecordDirectory records =
        openFailingDirectory(directory, "disabled by setting dfs.namenode.xattrs.enabled to false");
    records.createRecord("record", output -> output.writeInt(7));

    assertThat(records.<Integer>findRecord("record", input -> input.readInt())).hasValue(7);
  }

  private static RecordDirectory openFailingDirectory(File directory, String message)
      throws IOException {
    return new RecordDirectory(
        new Path(directory.toURI()),
        InterceptedFileSystem.createConfiguration(
            path -> {
              throw new RemoteException(IOException.class.getName(), message);
            }));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 59, 300})
  void nameThatEndsWithAPlusIsListed(int prefixLength, @TempDir File directory) throws IOException {
    RecordDirectory records = new RecordDirectory(new Path(directory.toURI()), new Configuration());
    String name = "c".repeat(prefixLength) + "++";
    records.createMarker("raises/" + name);

    assertThat(records.listNames("raises")).containsExactly(name);
  }
}
