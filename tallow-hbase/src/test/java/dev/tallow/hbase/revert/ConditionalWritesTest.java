package dev.tallow.hbase.revert;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.remote.revert.ColumnRevert;
import dev.tallow.remote.revert.RevertTag;
import dev.tallow.remote.revert.RowRevert;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.CheckAndMutate;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Row;
import org.apache.hadoop.hbase.client.RowMutations;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.junit.jupiter.api.Test;

class ConditionalWritesTest {
  private static final byte[] NAME = {'x'};

  @Test
  void deleteBelowALaterWriteDoesNotDependOnTheNewestValue() throws IOException {
    assertThat(createWrite(ColumnRevert.Outcome.LATER_WRITE)).isInstanceOf(RowMutations.class);
    assertThat(createWrite(ColumnRevert.Outcome.DELETED)).isInstanceOf(CheckAndMutate.class);
  }

  private static Row createWrite(ColumnRevert.Outcome outcome) throws IOException {
    ColumnRevert column = new ColumnRevert(NAME, NAME, outcome, NAME, null, List.of(), Set.of(5L));
    return ConditionalWrites.createWrite(
        RowRevert.of(NAME, List.of(column), new RevertTag(1, 9, 9, 0, 0), null),
        TableDescriptorBuilder.newBuilder(TableName.valueOf(NAME))
            .setColumnFamily(ColumnFamilyDescriptorBuilder.of(NAME))
            .build());
  }
}
