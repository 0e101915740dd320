package dev.tallow.tests.restore;

import static dev.tallow.tests.restore.ChainBuilder.createPut;
import static dev.tallow.tests.restore.ChainBuilder.toBytes;

import dev.tallow.common.model.FullManifest;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.store.Storage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;

/** A table of numbered rows, and the chain that backs it up. */
final class SampleTable {
  static final int ROWS_PER_CHUNK = 50;

  private SampleTable() {}

  static TableDescriptor createDescriptor(UnaryOperator<ColumnFamilyDescriptorBuilder> options) {
    return TableDescriptorBuilder.newBuilder(TableName.valueOf("source:t"))
        .setColumnFamily(
            options.apply(ColumnFamilyDescriptorBuilder.newBuilder(toBytes("f"))).build())
        .build();
  }

  static ChainBuilder buildChain(
      Storage storage,
      String tenant,
      TableDescriptor table,
      int chunkCount,
      NamespaceSettings settings)
      throws IOException {
    ChainBuilder chain = new ChainBuilder(storage, tenant);
    List<FullManifest.Chunk> chunks = new ArrayList<>();
    for (int first = 0; first < chunkCount * ROWS_PER_CHUNK; first += ROWS_PER_CHUNK) {
      int end = first + ROWS_PER_CHUNK;
      chunks.add(
          chain.storeChunk(
              "t",
              new KeyRange(toBytes(formatRow(first)), toBytes(formatRow(end))),
              IntStream.range(first, end)
                  .mapToObj(row -> createPut(formatRow(row), "f", "q", 1, toBytes("v" + row)))
                  .toList()));
    }
    chain.addTable(table, List.of(toBytes(formatRow(75))), chunks);
    chain.storeFull(settings);
    return chain;
  }

  static String formatRow(int index) {
    return "row%05d".formatted(index);
  }

  static String[] listCells(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(row -> formatRow(row) + "/f:q/1=v" + row)
        .toArray(String[]::new);
  }
}
