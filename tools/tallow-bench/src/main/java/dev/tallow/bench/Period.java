package dev.tallow.bench;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * The figures of one phase or one fault, over all of its samples and tenants.
 *
 * @param goodput TCP payload as a fraction of the link's rate
 */
public record Period(
    String name,
    double seconds,
    double walBytesPerSecond,
    double goodput,
    Distribution recoveryPointAge,
    Distribution standbyLag,
    Cost cost) {
  private static final String HEADER =
      "Period                             s  WAL MB/s  link %   age: worst   p99 median   lag: worst   p99 median";

  /** Times and bytes count from {@code previous}, the last sample before the period. */
  static Period compute(
      String name, ScenarioPlan plan, Sample previous, List<Sample> samples, Cost cost) {
    Sample last = samples.get(samples.size() - 1);
    double seconds = last.getSecondsSince(previous);
    return new Period(
        name,
        seconds,
        (last.walBytes() - previous.walBytes()) / seconds,
        plan.computeGoodput(previous, last),
        Distribution.fromMillis(samples.stream().flatMapToLong(Sample::streamAges)),
        Distribution.fromMillis(samples.stream().flatMapToLong(Sample::streamLags)),
        cost);
  }

  static String formatTable(List<Period> periods) {
    return HEADER + periods.stream().map(Period::formatRow).collect(Collectors.joining());
  }

  private String formatRow() {
    return String.format(
        Locale.ROOT,
        "\n%-30s %5.0f %9.1f %7.1f %12.1f %5.1f %6.1f %12.1f %5.1f %6.1f   %s",
        name,
        seconds,
        walBytesPerSecond / 1e6,
        100 * goodput,
        recoveryPointAge.worst(),
        recoveryPointAge.p99(),
        recoveryPointAge.median(),
        standbyLag.worst(),
        standbyLag.p99(),
        standbyLag.median(),
        cost.formatLine());
  }
}
