package dev.tallow.bench;

import com.google.common.math.Quantiles;
import java.util.Locale;
import java.util.function.IntToDoubleFunction;
import java.util.stream.LongStream;

/** Quantiles of a duration, in seconds. */
public record Distribution(double worst, double p99, double median) {
  static Distribution fromMillis(LongStream millis) {
    double[] seconds = millis.mapToDouble(value -> value / 1e3).toArray();
    IntToDoubleFunction percentile = index -> Quantiles.percentiles().index(index).compute(seconds);
    return new Distribution(
        percentile.applyAsDouble(100), percentile.applyAsDouble(99), percentile.applyAsDouble(50));
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT, "worst %.1f s, p99 %.1f s, median %.1f s", worst, p99, median);
  }
}
