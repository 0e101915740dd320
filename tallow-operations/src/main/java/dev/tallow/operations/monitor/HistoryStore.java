package dev.tallow.operations.monitor;

import dev.tallow.common.store.Storage;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The periods of the history, as immutable objects {@code monitoring/history/FROM-TO}. Of the
 * objects with one start, the longest counts, up to the next start. So two servers that both record
 * for a while count nothing twice.
 */
public record HistoryStore(Storage storage) {
  private static final String DIRECTORY = "monitoring/history";
  private static final Pattern NAME_FORMAT = Pattern.compile("(\\d{13})-(\\d{13})");
  private static final int MAX_READ_ATTEMPTS = 3;

  /** Returns the end of each period, by its start. */
  NavigableMap<Long, Long> listPeriods() throws IOException {
    NavigableMap<Long, Long> periods = new TreeMap<>();
    listSpans().forEach(span -> periods.merge(span.from(), span.to(), Math::max));
    return periods;
  }

  /** Reads a listed period, or the longer one that has replaced it since. */
  HistoryPeriod readPeriod(long from, long to) throws IOException {
    long end = to;
    for (int attempt = 1; ; attempt++) {
      try {
        return storage.readDocument(formatName(from, end), HistoryPeriod.class);
      } catch (FileNotFoundException e) {
        if (attempt == MAX_READ_ATTEMPTS) {
          throw e;
        }
        end = listPeriods().getOrDefault(from, end);
      }
    }
  }

  /** Stores {@code period}, then deletes {@code previous} if that is a shorter version of it. */
  void writePeriod(HistoryPeriod period, @Nullable HistoryPeriod previous) throws IOException {
    storage
        .objects()
        .create(formatName(period.from(), period.to()), storage.documents().encode(period));
    if (previous != null && previous.from() == period.from()) {
      storage.objects().delete(formatName(previous.from(), previous.to()));
    }
  }

  /** Deletes the periods that end before {@code time}, and superseded versions of the others. */
  void deleteObsolete(long time) throws IOException {
    NavigableMap<Long, Long> periods = listPeriods();
    for (HistoryPeriod.Span span : listSpans()) {
      if (span.to() < time || span.to() < periods.getOrDefault(span.from(), 0L)) {
        storage.objects().delete(formatName(span.from(), span.to()));
      }
    }
  }

  /** Deletes the periods that start after {@code time}. */
  void deletePeriodsAfter(long time) throws IOException {
    for (HistoryPeriod.Span span : listSpans()) {
      if (span.from() > time) {
        storage.objects().delete(formatName(span.from(), span.to()));
      }
    }
  }

  private List<HistoryPeriod.Span> listSpans() throws IOException {
    return storage.objects().list(DIRECTORY).stream()
        .map(entry -> NAME_FORMAT.matcher(entry.name()))
        .filter(Matcher::matches)
        .map(
            name ->
                new HistoryPeriod.Span(
                    Long.parseLong(name.group(1)), Long.parseLong(name.group(2))))
        .toList();
  }

  private static String formatName(long from, long to) {
    return "%s/%013d-%013d".formatted(DIRECTORY, from, to);
  }
}
