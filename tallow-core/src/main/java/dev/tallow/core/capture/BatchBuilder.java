package dev.tallow.core.capture;

import com.google.common.primitives.Bytes;
import dev.tallow.core.model.Gap;
import dev.tallow.core.work.Ownership;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;

/** Gathers the reads of one pass into a batch that fits the shard's free space. */
final class BatchBuilder {
  private final ShardState base;
  private final ShardBudget budget;
  private final long freeBytes;
  private final Map<String, List<StreamRead.TenantEntries>> tenants = new TreeMap<>();
  private final List<Slice> lostSlices = new ArrayList<>();
  private long encodedBytes;
  private int sliceCount;

  BatchBuilder(ShardState base, ShardBudget budget, long freeBytes) {
    this.base = base;
    this.budget = budget;
    this.freeBytes = freeBytes;
  }

  /** Adds a read, or returns false if it must be repeated when there is more space. */
  boolean tryAdd(StreamRead read) {
    long size = read.getEncodedBytes();
    if (size > budget.getPinnedBytes()) {
      Gap gap =
          new Gap(
              Gap.Cause.CAP_BREACH,
              "a WAL entry of %d bytes exceeds the %d bytes that a capture shard can hold; raise log.cap"
                  .formatted(size, budget.getPinnedBytes()));
      read.getTenants()
          .forEach(
              (tenant, entries) -> {
                Slice slice = entries.toSlice(allocateId(), tenant);
                lostSlices.add(
                    slice.spans().isEmpty() ? slice : Slice.abandon(List.of(slice), gap));
              });
      return true;
    }
    long limit = encodedBytes == 0 ? freeBytes : Math.min(freeBytes, budget.batchBytes());
    if (size > 0 && encodedBytes + size > limit) {
      return false;
    }
    encodedBytes += size;
    read.getTenants()
        .forEach(
            (tenant, entries) ->
                tenants.computeIfAbsent(tenant, name -> new ArrayList<>()).add(entries));
    return true;
  }

  /** Records a loss for all the time in which its tenants were not resolved. */
  void addLoss(WalSource.Loss loss, long latestTime) {
    for (String tenant : new TreeSet<>(loss.tenants())) {
      long firstTime = base.getProgress(tenant).time() + 1;
      Slice.LostRange range = new Slice.LostRange(firstTime, latestTime, loss.gap());
      lostSlices.add(new Slice(allocateId(), tenant, List.of(), List.of(), null, range));
    }
  }

  /** Stores the batch. The tenants of one owner are adjacent, so it reads them together. */
  List<Slice> store(Shard shard, List<String> members) throws IOException {
    List<String> names = new ArrayList<>(tenants.keySet());
    Map<String, String> owners = new HashMap<>();
    names.forEach(tenant -> owners.put(tenant, Ownership.selectOwner(members, tenant)));
    names.sort(Comparator.comparing(tenant -> Objects.requireNonNull(owners.get(tenant))));
    List<Slice> indexes = new ArrayList<>();
    List<byte[]> contents = new ArrayList<>();
    for (String tenant : names) {
      List<StreamRead.TenantEntries> reads = Objects.requireNonNull(tenants.get(tenant));
      String id = allocateId();
      Slice index =
          Slice.merge(reads.stream().map(read -> read.toSlice(id, tenant)).toList(), null, null);
      indexes.add(index);
      if (!index.spans().isEmpty()) {
        contents.add(
            Bytes.concat(
                reads.stream().map(read -> read.getCells().toByteArray()).toArray(byte[][]::new)));
      }
    }
    Iterator<Slice.Extent> extents = shard.writeBatch(base, contents).iterator();
    List<Slice> slices = new ArrayList<>(lostSlices);
    for (Slice index : indexes) {
      slices.add(
          index.spans().isEmpty() ? index : Slice.merge(List.of(index), extents.next(), null));
    }
    return slices;
  }

  private String allocateId() {
    return base.revision() + "." + sliceCount++;
  }
}
