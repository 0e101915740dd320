package dev.tallow.remote.catalog;

import java.util.List;
import java.util.OptionalLong;

/** The cuts in {@code [from, to]} are restorable. */
public record Window(long from, long to) {
  /** Returns the first cut of {@code windows} from {@code time} on. */
  public static OptionalLong findNextCut(List<Window> windows, long time) {
    return windows.stream()
        .filter(window -> window.to() >= time)
        .mapToLong(window -> Math.max(time, window.from()))
        .min();
  }
}
