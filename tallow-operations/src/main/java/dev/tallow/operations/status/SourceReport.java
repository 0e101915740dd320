package dev.tallow.operations.status;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.tallow.common.link.LinkStatus;
import dev.tallow.common.work.Stall;
import dev.tallow.source.spool.SpoolState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The source site's half of the status.
 *
 * @param headroomBytes what the tenants' queues may grow by until the first eviction
 * @param problems faults that concern more than one tenant's state
 * @param coverageFaults those of the problems that a plugin reports
 * @param silentProcesses see {@link Coverage}
 */
public record SourceReport(
    long retainedBytes,
    @Nullable Long snapshotBytes,
    long capBytes,
    double growthBytesPerSecond,
    long headroomBytes,
    LinkStatus link,
    List<String> problems,
    List<String> coverageFaults,
    Map<String, String> silentProcesses,
    List<Stall> stalls,
    List<SourceTenant> tenants) {

  /** The report of an earlier release lacks {@code silentProcesses} and {@code stalls}. */
  public SourceReport {
    silentProcesses = Objects.requireNonNullElse(silentProcesses, Map.of());
    stalls = Objects.requireNonNullElse(stalls, List.of());
  }

  /** Whether log accumulates, as far as the source can tell. */
  @JsonIgnore
  public boolean isBacklogged() {
    return !link.up()
        || !link.backlogs().isEmpty()
        || tenants.stream().anyMatch(tenant -> tenant.mode() == SpoolState.Mode.PAUSED);
  }

  /** Returns the time until the first eviction, or null if the retained log is not growing. */
  public @Nullable Long estimateSecondsUntilCap() {
    return growthBytesPerSecond >= 1 ? Math.round(headroomBytes / growthBytesPerSecond) : null;
  }

  public SourceReport withProblem(String problem) {
    return new SourceReport(
        retainedBytes,
        snapshotBytes,
        capBytes,
        growthBytesPerSecond,
        headroomBytes,
        link,
        Stream.concat(Stream.of(problem), problems.stream()).toList(),
        coverageFaults,
        silentProcesses,
        stalls,
        tenants);
  }

  @JsonIgnore
  public Coverage getCoverage() {
    return new Coverage(coverageFaults, silentProcesses);
  }
}
