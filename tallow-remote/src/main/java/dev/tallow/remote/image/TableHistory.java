package dev.tallow.remote.image;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.FullManifest;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.KeyRanges;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.resolve.CellResolver;
import dev.tallow.common.resolve.Purge;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One table's state after the operations applied so far. Truncation starts a new history. */
final class TableHistory {
  private final FullManifest.@Nullable TableBaseline baseline;
  private final String fullDirectory;
  private final long startTime;
  private final NavigableSet<byte[]> splitKeys = new TreeSet<>(Arrays::compareUnsigned);
  private final Map<byte[], Long> familyStartTimes = new TreeMap<>(Arrays::compareUnsigned);
  private final List<Purge> purges = new ArrayList<>();
  private final List<RuleChange> ruleChanges = new ArrayList<>();
  private TableSchema schema;
  private boolean enabled = true;
  private @Nullable String invalidation;

  /**
   * At {@code time}, retention stopped following {@code schema}.
   *
   * @param store limits the change to one store; null for the whole table
   */
  private record RuleChange(
      long time, TableSchema schema, int purgeCount, Operation.@Nullable UncoverCells store) {}

  TableHistory(FullManifest.TableBaseline baseline, String fullDirectory) {
    this.fullDirectory = fullDirectory;
    this.baseline = baseline;
    this.startTime = baseline.logFrom() + 1;
    this.schema = baseline.schema();
    this.splitKeys.addAll(baseline.splitKeys());
    this.enabled = baseline.enabled();
  }

  /** An empty table, created or truncated at {@code startTime}. */
  TableHistory(TableSchema schema, List<byte[]> splitKeys, long startTime) {
    this.baseline = null;
    this.fullDirectory = "";
    this.startTime = startTime;
    this.schema = schema;
    this.splitKeys.addAll(splitKeys);
  }

  FullManifest.@Nullable TableBaseline getBaseline() {
    return baseline;
  }

  /** Returns the directory of the baseline's chunks. */
  String getFullDirectory() {
    return fullDirectory;
  }

  /** Returns the least commit time of the operations and log cells that concern this history. */
  long getStartTime() {
    return startTime;
  }

  TableSchema getSchema() {
    return schema;
  }

  List<byte[]> getSplitKeys() {
    return List.copyOf(splitKeys);
  }

  /** Replaces the split keys inside {@code range} by its bounds. */
  void defineRegion(KeyRange range) {
    if (range.end().length == 0) {
      splitKeys.tailSet(range.start()).clear();
    } else {
      splitKeys.subSet(range.start(), range.end()).clear();
      splitKeys.add(range.end());
    }
    if (range.start().length > 0) {
      splitKeys.add(range.start());
    }
  }

  boolean isEnabled() {
    return enabled;
  }

  void setEnabled(boolean enabled) {
    this.enabled = enabled;
  }

  @Nullable String getInvalidation() {
    return invalidation;
  }

  void invalidate(String cause) {
    invalidation = cause;
  }

  /** Omits the rows whose snapshot follows the purge, and thus reflects it. */
  void addPurge(Purge purge) {
    List<KeyRange> reflected =
        baseline == null
            ? List.of()
            : baseline.renewals().stream()
                .filter(renewal -> purge.commitTime() <= renewal.logFrom())
                .map(FullManifest.Renewal::range)
                .toList();
    for (KeyRange range : KeyRanges.subtractRanges(purge.operation().range(), reflected)) {
      purges.add(new Purge(purge.commitTime(), purge.operation().withRange(range)));
    }
  }

  void alter(long time, TableSchema newSchema) {
    boolean rulesChanged = false;
    for (TableSchema.Family family : newSchema.families()) {
      Optional<TableSchema.Family> old = schema.findFamily(family.name());
      if (old.isEmpty()) {
        familyStartTimes.put(family.name(), time);
      } else {
        rulesChanged |= !hasSameRules(old.get(), family);
      }
    }
    if (baseline != null
        && time <= baseline.cut()
        && Arrays.equals(newSchema.descriptor(), baseline.schema().descriptor())) {
      // The snapshot may follow this operation, and its cells must not meet earlier rules.
      ruleChanges.clear();
    } else if (rulesChanged) {
      ruleChanges.add(new RuleChange(time, schema, purges.size(), null));
    }
    schema = newSchema;
  }

  void discardHiddenCells(long time, Operation.UncoverCells store) {
    ruleChanges.add(
        new RuleChange(time, TableSchema.ofFamily(store.before()), purges.size(), store));
  }

  private static boolean hasSameRules(TableSchema.Family left, TableSchema.Family right) {
    return left.maxVersions() == right.maxVersions()
        && left.minVersions() == right.minVersions()
        && left.ttlSeconds() == right.ttlSeconds()
        && left.keepDeleted() == right.keepDeleted()
        && left.newVersionBehavior() == right.newVersionBehavior();
  }

  /**
   * Returns the time at which the cell's family was last added, or zero. The log holds every cell
   * of an added family, so the snapshot and its cutoffs do not apply to it.
   */
  long getFamilyStartTime(Cell cell) {
    return familyStartTimes.isEmpty() ? 0 : familyStartTimes.getOrDefault(cell.family(), 0L);
  }

  /**
   * Resolves the raw cells of {@code range}. What a family's earlier rules discarded stays
   * discarded, as if a compaction had run just before each change of rules.
   */
  CellCursor resolve(CellCursor raw, TableSchema finalSchema, KeyRange range, long ttlTime) {
    return CellResolver.resolve(
        applyEarlierRules(raw, range, ttlTime), finalSchema, listPurges(range), ttlTime);
  }

  CellCursor applyEarlierRules(CellCursor raw, KeyRange range, long ttlTime) {
    CellCursor cells = raw;
    for (RuleChange change : ruleChanges) {
      Operation.UncoverCells store = change.store();
      if (store == null || store.range().overlaps(range)) {
        // The log repeats exactly the cells that had expired at the store's own time.
        long changeTtlTime = store == null ? Math.min(ttlTime, change.time()) : change.time();
        var rules =
            new CellResolver.Rules(
                change.schema(),
                selectPurges(purges.subList(0, change.purgeCount()), range),
                changeTtlTime,
                change.time());
        // A compaction that began before the change can commit after it.
        List<Purge> laterPurges =
            selectPurges(purges.subList(change.purgeCount(), purges.size()), range);
        cells = new CellResolver(cells, rules, store == null ? null : store::contains, laterPurges);
      }
    }
    return cells;
  }

  List<Purge> listPurges(KeyRange range) {
    return selectPurges(purges, range);
  }

  private static List<Purge> selectPurges(List<Purge> candidates, KeyRange range) {
    return candidates.stream().filter(purge -> purge.operation().range().overlaps(range)).toList();
  }
}
