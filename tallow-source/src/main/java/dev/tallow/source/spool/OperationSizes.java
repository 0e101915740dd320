package dev.tallow.source.spool;

import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.model.TimedOperation;
import java.nio.charset.StandardCharsets;

/** Estimates what operations take in a queue's commit log, without compression. */
public final class OperationSizes {
  /** The limit of one queue, which the agent holds in memory and a checkpoint in one document. */
  static final long MAX_QUEUE_BYTES = 128L << 20;

  /** While a checkpoint is written, an operation is in it, in the previous one and in a commit. */
  static final int STORED_COPY_COUNT = 3;

  /** The field names, the numbers and a table or family name. */
  private static final int RECORD_BYTES = 160;

  private OperationSizes() {}

  static long estimateBytes(SpoolState state) {
    return state.queue().stream().mapToLong(queued -> estimateBytes(queued.segment())).sum();
  }

  static long estimateBytes(Segment segment) {
    long byteCount = 0;
    for (TimedOperation timed : segment.operations()) {
      // An eviction keeps the drop, and must free all that counts.
      if (!(timed.operation() instanceof Operation.DropNamespace)) {
        byteCount += RECORD_BYTES + sumVariableBytes(timed.operation());
      }
    }
    return byteCount;
  }

  /** Returns the size of the descriptors, settings and keys in {@code operation}. */
  public static long sumVariableBytes(Operation operation) {
    if (operation instanceof Operation.DefineNamespace define) {
      NamespaceSettings settings = define.settings();
      return settings.properties().entrySet().stream()
              .mapToLong(
                  entry ->
                      (entry.getKey() + entry.getValue()).getBytes(StandardCharsets.UTF_8).length)
              .sum()
          + settings.quotas().length
          + settings.permissions().length;
    } else if (operation instanceof Operation.CreateTable create) {
      return sumSchemaBytes(create.schema())
          + create.splitKeys().stream().mapToLong(key -> key.length).sum();
    } else if (operation instanceof Operation.AlterTable alter) {
      return sumSchemaBytes(alter.schema());
    } else if (operation instanceof Operation.PurgeTombstones purge) {
      return sumKeyBytes(purge.range());
    } else if (operation instanceof Operation.DefineRegion region) {
      return sumKeyBytes(region.range());
    } else if (operation instanceof Operation.UncoverCells uncover) {
      return sumKeyBytes(uncover.range()) + 2 * RECORD_BYTES;
    }
    return operation instanceof Operation.InvalidateTable invalidation
        ? invalidation.cause().length()
        : 0;
  }

  private static long sumSchemaBytes(TableSchema schema) {
    return schema.descriptor().length + (long) RECORD_BYTES * schema.families().size();
  }

  private static long sumKeyBytes(KeyRange range) {
    return (long) range.start().length + range.end().length;
  }
}
