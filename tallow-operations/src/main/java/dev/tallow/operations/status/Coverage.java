package dev.tallow.operations.status;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What the plugins of the source's HBase processes report.
 *
 * @param faults those that a plugin reports about itself
 * @param silentProcesses why each process that may only be paused or restarting did not answer
 */
public record Coverage(List<String> faults, Map<String, String> silentProcesses) {
  public static final Coverage COMPLETE = new Coverage(List.of(), Map.of());

  public List<String> listProblems() {
    return Stream.concat(
            faults.stream(),
            silentProcesses.keySet().stream().flatMap(process -> describeSilence(process).stream()))
        .toList();
  }

  Optional<String> describeSilence(String process) {
    return Optional.ofNullable(silentProcesses.get(process))
        .map(cause -> process + ": the plugin does not answer: " + cause);
  }
}
