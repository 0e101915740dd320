package dev.tallow.tests.isolation;

import java.io.IOException;
import java.util.Optional;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.coprocessor.ObserverContext;
import org.apache.hadoop.hbase.coprocessor.RegionCoprocessor;
import org.apache.hadoop.hbase.coprocessor.RegionCoprocessorEnvironment;
import org.apache.hadoop.hbase.coprocessor.RegionObserver;
import org.apache.hadoop.hbase.regionserver.MiniBatchOperationInProgress;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.wal.WALEdit;

/** A tenant's coprocessor, which acts on the mutations of two rows. */
public final class TenantObserver implements RegionCoprocessor, RegionObserver {
  /** A delete in this row is applied, and then fails. */
  static final String FAILING_ROW = "failing";

  /** A write to this row first deletes version 2 of {@link #NESTED_ROW}'s column f:f. */
  static final String NESTING_ROW = "nesting";

  static final String NESTED_ROW = "nested";

  @Override
  public Optional<RegionObserver> getRegionObserver() {
    return Optional.of(this);
  }

  @Override
  public void preBatchMutate(
      ObserverContext<RegionCoprocessorEnvironment> context,
      MiniBatchOperationInProgress<Mutation> batch)
      throws IOException {
    if (Bytes.toString(batch.getOperation(0).getRow()).equals(NESTING_ROW)) {
      byte[] name = Bytes.toBytes("f");
      context
          .getEnvironment()
          .getRegion()
          .delete(new Delete(Bytes.toBytes(NESTED_ROW)).addColumn(name, name, 2));
    }
  }

  @Override
  public void postDelete(
      ObserverContext<RegionCoprocessorEnvironment> context, Delete delete, WALEdit edit)
      throws IOException {
    if (Bytes.toString(delete.getRow()).equals(FAILING_ROW)) {
      throw new DoNotRetryIOException("the test fails postDelete");
    }
  }
}
