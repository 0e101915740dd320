package dev.tallow.remote.full;

import com.google.common.collect.Sets;
import dev.tallow.common.config.FullSettings;
import dev.tallow.common.full.ChunkCutter;
import dev.tallow.common.full.FullRemote.RangeId;
import dev.tallow.common.full.Rows;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.FullManifest.Chunk;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.store.CommitLog;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.RunFormat;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.Conditions;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a full pass rows that the source cannot read. An unbroken chain has those rows, and they are
 * copied from it. A tenant without a live chain gets a full with a gap in that table. Otherwise the
 * full waits, because its completion would let the chain that has the rows expire. A table full
 * leaves the table's gap open if it can end that of another table, and waits otherwise.
 */
record UnreadableRows(
    FullContext context,
    CommitLog<FullState, FullChange> log,
    CandidateSource candidates,
    ChunkCommitter committer) {
  /** A file that one snapshot lacks may only have been compacted. */
  static final int MAX_RENEWAL_COUNT = 2;

  private static final Logger LOG = LoggerFactory.getLogger(UnreadableRows.class);

  /** What a full holds in place of a table's unreadable rows. */
  enum Substitute {
    /** The chain's rows. */
    COPY,
    /** Nothing, so the table is not restorable. */
    GAP
  }

  /** Stores the range's next chunk without the source. Returns false if the full must wait. */
  boolean substituteChunk(FullState state, RangeId range, String cause) throws IOException {
    TableProgress table = state.requireTable(range);
    KeyRange keys = table.findRemainingKeys(range.index()).orElseThrow();
    reportTable(table.getName(), cause);
    Chunk chunk = copyChunk(state, range, keys).orElse(null);
    if (chunk == null && !mayLeaveGap(state)) {
      return false;
    }
    // The mark precedes the chunk, so that no manifest presents a substitute as the source's rows.
    FullChange mark =
        new FullChange.MarkSubstitute(
            table.getName(), chunk == null ? Substitute.GAP : Substitute.COPY);
    log.commit(
        current -> current.findTable(range.snapshot()).isPresent() ? List.of(mark) : List.of());
    committer.commitChunks(
        range, ChunkBatch.of(chunk == null ? new Chunk(keys, List.of()) : chunk));
    return true;
  }

  private boolean mayLeaveGap(FullState state) throws IOException {
    CatalogState catalog = context.catalog().getState();
    if (!context.backup().isTableFull()) {
      return Chains.findLiveChain(catalog).isEmpty();
    }
    Set<String> readTables =
        state.tables().stream()
            .filter(table -> table.isStored() && !state.substitutes().containsKey(table.getName()))
            .map(TableProgress::getName)
            .collect(Collectors.toSet());
    return !Sets.difference(catalog.conditions().unreadableTables(), readTables)
        .containsAll(
            SnapshotWindows.listInvalidTables(context.backup(), catalog, catalog.logEnd()));
  }

  /** Copies one chunk only, because the source may be able to read the rows after it. */
  private Optional<Chunk> copyChunk(FullState state, RangeId range, KeyRange keys)
      throws IOException {
    TableProgress table = state.requireTable(range);
    if (!isProven(context.catalog().getState(), table)) {
      return Optional.empty();
    }
    RunFormat format = context.storage().getRunFormat(context.catalog().getTenant());
    try (CellCursor cells = candidates.openExactRows(state, range, keys)) {
      if (cells == null) {
        return Optional.empty();
      }
      ChunkCutter cutter =
          new ChunkCutter(cells, keys, context.settings().get().get(FullSettings.CHUNK_SIZE));
      List<ObjectRef> runs = new ArrayList<>();
      ChunkCutter.Piece piece;
      do {
        piece = cutter.nextPiece();
        if (!piece.cells().isEmpty()) {
          RunFormat.Encoded run = Rows.encode(format, table.getName(), piece.cells());
          String path = context.getDirectory() + "/" + run.object().name();
          context.storage().objects().create(path, run.content());
          runs.add(run.object());
        }
      } while (piece.continues());
      return Optional.of(new Chunk(piece.keys(), runs));
    } catch (CorruptObjectException | FileNotFoundException e) {
      LOG.warn("full {} cannot copy rows {}: {}", context.backup().id(), keys, e.toString());
      return Optional.empty();
    }
  }

  /** Whether the chain that this full is compared with restores {@code table} at its cut. */
  private boolean isProven(CatalogState catalog, TableProgress table) {
    return CandidateSource.findAnchor(catalog, context.backup())
        .flatMap(anchor -> Chains.findChain(catalog, anchor))
        .filter(chain -> chain.restores(table.cut(), table.getName()::equals))
        .isPresent();
  }

  /** Lists the tables with rows from a chain that has since been disproved or damaged. */
  Set<String> listDisprovedTables(FullState state, CatalogState catalog) {
    return state.tables().stream()
        .filter(table -> state.substitutes().get(table.getName()) == Substitute.COPY)
        .filter(table -> !isProven(catalog, table))
        .map(TableProgress::getName)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private void reportTable(String table, String cause) throws IOException {
    context
        .catalog()
        .commit(
            update -> {
              Conditions conditions = update.getState().conditions();
              if (!conditions.unreadableTables().contains(table)) {
                update.setConditions(
                    conditions.withUnreadableTables(
                        Sets.union(conditions.unreadableTables(), Set.of(table))));
                update.addEvent(
                    Event.Type.SOURCE_UNREADABLE,
                    "the source cannot read rows of table %s: %s".formatted(table, cause));
              }
            });
  }

  /** Ends the condition of each table that the full has read whole, or has found dropped. */
  void clearReadTables(FullState state, FullState.Plan plan) throws IOException {
    context
        .catalog()
        .commit(
            update -> {
              Conditions conditions = update.getState().conditions();
              Set<String> remaining =
                  Sets.filter(
                      conditions.unreadableTables(),
                      table ->
                          state.substitutes().containsKey(table)
                              || (plan.tables() != null && !plan.tables().contains(table)));
              if (!remaining.equals(conditions.unreadableTables())) {
                update.setConditions(conditions.withUnreadableTables(remaining));
              }
            });
  }
}
