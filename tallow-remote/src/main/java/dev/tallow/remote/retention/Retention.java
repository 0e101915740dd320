package dev.tallow.remote.retention;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeRangeSet;
import dev.tallow.common.config.CatalogSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.Segment;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.BackupPage;
import dev.tallow.remote.catalog.CatalogChange;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.CatalogUpdate;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.CopyConflict;
import dev.tallow.remote.catalog.Pages;
import dev.tallow.remote.catalog.Quarantine;
import dev.tallow.remote.catalog.SharedObjects;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.catalog.Suspects;
import dev.tallow.remote.catalog.UnsentLogs;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Decides which backups expire, and which objects no retained backup needs. */
final class Retention {
  /** Fulls that did not complete keep their chunks for a later attempt; this many of them do. */
  private static final int KEPT_ATTEMPT_COUNT = 2;

  /** Ended backups stay listed until there are this many newer ones. */
  private static final int KEPT_RECORD_COUNT = 200;

  /** Bounds a commit after the retention was shortened. The next pass expires further pages. */
  private static final int MAX_EXPIRED_PAGE_COUNT = 16;

  private Retention() {}

  /** Expires one backup. The newest full never expires. */
  static void expire(CatalogUpdate update, Backup backup, Duration minimumRetention) {
    if (backup.state() == Backup.State.EXPIRED) {
      return;
    }
    if (!backup.state().hasCompleted()
        && !update.getState().getQuarantine().backupIds().contains(backup.id())) {
      throw new RefusedException(
          "backup %s is %s; only a complete backup can expire"
              .formatted(backup.id(), backup.state().name().toLowerCase(Locale.ROOT)));
    }
    if (listProtectedAnchors(update.getState()).contains(backup.id())) {
      throw new RefusedException(
          "backup %s anchors the newest chain and cannot expire; complete a newer full first"
              .formatted(backup.id()));
    }
    if (listLastProvenAnchors(update.getState()).contains(backup.id())) {
      throw new RefusedException(
          "backup %s anchors the last proven chain and cannot expire before the suspect backups after it"
              .formatted(backup.id()));
    }
    long minimumMillis = resolveMinimumMillis(minimumRetention.toMillis(), update.getState());
    long horizon = update.getTime() - minimumMillis;
    Pages.inlineChain(update, backup.anchor());
    // A restore to the horizon starts from the newest backup before it.
    if (minimumMillis > 0
        && update.getState().backups().stream()
            .noneMatch(
                newer ->
                    newer.state() == Backup.State.COMPLETE
                        && newer.requireCut() > backup.requireCut()
                        && newer.requireCut() <= horizon)
        && update.getState().backupPages().stream()
            .noneMatch(
                page -> page.firstCut() > backup.requireCut() && page.firstCut() <= horizon)) {
      throw new RefusedException(
          "backup %s cannot expire yet: repository.minimum-retention keeps every cut since %s restorable"
              .formatted(backup.id(), Instant.ofEpochMilli(horizon)));
    }
    markExpired(update, List.of(backup));
  }

  private static void markExpired(CatalogUpdate update, List<Backup> backups) {
    Quarantine quarantine = update.getState().getQuarantine();
    Set<String> remainingIds = new HashSet<>(quarantine.backupIds());
    for (Backup backup : backups) {
      update.put(backup.withState(Backup.State.EXPIRED, backup.completed()));
      remainingIds.remove(backup.id());
    }
    update.setQuarantine(quarantine.withBackupIds(remainingIds));
  }

  static long getMinimumMillis(Settings settings) {
    return settings.find(CatalogSettings.MINIMUM_RETENTION).orElse(Duration.ZERO).toMillis();
  }

  /** Returns {@code configuredMillis}, or the recorded minimum retention if that is zero. */
  static long resolveMinimumMillis(long configuredMillis, CatalogState state) {
    return configuredMillis > 0
        ? configuredMillis
        : getMinimumMillis(RetentionPolicy.getRecordedSettings(state));
  }

  /**
   * Expires the backups that a restore to {@code horizon} or later does not start from, except the
   * fulls that {@code policy} keeps.
   */
  static void expireBefore(CatalogUpdate update, long policyHorizon, RetentionPolicy policy) {
    Set<String> protectedAnchors =
        Sets.union(
            listProtectedAnchors(update.getState()), listAnchorsWithUnreadRows(update.getState()));
    long horizon = inlineExpiringPages(update, policyHorizon, protectedAnchors);
    CatalogState state = update.getState();
    long oldestKeptCut =
        LongStream.concat(
                state.backups().stream()
                    .filter(backup -> backup.state() == Backup.State.COMPLETE)
                    .mapToLong(Backup::requireCut),
                state.backupPages().stream().mapToLong(BackupPage::firstCut))
            .filter(cut -> cut <= horizon)
            .max()
            .orElse(0);

    List<Backup> old =
        Stream.concat(
                state.backups().stream().filter(Retention::isRetained),
                state.listQuarantinedBackups().stream())
            .filter(backup -> backup.requireCut() < oldestKeptCut)
            .filter(backup -> !protectedAnchors.contains(backup.anchor()))
            .toList();
    Set<String> keptIds = policy.selectKeptFulls(old);
    markExpired(update, old.stream().filter(backup -> !keptIds.contains(backup.id())).toList());
    if (!keptIds.isEmpty()) {
      condemnLogBetween(update, keptIds);
    }
  }

