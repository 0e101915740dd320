package dev.tallow.common.resolve;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.ColumnResets;
import dev.tallow.common.model.TableSchema;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * HBase's default rules: a tombstone masks by timestamp, whenever the put was written, until a
 * major compaction purges it. A purged tombstone's limit is the index of that compaction, in commit
 * order.
 */
final class TimestampOrderResolver implements FamilyResolver {
  private static final long UNLIMITED = Long.MAX_VALUE;
  private static final long NO_TOMBSTONE = Long.MIN_VALUE;

  private final TableSchema.Family family;
  private final List<Purge> purges;
  private final VersionCounter visibleVersions;
  private final VersionCounter storedVersions;
  private final ExpiryCounter expiries;
  private final RangeTombstones<Long> familyTombstones = new RangeTombstones<>();
  private final Map<Long, Long> familyVersionLimits = new TreeMap<>();
  private long columnLimit;
  private long versionLimit;
  private long versionTimestamp;
  private boolean belowExpiredTombstone;
  private long expiredFamilyTimestamp;
  private @Nullable Cell previous;
  private @Nullable Cell outlivingPut;

  TimestampOrderResolver(TableSchema.Family family, List<Purge> purges, long ttlTime) {
    this.family = family;
    this.purges =
        purges.stream()
            .filter(purge -> Arrays.equals(purge.operation().family(), family.name()))
            .sorted(Comparator.comparingLong(Purge::commitTime))
            .toList();
    this.visibleVersions = new VersionCounter(family, ttlTime);
    this.expiries = new ExpiryCounter(family.maxVersions());
    this.storedVersions = new VersionCounter(family, ttlTime);
  }

  @Override
  public void startRow() {
    familyTombstones.clear();
    familyVersionLimits.clear();
    expiredFamilyTimestamp = NO_TOMBSTONE;
  }

  @Override
  public void startColumn() {
    visibleVersions.reset();
    storedVersions.reset();
    expiries.reset();
    columnLimit = NO_TOMBSTONE;
    versionLimit = NO_TOMBSTONE;
    belowExpiredTombstone = false;
    previous = null;
  }

  @Override
  public boolean accept(Cell cell) {
    outlivingPut = null;
    if (family.minVersions() == 0 && visibleVersions.isExpired(cell.timestamp())) {
      return false;
    }
    if (previous != null
        && previous.timestamp() == cell.timestamp()
        && previous.type() == cell.type()) {
      return false;
    }
    previous = cell;
    return cell.type() == CellType.PUT ? acceptPut(cell) : acceptTombstone(cell);
  }

  @Override
  public boolean isOutliving(Cell cell) {
    return cell.equals(outlivingPut);
  }

  @Override
  public boolean isLostTombstone(Cell reset, Cell cell) {
    return ColumnResets.isLostTombstone(reset, cell);
  }

  @Override
  public boolean acceptBeforeReset(Cell reset, Cell put) {
    long limit = Math.max(getRangeLimit(put), getVersionLimit(put));
    // A reset can immediately precede a purge's marker, but follows it only after the commit.
    boolean maskedAtReset =
        isWithinLimit(put, limit)
            || (limit != NO_TOMBSTONE
                && purges.get((int) limit).commitTime() >= reset.commitTime());
    return maskedAtReset && accept(put);
  }

  private boolean isMasked(Cell put) {
    return isWithinLimit(put, Math.max(getRangeLimit(put), getVersionLimit(put)));
  }

  private boolean isWithinLimit(Cell put, long limit) {
    return limit == UNLIMITED || (limit != NO_TOMBSTONE && purges.get((int) limit).covers(put));
  }

  private boolean acceptPut(Cell put) {
    long timestamp = put.timestamp();
    if (!isMasked(put)) {
      storedVersions.countVersion(timestamp);
      outlivingPut = expiries.countPut(put, visibleVersions.getLimit(timestamp)) ? put : null;
      return visibleVersions.countVersion(timestamp);
    }
    return family.keepDeleted() != TableSchema.KeepDeleted.FALSE
        && !belowExpiredTombstone
        && timestamp > expiredFamilyTimestamp
        // No scan returns or counts a put under a version tombstone.
        && (isWithinLimit(put, getVersionLimit(put))
            ? storedVersions.acceptsVersion(timestamp)
            : storedVersions.countVersion(timestamp));
  }

  private boolean acceptTombstone(Cell tombstone) {
    long timestamp = tombstone.timestamp();
    // A scan whose time range ends below a covering tombstone sees only the covered one.
    boolean keepsHistory =
        family.keepDeleted() == TableSchema.KeepDeleted.TRUE
            || (family.keepDeleted() == TableSchema.KeepDeleted.TTL
                && !visibleVersions.isExpired(timestamp));
    long limit = keepsHistory ? UNLIMITED : findPurgeLimit(tombstone);
    long coveringLimit;
    switch (tombstone.type()) {
      case DELETE_FAMILY -> {
        coveringLimit = getFamilyLimit(timestamp);
        familyTombstones.add(timestamp, limit);
        if (!keepsHistory) {
          expiredFamilyTimestamp = Math.max(expiredFamilyTimestamp, timestamp);
        }
      }
      case DELETE_FAMILY_VERSION -> {
        coveringLimit = getFamilyLimit(timestamp);
        familyVersionLimits.put(timestamp, limit);
      }
      case DELETE_COLUMN -> {
        coveringLimit = getRangeLimit(tombstone);
        columnLimit = Math.max(columnLimit, limit);
        belowExpiredTombstone |= !keepsHistory;
      }
      default -> {
        coveringLimit = Math.max(getRangeLimit(tombstone), getVersionLimit(tombstone));
        versionLimit = limit;
        versionTimestamp = timestamp;
      }
    }
    return limit == UNLIMITED && (keepsHistory || coveringLimit != UNLIMITED);
  }

  private long getFamilyLimit(long timestamp) {
    Long limit = familyTombstones.findLimit(timestamp);
    return limit == null ? NO_TOMBSTONE : limit;
  }

  private long getRangeLimit(Cell cell) {
    return Math.max(columnLimit, getFamilyLimit(cell.timestamp()));
  }

  private long getVersionLimit(Cell cell) {
    long limit = versionTimestamp == cell.timestamp() ? versionLimit : NO_TOMBSTONE;
    return familyVersionLimits.isEmpty()
        ? limit
        : Math.max(limit, familyVersionLimits.getOrDefault(cell.timestamp(), NO_TOMBSTONE));
  }

  /** Returns the index of the first compaction that dropped the tombstone. */
  private long findPurgeLimit(Cell tombstone) {
    for (int index = 0; index < purges.size(); index++) {
      if (purges.get(index).drops(tombstone)) {
        return index;
      }
    }
    return UNLIMITED;
  }
}
