package dev.tallow.source.capture;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.Operation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One atomic change read from a WAL or from the master's journal.
 *
 * @param tenant the namespace
 * @param table the table's qualifier; empty for a namespace operation
 * @param epoch null for an operation that no region's entries are ordered against
 * @param writeTime from the writer's clock, which may be skewed
 */
public record WalEntry(
    String tenant,
    String table,
    @Nullable RegionEpoch epoch,
    long sequenceId,
    long writeTime,
    Payload payload) {

  /** What the entry changes. */
  public sealed interface Payload {}

  /**
   * Cells with distinct keys, in any order. They carry the entry's sequence id and no commit time.
   */
  public record Cells(List<Cell> cells) implements Payload {}

  /** A change other than cells. */
  public record Change(Operation operation) implements Payload {}

  /** A bulk load. {@link WalSource#readBulkLoad} resolves {@code reference}. */
  public record BulkLoad(String reference) implements Payload {}

  /**
   * A store's files as it opens. {@link WalSource#readUncoveredCells} resolves {@code reference}.
   */
  public record StoreFiles(String reference, Operation.UncoverCells operation) implements Payload {}

  /** The epoch began. It precedes every other entry of the epoch. */
  public record RegionOpen() implements Payload {}
}
