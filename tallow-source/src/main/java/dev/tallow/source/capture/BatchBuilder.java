package dev.tallow.source.capture;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Futures;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.Operation;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.work.LogStage;
import dev.tallow.common.work.Ownership;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the reads of one pass into batches that fit the shard's free space. It holds those in
 * memory that can be replayed and fit, and stores the others.
 */
final class BatchBuilder implements AutoCloseable {
  /** Running writes hold at most the heap of this many batches that do not compress. */
  private static final int MAX_WRITING_BATCH_COUNT = 3;

  private static final int MAX_CONCURRENT_WRITES = 8;

  /** The reads of one live pass end within this time of each other. */
  private static final long MAX_SLICE_SKEW_MILLIS = 2000;

  /** A slice of this stored size is worth a read of its own. */
  private static final int MIN_DIVIDED_SLICE_BYTES = 128 << 10;

  private final ShardState base;
  private final Shard shard;
  private final Ownership ownership;

  private final ShardBudget budget;
  private final long usedBytes;
  private final long freeBytes;
  private final Executor writers;
  private final Queue<Future<WrittenSlices>> writes = new ArrayDeque<>();
  private final List<Slice> slices = new ArrayList<>();
  private final Map<String, List<StreamRead.TenantEntries>> tenants = new TreeMap<>();
  private final LargeEntryBudget.Pass largeEntries = LargeEntryBudget.PROCESS.openPass();
  private final UnsealedDefinitions definitions;
  private final List<HeldBatch> heldBatches = new ArrayList<>();
  private long holdableBytes;

  /** The reads of the open batch, as long as it can be replayed from them. */
  private Optional<List<HeldBatch.ReadRange>> openReads = Optional.of(new ArrayList<>());

  private long storedBytes;

  private long openStartBytes;
  private long openRawBytes;
  private int sliceCount;

  private record WrittenSlices(List<Slice> slices, @Nullable HeldBatch held) {}

  BatchBuilder(
      ShardState base,
      Shard shard,
      Ownership ownership,
      ShardBudget budget,
      long usedBytes,
      Executor writers) {
    this.base = base;
    this.shard = shard;
    this.ownership = ownership;

    this.budget = budget;
    this.freeBytes = budget.getCaptureBytes() - usedBytes;
    this.writers = writers;
    this.usedBytes = usedBytes;
    this.definitions = new UnsealedDefinitions(base, budget.definitionBytes());
  }

  /** Opens the admission of one read or scan. Any thread may call it. */
  LargeEntryBudget.Lease openLease() {
    return largeEntries.openLease();
  }

  /** Without this call, the pass stores all its batches. */
  void enableHolding() {
    holdableBytes = shard.computeHoldableBytes(budget, usedBytes);
  }

  /** Whether the next reads should be prepared for a held batch. */
  boolean mayHold() {
    return openReads.isPresent() && storedBytes < holdableBytes;
  }

  /** Takes a read's entries, or returns false if it must be repeated when there is more space. */
  boolean tryAdd(StreamRead read) {
    long size = read.getStoredBytes();
    if (size > budget.getPinnedBytes()) {
      Gap gap =
          new Gap(
              Gap.Cause.CAP_BREACH,
              "a WAL entry of %d bytes exceeds the %d bytes that a capture shard can hold; raise log.cap"
                  .formatted(size, budget.getPinnedBytes()));
      read.removeTenants()
          .forEach(
              (tenant, entries) -> {
                Slice slice = entries.toSlice(allocateId(), tenant);
                slices.add(slice.spans().isEmpty() ? slice : Slice.abandon(List.of(slice), gap));
              });
      return true;
    }
    long limit = storedBytes == 0 ? freeBytes : Math.min(freeBytes, budget.passBytes());
    if (size > 0 && storedBytes + size > limit) {
      return false;
    }
    storedBytes += size;
    openRawBytes += read.getRawBytes();
    if (read.hasCells()) {
      Optional<HeldBatch.ReadRange> range = read.findReplayRange();
      openReads = openReads.filter(reads -> range.isPresent());
      openReads.ifPresent(reads -> reads.add(range.orElseThrow()));
    }
    read.removeTenants().forEach(this::addEntries);
    return true;
  }

  private void addEntries(String tenant, StreamRead.TenantEntries entries) {
    Optional<Gap> breach = definitions.tryReserve(tenant, entries.listMarkers());
    if (breach.isPresent()) {
      Slice slice = entries.toSlice(allocateId(), tenant);
      slices.add(UnsealedDefinitions.abandonDefinitions(slice, breach.get()));
      openReads = Optional.empty();
    } else {
      tenants.computeIfAbsent(tenant, name -> new ArrayList<>()).add(entries);
    }
  }

  /** Returns the size of all added reads after compression. */
  long getStoredBytes() {
    return storedBytes;
  }

  /** Returns the raw bytes that would fill the batch that is not stored yet. */
  long getOpenSpaceBytes() {
    return budget.batchBytes() - openRawBytes;
  }

  /** Records a loss for the time from {@code minTime} on in which its tenants were not resolved. */
  void addLoss(WalSource.Loss loss, long minTime, long latestTime) {
    for (String tenant : new TreeSet<>(loss.tenants())) {
      long firstTime = Math.max(base.getProgress(tenant).time() + 1, Math.min(minTime, latestTime));
      String table = loss.table();
      if (table == null) {
        Slice.LostRange range =
            new Slice.LostRange(firstTime, latestTime, loss.gap(), loss.followsEntries());
        slices.add(new Slice(allocateId(), tenant, List.of(), List.of(), null, range));
      } else {
        // The table's gap begins at the first marker, and only a full after the second ends it.
        Operation operation = new Operation.InvalidateTable(table, loss.gap().message());
        List<Slice.Marker> markers =
            List.of(
                new Slice.Marker(table, null, firstTime, 0, operation, null),
                new Slice.Marker(
                    table,
                    null,
                    Math.max(firstTime, latestTime),
                    ((base.pass() + 1) << StreamRead.ORDER_BITS) - 1,
                    operation,
                    null));
        slices.add(new Slice(allocateId(), tenant, List.of(), markers, null, null));
      }
    }
  }

