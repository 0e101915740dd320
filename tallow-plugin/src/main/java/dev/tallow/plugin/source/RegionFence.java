package dev.tallow.plugin.source;

import dev.tallow.plugin.LoadingTable;
import dev.tallow.plugin.RemoteRegion;
import java.util.Arrays;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.HRegionLocation;
import org.apache.hadoop.hbase.RegionTooBusyException;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Query;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.MiniBatchOperationInProgress;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * Decides which requests a region refuses.
 *
 * <p>A revert's write is bound to one opening of one region. HBase's client would otherwise deliver
 * it to any table of that name, also after a truncation, a drop or a snapshot restore.
 */
public final class RegionFence {
  /** The region's open sequence id, and its encoded name. */
  private static final String ATTRIBUTE = "tallow.region";

  /** The region whose batch this thread is writing. A nested batch clears it, which is safe. */
  private static final ThreadLocal<@Nullable HRegion> BATCH_REGION = new ThreadLocal<>();

  private RegionFence() {}

  public static void bindMutation(Mutation mutation, HRegionLocation location) {
    mutation.setAttribute(
        ATTRIBUTE,
        Bytes.add(
            Bytes.toBytes(location.getSeqNum()), location.getRegion().getEncodedNameAsBytes()));
  }

  /** A revert's write is atomic, so it has a batch of its own. */
  static void checkBatch(MiniBatchOperationInProgress<Mutation> batch, HRegion region)
      throws DoNotRetryIOException {
    byte[] expected = batch.size() == 0 ? null : batch.getOperation(0).getAttribute(ATTRIBUTE);
    if (expected != null && !matchesRegion(expected, region)) {
      throw new DoNotRetryIOException(
          "region %s has opened since the revert located it"
              .formatted(region.getRegionInfo().getEncodedName()));
    }
  }

  /** See {@link WriteFences#beginWrite}. {@code recorder} is null until the region has opened. */
  static void beginWrite(@Nullable ServerRecorder recorder, Object key, String namespace)
      throws DoNotRetryIOException, RegionTooBusyException {
    if (recorder != null) {
      recorder.getWriteFences().beginWrite(key, namespace);
    }
  }

  static void endWrite(@Nullable ServerRecorder recorder, Object key) {
    if (recorder != null) {
      recorder.getWriteFences().endWrite(key);
    }
  }

  /** As {@link #beginWrite}, for a batch of {@code region} that {@link #endBatch} ends. */
  static void beginBatch(@Nullable ServerRecorder recorder, Object batch, HRegion region)
      throws DoNotRetryIOException, RegionTooBusyException {
    beginWrite(recorder, batch, region.getRegionInfo().getTable().getNamespaceAsString());
    BATCH_REGION.set(region);
  }

  static void endBatch(@Nullable ServerRecorder recorder, Object batch) {
    BATCH_REGION.set(null);
    endWrite(recorder, batch);
  }

  /** Checks an edit that no batch has admitted: {@code processRowsWithLocks} has no other hook. */
  @SuppressWarnings("ReferenceEquality")
  static void checkEdit(@Nullable ServerRecorder recorder, HRegion region)
      throws DoNotRetryIOException, RegionTooBusyException {
    if (recorder != null && BATCH_REGION.get() != region) {
      recorder
          .getWriteFences()
          .beginProcessorWrite(region.getRegionInfo().getTable().getNamespaceAsString());
    }
  }

  static void checkRead(HRegion region, Query read) throws DoNotRetryIOException {
    if (RemoteRegion.isApplierCall() && RemoteRegion.getInstance(region).isShared()) {
      // An applier reads the standby of a table that the source is loading.
      return;
    }
    Hook.runGuarded(
        () -> LoadingTable.checkRead(region.getTableDescriptor(), read),
        DoNotRetryIOException.class,
        cause -> {});
  }

  /** The master never lowers a region's recorded id, so that can exceed the actual one. */
  private static boolean matchesRegion(byte[] expected, HRegion region) {
    byte[] name = region.getRegionInfo().getEncodedNameAsBytes();
    return expected.length > Long.BYTES
        && Bytes.toLong(expected) >= region.getOpenSeqNum()
        && Arrays.equals(expected, Long.BYTES, expected.length, name, 0, name.length);
  }
}
