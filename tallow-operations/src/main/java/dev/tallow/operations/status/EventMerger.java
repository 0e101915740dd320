package dev.tallow.operations.status;

import dev.tallow.common.model.Event;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Combines lists of events. */
public final class EventMerger {
  private EventMerger() {}

  /**
   * Returns the newest {@code limit} events, oldest first. Both sites record a gap, so events with
   * one gap id whose lost ranges touch become one, with the earlier time and the union of the
   * ranges.
   */
  public static List<Event> mergeEvents(List<Event> first, List<Event> second, int limit) {
    List<Event> merged = new ArrayList<>();
    Map<String, Event> openGaps = new HashMap<>();
    List<Event> all =
        Stream.concat(first.stream(), second.stream())
            .distinct()
            .sorted(Comparator.comparingLong(EventMerger::getGapFrom))
            .toList();
    for (Event event : all) {
      if (event.gapFrom() == null || event.gapTo() == null) {
        merged.add(event);
        continue;
      }
      String key =
          event.tenant() + "/" + event.consumer() + "/" + event.type() + "/" + event.gapId();
      Event open = openGaps.put(key, event);
      if (open != null && isSameGap(open, event, all)) {
        openGaps.put(key, mergeGaps(open, event));
      } else if (open != null) {
        merged.add(open);
      }
    }
    merged.addAll(openGaps.values());
    merged.sort(Comparator.comparingLong(Event::time));
    return List.copyOf(merged.subList(Math.max(0, merged.size() - limit), merged.size()));
  }

  /** Returns whether {@code event} reports log that the cap or an operator released. */
  public static boolean isEviction(Event event) {
    return List.of(Event.Type.CAP_BREACH, Event.Type.OPERATOR).contains(event.type())
        && "backup".equals(event.consumer());
  }

  /**
   * Starts an eviction that the source reports at the end of the log that the remote site received.
   * The source knows only its last sealed segment, which for an idle tenant can be days earlier.
   *
   * @param remoteEvents gives that end once the gap has crossed the link
   * @param remoteTenants gives that end until then
   */
  public static Event trimEviction(
      Event event, List<Event> remoteEvents, List<RemoteTenant> remoteTenants) {
    if (!isEviction(event) || event.gapFrom() == null) {
      return event;
    }
    Stream<Long> gapStarts =
        remoteEvents.stream()
            .filter(remote -> Objects.equals(remote.tenant(), event.tenant()))
            .filter(remote -> "backup".equals(remote.consumer()))
            .filter(remote -> getGapTo(remote) > getGapFrom(event))
            .map(EventMerger::getGapFrom);
    Stream<Long> logEnds =
        remoteTenants.stream()
            .filter(remote -> remote.getId().name().equals(event.tenant()) && !remote.dropped())
            .map(remote -> remote.logEnd().time());
    long receivedTo = Stream.concat(gapStarts, logEnds).min(Long::compare).orElse(0L);
    if (receivedTo <= getGapFrom(event) || receivedTo >= getGapTo(event)) {
      return event;
    }
    return event.withRange(receivedTo, getGapTo(event));
  }

  /**
   * Without an id, ranges that only touch are separate gaps if a re-baseline started between them.
   */
  private static boolean isSameGap(Event earlier, Event later, List<Event> events) {
    if (later.gapId() != null || getGapFrom(later) != getGapTo(earlier)) {
      return getGapFrom(later) <= getGapTo(earlier);
    }
    return events.stream()
        .filter(event -> event.type() == Event.Type.REBASELINE_STARTED)
        .filter(event -> Objects.equals(event.tenant(), later.tenant()))
        .noneMatch(event -> earlier.time() <= event.time() && event.time() <= later.time());
  }

  private static Event mergeGaps(Event first, Event second) {
    Event earlier = first.time() <= second.time() ? first : second;
    return earlier.withRange(getGapFrom(first), Math.max(getGapTo(first), getGapTo(second)));
  }

  private static long getGapFrom(Event event) {
    return Objects.requireNonNullElse(event.gapFrom(), 0L);
  }

  private static long getGapTo(Event event) {
    return Objects.requireNonNullElse(event.gapTo(), 0L);
  }
}
