package dev.tallow.source.capture;

import dev.tallow.common.model.Gap;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.TableSchema;
import dev.tallow.source.spool.OperationSizes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Limits the table descriptors and namespace settings in a shard's commit log. Capture cannot wait
 * for space, because a hold ends only when the journal is read. Not thread-safe.
 */
final class UnsealedDefinitions {
  private static final Gap FULL_JOURNAL =
      new Gap(
          Gap.Cause.CAP_BREACH,
          "uncaptured schema changes exceeded their share of the master's journal");

  private final long limitBytes;
  private final Map<String, Long> bytesByTenant = new HashMap<>();
  private long totalBytes;

  UnsealedDefinitions(ShardState state, long limitBytes) {
    this.limitBytes = limitBytes;
    state.slices().forEach(slice -> addBytes(slice.tenant(), sumBytes(slice.markers())));
  }

  /**
   * Counts the definitions among {@code markers}, or returns the gap that must replace them. A
   * tenant may use three quarters of what the others leave, so it causes no gap of theirs.
   */
  Optional<Gap> tryReserve(String tenant, List<Slice.Marker> markers) {
    if (markers.stream().map(Slice.Marker::operation).anyMatch(OmittedDefinitions::isPlaceholder)) {
      return Optional.of(FULL_JOURNAL);
    }
    long addedBytes = sumBytes(markers);
    long usedBytes = bytesByTenant.getOrDefault(tenant, 0L);
    long allowedBytes = (limitBytes - (totalBytes - usedBytes)) / 4 * 3;
    if (addedBytes > 0 && usedBytes + addedBytes > allowedBytes) {
      String message =
          "unsealed schema changes of %d bytes exceed the %d bytes that capture can hold for them"
              .formatted(usedBytes + addedBytes, allowedBytes);
      return Optional.of(new Gap(Gap.Cause.CAP_BREACH, message));
    }
    addBytes(tenant, addedBytes);
    return Optional.empty();
  }

  /** Returns a loss of {@code slice}, which has no cells. It keeps the order of its operations. */
  static Slice abandonDefinitions(Slice slice, Gap gap) {
    List<Slice.Marker> markers =
        slice.markers().stream().map(UnsealedDefinitions::removeDefinition).toList();
    var range =
        new Slice.LostRange(markers.get(0).time(), markers.get(markers.size() - 1).time(), gap);
    return new Slice(slice.id(), slice.tenant(), List.of(), markers, null, range);
  }

  /** An alter stays one, because unlike other operations it does not follow the open regions. */
  private static Slice.Marker removeDefinition(Slice.Marker marker) {
    if (estimateBytes(marker) == 0) {
      return marker;
    }
    Operation placeholder =
        marker.operation() instanceof Operation.AlterTable
            ? new Operation.AlterTable(new TableSchema(marker.table(), new byte[0], List.of()))
            : new Operation.InvalidateTable(marker.table(), "");
    return new Slice.Marker(
        marker.table(), marker.epoch(), marker.time(), marker.order(), placeholder, null);
  }

  private void addBytes(String tenant, long byteCount) {
    if (byteCount > 0) {
      bytesByTenant.merge(tenant, byteCount, Long::sum);
      totalBytes += byteCount;
    }
  }

  private static long sumBytes(List<Slice.Marker> markers) {
    return markers.stream().mapToLong(UnsealedDefinitions::estimateBytes).sum();
  }

  /** Only the master's journal has these operations. */
  private static long estimateBytes(Slice.Marker marker) {
    Operation operation = marker.operation();
    return operation instanceof Operation.CreateTable
            || operation instanceof Operation.AlterTable
            || operation instanceof Operation.DefineNamespace
        ? OperationSizes.sumVariableBytes(operation)
        : 0;
  }
}
