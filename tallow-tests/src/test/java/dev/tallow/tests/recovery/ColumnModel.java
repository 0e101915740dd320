package dev.tallow.tests.recovery;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Computes every result that HBase may give for one column after a sequence of events.
 *
 * <p>There can be several, because a flush or compaction discards excess versions, expired cells
 * and tombstones at a time that clients do not control.
 */
final class ColumnModel {
  static final long SHORT_TTL_MILLIS = 2_000;
  static final long NO_TTL = Long.MAX_VALUE;

  private final List<Event> tombstones = new ArrayList<>();
  private Rules rules;

  /** Each state lists the stored puts in HBase's order. */
  private Set<List<Event>> states = Set.of(List.of());

  /** The kind of an event. */
  enum Type {
    PUT,
    DELETE_COLUMN,
    DELETE_VERSION,
    /** A version delete whose timestamp HBase chose. Without the range, it may choose another. */
    DELETE_NEWEST,
    TRUNCATE
  }

  /** The attributes of a family that affect reads. */
  record Rules(int maxVersions, long ttlMillis, boolean newVersionBehavior) {}

  /** One write to the column in round {@code roundIndex}; only a put has a value and a TTL. */
  record Event(int roundIndex, Type type, long timestamp, String value, long ttlMillis) {}

  /** A visible put. A revert keeps these two properties, but not the timestamp. */
  record Version(String value, long expiryTime) {
    static Version of(String value, long timestamp, long cellTtlMillis, Rules rules) {
      long ttlMillis = Math.min(cellTtlMillis, rules.ttlMillis());
      return new Version(value, ttlMillis == NO_TTL ? NO_TTL : timestamp + ttlMillis);
    }
  }

  private ColumnModel(Rules rules) {
    this.rules = rules;
  }

  /** Returns the valid results once every short TTL has ended. Each round has its own rules. */
  static Set<List<Version>> listResults(List<Event> events, List<Rules> rulesByRound) {
    ColumnModel model = new ColumnModel(rulesByRound.get(0));
    for (int roundIndex = 0; roundIndex < rulesByRound.size(); roundIndex++) {
      model.rules = rulesByRound.get(roundIndex);
      model.addCompactedStates();
      for (Event event : events) {
        if (event.roundIndex() == roundIndex) {
          model.applyEvent(event);
          model.addCompactedStates();
        }
      }
    }
    return model.states.stream().map(model::readVersions).collect(Collectors.toSet());
  }

  private void applyEvent(Event event) {
    Set<List<Event>> next = new HashSet<>();
    for (List<Event> puts : states) {
      if (event.type() != Type.PUT) {
        next.add(removePuts(puts, put -> event.type() == Type.TRUNCATE || masks(event, put)));
      } else {
        List<Event> added = new ArrayList<>(puts);
        added.add(0, event);
        added.sort(Comparator.comparingLong(Event::timestamp).reversed());
        next.add(removeDisplaced(added));
        if (!rules.newVersionBehavior()
            && tombstones.stream().anyMatch(tombstone -> masks(tombstone, event))) {
          next.add(puts);
        }
      }
      if (event.type() == Type.DELETE_NEWEST) {
        puts.stream()
            .filter(put -> !isExpired(put))
            .findFirst()
            .ifPresent(
                newest -> next.add(removePuts(puts, put -> put.timestamp() == newest.timestamp())));
      }
    }
    if (event.type() != Type.PUT && event.type() != Type.TRUNCATE) {
      tombstones.add(event);
    }
    states = next;
  }

  /** Under NEW_VERSION_BEHAVIOR, an excess version returns only if a newer one expires. */
  private List<Event> removeDisplaced(List<Event> puts) {
    return rules.newVersionBehavior()
        ? removePuts(
            puts, put -> isExcess(put, removePuts(puts, other -> other != put && isExpired(other))))
        : puts;
  }

  private void addCompactedStates() {
    Set<List<Event>> all = new HashSet<>(states);
    List<List<Event>> pending = new ArrayList<>(states);
    while (!pending.isEmpty()) {
      List<Event> puts = pending.remove(pending.size() - 1);
      for (Event put : puts) {
        if (isExpired(put) || isExcess(put, puts)) {
          List<Event> remaining = removePuts(puts, other -> other == put);
          if (all.add(remaining)) {
            pending.add(remaining);
          }
        }
      }
    }
    states = all;
  }

  private List<Version> readVersions(List<Event> puts) {
    List<Event> live = removePuts(puts, this::isExpired);
    return removePuts(live, put -> isExcess(put, live)).stream()
        .map(put -> Version.of(put.value(), put.timestamp(), put.ttlMillis(), rules))
        .toList();
  }

  private boolean isExcess(Event put, List<Event> puts) {
    Set<Long> precedingTimestamps =
        puts.subList(0, puts.indexOf(put)).stream()
            .map(Event::timestamp)
            .collect(Collectors.toSet());
    return precedingTimestamps.contains(put.timestamp())
        || precedingTimestamps.size() >= rules.maxVersions();
  }

  private boolean isExpired(Event put) {
    return put.ttlMillis() == SHORT_TTL_MILLIS
        || System.currentTimeMillis() - put.timestamp() > rules.ttlMillis();
  }

  static boolean masks(Event tombstone, Event put) {
    return tombstone.type() == Type.DELETE_COLUMN
        ? put.timestamp() <= tombstone.timestamp()
        : put.timestamp() == tombstone.timestamp();
  }

  private static List<Event> removePuts(List<Event> puts, Predicate<Event> condition) {
    return puts.stream().filter(condition.negate()).toList();
  }
}
