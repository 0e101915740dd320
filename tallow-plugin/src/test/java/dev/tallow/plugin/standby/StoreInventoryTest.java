package dev.tallow.plugin.standby;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.RegionInfoBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The local file system has checksums too, so a changed file cannot be read. */
class StoreInventoryTest {
  private static final TableName TABLE = TableName.valueOf("t");
  private static final RegionInfo REGION = RegionInfoBuilder.newBuilder(TABLE).build();

  private final Configuration configuration = new Configuration();
  private StoreInventory inventory;
  private Path listDirectory;

  @BeforeEach
  void createInventory(@TempDir Path directory) throws IOException {
    configuration.set(HConstants.HBASE_DIR, directory.toUri().toString());
    inventory = new StoreInventory(configuration, REGION, ColumnFamilyDescriptorBuilder.of("f"));
    listDirectory = directory.resolve("data/default/t/.tallow");
  }

  @Test
  void unreadableListOmitsItsFiles() throws IOException {
    inventory.writeFiles(Map.of("a", 1L));
    Files.writeString(listDirectory.resolve("f").resolve(REGION.getEncodedName()), "b 1\n");

    assertThat(inventory.readFiles()).isEmpty();
  }

  @Test
  void unreadableLossMarkerStillReportsALoss() throws IOException {
    inventory.recordLoss("a");
    Files.writeString(listDirectory.resolve(".lost"), "b");

    assertThat(StoreInventory.findRecordedLoss(configuration, TABLE).orElseThrow())
        .contains("cannot be read");
  }
}
