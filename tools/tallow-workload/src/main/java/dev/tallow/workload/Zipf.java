package dev.tallow.workload;

import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Zipf distributions with exponent 1. */
public final class Zipf {
  private Zipf() {}

  /** Draws an index below {@code count} from the continuous approximation; 0 is the most likely. */
  public static int drawIndex(SplittableRandom random, int count) {
    return Math.min(count, (int) StrictMath.pow(count + 1.0, random.nextDouble())) - 1;
  }

  /** Returns each index's probability. */
  public static double[] computeShares(int count) {
    double sum = IntStream.rangeClosed(1, count).mapToDouble(rank -> 1.0 / rank).sum();
    return IntStream.rangeClosed(1, count).mapToDouble(rank -> 1.0 / rank / sum).toArray();
  }
}
