package dev.tallow.operations.access;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.tallow.common.config.ConfigException;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Storage;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One site's record of changes. A request is recorded before it is executed, and again with its
 * outcome, so a crash can hide an outcome but never a change. Tallow deletes no record.
 *
 * @param overflow keeps the entries of requests about restores and promotions while {@code storage}
 *     refuses them
 */
public record AuditLog(Storage storage, @Nullable ObjectStore overflow) {
  private static final String OVERFLOW_DIRECTORY = "audit";
  private static final Pattern OVERFLOW_REQUEST =
      Pattern.compile("POST /v1/(restores|tenants/[^/]+/standby/promote)");

  private static final String DIRECTORY = "access/audit";
  private static final String OUTCOME_SUFFIX = ".outcome";

  /** In the overflow store, the directories precede the name, each with a plus. */
  private static final Pattern RECORD_NAME =
      Pattern.compile("(access\\+.+\\+)?\\d{13}-[\\w-]+(\\.outcome)?");

  private static final int MAX_LISTED_CHARS = 32 << 20;

  /** HDFS limits the entries of a directory. Before format 4, one directory held a whole day. */
  private static final long DIRECTORY_SPAN_MILLIS = Duration.ofMinutes(10).toMillis();

  private static final DateTimeFormatter DIRECTORY_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HHmm", Locale.ROOT).withZone(ZoneOffset.UTC);

  /**
   * One request.
   *
   * @param request the method and the URI
   * @param statusCode the HTTP status; null while the outcome is unknown
   */
  public record Entry(
      long time,
      Actor actor,
      String address,
      String request,
      String body,
      @Nullable Integer statusCode) {}

  public AuditLog(Storage storage) {
    this(storage, null);
  }

  /** Durably records {@code entry}, and returns the name for {@link #recordOutcome}. */
  public String recordRequest(Entry entry) throws IOException {
    String period =
        DIRECTORY_FORMAT.format(
            Instant.ofEpochMilli(entry.time() - entry.time() % DIRECTORY_SPAN_MILLIS));
    String name = "%s/%s/%013d-%s".formatted(DIRECTORY, period, entry.time(), UUID.randomUUID());
    byte[] content = storage.documents().encode(entry);
    try {
      storage.objects().create(name, content);
      return name;
    } catch (IOException e) {
      if (overflow == null || !OVERFLOW_REQUEST.matcher(entry.request()).lookingAt()) {
        throw e;
      }
      String overflowName = OVERFLOW_DIRECTORY + "/" + name.replace('/', '+');
      overflow.create(overflowName, content);
      return overflowName;
    }
  }

  public void recordOutcome(String name, int statusCode) throws IOException {
    ObjectStore store =
        overflow != null && name.startsWith(OVERFLOW_DIRECTORY) ? overflow : storage.objects();
    store.create(name + OUTCOME_SUFFIX, storage.documents().encode(statusCode));
  }

  /**
   * Moves the entries in {@code overflow} to {@code storage}, where {@link #listEntries} finds
   * them.
   */
  public void moveOverflowEntries() throws IOException {
    if (overflow == null) {
      return;
    }
    for (ObjectStore.Entry object :
        Iterables.filter(overflow.list(OVERFLOW_DIRECTORY), AuditLog::isRecord)) {
      String overflowName = OVERFLOW_DIRECTORY + "/" + object.name();
      storage.objects().create(object.name().replace('+', '/'), overflow.read(overflowName));
      overflow.deleteObject(overflowName);
    }
  }

  /** Lists the newest {@code limit} entries at or before {@code until}, oldest first. */
  public List<Entry> listEntries(long until, int limit) throws IOException {
    List<Entry> entries = new ArrayList<>();
    long charCount = 0;
    NavigableMap<String, List<String>> periodsByDay =
        listNames(DIRECTORY, ObjectStore.Entry::directory).stream()
            .collect(
                Collectors.groupingBy(
                    period -> period.replaceFirst("T.*", ""), TreeMap::new, Collectors.toList()));
    for (List<String> periods : periodsByDay.descendingMap().values()) {
      NavigableMap<String, String> paths = listPathsByName(periods);
      for (String name : paths.headMap("%013d".formatted(until + 1), false).descendingKeySet()) {
        if (entries.size() == limit) {
          return Lists.reverse(entries);
        }
        if (!name.endsWith(OUTCOME_SUFFIX)) {
          Entry entry =
              readEntry(
                  Objects.requireNonNull(paths.get(name)),
                  paths.containsKey(name + OUTCOME_SUFFIX));
          charCount += entry.request().length() + entry.body().length();
          if (charCount > MAX_LISTED_CHARS) {
            throw new ConfigException(
                "limit=%d selects over %d characters; expected a limit of at most %d"
                    .formatted(limit, MAX_LISTED_CHARS, entries.size()));
          }
          entries.add(entry);
        }
      }
    }
    return Lists.reverse(entries);
  }

  private NavigableMap<String, String> listPathsByName(List<String> periods) throws IOException {
    NavigableMap<String, String> paths = new TreeMap<>();
    IoFutures.mapAll(
            periods,
            period ->
                Maps.toMap(
                    listNames(DIRECTORY + "/" + period, AuditLog::isRecord),
                    name -> DIRECTORY + "/" + period + "/" + name))
        .forEach(paths::putAll);
    return paths;
  }

  private Entry readEntry(String name, boolean hasOutcome) throws IOException {
    Entry entry = storage.readDocument(name, Entry.class);
    return hasOutcome
        ? new Entry(
            entry.time(),
            entry.actor(),
            entry.address(),
            entry.request(),
            entry.body(),
            storage.readDocument(name + OUTCOME_SUFFIX, Integer.class))
        : entry;
  }

  private static boolean isRecord(ObjectStore.Entry object) {
    return RECORD_NAME.matcher(object.name()).matches();
  }

  private TreeSet<String> listNames(String directory, Predicate<ObjectStore.Entry> filter)
      throws IOException {
    return storage.objects().list(directory).stream()
        .filter(filter)
        .map(ObjectStore.Entry::name)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
