package dev.tallow.remote.catalog;

import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TenantId;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Each tenant's last stored full, recorded outside the repository. In an older copy of the
 * repository that full or an earlier one is still running, and must not get a second cut. Catalogs
 * use the last listing, so fulls complete while the markers are unavailable. Thread-safe.
 */
public final class FullRecords {
  public static final String FAILURE_CAUSE =
      "an older copy replaced the repository, and it may have completed before that";

  private static final Pattern NAME_FORMAT =
      Pattern.compile("(.+)\\.(table|all)\\.(\\d{1,18})\\.(\\d{1,18})");

  private final Map<Key, Entry> entries = new ConcurrentHashMap<>();

  /** Since this time, the markers and the remote spool have not gone back unnoticed. */
  private final AtomicLong continuityTime;

  FullRecords(long creationTime) {
    this.continuityTime = new AtomicLong(creationTime);
  }

  /** A table full can overlap a full of every table, so each kind has an entry. */
  private record Key(TenantId tenant, boolean tableFull) {}

  /** {@code started} identifies the full. */
  private record Entry(Key key, long started, long cut) {
    static Optional<Entry> parseName(String name) {
      Matcher fields = NAME_FORMAT.matcher(name);
      return fields.matches()
          ? TenantId.tryParse(fields.group(1))
              .map(tenant -> new Key(tenant, fields.group(2).equals("table")))
              .map(
                  key ->
                      new Entry(
                          key, Long.parseLong(fields.group(3)), Long.parseLong(fields.group(4))))
          : Optional.empty();
    }

    String formatName() {
      return key.tenant() + (key.tableFull() ? ".table." : ".all.") + started + "." + cut;
    }

    /**
     * Whether {@code full} may have had another cut than {@code newCut} in commits that are lost.
     */
    boolean contradictsCut(CatalogState state, Backup full, long newCut, long now) {
      return full.started() == started
          ? newCut != cut
          : full.started() < started
              // A start in the future is from a wrong clock, and would fail every full until then.
              && started <= now
              && state.backups().stream()
                  .noneMatch(other -> other.isFull() && other.started() == started);
    }
  }

  /** Reads {@code markers}, adds this process's entries, and then deletes the replaced ones. */
  public void synchronizeMarkers(HoldRecords.Markers markers) throws IOException {
    Set<Entry> stored = new HashSet<>();
    markers.listNames().forEach(name -> Entry.parseName(name).ifPresent(stored::add));
    stored.forEach(this::addEntry);
    Set<Entry> current = Set.copyOf(entries.values());
    for (Entry entry : Sets.difference(current, stored)) {
      markers.setMarker(entry.formatName(), true);
    }
    for (Entry entry : Sets.difference(stored, current)) {
      markers.setMarker(entry.formatName(), false);
    }
  }

  private void addEntry(Entry entry) {
    entries.merge(
        entry.key(),
        entry,
        (known, added) -> Comparators.max(known, added, Comparator.comparingLong(Entry::cut)));
  }

  /** {@code full} lacks {@code storedCut} if the repository went back just after that commit. */
  public void recordFull(TenantId tenant, Backup full, long storedCut) {
    long cut = Objects.requireNonNullElse(full.cut(), storedCut);
    addEntry(new Entry(new Key(tenant, full.isTableFull()), full.started(), cut));
  }

  /** Fails the running full {@code backupId} and throws if {@code cut} may be its second one. */
  void requireFirstCut(TenantRepository catalog, String backupId, long cut, long now)
      throws IOException {
    CatalogState state = catalog.refreshLog();
    Backup full = Chains.requireBackup(catalog.getTenant(), state, backupId);
    Entry entry = entries.get(new Key(catalog.getTenant(), full.isTableFull()));
    if (full.cut() == null
        && ((entry != null && entry.contradictsCut(state, full, cut, now))
            || (state.controls().failover() != null && precedesContinuity(full, now)))) {
      catalog.abortFull(backupId, Backup.State.FAILED, FAILURE_CAUSE);
      throw new RefusedException("full %s failed: %s".formatted(backupId, FAILURE_CAUSE));
    }
  }

  /** The remote HBase's root directory cannot have gone back since its master started. */
  public void recordMasterStart(long masterStartTime) {
    continuityTime.accumulateAndGet(masterStartTime, Math::min);
  }

  private boolean precedesContinuity(Backup full, long now) {
    long time = continuityTime.get();
    return full.started() < time && time <= now;
  }

  /**
   * Whether the running {@code full} of a promoted copy may have had a cut in lost commits. The
   * markers and the remote spool can go back with the repository, so this includes each full that
   * is older than both this process and the remote master.
   */
  public boolean mayHaveCut(TenantId branch, CatalogState state, Backup full, long now) {
    Entry entry = entries.get(new Key(branch, false));
    return precedesContinuity(full, now)
        || (entry != null && entry.contradictsCut(state, full, Long.MAX_VALUE, now));
  }
}
