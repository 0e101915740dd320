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
import java.util.regex.Pattern;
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

  private final Storage storage;
  private final String root;
  private final Class<S> specType;

  /** Lets a listing skip the jobs that its filter rejects without reading them again. */
  private final Map<String, S> specsById = new ConcurrentHashMap<>();

  public JobDirectory(Storage storage, String root, Class<S> specType) {
    this.storage = storage;
    this.root = root;
    this.specType = specType;
  }

  /** Returns a new id; ids sort by {@code time}. */
  public static String createId(long time) {
    return "r%011x%06x".formatted(time, ThreadLocalRandom.current().nextInt(1 << 24));
  }

  /** Calls {@code listener}, which must not block, when a job may have changed. */
  public void subscribe(Runnable listener) {
    storage.notifications().subscribe(root + "/", topic -> listener.run());
  }

  public void activateJob(String id, S spec) throws IOException {
    storage.objects().create(getActivePath(id), storage.documents().encode(spec));
    storage.notifications().publish(root + "/active");
  }

  public void retireJob(String id, S spec) throws IOException {
    createDocument(id, "spec", spec);
    storage.objects().delete(getActivePath(id));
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
    Set<String> activeIds = Set.copyOf(listActive());
    NavigableSet<String> ids = new TreeSet<>(activeIds);
    ids.addAll(listStored());
    specsById.keySet().retainAll(ids);
    List<S> specs = new ArrayList<>();
    for (String id : ids.descendingSet()) {
      S cached = specsById.get(id);
      if ((specs.size() >= MAX_LISTED_JOBS && !activeIds.contains(id))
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
    Optional<S> active = readSpec(getActivePath(id));
    return active.isPresent() ? active : readSpec(getPath(id, "spec"));
  }

  void createDocument(String id, String name, Object document) throws IOException {
    storage.objects().create(getPath(id, name), storage.documents().encode(document));
  }

  String getPath(String id, String name) {
    return root + "/jobs/" + id + "/" + name;
  }

  private String getActivePath(String id) {
    return root + "/active/" + id;
  }

  private Optional<S> readSpec(String path) throws IOException {
    try {
      return Optional.of(storage.readDocument(path, specType));
    } catch (FileNotFoundException e) {
      return Optional.empty();
    }
  }

  private List<String> listIds(String directory) throws IOException {
    return storage.objects().list(root + "/" + directory).stream()
        .map(ObjectStore.Entry::name)
        .filter(ID_FORMAT.asMatchPredicate())
        .toList();
  }
}
