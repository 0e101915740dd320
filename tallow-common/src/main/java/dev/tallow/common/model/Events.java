package dev.tallow.common.model;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** Maintains a tenant's bounded list of events. */
public final class Events {
  private static final int MAX_EVENT_COUNT = 200;

  private Events() {}

  /**
   * Appends {@code event}, or extends the earlier event of the same gap. A full list loses the
   * oldest event of its most frequent type, so that repeats of one type displace no other.
   */
  public static List<Event> append(List<Event> events, Event event) {
    List<Event> result = new ArrayList<>(events);
    for (int i = result.size() - 1; i >= 0 && event.gapTo() != null; i--) {
      Event earlier = result.get(i);
      // Earlier formats have no gap ids. There, a re-baseline ends a gap.
      if (event.gapId() == null && earlier.type() == Event.Type.REBASELINE_STARTED) {
        break;
      }
      if (earlier.gapFrom() != null && continuesGap(earlier, event)) {
        result.set(i, earlier.withRange(earlier.gapFrom(), event.gapTo()));
        return List.copyOf(result);
      }
    }
    result.add(event);
    if (result.size() > MAX_EVENT_COUNT) {
      Multiset<Event.Type> counts = ImmutableMultiset.copyOf(Lists.transform(result, Event::type));
      result.remove(
          Collections.max(result, Comparator.comparingInt(other -> counts.count(other.type()))));
    }
    return List.copyOf(result);
  }

  private static boolean continuesGap(Event earlier, Event later) {
    return earlier.type() == later.type()
        && Objects.equals(earlier.gapId(), later.gapId())
        && Objects.equals(earlier.consumer(), later.consumer())
        && Objects.equals(earlier.gapTo(), later.gapFrom());
  }
}
