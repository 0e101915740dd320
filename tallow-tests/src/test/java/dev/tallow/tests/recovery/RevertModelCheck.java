package dev.tallow.tests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.remote.revert.RevertJob;
import dev.tallow.rpc.api.RevertView;
import dev.tallow.tests.Compactions;
import dev.tallow.tests.recovery.ColumnModel.Event;
import dev.tallow.tests.recovery.ColumnModel.Type;
import dev.tallow.tests.recovery.ColumnModel.Version;
import dev.tallow.tests.recovery.RandomHistory.Column;
import dev.tallow.tests.recovery.RandomHistory.Profile;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Connection;

/**
 * Reverts a range of one {@link RandomHistory}, repeats the revert, and then reverts a wider range.
 * After each, a column must equal the model of its history without the range, or be a conflict.
 */
final class RevertModelCheck {
  private static final int MAX_DRY_RUN_COUNT = 12;

  private final Connection connection;
  private final RevertClient client;
  private final RandomHistory history;
  private final long seed;
  private final List<String> violations = new ArrayList<>();

  /** The reverted times {@code (from, to]}, which hold the rounds {@code [first, end)}. */
  private record Range(long from, long to, int firstRound, int endRound) {
    boolean contains(Event event) {
      return event.roundIndex() >= firstRound && event.roundIndex() < endRound;
    }

    boolean precedes(Event event) {
      return event.roundIndex() >= endRound;
    }
  }

  RevertModelCheck(Connection connection, RevertClient client, long seed) throws Exception {
    this.connection = connection;
    this.client = client;
    this.history = new RandomHistory(connection, client.table(), seed);
    this.seed = seed;
  }

  /** Returns a description of each violation. */
  List<String> runChecks() throws Exception {
    long widerFrom = history.writeRounds(4, 0.8, false);
    int widerRound = history.getRoundCount();
    long from = history.writeRounds(2, 0.4, false);
    int firstRound = history.getRoundCount();
    history.writeRounds(2, 0.5, false);
    if (seed % 4 == 0) {
      history.truncateTable();
    }
    long to = history.writeRounds(1, 0.5, false);
    Range range = new Range(from, to, firstRound, history.getRoundCount());
    history.writeRounds(3, 0.25, true);
    Thread.sleep(ColumnModel.SHORT_TTL_MILLIS);
    checkModel(range);

    checkRevert("first", range, true);
    Map<Column, List<Version>> reverted = history.readVersions();
    checkRevert("repeated", range, false);
    history
        .readVersions()
        .forEach(
            (column, versions) -> {
              if (!versions.equals(reverted.get(column))) {
                violations.add(
                    "the repeated revert changed %s to %s in %s"
                        .formatted(reverted.get(column), versions, describeColumn(column, range)));
              }
            });
    if (seed % 2 == 1) {
      try (Admin admin = connection.getAdmin()) {
        admin.flush(client.table());
        Compactions.compactTable(admin, client.table());
      }
    }
    checkRevert("wider", new Range(widerFrom, to, widerRound, range.endRound()), true);
    return violations;
  }

  /** Checks the model itself against HBase, with every write. */
  private void checkModel(Range range) throws Exception {
    for (var column : history.readVersions().entrySet()) {
      if (!listResults(column.getKey(), event -> true).contains(column.getValue())) {
        violations.add(
            "before any revert, the model lacks the result %s of %s"
                .formatted(column.getValue(), describeColumn(column.getKey(), range)));
      }
    }
  }

  private void checkRevert(String step, Range range, boolean hasWriter) throws Exception {
    Map<Column, List<Version>> before = history.readVersions();
    Map<Profile, String> ids = new EnumMap<>(Profile.class);
    if (hasWriter) {
      ids.put(Profile.CONCURRENT, startOverlappedJob(range));
    }
    for (Profile profile : Profile.values()) {
      if (!ids.containsKey(profile)) {
        ids.put(profile, startJob(range, profile));
      }
    }
    if (hasWriter) {
      history.writeConcurrently();
    }
    Map<Profile, RevertView> jobs = new EnumMap<>(Profile.class);
    ids.forEach((profile, id) -> jobs.put(profile, client.requireCompletion(id)));
    Map<Column, List<Version>> after = history.readVersions();

    Map<Column, String> dryRunIds = new HashMap<>();
    for (Profile profile : Profile.values()) {
      int minCount = 0;
      int maxCount = 0;
      for (Column column : history.getEvents().keySet()) {
        if (column.getProfile() != profile) {
          continue;
        }
        boolean isUncertain = isUncertain(column, range);
        maxCount += isUncertain ? 1 : 0;
        Set<List<Version>> expected = listResults(column, event -> !range.contains(event));
        List<Version> actual = after.get(column);
        if (expected.contains(actual)) {
          continue;
        }
        boolean keepsLaterPuts = keepsLaterPuts(column, range, expected, actual);
        if (!isUncertain
            || !(keepsLaterPuts || keepsOtherVersions(column, range, before.get(column), actual))) {
          violations.add(
              "the %s revert changed %s to %s, expected one of %s, in %s"
                  .formatted(
                      step, before.get(column), actual, expected, describeColumn(column, range)));
        } else if (!keepsLaterPuts && dryRunIds.size() < MAX_DRY_RUN_COUNT) {
          dryRunIds.put(column, client.startJob(range.from(), range.to(), column.row(), true));
        }
        // A concurrent put can follow the job's read, and is then no conflict of that job.
        minCount += profile == Profile.CONCURRENT && hasWriter ? 0 : 1;
      }
      RevertView job = jobs.get(profile);
      if (job.conflictCount() < minCount || job.conflictCount() > maxCount) {
        violations.add(
            "the %s revert of %s counts %d conflicts, expected %d to %d"
                .formatted(step, profile, job.conflictCount(), minCount, maxCount));
      }
    }
    dryRunIds.forEach((column, id) -> checkConflictIsReported(step, column, range, id));
  }

