package dev.tallow.core.status;

import dev.tallow.core.link.LinkStatus;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The source site's half of the status.
 *
 * @param headroomBytes what the tenants' queues may grow by until the first eviction
 * @param problems faults that concern more than one tenant's state
 */
public record SourceReport(
    long retainedBytes,
    @Nullable Long snapshotBytes,
    long capBytes,
    double growthBytesPerSecond,
    long headroomBytes,
    LinkStatus link,
    List<String> problems,
    List<SourceTenant> tenants) {
  public SourceReport withProblem(String problem) {
    return new SourceReport(
        retainedBytes,
        snapshotBytes,
        capBytes,
        growthBytesPerSecond,
        headroomBytes,
        link,
        Stream.concat(Stream.of(problem), problems.stream()).toList(),
        tenants);
  }
}
