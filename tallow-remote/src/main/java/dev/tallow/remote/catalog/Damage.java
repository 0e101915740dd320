package dev.tallow.remote.catalog;

import com.google.common.collect.Sets;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.Segment;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Records a missing or corrupt object, so that nothing that needs it is reported restorable, and
 * its repair.
 */
public final class Damage {

  static final Gap MISSING_OBJECT =
      new Gap(
          Gap.Cause.REPOSITORY_LOSS, "it was deleted, or an older copy replaced the repository");

  private Damage() {}

  public static boolean isReportedBy(Event event) {
    return event.type() == Event.Type.CORRUPTION
        || event.message().contains(MISSING_OBJECT.message());
  }

  /**
   * Turns a damaged segment into a gap, or marks every full that uses the object. An object that
   * the catalog no longer refers to was collected, and changes nothing.
   *
   * @param name relative to the tenant's directory
   * @param gap the cause of a segment's gap, and what is wrong with the object
   * @param unaffectedIds fulls that use other objects in the directory of {@code name}, and not
   *     that one
   */
  static void record(CatalogUpdate update, String name, Gap gap, Set<String> unaffectedIds) {
    update.appendIdleRange();
    Pages.inlineDamaged(update, name);
    Gap loss = new Gap(gap.cause(), "object %s is damaged: %s".formatted(name, gap.message()));

    boolean recorded =
        recordInLog(update, name, loss) || recordInFull(update, name, loss, unaffectedIds);
    if (!recorded) {
      return;
    }
    Set<String> failedIds = update.failUnrestorableBackups();

    Quarantine quarantine = update.getState().getQuarantine();
    update.setQuarantine(quarantine.withBackupIds(Sets.union(quarantine.backupIds(), failedIds)));

    FullCompletion.settleFulls(update);
    CatalogState state = update.getState();
    if (!state.dropped()
        && state.findRunningFull().isEmpty()
        && Chains.findLiveChain(state).isEmpty()) {
      RunningFulls.addFull(update, Backup.Reason.BASELINE, false);
    }
  }

  /** Reverts the damage of {@code segments} and {@code fullIds}, whose objects are all intact. */
  public static void recordRepair(
      CatalogUpdate update, List<Segment> segments, Set<String> fullIds) {
    Quarantine quarantine = update.getState().getQuarantine();
    List<Segment> remaining = new ArrayList<>(quarantine.segments());
    for (Segment segment : segments) {
      if (isRepairable(update.getState(), segment)
          && remaining.removeIf(other -> other.from() == segment.from())) {
        segment.parts().forEach(part -> update.requireObject(part.name()));
        update.replaceLog(
            update.getState().listLogEntries(segment.from(), segment.to()), List.of(segment));
        update.addEvent(
            Event.Type.CORRUPTION_REPAIRED,
            "the log from %s to %s is intact again"
                .formatted(
                    Instant.ofEpochMilli(segment.from()), Instant.ofEpochMilli(segment.to())));
      }
    }
    for (Backup backup : listRepairableFulls(update.getState())) {
      if (fullIds.contains(backup.id())) {
        RepositoryLayout.findManifestName(backup).ifPresent(update::requireObject);
        update.put(withDamage(backup, false));
        update.addEvent(Event.Type.CORRUPTION_REPAIRED, "full " + backup.id() + " is intact again");
      }
    }
    // Backups depend on each other, so all complete before those with other damage fail again.
    for (Backup backup : update.getState().listQuarantinedBackups()) {
      update.put(backup.withState(Backup.State.COMPLETE, backup.completed()));
    }
    update.setQuarantine(
        quarantine.withSegments(remaining).withBackupIds(update.failUnrestorableBackups()));
  }

  /** A gap that has expired leaves its {@code segment} in the quarantine, and needs no repair. */
  public static boolean isRepairable(CatalogState state, Segment segment) {
    return !state.listLogEntries(segment.from(), segment.to()).isEmpty();
  }

  /** Lists the damaged fulls that quarantined or suspect backups may need. */
  public static List<Backup> listRepairableFulls(CatalogState state) {
    return state.listQuarantinedFulls().stream()
        .filter(backup -> backup.full() != null && backup.full().damaged())
        .toList();
  }

  private static Backup withDamage(Backup backup, boolean damaged) {
    return backup.withFull(
        full -> new Backup.Full(full.reason(), full.resend(), full.stored(), damaged, false));
  }

  private static boolean recordInLog(CatalogUpdate update, String name, Gap loss) {
    for (Segment segment : update.getState().log()) {
      if (segment.listStoredParts().stream().anyMatch(part -> part.name().equals(name))) {
        Segment gap =
            Segment.ofGap(
                segment.from(), segment.to(), loss.assignId(update.getTime(), segment.from()));

        Quarantine quarantine = update.getState().getQuarantine();
        update.setQuarantine(
            quarantine.withSegments(
                Stream.concat(quarantine.segments().stream(), Stream.of(segment)).toList()));

        update.replaceLog(List.of(segment), List.of(gap));
        update.reportGap(gap);
        return true;
      }
    }
    return false;
  }

  private static boolean recordInFull(
      CatalogUpdate update, String name, Gap loss, Set<String> unaffectedIds) {
    boolean recorded = false;
    for (Backup backup : update.getState().backups()) {
      Backup.Full full = backup.full();
      if (full != null
          && !full.damaged()
          && !full.collected()
          && (name.startsWith(RepositoryLayout.FULLS + "/" + backup.id() + "/")
              || (SharedObjects.mayUse(backup, name) && !unaffectedIds.contains(backup.id())))) {
        Backup damaged = withDamage(backup, true);
        update.put(damaged);
        if (!recorded) {
          update.addEvent(loss.cause().getEventType(), loss.message());
        }
        if (backup.state() == Backup.State.RUNNING) {
          update.abort(damaged, Backup.State.FAILED, loss.message());
        }
        recorded = true;
      }
    }
    return recorded;
  }

  /**
   * Turns the log after {@code time} into a gap, because a site that was not primary sent it. The
   * log that a completed full needs stays.
   */
  public static void revokeLog(CatalogUpdate update, long time, Gap loss) {
    update.appendIdleRange();
    CatalogState state = update.getState();
    long from =
        state.backups().stream()
            .flatMap(backup -> backup.findStored().stream())
            .mapToLong(Backup.Stored::cut)
            .reduce(time, Math::max);
    if (from >= state.logEnd()) {
      return;
    }
    List<Segment> segments = state.listSegments(from, state.logEnd());
    if (segments.isEmpty()) {
      return;
    }
    Segment first = segments.get(0);
    List<Segment> replacement = new ArrayList<>();
    if (first.from() < from) {
      replacement.add(
          first.isIdle()
              ? Segment.ofIdle(first.from(), from).withClockError(first.clockErrorMillis())
              : first);
    }
    long start = replacement.isEmpty() ? first.from() : replacement.get(0).to();
    if (start < state.logEnd()) {
      Segment gap = Segment.ofGap(start, state.logEnd(), loss.assignId(update.getTime(), start));
      replacement.add(gap);
      update.replaceLog(segments, replacement);
      update.reportGap(gap);
      update.failUnrestorableBackups();
    }
  }
}