  private String startJob(Range range, Profile profile) throws Exception {
    return client.startJob(range.from(), range.to(), profile + "-", false);
  }

  /** The writer runs while the job starts, and again between the job's read and its write. */
  private String startOverlappedJob(Range range) throws Exception {
    try (var barrier = new RevertWriteBarrier(connection, client.table())) {
      String id = startJob(range, Profile.CONCURRENT);
      history.writeConcurrently();
      barrier.waitUntilBlocked();
      history.writeConcurrently();
      assertThat(client.getJob(id).state()).isEqualTo(RevertJob.State.RUNNING);
      return id;
    }
  }

  /** A job has only a count, which other columns could make up; a dry run of a row names each. */
  private void checkConflictIsReported(String step, Column column, Range range, String dryRunId) {
    if (client.requireCompletion(dryRunId).samples().stream()
        .noneMatch(
            sample ->
                sample.outcome().isConflict()
                    && sample.column().equals(column.family() + ":" + column.qualifier()))) {
      violations.add(
          "the %s revert reports no conflict for %s"
              .formatted(step, describeColumn(column, range)));
    }
  }

  /**
   * Whether the column may be a conflict. A later put may be an increment of the range's value, and
   * a later version delete may mean the newest version. Neither matters once a delete has emptied
   * the column. A restored put cannot be written above a tombstone in the future or, under
   * NEW_VERSION_BEHAVIOR, above a put in the future.
   */
  private boolean isUncertain(Column column, Range range) {
    List<Event> events = history.getEvents().get(column);
    if (events.stream().noneMatch(range::contains)) {
      return false;
    }
    long now = System.currentTimeMillis();
    boolean newVersionBehavior = history.getRules(column).get(0).newVersionBehavior();
    if (events.stream()
        .anyMatch(
            event -> event.timestamp() > now && (event.type() == Type.PUT) == newVersionBehavior)) {
      return true;
    }
    long maxTimestamp = 0;
    boolean isUncertain = false;
    for (Event event : events) {
      if (range.precedes(event) && event.type() != Type.DELETE_COLUMN) {
        isUncertain = true;
      } else if (range.precedes(event)
          && event.timestamp() >= maxTimestamp
          && column.getProfile() != Profile.ARBITRARY
          && (column.getProfile() != Profile.CONCURRENT || !isUncertain)) {
        return false;
      }
      maxTimestamp = Math.max(maxTimestamp, event.timestamp());
    }
    return isUncertain;
  }

  /** Whether the column has its later puts, and below them only versions from before the range. */
  private boolean keepsLaterPuts(
      Column column, Range range, Set<List<Version>> expected, List<Version> actual) {
    List<Version> laterPuts = selectVersions(column, actual, range::precedes);
    return !laterPuts.isEmpty()
        && selectVersions(column, actual, range::contains).isEmpty()
        && expected.stream()
            .anyMatch(result -> selectVersions(column, result, range::precedes).equals(laterPuts));
  }

  /** Whether the column keeps its newest version, and has lost only versions of the range. */
  private boolean keepsOtherVersions(
      Column column, Range range, List<Version> before, List<Version> actual) {
    return before.stream().limit(1).toList().equals(actual.stream().limit(1).toList())
        && actual.containsAll(selectVersions(column, before, event -> !range.contains(event)))
        && before.containsAll(selectVersions(column, actual, range::contains));
  }

  private List<Version> selectVersions(
      Column column, List<Version> versions, Predicate<Event> condition) {
    List<String> values =
        history.getEvents().get(column).stream().filter(condition).map(Event::value).toList();
    return versions.stream().filter(version -> values.contains(version.value())).toList();
  }

  private Set<List<Version>> listResults(Column column, Predicate<Event> condition) {
    return ColumnModel.listResults(
        history.getEvents().get(column).stream().filter(condition).toList(),
        history.getRules(column));
  }

  private String describeColumn(Column column, Range range) {
    StringBuilder text =
        new StringBuilder(
            column + " with " + history.getRules(column).stream().distinct().toList());
    for (Event event : history.getEvents().get(column)) {
      text.append("\n  ").append(range.contains(event) ? "reverted " : "kept     ").append(event);
    }
    return text.toString();
  }
}
