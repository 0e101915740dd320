package dev.tallow.remote.standby;

import dev.tallow.common.store.DocumentFormat;
import dev.tallow.remote.catalog.StandbyState;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A job's plan and the states of its shares, as one read of its records returned them. Thread-safe.
 */
final class StoredJob {
  private static final String PLAN = "plan";

  private final JobRecords records;
  private final DocumentFormat documents;
  private final String id;
  private final Map<String, byte[]> values;
  private final JobPlan plan;

  private StoredJob(StandbyContext context, String id, Map<String, byte[]> values)
      throws IOException {
    this.records = openRecords(context, id);
    this.documents = context.storage().documents();
    this.id = id;
    this.values = new ConcurrentHashMap<>(values);
    this.plan = findValue(PLAN, JobPlan.class).orElseThrow();
  }

  private static JobRecords openRecords(StandbyContext context, String id) {
    return context.cluster().openJob(context.catalog().getTenant(), id);
  }

  static void create(StandbyContext context, String id, JobPlan plan) throws IOException {
    byte[] value = context.storage().documents().encode(plan);
    if (!openRecords(context, id).compareAndSet(PLAN, null, value)) {
      throw new IOException("the standby already has job " + id);
    }
  }

  /** Returns empty if the job has ended or the standby has lost it. */
  static Optional<StoredJob> find(StandbyContext context, String id) throws IOException {
    Map<String, byte[]> values = openRecords(context, id).readAll();
    return values.containsKey(PLAN)
        ? Optional.of(new StoredJob(context, id, values))
        : Optional.empty();
  }

  String getId() {
    return id;
  }

  JobPlan getPlan() {
    return plan;
  }

  /** Returns empty if no server has claimed the share. */
  Optional<ShareState> findShare(int index) throws IOException {
    return findValue(Integer.toString(index), ShareState.class);
  }

  /** Returns false if another server has changed the share since this object last saw it. */
  boolean tryReplaceShare(int index, ShareState state) throws IOException {
    return tryReplaceValue(Integer.toString(index), state);
  }

  /** Lets servers claim the unfinished shares under {@code epoch}. */
  void advanceEpoch(long epoch) throws IOException {
    if (plan.epoch() > epoch || !tryReplaceValue(PLAN, plan.withEpoch(epoch))) {
      throw new IOException(
          "another epoch than %d has taken over standby job %s".formatted(epoch, id));
    }
  }

  /** Returns {@code bounds}, raised to those of every share. */
  StandbyState.Tombstones mergeTombstones(StandbyState.Tombstones bounds) throws IOException {
    StandbyState.Tombstones merged = bounds;
    for (int index = 0; index < plan.shares().size(); index++) {
      merged = merged.merge(findShare(index).orElseThrow().tombstones());
    }
    return merged;
  }

  void deleteRecords() throws IOException {
    records.deleteAll();
  }

  private <T> Optional<T> findValue(String name, Class<T> type) throws IOException {
    byte[] value = values.get(name);
    return value == null
        ? Optional.empty()
        : Optional.of(documents.decode("standby job " + id + "/" + name, value, type));
  }

  private boolean tryReplaceValue(String name, Object document) throws IOException {
    byte[] value = documents.encode(document);
    boolean replaced = records.compareAndSet(name, values.get(name), value);
    if (replaced) {
      values.put(name, value);
    }
    return replaced;
  }
}
