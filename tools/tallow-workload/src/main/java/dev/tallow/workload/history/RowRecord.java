package dev.tallow.workload.history;

import dev.tallow.workload.CheckResult;
import dev.tallow.workload.Cut;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.util.Bytes;

/** What clients did to one row. A row's state is its cells as text, and empty if it is absent. */
interface RowRecord {
  /** Explains why a copy at {@code cut} cannot have {@code state}, or returns empty if it can. */
  Optional<String> findViolation(String state, Cut cut);

  /** Formats every cell as {@code family:qualifier@timestamp=value}. */
  static String formatState(Result result) {
    return result.isEmpty()
        ? ""
        : Stream.of(result.rawCells())
            .map(
                cell ->
                    Bytes.toString(CellUtil.cloneFamily(cell))
                        + ":"
                        + Bytes.toString(CellUtil.cloneQualifier(cell))
                        + "@"
                        + cell.getTimestamp()
                        + "="
                        + Bytes.toStringBinary(CellUtil.cloneValue(cell)))
            .collect(Collectors.joining(" "));
  }

  /** Compares the states of a table's rows, by row key, with their records. */
  static CheckResult checkRows(
      Map<String, ? extends RowRecord> records, Map<String, String> states, Cut cut) {
    List<String> violations = new ArrayList<>();
    states.forEach(
        (key, state) -> {
          if (!records.containsKey(key)) {
            violations.add("row " + key + " was never written, but has {" + state + "}");
          }
        });
    records.forEach(
        (key, row) ->
            row.findViolation(states.getOrDefault(key, ""), cut)
                .ifPresent(text -> violations.add("row " + key + " " + text)));
    return new CheckResult(states.size(), violations);
  }
}
