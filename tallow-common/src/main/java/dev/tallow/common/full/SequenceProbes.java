package dev.tallow.common.full;

import dev.tallow.common.model.Cell;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds the cells written during a gap, whatever their timestamps. They are adjacent in the order
 * of sequence ids, so the agent samples that order and the server tells which samples it lacks.
 */
public final class SequenceProbes {
  /** The distance between probes grows with their rank, which bounds the excess that is sent. */
  private static final int RANKS_PER_STEP = 10;

  private final List<Cell> newestFirst;
  private final int[] ranks;

  /** Samples {@code cells}, except those whose sequence ids a compaction has reset. */
  public SequenceProbes(List<Cell> cells) {
    newestFirst =
        cells.stream()
            .filter(cell -> cell.sequenceId() > 0)
            .sorted(Comparator.comparingLong(cell -> -cell.sequenceId()))
            .toList();
    ranks =
        IntStream.iterate(
                0, rank -> rank < newestFirst.size(), rank -> rank + 1 + rank / RANKS_PER_STEP)
            .toArray();
  }

  /** Returns the probes' hashes. */
  public byte[] pack() {
    ByteBuffer buffer = ByteBuffer.allocate(ranks.length * Integer.BYTES);
    Arrays.stream(ranks).forEach(rank -> buffer.putInt(RowHasher.hashCell(newestFirst.get(rank))));
    return buffer.array();
  }

  /** Returns a bit for each of the {@code packed} probes that is not among {@code cells}. */
  static byte[] findMissingProbes(byte[] packed, List<Cell> cells) {
    int[] hashes = cells.stream().mapToInt(RowHasher::hashCell).sorted().toArray();
    ByteBuffer probes = ByteBuffer.wrap(packed);
    BitSet missing = new BitSet();
    for (int i = 0; probes.hasRemaining(); i++) {
      missing.set(i, Arrays.binarySearch(hashes, probes.getInt()) < 0);
    }
    return missing.toByteArray();
  }

  /**
   * Returns, in key order, the cells from the probe before to the probe after each series of
   * missing probes. A single missing probe is no evidence about its neighbors.
   */
  public List<Cell> selectMissingCells(byte[] missingProbes) {
    BitSet missing = BitSet.valueOf(missingProbes);
    List<Cell> selected = new ArrayList<>();
    for (int first = missing.nextSetBit(0); first >= 0; ) {
      int end = missing.nextClearBit(first);
      if (end - first > 1) {
        selected.addAll(
            newestFirst.subList(
                first == 0 ? 0 : ranks[first - 1] + 1,
                end < ranks.length ? ranks[end] : newestFirst.size()));
      }
      first = missing.nextSetBit(end);
    }
    selected.sort(Cell.ORDER);
    return selected;
  }
}
