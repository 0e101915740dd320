package dev.tallow.remote.restore;

import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Storage;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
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

  /**
   * Lists the specs of the active jobs and of the most recent others, oldest first. Omits damaged
   * ones.
   */
  public List<S> listRecentSpecs() throws IOException {
    Set<String> ids = new TreeSet<>(listActive());
    List<String> stored = listStored();
    ids.addAll(stored.subList(Math.max(0, stored.size() - MAX_LISTED_JOBS), stored.size()));
    List<S> specs = new ArrayList<>();
    for (String id : ids) {
      try {
        findSpec(id).ifPresent(specs::add);
      } catch (CorruptObjectException e) {
        LOG.warn("job {} is not listed: {}", id, e.getMessage());
      }
    }
    return specs;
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
