package dev.tallow.common.link;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Storage;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The link as all agents last reported it. Rates are in bytes per second.
 *
 * @param sentBytes since each running agent started
 * @param backlogs the tenants that are not caught up, by namespace
 * @param capacity the newest measurement; null if there is none, or the agents now send more
 */
public record LinkStatus(
    boolean up,
    long bandwidth,
    long sendRate,
    Map<TrafficClass, Long> sentBytes,
    Map<String, Backlog> backlogs,
    @Nullable LinkCapacity capacity) {
  private static final Logger LOG = LoggerFactory.getLogger(LinkStatus.class);
  private static final double SATURATED_FRACTION = 0.8;

  /**
   * A tenant's unsent log.
   *
   * @param etaSeconds null if the link is down or cannot drain it at the current rates
   * @param inTargetSeconds until the tenant is inside its target; null in the same cases
   */
  public record Backlog(long bytes, @Nullable Long etaSeconds, @Nullable Long inTargetSeconds) {}

  /** Whether the agents send at nearly {@code link.bandwidth}. */
  @JsonIgnore
  public boolean isSaturated() {
    return sendRate > bandwidth * SATURATED_FRACTION;
  }

  /** Reads the status from the spool or from the repository. */
  public static LinkStatus read(Storage storage, long now) throws IOException {
    return combine(List.copyOf(readReports(storage, now).values()));
  }

  /** Reads the reports that have not expired, by agent name. */
  public static Map<String, AgentLinkReport> readReports(Storage storage, long now)
      throws IOException {
    Map<String, AgentLinkReport> reports = new TreeMap<>();
    readAdvisory(storage, AgentLinkReport.DIRECTORY, AgentLinkReport.class)
        .forEach(
            (name, report) -> {
              if (report.expiresAt() >= now) {
                reports.put(
                    new String(HexFormat.of().parseHex(name), StandardCharsets.UTF_8), report);
              }
            });
    return reports;
  }

  static <T> Map<String, T> readAdvisory(Storage storage, String directory, Class<T> type)
      throws IOException {
    Map<String, T> documents = new TreeMap<>();
    for (ObjectStore.Entry entry : storage.objects().list(directory)) {
      String name = directory + "/" + entry.name();
      try {
        documents.put(entry.name(), storage.readDocument(name, type));
      } catch (FileNotFoundException | CorruptObjectException e) {
        LOG.debug("skipping {}, which its process replaces", name, e);
      }
    }
    return documents;
  }

  static LinkStatus combine(List<AgentLinkReport> reports) {
    boolean up = reports.stream().anyMatch(AgentLinkReport::up);
    long bandwidth = reports.stream().mapToLong(AgentLinkReport::bandwidth).min().orElse(0);
    long sendRate = reports.stream().mapToLong(AgentLinkReport::sendRate).sum();
    long spareRate = sendRate - reports.stream().mapToLong(AgentLinkReport::liveWriteRate).sum();
    Map<TrafficClass, Long> sentBytes = new EnumMap<>(TrafficClass.class);
    Map<String, AgentLinkReport.TenantLoad> loads = new TreeMap<>();
    for (AgentLinkReport report : reports) {
      report.sentBytes().forEach((type, bytes) -> sentBytes.merge(type, bytes, Long::sum));
      loads.putAll(report.backlogs());
    }
    LinkCapacity capacity =
        reports.stream()
            .map(AgentLinkReport::capacity)
            .filter(Objects::nonNull)
            .max(Comparator.comparingLong(LinkCapacity::measuredAt))
            .filter(
                measured -> measured.current() || measured.rate() >= sendRate * SATURATED_FRACTION)
            .orElse(null);
    return new LinkStatus(
        up,
        bandwidth,
        sendRate,
        sentBytes,
        CatchUpForecast.predictBacklogs(loads, up ? spareRate : 0),
        capacity);
  }
}
