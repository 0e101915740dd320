package dev.tallow.workload.history;

import com.google.common.collect.ImmutableSetMultimap;
import java.util.regex.Pattern;

/**
 * Parses the cells of a row's state, which have the form {@code family:qualifier@timestamp=value}.
 */
final class CellText {
  /** A space inside a value is not followed by the name, timestamp and equals sign of a cell. */
  private static final Pattern SEPARATOR = Pattern.compile(" (?=\\w+:\\w+@\\d+=)");

  private CellText() {}

  static ImmutableSetMultimap<String, String> groupByColumn(String state) {
    return SEPARATOR
        .splitAsStream(state)
        .filter(cell -> !cell.isEmpty())
        .collect(ImmutableSetMultimap.toImmutableSetMultimap(CellText::parseColumn, cell -> cell));
  }

  /** Returns {@code family:qualifier@}. */
  static String parseColumn(String cell) {
    return cell.substring(0, cell.indexOf('@') + 1);
  }

  static long parseTimestamp(String cell) {
    return Long.parseLong(cell.substring(cell.indexOf('@') + 1, cell.indexOf('=')));
  }

  static String parseValue(String cell) {
    return cell.substring(cell.indexOf('=') + 1);
  }
}
