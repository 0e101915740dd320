package dev.tallow.common.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Maintains a tenant's bounded list of events. */
public final class Events {
  /** The type of the event that ends an eviction: the spool keeps the tenant's log again. */
  public static final String REBASELINE_STARTED = "rebaseline_started";

  private static final int MAX_EVENT_COUNT = 200;

  private Events() {}

  /** Returns the message without its sizes, times and file names. */
  public static String getCause(Event event) {
    return event.message().replaceAll("\\S*\\d\\S*", "");
  }

  /**
   * Appends {@code event}. One that continues an earlier event's gap extends that event instead,
   * unless its cause differs or a re-baseline started in between. An idle tenant seals no segment
   * after its re-baseline, so its next gap starts at the end of the previous one.
   */
  public static List<Event> append(List<Event> events, Event event) {
    List<Event> result = new ArrayList<>(events);
    for (int i = result.size() - 1; i >= 0 && event.gapFrom() != null; i--) {
      Event earlier = result.get(i);
      if (earlier.type().equals(REBASELINE_STARTED)) {
        break;
      }
      if (earlier.type().equals(event.type())
          && Objects.equals(earlier.consumer(), event.consumer())
          && Objects.equals(earlier.gapTo(), event.gapFrom())
          && getCause(earlier).equals(getCause(event))) {
        result.set(
            i,
            new Event(
                earlier.time(),
                earlier.type(),
                earlier.tenant(),
                earlier.consumer(),
                earlier.gapFrom(),
                event.gapTo(),
                earlier.message()));
        return List.copyOf(result);
      }
    }
    result.add(event);
    return List.copyOf(result.subList(Math.max(0, result.size() - MAX_EVENT_COUNT), result.size()));
  }
}
