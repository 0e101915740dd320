package dev.tallow.remote.catalog;

import com.google.common.base.Preconditions;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.Events;
import dev.tallow.common.model.Segment;
import dev.tallow.common.store.CommitLog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The transitions of a tenant's catalog. Every other transition is rejected. */
public final class CatalogMachine implements CommitLog.StateMachine<CatalogState, CatalogChange> {
  public static final CatalogMachine INSTANCE = new CatalogMachine();

  private CatalogMachine() {}

  @Override
  public Class<CatalogState> getStateType() {
    return CatalogState.class;
  }

  @Override
  public Class<CatalogChange> getChangeType() {
    return CatalogChange.class;
  }

  @Override
  public CatalogState getInitialState() {
    return CatalogState.EMPTY;
  }

  @Override
  public CatalogState apply(CatalogState state, CatalogChange change) {
    List<Segment> log = state.log();
    long logEnd = state.logEnd();
    List<Backup> backups = state.backups();
    StandbyState standby = state.standby();
    Garbage garbage = state.garbage();
    List<Event> events = state.events();
    boolean dropped = state.dropped();
    Controls controls = state.controls();
    Conditions conditions = state.conditions();
    UnverifiedObjects unverified = state.unverified();
    if (change instanceof CatalogChange.AppendSegment append) {
      log = appendSegment(state, append.segment());
      logEnd = append.segment().to();
      dropped = append.segment().dropsNamespace();
    } else if (change instanceof CatalogChange.ReplaceLog replace) {
      log = replaceLog(log, replace);
    } else if (change instanceof CatalogChange.PutBackup put) {
      backups = putBackup(state, put.backup());
    } else if (change instanceof CatalogChange.ForgetBackups forget) {
      backups = backups.stream().filter(backup -> !forget.ids().contains(backup.id())).toList();
    } else if (change instanceof CatalogChange.SetStandby set) {
      Preconditions.checkState(
          set.standby().epoch() >= standby.epoch(),
          "standby epoch would decrease from %s to %s",
          standby.epoch(),
          set.standby().epoch());
      standby = set.standby();
    } else if (change instanceof CatalogChange.SetControls set) {
      controls = set.controls();
    } else if (change instanceof CatalogChange.SetConditions set) {
      conditions = set.conditions();
    } else if (change instanceof CatalogChange.SetUnverified set) {
      unverified = set.objects();
    } else if (change instanceof CatalogChange.AddEvent add) {
      events = Events.append(events, add.event());
    } else {
      garbage = updateGarbage(garbage, change);
    }
    return new CatalogState(
        log, logEnd, backups, standby, garbage, events, dropped, controls, conditions, unverified);
  }

  /** The lost commits may have condemned objects that {@code state} refers to. */
  @Override
  public CatalogState markRollback(CatalogState state) {
    return apply(state, new CatalogChange.SetUnverified(new UnverifiedObjects.All()));
  }

  private static List<Segment> appendSegment(CatalogState state, Segment segment) {
    Preconditions.checkState(
        !state.dropped() && (state.logEnd() == 0 || segment.from() == state.logEnd()),
        "segment from=%s does not follow logEnd=%s (dropped=%s)",
        segment.from(),
        state.logEnd(),
        state.dropped());
    List<Segment> log = new ArrayList<>(state.log());
    Segment last = log.isEmpty() ? null : log.get(log.size() - 1);
    boolean extendsLast =
        last != null
            && last.to() == segment.from()
            && (segment.gap() == null
                ? segment.isIdle() && last.isIdle()
                : segment.gap().equals(last.gap()));
    if (last != null && extendsLast) {
      log.set(
          log.size() - 1, new Segment(last.from(), segment.to(), List.of(), List.of(), last.gap()));
    } else {
      log.add(segment);
    }
    return Collections.unmodifiableList(log);
  }

  private static List<Segment> replaceLog(List<Segment> log, CatalogChange.ReplaceLog replace) {
    return Stream.concat(
            log.stream()
                .filter(segment -> segment.from() < replace.from() || segment.to() > replace.to()),
            replace.replacement().stream())
        .sorted(Comparator.comparingLong(Segment::from))
        .toList();
  }

  private static List<Backup> putBackup(CatalogState state, Backup backup) {
    List<Backup> backups = new ArrayList<>(state.backups());
    Backup previous = state.findBackup(backup.id()).orElse(null);
    if (previous == null) {
      Preconditions.checkState(
          backup.full() != null
              ? backup.state() == Backup.State.RUNNING && state.canStartFull(backup.full().reason())
              : isComplete(state, backup.parent()),
          "backup %s is a second running full or has no completed parent",
          backup.id());
      backups.add(backup);
    } else {
      Preconditions.checkState(
          isTransitionLegal(
              state.getQuarantine().backupIds().contains(backup.id())
                  ? Backup.State.COMPLETE
                  : previous.state(),
              backup.state()),
          "backup %s cannot move from %s to %s",
          backup.id(),
          previous.state(),
          backup.state());
      backups.set(backups.indexOf(previous), backup);
    }
    return Collections.unmodifiableList(backups);
  }

  private static boolean isComplete(CatalogState state, @Nullable String id) {
    return id != null
        && state
            .findBackup(id)
            .filter(backup -> backup.state() == Backup.State.COMPLETE)
            .isPresent();
  }

  private static boolean isTransitionLegal(Backup.State from, Backup.State to) {
    return from == to || from.getSuccessors().contains(to);
  }

  private static Garbage updateGarbage(Garbage garbage, CatalogChange change) {
    long generation = garbage.generation();
    Map<String, Long> condemned = new TreeMap<>(garbage.condemned());
    Map<String, Garbage.Pin> pins = new TreeMap<>(garbage.pins());
    long orphanFloor = garbage.orphanFloor();
    Quarantine quarantine = garbage.quarantine();
    if (change instanceof CatalogChange.Condemn condemn) {
      generation++;
      for (String name : condemn.names()) {
        condemned.putIfAbsent(name, generation);
      }
    } else if (change instanceof CatalogChange.ForgetCondemned forget) {
      condemned.keySet().removeAll(forget.names());
    } else if (change instanceof CatalogChange.SetPin set) {
      pins.compute(set.id(), (id, previous) -> set.pin());
    } else if (change instanceof CatalogChange.RaiseOrphanFloor raise) {
      orphanFloor = Math.max(orphanFloor, raise.time());
    } else if (change instanceof CatalogChange.SetQuarantine set) {
      quarantine = set.quarantine().equals(Quarantine.EMPTY) ? null : set.quarantine();
    }
    return new Garbage(generation, condemned, pins, orphanFloor, quarantine);
  }
}