  /** Returns the horizon up to which no incremental that may expire is still in a page. */
  private static long inlineExpiringPages(
      CatalogUpdate update, long horizon, Set<String> protectedAnchors) {
    List<BackupPage> pages =
        update.getState().backupPages().stream()
            .filter(page -> page.firstCut() <= horizon && !protectedAnchors.contains(page.anchor()))
            .toList();
    pages.stream().limit(MAX_EXPIRED_PAGE_COUNT).forEach(page -> Pages.inlineBackups(update, page));
    return pages.size() > MAX_EXPIRED_PAGE_COUNT
        ? pages.get(MAX_EXPIRED_PAGE_COUNT).firstCut()
        : horizon;
  }

  /** Expires the start of {@code entries}, or all of them if they have few pages. */
  private static void expireLog(CatalogUpdate update, List<Segment> entries) {
    long end =
        entries.stream()
            .filter(Segment::isPage)
            .skip(MAX_EXPIRED_PAGE_COUNT)
            .mapToLong(Segment::from)
            .findFirst()
            .orElse(Long.MAX_VALUE);
    update.replaceLog(entries.stream().filter(entry -> entry.to() <= end).toList(), List.of());
  }

  private static boolean isRetained(Backup backup) {
    return backup.state() == Backup.State.COMPLETE || backup.state() == Backup.State.SUSPECT;
  }

  /**
   * Condemns the log after the cuts of the kept fulls, up to the first that anything else needs.
   */
  private static void condemnLogBetween(CatalogUpdate update, Set<String> keptIds) {
    CatalogState state = update.getState();
    Set<String> anchorsWithLog =
        Stream.concat(
                state.backups().stream().filter(Retention::isRetained),
                state.listQuarantinedBackups().stream())
            .filter(backup -> !keptIds.contains(backup.id()))
            .map(Backup::anchor)
            .collect(Collectors.toSet());
    RangeSet<Long> needed = TreeRangeSet.create();
    needed.add(Range.greaterThan(state.standby().getRetainedFrom()));
    needed.add(CopyConflict.getEvidenceRange(state));
    for (Backup backup : state.backups()) {
      Backup.Stored stored = backup.findStored().orElse(null);
      if (stored != null && anchorsWithLog.contains(backup.id())) {
        needed.add(Range.greaterThan(stored.logFrom()));
      } else if (stored != null && keptIds.contains(backup.id())) {
        needed.add(Range.openClosed(stored.logFrom(), stored.cut()));
      }
    }
    expireLogOutside(update, needed);
  }

  /** Expires each run of entries that lies outside {@code needed}, and precedes a needed one. */
  private static void expireLogOutside(CatalogUpdate update, RangeSet<Long> needed) {
    List<Segment> unneeded = new ArrayList<>();
    for (Segment segment : update.getState().log()) {
      if (!needed.intersects(Range.openClosed(segment.from(), segment.to()))) {
        unneeded.add(segment);
      } else if (!unneeded.isEmpty()) {
        expireLog(update, unneeded);
        unneeded.clear();
      }
    }
  }

  /**
   * Returns the anchor of the last chain before each suspect backup. The retention keeps it as long
   * as those, because a restore to any of their times starts from it.
   */
  private static Set<String> listLastProvenAnchors(CatalogState state) {
    List<Chains.Chain> chains = Chains.listChains(state);
    return state.backups().stream()
        .filter(backup -> backup.state() == Backup.State.SUSPECT)
        .flatMap(
            suspect ->
                chains.stream()
                    .filter(chain -> chain.window().from() < suspect.requireCut())
                    .reduce((older, newer) -> newer)
                    .stream())
        .map(chain -> chain.anchor().id())
        .collect(Collectors.toSet());
  }

  /**
   * While the newest chain lacks a table that the source could not read, returns the anchors from
   * the last proven chain that has it. Only those may have its rows.
   */
  private static Set<String> listAnchorsWithUnreadRows(CatalogState state) {
    List<Chains.Chain> chains = Chains.listChains(state);
    if (chains.isEmpty()) {
      return Set.of();
    }
    Chains.Chain newest = chains.get(chains.size() - 1);
    Set<String> tables =
        Sets.intersection(
            newest.anchor().listIncompleteTables(), newest.listInvalidTables(Long.MAX_VALUE - 1));
    if (tables.isEmpty()) {
      return Set.of();
    }
    long firstCut =
        chains.stream()
            .map(Chains.Chain::anchor)
            .filter(anchor -> Collections.disjoint(anchor.listIncompleteTables(), tables))
            .mapToLong(Backup::requireCut)
            .max()
            .orElse(0);
    return state.backups().stream()
        .filter(backup -> isRetained(backup) && backup.requireCut() >= firstCut)
        .map(Backup::anchor)
        .collect(Collectors.toSet());
  }

