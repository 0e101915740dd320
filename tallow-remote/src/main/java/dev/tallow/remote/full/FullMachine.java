package dev.tallow.remote.full;

import com.google.common.collect.Sets;
import dev.tallow.common.full.FullRemote;
import dev.tallow.common.full.TableSnapshot;
import dev.tallow.common.model.FullManifest.Chunk;
import dev.tallow.common.store.CommitLog;
import dev.tallow.common.store.Storage;
import dev.tallow.remote.catalog.TenantCatalog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Folds a full's changes. */
final class FullMachine implements CommitLog.StateMachine<FullState, FullChange> {
  private static final int MAX_MISMATCH_COUNT = 5;

  static final FullMachine INSTANCE = new FullMachine();

  private FullMachine() {}

  static CommitLog<FullState, FullChange> openLog(
      Storage storage, TenantCatalog catalog, String backupId) {
    return storage.logs().open(catalog.getFullDirectory(backupId) + "/progress", INSTANCE);
  }

  @Override
  public Class<FullState> getStateType() {
    return FullState.class;
  }

  @Override
  public Class<FullChange> getChangeType() {
    return FullChange.class;
  }

  @Override
  public FullState getInitialState() {
    return FullState.EMPTY;
  }

  @Override
  public FullState apply(FullState state, FullChange change) {
    Builder builder = new Builder(state);
    if (change instanceof FullChange.SetEstimate estimate) {
      builder.estimatedBytes = estimate.sourceBytes();
    } else if (change instanceof FullChange.AddSnapshots add) {
      builder.addSnapshots(add.snapshots(), add.time());
    } else if (change instanceof FullChange.AddChunk add) {
      builder.addChunk(add);
    } else if (change instanceof FullChange.IndexChunks indexed) {
      builder.indexChunks(indexed);
    } else if (change instanceof FullChange.DiscardSnapshots discard) {
      builder.discardSnapshots(discard.tables(), discard.notBefore());
    }
    return builder.build();
  }

  private static final class Builder {
    private final FullState old;
    private final List<FullState.Table> tables;
    private final Set<String> missingTables;
    private final Map<String, List<Chunk>> earlierChunks;
    private final List<String> mismatches;
    private @Nullable Long estimatedBytes;
    private FullState.@Nullable Plan plan;
    private int generation;
    private long notBefore;
    private long linkBytes;

    Builder(FullState state) {
      old = state;
      tables = new ArrayList<>(state.tables());
      missingTables = new TreeSet<>(state.missingTables());
      earlierChunks = new TreeMap<>(state.earlierChunks());
      mismatches = new ArrayList<>(state.mismatches());
      estimatedBytes = state.estimatedBytes();
      plan = state.plan();
      generation = state.generation();
      notBefore = state.notBefore();
      linkBytes = state.linkBytes();
    }

    void addSnapshots(FullRemote.Snapshots added, long time) {
      Set<String> requested = added.request().tables();
      plan =
          plan == null
              ? new FullState.Plan(added.logFrom(), added.cut(), added.settings(), time, requested)
              : new FullState.Plan(
                  plan.logFrom(),
                  Math.max(plan.cut(), added.cut()),
                  plan.settings(),
                  plan.addedAt(),
                  plan.tables() == null || requested == null
                      ? null
                      : new TreeSet<>(Sets.union(plan.tables(), requested)));
      for (TableSnapshot snapshot : added.tables()) {
        List<List<Chunk>> chunks = Collections.nCopies(snapshot.ranges().size(), List.of());
        tables.add(new FullState.Table(snapshot, added.logFrom(), added.cut(), chunks));
      }
      missingTables.clear();
      generation++;
    }

    void addChunk(FullChange.AddChunk add) {
      FullState.Table table = old.findTable(add.snapshot()).orElseThrow();
      List<Chunk> rangeChunks = new ArrayList<>(table.chunks().get(add.rangeIndex()));
      rangeChunks.add(add.chunk());
      setChunks(table, add.rangeIndex(), rangeChunks);
      linkBytes += add.linkBytes();
      if (add.mismatch() && mismatches.size() < MAX_MISMATCH_COUNT) {
        mismatches.add("table " + table.getName() + " in rows " + add.chunk().range());
      }
    }

    void indexChunks(FullChange.IndexChunks change) {
      FullState.Table table = old.findTable(change.snapshot()).orElseThrow();
      Chunk index = change.index();
      setChunks(
          table,
          change.rangeIndex(),
          table.chunks().get(change.rangeIndex()).stream()
              .map(chunk -> chunk.range().overlaps(index.range()) ? index : chunk)
              .distinct()
              .toList());
    }

    private void setChunks(FullState.Table table, int rangeIndex, List<Chunk> rangeChunks) {
      List<List<Chunk>> chunks = new ArrayList<>(table.chunks());
      chunks.set(rangeIndex, rangeChunks);
      FullState.Table updated =
          new FullState.Table(table.snapshot(), table.logFrom(), table.cut(), chunks);
      tables.replaceAll(other -> other == table ? updated : other);
    }

    void discardSnapshots(@Nullable Set<String> names, long newNotBefore) {
      Predicate<FullState.Table> discarded =
          table -> names == null || names.contains(table.getName());
      tables.stream()
          .filter(discarded)
          .map(FullState.Table::getName)
          .forEach(name -> earlierChunks.put(name, old.listNewestChunks(name)));
      tables.removeIf(discarded);
      if (names == null) {
        estimatedBytes = old.getTotalBytes();
        plan = null;
        missingTables.clear();
      } else {
        missingTables.addAll(names);
      }
      notBefore = Math.max(notBefore, newNotBefore);
      generation++;
    }

    FullState build() {
      return new FullState(
          estimatedBytes,
          generation,
          plan,
          tables,
          missingTables,
          notBefore,
          earlierChunks,
          linkBytes,
          mismatches);
    }
  }
}
