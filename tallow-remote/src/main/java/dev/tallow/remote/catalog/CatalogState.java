package dev.tallow.remote.catalog;

import dev.tallow.common.model.Event;
import dev.tallow.common.model.Segment;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One tenant's catalog.
 *
 * @param log ordered and disjoint. Expired ranges are absent, and lost ranges are gap segments.
 * @param logEnd the end of the received log; zero before the first segment
 * @param backups in order of creation, which is not the order of their cuts
 * @param events the most recent events, oldest first
 * @param dropped whether the namespace was dropped at {@code logEnd}
 * @param unverified what a process checks before it uses this state; the next commit replaces it
 */
public record CatalogState(
    List<Segment> log,
    long logEnd,
    List<Backup> backups,
    StandbyState standby,
    Garbage garbage,
    List<Event> events,
    boolean dropped,
    Controls controls,
    Conditions conditions,
    @Nullable UnverifiedObjects unverified) {

  public static final CatalogState EMPTY =
      new CatalogState(
          List.of(),
          0,
          List.of(),
          StandbyState.INITIAL,
          Garbage.NONE,
          List.of(),
          false,
          Controls.NONE,
          Conditions.NONE,
          null);

  /** A checkpoint may lack {@code controls} and {@code conditions}. */
  public CatalogState {
    conditions = Objects.requireNonNullElse(conditions, Conditions.NONE);
    controls = Objects.requireNonNullElse(controls, Controls.NONE);
  }

  Quarantine getQuarantine() {
    return Objects.requireNonNullElse(garbage.quarantine(), Quarantine.EMPTY);
  }

  List<Backup> listQuarantinedBackups() {
    Set<String> ids = getQuarantine().backupIds();
    return backups.stream().filter(backup -> ids.contains(backup.id())).toList();
  }

  /**
   * Lists the stored anchors and table fulls of the chains that have a quarantined backup, or a
   * suspect one, which damage does not fail.
   */
  List<Backup> listQuarantinedFulls() {
    Set<String> anchors =
        Stream.concat(
                listQuarantinedBackups().stream(),
                backups.stream().filter(backup -> backup.state() == Backup.State.SUSPECT))
            .map(Backup::anchor)
            .collect(Collectors.toSet());
    return backups.stream()
        .filter(backup -> anchors.contains(backup.anchor()) && backup.findStored().isPresent())
        .filter(backup -> backup.full() != null && !backup.full().collected())
        .toList();
  }

  public Optional<Backup> findBackup(String id) {
    return backups.stream().filter(backup -> backup.id().equals(id)).findAny();
  }

  /** Returns the running full that started last. */
  public Optional<Backup> findRunningFull() {
    return listRunningFulls().stream().reduce((older, newer) -> newer);
  }

  /** Lists at most one full of every table, and then at most one table full. */
  public List<Backup> listRunningFulls() {
    return backups.stream().filter(backup -> backup.state() == Backup.State.RUNNING).toList();
  }

  /** Only a table full may start beside a running full, which must be of every table. */
  boolean canStartFull(Backup.Reason reason) {
    return listRunningFulls().stream()
        .allMatch(running -> reason == Backup.Reason.TABLE_BASELINE && !running.isTableFull());
  }

  /** Lists the usable table fulls of a chain. They never overlap, so they are ordered by cut. */
  public List<Backup> listTableFulls(String anchor) {
    return backups.stream()
        .filter(backup -> backup.isUsableTableFull() && backup.anchor().equals(anchor))
        .toList();
  }

  /** Returns the segments that overlap {@code (from, to]}. */
  public List<Segment> listSegments(long from, long to) {
    return log.stream().filter(segment -> segment.to() > from && segment.from() < to).toList();
  }
}
