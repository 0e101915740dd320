package dev.tallow.source.spool;

import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.model.TimedOperation;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Establishes which schemas were in force in a tenant's queued log. The source's current schema of
 * a table holds back to the table's last change in the log, provided that the log is known, without
 * a gap, beyond the moment at which the schema was read.
 */
final class BacklogSchemas {
  private final SchemaSource source;
  private final BacklogDivider.Barriers barriers;
  private final Map<String, Sample> samples = new ConcurrentHashMap<>();

  /** Schemas that were read after the log up to {@code sealedTo}, and before {@code barrier}. */
  private record Sample(List<TableSchema> schemas, long sealedTo, BacklogDivider.Barrier barrier) {}

  /** A schema that is in force for the commit times after {@code from}, to the end of the queue. */
  record ProvenSchema(TableSchema schema, long from) {}

  BacklogSchemas(SchemaSource source, BacklogDivider.Barriers barriers) {
    this.source = source;
    this.barriers = barriers;
  }

  void forgetTenant(String tenant) {
    samples.remove(tenant);
  }

  /**
   * Returns the proven schemas by table name, or nothing until the log has passed their sample.
   *
   * @param knownTo the tenant has no change between the end of {@code state} and this time
   */
  Optional<Map<String, ProvenSchema>> findSchemas(String tenant, SpoolState state, long knownTo)
      throws IOException {
    Sample sample = samples.get(tenant);
    if (sample == null
        || sample.sealedTo() < state.releasedTo()
        || sample.sealedTo() > state.sealedTo()
        || sample.sealedTo() < findLastChange(state, table -> true)) {
      List<TableSchema> schemas = source.listSchemas(tenant);
      sample = new Sample(schemas, state.sealedTo(), barriers.startBarrier(tenant));
      samples.put(tenant, sample);
    }
    if (knownTo < sample.barrier().poll().orElse(Long.MAX_VALUE)) {
      return Optional.empty();
    }
    return Optional.of(
        sample.schemas().stream()
            .collect(
                Collectors.toMap(
                    TableSchema::name,
                    schema ->
                        new ProvenSchema(schema, findLastChange(state, schema.name()::equals)))));
  }

  /** Returns the last time in the queue at which the rules of a selected table may have changed. */
  private static long findLastChange(SpoolState state, Predicate<String> selection) {
    long time = 0;
    for (SpoolState.Queued queued : state.queue()) {
      Segment segment = queued.segment();
      for (TimedOperation timed : segment.operations()) {
        if (!(timed.operation() instanceof Operation.PurgeTombstones)
            && timed.operation().findTable().filter(selection).isPresent()) {
          time = timed.commitTime();
        }
      }
      if (segment.gap() != null || segment.dropsNamespace()) {
        time = segment.to();
      }
    }
    return time;
  }
}
