package dev.tallow.remote.restore;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.tallow.common.store.CommitLog;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Storage;
import dev.tallow.remote.catalog.RestorePlan;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * The restore jobs in the repository. {@code restores/jobs/ID/} holds a job's documents and commit
 * log, and {@code restores/active/ID} holds its spec until the job has been cleaned up.
 */
public final class RestoreStore {

  private static final String JOBS = "restores/jobs";
  private static final String ACTIVE = "restores/active";
  private static final Pattern ID_FORMAT = Pattern.compile("r[0-9a-f]{1,32}");

  private final Storage storage;
  private final Cache<String, CommitLog<RestoreJob, RestoreJob.Change>> logs =
      CacheBuilder.newBuilder().maximumSize(256).build();

  public RestoreStore(Storage storage) {
    this.storage = storage;
  }

  /** Returns a new id; ids sort by {@code time}. */
  static String createId(long time) {
    return "r%011x%06x".formatted(time, ThreadLocalRandom.current().nextInt(1 << 24));
  }

  /** The job exists once its spec is in the active directory. */
  void create(RestoreSpec spec, RestorePlan plan) throws IOException {
    createDocument(spec.id(), "plan", plan);
    storage.objects().create(ACTIVE + "/" + spec.id(), storage.documents().encode(spec));
  }

  List<String> listActive() throws IOException {
    return listNames(ACTIVE);
  }

  List<String> listAll() throws IOException {
    return listNames(JOBS);
  }

  private List<String> listNames(String directory) throws IOException {
    return storage.objects().list(directory).stream()
        .map(ObjectStore.Entry::name)
        .filter(ID_FORMAT.asMatchPredicate())
        .toList();
  }

  Optional<RestoreSpec> findSpec(String id) throws IOException {
    if (!ID_FORMAT.matcher(id).matches()) {
      return Optional.empty();
    }
    for (String name : List.of(ACTIVE + "/" + id, getPath(id, "spec"))) {
      Optional<RestoreSpec> spec = findDocument(name, RestoreSpec.class);
      if (spec.isPresent()) {
        return spec;
      }
    }
    return Optional.empty();
  }

  private <T> Optional<T> findDocument(String name, Class<T> type) throws IOException {
    try {
      return Optional.of(storage.readDocument(name, type));
    } catch (FileNotFoundException e) {
      return Optional.empty();
    }
  }

  RestorePlan readPlan(String id) throws IOException {
    return storage.readDocument(getPath(id, "plan"), RestorePlan.class);
  }

  /** Stores the layout unless the job has one. */
  void createLayout(String id, RestoreLayout layout) throws IOException {
    createDocument(id, "layout", layout);
  }

  RestoreLayout readLayout(String id) throws IOException {
    return storage.readDocument(getPath(id, "layout"), RestoreLayout.class);
  }

  RestoreJob readJob(String id) throws IOException {
    return getLog(id).refresh().state();
  }

  /** Commits the change that {@code decision} derives, unless it is stale. */
  RestoreJob commit(String id, Function<RestoreJob, Optional<RestoreJob.Change>> decision)
      throws IOException {
    return getLog(id)
        .commit(job -> decision.apply(job).filter(job::accepts).stream().toList())
        .state();
  }

  RestoreJob commitChange(String id, RestoreJob.Change change) throws IOException {
    return commit(id, job -> Optional.of(change));
  }

  /** Keeps only what the job's status needs. */
  void retire(RestoreSpec spec) throws IOException {
    createDocument(spec.id(), "spec", spec);
    storage.objects().delete(getPath(spec.id(), "plan"));
    storage.objects().delete(getPath(spec.id(), "layout"));
    storage.objects().delete(ACTIVE + "/" + spec.id());
  }

  private CommitLog<RestoreJob, RestoreJob.Change> getLog(String id) {
    return logs.asMap()
        .computeIfAbsent(id, key -> storage.logs().open(getPath(id, "log"), RestoreJob.MACHINE));
  }

  private void createDocument(String id, String name, Object document) throws IOException {
    storage.objects().create(getPath(id, name), storage.documents().encode(document));
  }

  private static String getPath(String id, String name) {
    return JOBS + "/" + id + "/" + name;
  }
}
