package dev.tallow.operations.status;

import com.google.common.net.UrlEscapers;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Stall;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Shares the stalls of a site's processes. A process without stalls stores nothing. */
public final class StallReports {
  private static final Logger LOG = LoggerFactory.getLogger(StallReports.class);
  private static final String DIRECTORY = "status/stalls";
  private static final long RENEWAL_INTERVAL_MILLIS = 5_000;
  private static final long MAX_AGE_MILLIS = 30_000;
  private static final int MAX_NAMED_TENANTS = 3;

  private final Storage storage;
  private final InstantSource clock;
  private @Nullable Document published;

  record Document(long time, List<Stall> stalls) {}

  public StallReports(Storage storage, InstantSource clock) {
    this.storage = storage;
    this.clock = clock;
  }

  /** Replaces the stalls of {@code process}. */
  public synchronized void publishStalls(String process, List<Stall> stalls) throws IOException {
    Document document = new Document(clock.millis(), stalls);
    if (published != null
        && published.stalls().equals(stalls)
        && (stalls.isEmpty()
            || Math.abs(document.time() - published.time()) < RENEWAL_INTERVAL_MILLIS)) {
      return;
    }
    String name = DIRECTORY + "/" + UrlEscapers.urlFormParameterEscaper().escape(process);
    if (stalls.isEmpty()) {
      storage.objects().delete(name);
    } else {
      storage.objects().replace(name, storage.documents().encode(document));
    }
    published = document;
  }

  /** Lists the stalls of the running processes, oldest first. */
  List<Stall> readStalls() throws IOException {
    List<Stall> stalls = new ArrayList<>();
    for (ObjectStore.Entry entry : storage.objects().list(DIRECTORY)) {
      try {
        Document document = storage.readDocument(DIRECTORY + "/" + entry.name(), Document.class);
        if (clock.millis() - document.time() <= MAX_AGE_MILLIS) {
          stalls.addAll(document.stalls());
        }
      } catch (FileNotFoundException | CorruptObjectException e) {
        LOG.debug("skipping {}, which its process replaces", entry.name(), e);
      }
    }
    stalls.sort(Comparator.comparingLong(Stall::since));
    return stalls;
  }

  /**
   * Describes the oldest of {@code stalls} for each job, with the tenants that the job holds up.
   */
  public static List<String> describeStalls(List<Stall> stalls) {
    return stalls.stream()
        .collect(Collectors.groupingBy(Stall::job, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(StallReports::describeJob)
        .toList();
  }

  private static String describeJob(List<Stall> stalls) {
    List<String> tenants =
        stalls.stream().map(Stall::tenant).filter(Objects::nonNull).distinct().toList();
    Stall oldest = stalls.get(0);
    return (tenants.isEmpty() ? "" : describeTenants(tenants) + ": ")
        + oldest.describeCause()
        + "; "
        + oldest.nextStep();
  }

  /** Names the first few of {@code tenants}, and counts the rest. */
  public static String describeTenants(List<String> tenants) {
    int namedCount = Math.min(MAX_NAMED_TENANTS, tenants.size());
    return (tenants.size() == 1 ? "tenant " : "tenants ")
        + String.join(", ", tenants.subList(0, namedCount))
        + (namedCount == tenants.size() ? "" : " and " + (tenants.size() - namedCount) + " more");
  }
}
