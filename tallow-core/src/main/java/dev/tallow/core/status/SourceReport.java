package dev.tallow.core.status;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The source site's half of the status.
 *
 * @param linkUp null if no agent made the report
 * @param problems faults that concern more than one tenant's state
 */
public record SourceReport(
    long retainedBytes,
    long capBytes,
    double growthBytesPerSecond,
    long headroomBytes,
    @Nullable Boolean linkUp,
    List<String> problems,
    List<SourceTenant> tenants) {
  public SourceReport withProblem(String problem) {
    return new SourceReport(
        retainedBytes,
        capBytes,
        growthBytesPerSecond,
        headroomBytes,
        linkUp,
        Stream.concat(Stream.of(problem), problems.stream()).toList(),
        tenants);
  }
}
