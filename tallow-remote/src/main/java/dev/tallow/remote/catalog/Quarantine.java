package dev.tallow.remote.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Lists;
import dev.tallow.common.model.Segment;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * What damage made unrestorable. Its objects stay until the retention ends, so that an operator can
 * put the damaged ones back.
 *
 * @param segments those that the log holds as gaps
 * @param backupIds the failed backups that would otherwise be complete
 * @param unsentLogs not damaged, but also outside the log; oldest first, and absent before format 6
 */
public record Quarantine(
    List<Segment> segments,
    Set<String> backupIds,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<UnsentLog> unsentLogs) {

  public static final Quarantine EMPTY = new Quarantine(List.of(), Set.of(), List.of());

  public Quarantine {
    unsentLogs = Objects.requireNonNullElse(unsentLogs, List.of());
  }

  public Quarantine withSegments(List<Segment> newSegments) {
    return new Quarantine(newSegments, backupIds, unsentLogs);
  }

  public Quarantine withBackupIds(Set<String> ids) {
    return new Quarantine(segments, new TreeSet<>(ids), unsentLogs);
  }

  Quarantine withUnsentLogs(List<UnsentLog> logs) {
    return new Quarantine(segments, backupIds, List.copyOf(logs));
  }

  Quarantine appendUnsent(long termNumber, Segment segment) {
    return withUnsentLogs(
        Lists.transform(
            unsentLogs, log -> log.termNumber() == termNumber ? log.withSegment(segment) : log));
  }

  public List<Segment> listUnsentSegments() {
    return unsentLogs.stream().flatMap(log -> log.segments().stream()).toList();
  }
}
