package dev.tallow.plugin.standby;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class RequiredEditsTest {
  private static final byte[] FAMILY = {'a'};
  private static final byte[] OTHER_FAMILY = {'b'};

  private final RequiredEdits acknowledged = new RequiredEdits();

  private RequiredEdits recoverEdits(long... sequenceIds) throws IOException {
    RequiredEdits edits = RequiredEdits.parseRecord(acknowledged.formatRecord());
    for (long sequenceId : sequenceIds) {
      edits.removeRecoveredEdit(FAMILY, sequenceId);
    }
    return edits;
  }

  @Test
  void requiresTheLastEditOfEachFile() throws IOException {
    acknowledged.addEdit(FAMILY, OptionalLong.of(0), 6);
    acknowledged.addEdit(FAMILY, OptionalLong.of(0), 5);
    acknowledged.addEdit(FAMILY, OptionalLong.of(1), 9);

    assertThat(recoverEdits(6, 9).describeEdit()).isEmpty();
    assertThat(recoverEdits(5, 9).describeEdit()).contains("edit 6 of family a");
    assertThat(recoverEdits(5, 6).describeEdit()).contains("edit 9 of family a");
  }

  @Test
  void requiresEveryEditWhoseFileIsUnknown() throws IOException {
    acknowledged.addEdit(FAMILY, OptionalLong.empty(), 5);
    acknowledged.addEdit(FAMILY, OptionalLong.empty(), 6);

    assertThat(recoverEdits(6).describeEdit()).contains("edit 5 of family a");
  }

  @Test
  void flushCoversOnlyItsFamily() throws IOException {
    acknowledged.addEdit(OTHER_FAMILY, OptionalLong.of(0), 5);
    acknowledged.addEdit(FAMILY, OptionalLong.of(0), 6);

    acknowledged.removeFlushedEdits(family -> family[0] == 'a' ? 6 : 4);

    assertThat(recoverEdits().describeEdit()).contains("edit 5 of family b");
  }
}
