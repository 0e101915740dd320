package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The descriptor that copies have while an alter reopens its regions. */
class ReopeningAltersTest {
  @Test
  @ExpectedToFail(
      value = "the journal drops a family before the regions reopen",
      withExceptions = AssertionError.class)
  void droppedFamilyStaysUntilTheRegionsHaveReopened() throws Exception {
    TableName table = TableName.valueOf("t");
    TableDescriptor current =
        TableDescriptorBuilder.newBuilder(table)
            .setColumnFamily(ColumnFamilyDescriptorBuilder.of("kept"))
            .build();
    TableDescriptor previous =
        TableDescriptorBuilder.newBuilder(current)
            .setColumnFamily(ColumnFamilyDescriptorBuilder.of("dropped"))
            .build();

    TableDescriptor interim =
        new ReopeningAlters(null, null)
            .beginAlter(new DdlIntent(table, 1, false), previous, current);

    assertThat(interim.getColumnFamilyCount()).isEqualTo(2);
  }
}
