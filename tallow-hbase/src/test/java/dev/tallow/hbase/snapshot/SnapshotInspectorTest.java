package dev.tallow.hbase.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.apache.hadoop.hbase.KeepDeletedCells;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.Test;

/** The schemas whose restores use the repository. */
class SnapshotInspectorTest {
  private static ColumnFamilyDescriptorBuilder createFamily() {
    return ColumnFamilyDescriptorBuilder.newBuilder(Bytes.toBytes("second"));
  }

  private static Optional<String> findObstacle(ColumnFamilyDescriptorBuilder family) {
    return SnapshotInspector.findSchemaObstacle(
        TableDescriptorBuilder.newBuilder(TableName.valueOf("acme", "t"))
            .setColumnFamily(ColumnFamilyDescriptorBuilder.of("first"))
            .setColumnFamily(family.build())
            .build());
  }

  @Test
  void defaultRulesAllowAClone() {
    assertThat(findObstacle(createFamily().setMaxVersions(3))).isEmpty();
  }

  @Test
  void oneFamilyWithOtherRulesPreventsAClone() {
    for (ColumnFamilyDescriptorBuilder family :
        List.of(
            createFamily().setTimeToLive(60),
            createFamily().setKeepDeletedCells(KeepDeletedCells.TRUE),
            createFamily().setKeepDeletedCells(KeepDeletedCells.TTL),
            createFamily().setNewVersionBehavior(true),
            createFamily().setMobEnabled(true))) {
      assertThat(findObstacle(family)).get().asString().startsWith("family second has");
    }
  }

  @Test
  void suspendedStoreEnginePreventsAClone() {
    String key = "tallow.suspended.hbase.hstore.engine.class";
    assertThat(findObstacle(createFamily().setConfiguration(key, "Engine")))
        .contains("the table has the attribute " + key);
  }
}