  /**
   * Returns the anchors of the newest chain, of the one that holds the recovery point, and of the
   * one whose log ends last.
   */
  private static Set<String> listProtectedAnchors(CatalogState state) {
    List<Chains.Chain> chains = Chains.listChains(state);
    return Stream.of(
            chains.stream().reduce((older, newer) -> newer),
            Chains.findNewestWindow(chains)
                .flatMap(
                    window ->
                        chains.stream()
                            .filter(chain -> chain.restores(window.to(), table -> true))
                            .reduce((older, newer) -> newer)),
            chains.stream()
                .reduce(
                    (older, newer) -> newer.window().to() >= older.window().to() ? newer : older))
        .flatMap(Optional::stream)
        .map(chain -> chain.anchor().id())
        .collect(Collectors.toSet());
  }

  /**
   * Condemns the fulls and the log that no chain, quarantined backup, running full or standby
   * needs.
   */
  static void condemnUnneeded(CatalogUpdate update) {
    List<Chains.Chain> chains = Chains.listChains(Suspects.includeSuspectCuts(update.getState()));
    Set<String> neededFulls = listNeededFulls(update.getState(), chains);
    List<Backup> quarantinedFulls = update.getState().listQuarantinedFulls();
    quarantinedFulls.forEach(full -> neededFulls.add(full.id()));
    for (Backup backup : update.getState().backups()) {
      if (backup.full() != null
          && !backup.full().collected()
          && !neededFulls.contains(backup.id())) {
        update.put(
            backup.withFull(
                full ->
                    new Backup.Full(
                        full.reason(), full.resend(), full.stored(), full.damaged(), true)));
        update.condemn(SharedObjects.listReleasedDirectories(update.getState(), backup));
      }
    }
    // A running full starts later than every completed one, so the chains' log covers its log.
    long chainFloor = chains.stream().mapToLong(Chains.Chain::logFrom).min().orElse(0);
    StandbyState standby = update.getState().standby();
    long floor =
        quarantinedFulls.stream()
            .mapToLong(full -> full.findStored().orElseThrow().logFrom())
            .reduce(Math.min(chainFloor, standby.getRetainedFrom()), Math::min);
    UnsentLogs.expireBefore(update, floor);
    Quarantine quarantine = update.getState().getQuarantine();
    Map<Boolean, List<Segment>> byExpiry =
        quarantine.segments().stream()
            .collect(Collectors.partitioningBy(segment -> segment.to() <= floor));
    update.setQuarantine(quarantine.withSegments(byExpiry.getOrDefault(false, List.of())));
    update.condemn(update.listObjectNames(byExpiry.getOrDefault(true, List.of())));
    Range<Long> evidence = CopyConflict.getEvidenceRange(update.getState());
    if (!evidence.isEmpty()) {
      expireLogOutside(
          update, ImmutableRangeSet.unionOf(List.of(evidence, Range.greaterThan(floor))));
      return;
    }
    List<Segment> unneeded =
        update.getState().log().stream().filter(segment -> segment.to() <= floor).toList();
    if (!unneeded.isEmpty()) {
      expireLog(update, unneeded);
    }
  }

  private static Set<String> listNeededFulls(CatalogState state, List<Chains.Chain> chains) {
    Set<String> needed =
        chains.stream()
            .map(chain -> chain.anchor().id())
            .collect(Collectors.toCollection(HashSet::new));
    List<Backup> attempts = new ArrayList<>();
    for (Backup backup : state.backups()) {
      if (needed.contains(backup.id())) {
        attempts.clear();
      } else if (backup.state() == Backup.State.RUNNING
          || (backup.isUsableTableFull() && needed.contains(backup.anchor()))) {
        needed.add(backup.id());
      } else if (backup.isFull() && backup.state() != Backup.State.EXPIRED) {
        attempts.add(backup);
      }
    }
    // An attempt that once completed holds every row, so it is the best basis for a repair.
    attempts.stream()
        .filter(backup -> backup.findStored().isPresent() && !backup.isTableFull())
        .reduce((older, newer) -> newer)
        .ifPresent(backup -> needed.add(backup.id()));
    attempts.stream()
        .skip(Math.max(0, attempts.size() - KEPT_ATTEMPT_COUNT))
        .forEach(backup -> needed.add(backup.id()));
    return needed;
  }

  /** Removes the oldest records of ended backups that hold no data. */
  static void forgetEndedBackups(CatalogUpdate update) {
    List<String> ended =
        update.getState().backups().stream()
            .filter(backup -> backup.state() != Backup.State.RUNNING && !isRetained(backup))
            .filter(backup -> backup.full() == null || backup.full().collected())
            .map(Backup::id)
            .filter(id -> !update.getState().getQuarantine().backupIds().contains(id))
            .toList();
    if (ended.size() > KEPT_RECORD_COUNT) {
      update.add(
          new CatalogChange.ForgetBackups(
              new TreeSet<>(ended.subList(0, ended.size() - KEPT_RECORD_COUNT))));
    }
  }
}
