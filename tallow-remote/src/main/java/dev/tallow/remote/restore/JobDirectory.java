package dev.tallow.remote.restore;

import com.google.common.collect.Lists;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Storage;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One kind of job in the repository. {@code ROOT/active/ID} holds a job's spec until the job has
 * been cleaned up, and {@code ROOT/jobs/ID/} holds its documents.
 *
 * @param <S> the part of a job that is fixed when it is submitted
 */
public final class JobDirectory<S> {
  private static final Logger LOG = LoggerFactory.getLogger(JobDirectory.class);
  private static final Pattern ID_FORMAT = Pattern.compile("r[0-9a-f]{1,32}");
  private static final int MAX_LISTED_JOBS = 200;

  /** Follows the 17 digits of {@link #createId} in the id of a job in the overflow storage. */
  private static final String OVERFLOW_SUFFIX = "f";

  private static final Pattern OVERFLOW_ID = Pattern.compile("r[0-9a-f]{17}" + OVERFLOW_SUFFIX);
  private static final Pattern CREATED_ID =
      Pattern.compile("r([0-9a-f]{11})[0-9a-f]{6}" + OVERFLOW_SUFFIX + "?");

  private final Storage storage;
  private final @Nullable Storage overflow;
  private final String root;
  private final Class<S> specType;

  /** Lets a listing skip the jobs that its filter rejects without reading them again. */
  private final Map<String, S> specsById = new ConcurrentHashMap<>();

  /** Until this is set, listings do not depend on the overflow storage. */
  private volatile boolean isOverflowUsed;

  public JobDirectory(Storage storage, String root, Class<S> specType) {
    this(storage, null, root, specType);
  }

  /** {@code overflow} holds the jobs that were submitted while {@code storage} refused writes. */
  JobDirectory(Storage storage, @Nullable Storage overflow, String root, Class<S> specType) {
    this.overflow = overflow;
    this.storage = storage;
    this.root = root;
    this.specType = specType;
  }

  /** Returns a new id; ids sort by {@code time}. */
  public static String createId(long time) {
    return "r%011x%06x".formatted(time, ThreadLocalRandom.current().nextInt(1 << 24));
  }

  /** Whether {@link #createId} made {@code id} by {@code maxTime}, and no such job is stored. */
  public boolean isOrphanedId(String id, long maxTime) throws IOException {
    Matcher matcher = CREATED_ID.matcher(id);
    return matcher.matches()
        && Long.parseLong(matcher.group(1), 16) <= maxTime
        && findSpec(id).isEmpty();
  }

  /** Returns the id under which the job {@code id} can be stored in the overflow storage. */
  Optional<String> findOverflowId(String id) {
    return Optional.of(id + OVERFLOW_SUFFIX).filter(this::isOverflowId);
  }

  boolean isOverflowId(String id) {
    return overflow != null && OVERFLOW_ID.matcher(id).matches();
  }

  Storage selectStorage(String id) {
    if (overflow == null || !isOverflowId(id)) {
      return storage;
    }
    isOverflowUsed = true;
    return overflow;
  }

  /** Makes the listings include the jobs that other servers have put in the overflow storage. */
  public void detectOverflowJobs() throws IOException {
    if (overflow != null && !isOverflowUsed && !overflow.objects().list(root + "/jobs").isEmpty()) {
      isOverflowUsed = true;
    }
  }

  /** Calls {@code listener}, which must not block, when a job may have changed. */
  public void subscribe(Runnable listener) {
    storage.notifications().subscribe(root + "/", topic -> listener.run());
  }

  public void activateJob(String id, S spec) throws IOException {
    selectStorage(id).objects().create(getActivePath(id), storage.documents().encode(spec));
    storage.notifications().publish(root + "/active");
  }

  public void retireJob(String id, S spec) throws IOException {
    createDocument(id, "spec", spec);
    selectStorage(id).objects().delete(getActivePath(id));
    storage.notifications().publish(root + "/active");
  }

  public List<String> listActive() throws IOException {
    return listIds("active");
  }

  /** Lists the jobs that have a document, oldest first. */
  public List<String> listStored() throws IOException {
    return listIds("jobs");
  }

  public List<S> listRecentSpecs() throws IOException {
    return listRecentSpecs(spec -> true);
  }

  /**
   * Of the specs that {@code filter} accepts, lists the active and the most recent ones, oldest
   * first. Omits damaged ones.
   */
  public List<S> listRecentSpecs(Predicate<S> filter) throws IOException {
    return listRecentSpecs(filter, MAX_LISTED_JOBS);
  }

  public List<S> listRecentSpecs(Predicate<S> filter, int maxCount) throws IOException {
    Set<String> activeIds = Set.copyOf(listActive());
    NavigableSet<String> ids = new TreeSet<>(activeIds);
    ids.addAll(listStored());
    specsById.keySet().retainAll(ids);
    List<S> specs = new ArrayList<>();
    for (String id : ids.descendingSet()) {
      S cached = specsById.get(id);
      if ((specs.size() >= maxCount && !activeIds.contains(id))
          || (cached != null && !filter.test(cached))) {
        continue;
      }
      try {
        Optional<S> spec = findSpec(id);
        spec.ifPresent(found -> specsById.put(id, found));
        spec.filter(filter).ifPresent(specs::add);
      } catch (CorruptObjectException e) {
        LOG.warn("job {} is not listed: {}", id, e.getMessage());
      }
    }
    return Lists.reverse(specs);
  }

  public Optional<S> findSpec(String id) throws IOException {
    if (!ID_FORMAT.matcher(id).matches()) {
      return Optional.empty();
    }
    Optional<S> active = readSpec(id, getActivePath(id));
    return active.isPresent() ? active : readSpec(id, getPath(id, "spec"));
  }

  void createDocument(String id, String name, Object document) throws IOException {
    selectStorage(id).objects().create(getPath(id, name), storage.documents().encode(document));
  }

  String getPath(String id, String name) {
    return getJobPath(id) + "/" + name;
  }

  String getJobPath(String id) {
    return root + "/jobs/" + id;
  }

  boolean isOverflowUsed() {
    return isOverflowUsed;
  }

  private String getActivePath(String id) {
    return root + "/active/" + id;
  }

  private Optional<S> readSpec(String id, String path) throws IOException {
    try {
      return Optional.of(selectStorage(id).readDocument(path, specType));
    } catch (FileNotFoundException e) {
      return Optional.empty();
    }
  }

  private List<String> listIds(String directory) throws IOException {
    List<ObjectStore.Entry> entries =
        new ArrayList<>(storage.objects().list(root + "/" + directory));
    if (overflow != null && isOverflowUsed) {
      entries.addAll(overflow.objects().list(root + "/" + directory));
    }
    return entries.stream()
        .map(ObjectStore.Entry::name)
        .filter(ID_FORMAT.asMatchPredicate())
        .sorted()
        .distinct()
        .toList();
  }
}
