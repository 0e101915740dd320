package dev.tallow.remote.catalog;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.Segment;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One step of a tenant's commit log. {@link CatalogMachine} applies it. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface CatalogChange {
  /** Extends the log with a segment that starts at its end. */
  record AppendSegment(Segment segment) implements CatalogChange {}

  /** Replaces the segments inside {@code (from, to]}; with no replacement, they are expired. */
  record ReplaceLog(long from, long to, List<Segment> replacement) implements CatalogChange {}

  /** Adds a backup, or replaces the one with its id. */
  record PutBackup(Backup backup) implements CatalogChange {}

  /** Removes the records of backups that nothing refers to. */
  record ForgetBackups(Set<String> ids) implements CatalogChange {}

  /** Replaces the records of the incrementals {@code ids} by their page. */
  record PageBackups(BackupPage page, Set<String> ids) implements CatalogChange {}

  /** Replaces a page by the records of its incrementals. */
  record InlineBackups(BackupPage page, List<Backup> backups) implements CatalogChange {}

  record SetStandby(StandbyState standby) implements CatalogChange {}

  record AddEvent(Event event) implements CatalogChange {}

  /** Starts a generation of names that may be deleted once earlier pins have ended. */
  record Condemn(List<String> names) implements CatalogChange {}

  /** Records that condemned names were deleted. */
  record ForgetCondemned(Set<String> names) implements CatalogChange {}

  /** Sets a pin, or removes it if {@code pin} is null. */
  record SetPin(String id, Garbage.@Nullable Pin pin) implements CatalogChange {}

  record RaiseOrphanFloor(long time) implements CatalogChange {}

  record SetControls(Controls controls) implements CatalogChange {}

  record SetQuarantine(Quarantine quarantine) implements CatalogChange {}

  /** Extends the {@link UnsentLog} of a forced term. */
  record AppendUnsent(long termNumber, Segment segment) implements CatalogChange {}

  record SetConditions(Conditions conditions) implements CatalogChange {}

  /** Only {@link TailChanges} adds this. */
  record SetTails(Tails tails) implements CatalogChange {}

  /** Replaces the whole state. Only {@link CatalogCopy} commits this. */
  record SetState(CatalogState state) implements CatalogChange {}

  record SetUnverified(@Nullable UnverifiedObjects objects) implements CatalogChange {}
}
