package dev.tallow.tests.plugin;

import java.util.Optional;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.client.Durability;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.coprocessor.ObserverContext;
import org.apache.hadoop.hbase.coprocessor.RegionCoprocessor;
import org.apache.hadoop.hbase.coprocessor.RegionCoprocessorEnvironment;
import org.apache.hadoop.hbase.coprocessor.RegionObserver;
import org.apache.hadoop.hbase.regionserver.MiniBatchOperationInProgress;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.wal.WALEdit;
import org.apache.phoenix.hbase.index.wal.IndexedKeyValue;

/**
 * Adds cells that are not data to each put's WAL edit, as Apache Phoenix does, or makes the put
 * skip the WAL.
 */
public final class IndexingObserver implements RegionCoprocessor, RegionObserver {
  private static final byte[] NAME = Bytes.toBytes("index");

  @Override
  public Optional<RegionObserver> getRegionObserver() {
    return Optional.of(this);
  }

  @Override
  public void preBatchMutate(
      ObserverContext<RegionCoprocessorEnvironment> context,
      MiniBatchOperationInProgress<Mutation> batch) {
    if (getNamespace(context).equals("batch_skipping")) {
      for (int index = 0; index < batch.size(); index++) {
        batch.getOperation(index).setDurability(Durability.SKIP_WAL);
      }
    }
  }

  @Override
  public void prePut(ObserverContext<RegionCoprocessorEnvironment> context, Put put, WALEdit edit) {
    String namespace = getNamespace(context);
    if (namespace.equals("indexed")) {
      edit.add(IndexedKeyValue.newIndexedKeyValue(NAME, new Put(NAME).addColumn(NAME, NAME, NAME)));
    } else if (namespace.equals("annotated")) {
      edit.add(new KeyValue(put.getRow(), WALEdit.METAFAMILY, NAME, NAME));
    } else if (namespace.equals("skipping")) {
      put.setDurability(Durability.SKIP_WAL);
    }
  }

  private static String getNamespace(ObserverContext<RegionCoprocessorEnvironment> context) {
    return context.getEnvironment().getRegionInfo().getTable().getNamespaceAsString();
  }
}
