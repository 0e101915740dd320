package dev.tallow.remote.image;

import com.google.common.util.concurrent.MoreExecutors;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.Superseded;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.SegmentMerger;
import dev.tallow.common.store.Storage;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.NetSegments;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.RestorePlan;
import dev.tallow.remote.catalog.TenantCatalog;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Proves that the excess versions that a net segment omits stay hidden: no row of the segment has a
 * tombstone, in the full or in the log, that {@link Superseded#canExposeVersion} accepts. Only the
 * key ranges that hold such a row are read. Thread-safe.
 */
public final class NetSegmentProver {
  private static final Duration PIN_LEASE = Duration.ofMinutes(10);
  private static final long RANGE_RAW_BYTES = 32 << 20;

  private final Storage storage;
  private final Repository repository;
  private final InstantSource clock;

  public NetSegmentProver(Storage storage, Repository repository, InstantSource clock) {
    this.storage = storage;
    this.repository = repository;
    this.clock = clock;
  }

  /** Checks the tenant's unproven net segments. One that no chain precedes awaits its backfill. */
  public void runOnce(TenantId tenant) throws IOException {
    TenantCatalog catalog = repository.open(tenant);
    while (findProvable(tenant, catalog.getState()).isPresent()) {
      try (Proof proof = new Proof(catalog)) {
        proof.checkNextSegment();
      }
    }
  }

  /** Returns a plan whose log ends with a segment that awaits its proof. */
  private static Optional<RestorePlan> findProvable(TenantId tenant, CatalogState state) {
    return state.log().stream()
        .filter(NetSegments::awaitsProof)
        .flatMap(segment -> planProof(tenant, state, segment).stream())
        .findFirst();
  }

  /**
   * A snapshot after the origin is no evidence, because a compaction may have purged a tombstone.
   */
  private static Optional<RestorePlan> planProof(
      TenantId tenant, CatalogState state, Segment segment) {
    Superseded superseded = Objects.requireNonNull(segment.superseded());
    return Chains.listChains(state).stream()
        .filter(chain -> chain.anchor().requireCut() <= superseded.origin())
        .filter(chain -> chain.window().to() >= segment.to())
        .filter(
            chain ->
                Collections.disjoint(
                    chain.listInvalidTables(segment.to()), superseded.unprovenTables()))
        .map(chain -> RestorePlan.of(tenant, state, chain.anchor(), segment.to()))
        .filter(
            plan ->
                plan.tableFulls().stream()
                    .allMatch(full -> full.requireCut() <= superseded.origin()))
        .reduce((older, newer) -> newer);
  }

  /** A merge join of one segment's rows with their history, under a pin. */
  private final class Proof implements Closeable {
    private final TenantCatalog catalog;
    private long pinTime = clock.millis();
    private final String pinId = "net-proof-" + pinTime;
    private boolean refuted;
    private @Nullable RestorePlan pinnedPlan;
    private @Nullable RangeHistory history;

    Proof(TenantCatalog catalog) {
      this.catalog = catalog;
    }

    void checkNextSegment() throws IOException {
      RestorePlan plan =
          findProvable(catalog.getTenant(), catalog.pin(pinId, PIN_LEASE)).orElse(null);
      if (plan == null) {
        return;
      }
      pinnedPlan = plan;
      Segment segment = plan.log().get(plan.log().size() - 1);
      Superseded superseded = Objects.requireNonNull(segment.superseded());
      SegmentMerger reader =
          new SegmentMerger(
              storage.objects(), catalog.getDirectory(), storage.getRunFormat(plan.tenant()));
      // The plan has no gap, and this kind of image frees its spill space range by range.
      try (TenantImage image =
          TenantImages.openBestEffort(storage, catalog, plan, MoreExecutors.directExecutor())) {
        // Overlapping parts are read one at a time, which bounds the memory.
        for (ObjectRef part : segment.parts()) {
          reader.readCells(
              List.of(segment.withParts(List.of(part))),
              (table, cell) -> {
                if (!refuted && superseded.unprovenTables().contains(table)) {
                  refuted = hasExposingTombstone(image, table, cell.row(), superseded.origin());
                }
              });
          closeHistory();
        }
      }
      if (refuted) {
        catalog.requireBackfill(segment);
      } else {
        catalog.recordProof(segment);
      }
    }

    private boolean hasExposingTombstone(TenantImage image, String name, byte[] row, long origin)
        throws IOException {
      if (history == null || !history.containsRow(name, row)) {
        closeHistory();
        TenantImage.TableImage table = image.findTable(name).orElse(null);
        if (table == null) {
          return false;
        }
        renewPin();
        history =
            new RangeHistory(
                table, table.divide(new KeyRange(row, Cell.EMPTY), RANGE_RAW_BYTES, 1).get(0));
      }
      return history.hasExposingTombstone(row, origin);
    }

    private void renewPin() throws IOException {
      long now = clock.millis();
      if (now - pinTime < PIN_LEASE.toMillis() / 4) {
        return;
      }
      CatalogState state = catalog.pin(pinId, PIN_LEASE);
      // Objects that the catalog still refers to were not deleted, even without a pin.
      if (now - pinTime >= PIN_LEASE.toMillis()
          && !Objects.equals(pinnedPlan, findProvable(catalog.getTenant(), state).orElse(null))) {
        throw new IOException(
            "pin %s of tenant %s expired; the proof starts again"
                .formatted(pinId, catalog.getTenant()));
      }
      pinTime = now;
    }

    private void closeHistory() throws IOException {
      RangeHistory open = history;
      history = null;
      if (open != null) {
        open.close();
      }
    }

    @Override
    public void close() throws IOException {
      closeHistory();
      catalog.unpin(pinId);
    }
  }

  /** The raw cells of one key range, for rows that are requested in ascending order. */
  private static final class RangeHistory implements Closeable {
    private final TenantImage.TableImage table;
    private final KeyRange range;
    private final CellCursor cells;
    private @Nullable Cell lookahead;

    RangeHistory(TenantImage.TableImage table, KeyRange range) throws IOException {
      this.table = table;
      this.range = range;
      this.cells = table.readHistory(range, range);
    }

    boolean containsRow(String tableName, byte[] row) {
      return table.getSchema().name().equals(tableName) && range.contains(row);
    }

    boolean hasExposingTombstone(byte[] row, long origin) throws IOException {
      Cell cell = lookahead == null ? cells.next() : lookahead;
      while (cell != null && Arrays.compareUnsigned(cell.row(), row) <= 0) {
        if (Superseded.canExposeVersion(cell, origin) && Arrays.equals(cell.row(), row)) {
          return true;
        }
        cell = cells.next();
      }
      lookahead = cell;
      return false;
    }

    @Override
    public void close() throws IOException {
      cells.close();
      table.releaseSpans(range::equals);
    }
  }
}
