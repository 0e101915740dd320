package dev.tallow.hbase.adapt;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.apache.hadoop.hbase.TableName;
import org.junit.jupiter.api.Test;

class StoreFileTrackersTest {
  private static final String KEY = "hbase.store.file-tracker.impl";

  @Test
  void copyKeepsItsTrackerAndRecordsThatOfTheSource() {
    TableAttributes table = createTable("FILE");

    StoreFileTrackers.copyTrackers(createTable("DEFAULT"), table);

    assertThat(table.values().findValue(KEY)).isEqualTo("DEFAULT");
    assertThat(table.values().undoChanges().toMap()).isEqualTo(Map.of(KEY, "FILE"));
  }

  private static TableAttributes createTable(String tracker) {
    return new TableAttributes(
        TableName.valueOf("t"), new Attributes(Map.of(KEY, tracker)), List.of());
  }
}
