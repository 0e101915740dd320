package dev.tallow.common.format;

import dev.tallow.common.model.Cell;
import dev.tallow.common.store.CorruptObjectException;
import java.util.Arrays;
import java.util.List;

/**
 * The timestamps, commit times and sequence ids of a block. In row order they look random, but in
 * commit order they change slowly, and the cells of a WAL entry share them. So each distinct triple
 * is stored once, in commit order, and cells refer to it by index.
 */
final class Positions {
  private Positions() {}

  private record Position(long sequenceId, long commitTime, long timestamp)
      implements Comparable<Position> {
    @Override
    public int compareTo(Position other) {
      int order = Long.compare(sequenceId, other.sequenceId);
      order = order != 0 ? order : Long.compare(commitTime, other.commitTime);
      return order != 0 ? order : Long.compare(timestamp, other.timestamp);
    }
  }

  /** One cell's position, and the index that it gets. */
  private static final class Use {
    final Position position;
    int index;

    Use(Position position) {
      this.position = position;
    }
  }

  /** Whether {@code cell} needs no position of its own after {@code previous}. */
  static boolean isShared(Cell previous, Cell cell) {
    return previous.timestamp() == cell.timestamp()
        && previous.sequenceId() == cell.sequenceId()
        && previous.commitTime() == cell.commitTime();
  }

  /** Writes the position of each of {@code cells}. */
  static void write(List<Cell> cells, StreamSet.Writer streams) {
    SplitIntegers.Writer sequenceIds = new SplitIntegers.Writer(streams);
    SplitIntegers.Writer commitTimes = new SplitIntegers.Writer(streams);
    SplitIntegers.Writer timestamps = new SplitIntegers.Writer(streams);
    SplitIntegers.Writer indexes = new SplitIntegers.Writer(streams);
    Use[] uses =
        cells.stream()
            .map(
                cell ->
                    new Use(new Position(cell.sequenceId(), cell.commitTime(), cell.timestamp())))
            .toArray(Use[]::new);
    Use[] sorted = uses.clone();
    Arrays.sort(sorted, (left, right) -> left.position.compareTo(right.position));
    Position previous = new Position(0, 0, 0);
    int index = -1;
    for (Use use : sorted) {
      Position position = use.position;
      if (index < 0 || !position.equals(previous)) {
        long commitTimeDelta = position.commitTime() - previous.commitTime();
        sequenceIds.write(position.sequenceId() - previous.sequenceId());
        commitTimes.write(commitTimeDelta);
        timestamps.write(position.timestamp() - previous.timestamp() - commitTimeDelta);
        previous = position;
        index++;
      }
      use.index = index;
    }
    int previousIndex = 0;
    for (Use use : uses) {
      indexes.write(use.index - previousIndex);
      previousIndex = use.index;
    }
  }

  static final class Reader {
    private final ByteInput block;
    private final long[] sequenceIds;
    private final long[] commitTimes;
    private final long[] timestamps;
    private final SplitIntegers.Reader indexes;
    private int index;

    Reader(ByteInput block, StreamSet.Reader streams, int cellCount) throws CorruptObjectException {
      this.block = block;
      SplitIntegers.Reader sequenceIdDeltas = new SplitIntegers.Reader(streams);
      SplitIntegers.Reader commitTimeDeltas = new SplitIntegers.Reader(streams);
      SplitIntegers.Reader timestampDeltas = new SplitIntegers.Reader(streams);
      indexes = new SplitIntegers.Reader(streams);
      int count = sequenceIdDeltas.getRemainingCount();
      if (count == 0 || count > cellCount) {
        throw block.newError("a block of " + cellCount + " cells has " + count + " positions");
      }
      sequenceIds = new long[count];
      commitTimes = new long[count];
      timestamps = new long[count];
      for (int next = 0; next < count; next++) {
        int previous = Math.max(0, next - 1);
        long commitTimeDelta = commitTimeDeltas.read();
        sequenceIds[next] = sequenceIds[previous] + sequenceIdDeltas.read();
        commitTimes[next] = commitTimes[previous] + commitTimeDelta;
        timestamps[next] = timestamps[previous] + timestampDeltas.read() + commitTimeDelta;
      }
    }

    void advance() throws CorruptObjectException {
      long next = index + indexes.read();
      if (next < 0 || next >= sequenceIds.length) {
        throw block.newError("position " + next + " is not below " + sequenceIds.length);
      }
      index = (int) next;
    }

    long getSequenceId() {
      return sequenceIds[index];
    }

    long getCommitTime() {
      return commitTimes[index];
    }

    long getTimestamp() {
      return timestamps[index];
    }
  }
}