  /** Starts to store the open batch if it is nearly full. */
  void maybeStoreBatch() throws IOException {
    if (getOpenSpaceBytes() <= budget.batchBytes() / 4) {
      long fittingCount =
          MAX_WRITING_BATCH_COUNT * budget.batchBytes() / Math.max(1, storedBytes - openStartBytes);
      awaitWrites(
          (int) Longs.constrainToRange(fittingCount, MAX_WRITING_BATCH_COUNT, MAX_CONCURRENT_WRITES)
              - 1);
      startWrite();
    }
  }

  /** Returns the held batches of {@link #finish}, in the order of their reads. */
  List<HeldBatch> listHeldBatches() {
    return heldBatches;
  }

  /** Returns all slices once their batches are durable or held. */
  List<Slice> finish() throws IOException {
    startWrite();
    awaitWrites(0);
    return slices;
  }

  /** Waits for the writes of a failed pass, which the next pass must count as used space. */
  @Override
  public void close() throws IOException {
    if (writes.isEmpty()) {
      largeEntries.close();
    } else {
      try {
        IoFutures.getResult(writes.remove());
      } finally {
        close();
      }
    }
  }

  private void awaitWrites(int remainingCount) throws IOException {
    while (writes.size() > remainingCount) {
      WrittenSlices written = IoFutures.getResult(writes.remove());
      slices.addAll(written.slices());
      Optional.ofNullable(written.held()).ifPresent(heldBatches::add);
    }
  }

  /** The tenants of one owner are adjacent, so it reads them together. */
  private void startWrite() {
    List<String> names = new ArrayList<>(tenants.keySet());
    Map<String, String> owners = new HashMap<>();
    names.forEach(tenant -> owners.put(tenant, ownership.getOwner(tenant)));
    names.sort(Comparator.comparing(tenant -> Objects.requireNonNull(owners.get(tenant))));
    List<Slice> indexes = new ArrayList<>();
    List<Shard.Content> contents = new ArrayList<>();
    for (String tenant : names) {
      List<List<StreamRead.TenantEntries>> groups =
          divideByTime(Objects.requireNonNull(tenants.get(tenant)));
      // A replay yields one slice per tenant.
      openReads = openReads.filter(ranges -> groups.size() == 1);
      for (List<StreamRead.TenantEntries> reads : groups) {
        String id = allocateId();
        Slice index =
            Slice.merge(reads.stream().map(read -> read.toSlice(id, tenant)).toList(), null, null);
        indexes.add(index);
        if (!index.spans().isEmpty()) {
          contents.add(
              new Shard.Content(
                  reads.stream().flatMap(read -> read.getCells().listFrames().stream()).toList(),
                  reads.stream().mapToLong(read -> read.getCells().getRawBytes()).sum()));
        }
      }
    }
    tenants.clear();
    openStartBytes = storedBytes;
    openRawBytes = 0;
    List<HeldBatch.ReadRange> ranges = openReads.orElse(List.of());
    openReads = Optional.of(new ArrayList<>());
    writes.add(Futures.submit(() -> writeBatch(indexes, contents, ranges), writers));
  }

  /**
   * Divides a tenant's reads into slices, in their order. The streams of a backlog are at different
   * times, and every segment that overlaps a slice reads all of it.
   */
  private static List<List<StreamRead.TenantEntries>> divideByTime(
      List<StreamRead.TenantEntries> reads) {
    List<List<StreamRead.TenantEntries>> groups = new ArrayList<>();
    int start = 0;
    long groupBytes = 0;
    long groupTime = 0;
    for (int index = 0; index < reads.size(); index++) {
      StreamRead.TenantEntries read = reads.get(index);
      long time = read.findLastCellTime().orElse(groupTime);
      if (groupBytes >= MIN_DIVIDED_SLICE_BYTES
          && Math.abs(time - groupTime) > MAX_SLICE_SKEW_MILLIS) {
        groups.add(reads.subList(start, index));
        start = index;
        groupBytes = 0;
      }
      groupTime = groupBytes == 0 ? time : groupTime;
      groupBytes += read.getCells().getStoredBytes();
    }
    groups.add(reads.subList(start, reads.size()));
    return groups;
  }

  /** The batch is stored if {@code reads} is empty. */
  private WrittenSlices writeBatch(
      List<Slice> indexes, List<Shard.Content> contents, List<HeldBatch.ReadRange> reads)
      throws IOException {
    long startNanos = System.nanoTime();
    Shard.WrittenBatch batch =
        reads.isEmpty()
            ? new Shard.WrittenBatch(shard.writeBatch(base, contents), null)
            : shard.holdBatch(base, contents, reads);
    Iterator<Slice.Extent> extents = batch.extents().iterator();
    if (!contents.isEmpty() && batch.held() == null) {
      LogStage.BATCH_WRITE.recordSince(startNanos);
    }
    List<Slice> stored = new ArrayList<>();
    for (Slice index : indexes) {
      stored.add(
          index.spans().isEmpty() ? index : Slice.merge(List.of(index), extents.next(), null));
    }
    return new WrittenSlices(stored, batch.held());
  }

  private String allocateId() {
    return base.revision() + "." + sliceCount++;
  }
}
