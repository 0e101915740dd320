package dev.tallow.operations.access;

import com.google.common.collect.Lists;
import dev.tallow.common.config.ConfigException;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Storage;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One site's record of changes. A request is recorded before it is executed, and again with its
 * outcome, so a crash can hide an outcome but never a change. Tallow deletes no record.
 */
public record AuditLog(Storage storage) {
  private static final String DIRECTORY = "access/audit";
  private static final String OUTCOME_SUFFIX = ".outcome";
  private static final int MAX_LISTED_CHARS = 32 << 20;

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

  /** Durably records {@code entry}, and returns the name for {@link #recordOutcome}. */
  public String recordRequest(Entry entry) throws IOException {
    LocalDate day = LocalDate.ofInstant(Instant.ofEpochMilli(entry.time()), ZoneOffset.UTC);
    String name = "%s/%s/%013d-%s".formatted(DIRECTORY, day, entry.time(), UUID.randomUUID());
    storage.objects().create(name, storage.documents().encode(entry));
    return name;
  }

  public void recordOutcome(String name, int statusCode) throws IOException {
    storage.objects().create(name + OUTCOME_SUFFIX, storage.documents().encode(statusCode));
  }

  /** Lists the newest {@code limit} entries at or before {@code until}, oldest first. */
  public List<Entry> listEntries(long until, int limit) throws IOException {
    List<Entry> entries = new ArrayList<>();
    long charCount = 0;
    for (String day : listNames(DIRECTORY).descendingSet()) {
      String directory = DIRECTORY + "/" + day;
      TreeSet<String> names = listNames(directory);
      for (String name : names.headSet("%013d".formatted(until + 1), false).descendingSet()) {
        if (entries.size() == limit) {
          return Lists.reverse(entries);
        }
        if (!name.endsWith(OUTCOME_SUFFIX)) {
          Entry entry = readEntry(directory + "/" + name, names.contains(name + OUTCOME_SUFFIX));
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

  private TreeSet<String> listNames(String directory) throws IOException {
    return storage.objects().list(directory).stream()
        .map(ObjectStore.Entry::name)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
