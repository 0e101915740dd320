package dev.tallow.workload;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The result of comparing a copy with the recorded writes.
 *
 * @param rowCount rows found in the copy
 * @param violations one message for each wrong row or table
 */
public record CheckResult(long rowCount, List<String> violations) {
  public static final CheckResult EMPTY = new CheckResult(0, List.of());
  private static final int REPORTED_VIOLATION_COUNT = 5;

  public CheckResult merge(CheckResult other) {
    return new CheckResult(
        rowCount + other.rowCount,
        Stream.concat(violations.stream(), other.violations.stream()).toList());
  }

  public boolean isValid() {
    return violations.isEmpty();
  }

  /** Returns this result, or throws {@link IllegalStateException} with the first violations. */
  public CheckResult requireValid() {
    if (!isValid()) {
      throw new IllegalStateException(toString());
    }
    return this;
  }

  @Override
  public String toString() {
    return rowCount
        + " rows, "
        + violations.size()
        + " violations"
        + violations.stream()
            .limit(REPORTED_VIOLATION_COUNT)
            .map(text -> "\n" + text)
            .collect(Collectors.joining());
  }
}
