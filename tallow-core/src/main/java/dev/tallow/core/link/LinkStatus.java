package dev.tallow.core.link;

import dev.tallow.core.store.CorruptObjectException;
import dev.tallow.core.store.ObjectStore;
import dev.tallow.core.store.Storage;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The link as all agents last reported it. Rates are in bytes per second.
 *
 * @param sentBytes since each running agent started
 * @param backlogs the tenants that are not caught up, by namespace
 */
public record LinkStatus(
    boolean up,
    long bandwidth,
    long sendRate,
    Map<TrafficClass, Long> sentBytes,
    Map<String, Backlog> backlogs) {
  private static final Logger LOG = LoggerFactory.getLogger(LinkStatus.class);

  /**
   * A tenant's unsent log.
   *
   * @param etaSeconds null if the link is down or cannot drain it at the current rates
   */
  public record Backlog(long bytes, @Nullable Long etaSeconds) {}

  /** Reads the status from the spool or from the repository. */
  public static LinkStatus read(Storage storage, long now) throws IOException {
    List<AgentLinkReport> reports = new ArrayList<>();
    for (ObjectStore.Entry entry : storage.objects().list(AgentLinkReport.DIRECTORY)) {
      String name = AgentLinkReport.DIRECTORY + "/" + entry.name();
      try {
        reports.add(storage.readDocument(name, AgentLinkReport.class));
      } catch (FileNotFoundException | CorruptObjectException e) {
        LOG.debug("skipping link report {}, which its agent replaces", name, e);
      }
    }
    return combine(reports.stream().filter(report -> report.expiresAt() >= now).toList());
  }

  static LinkStatus combine(List<AgentLinkReport> reports) {
    boolean up = reports.stream().anyMatch(AgentLinkReport::up);
    long bandwidth = reports.stream().mapToLong(AgentLinkReport::bandwidth).min().orElse(0);
    long sendRate = reports.stream().mapToLong(AgentLinkReport::sendRate).sum();
    long spareRate = sendRate - reports.stream().mapToLong(AgentLinkReport::liveWriteRate).sum();
    Map<TrafficClass, Long> sentBytes = new EnumMap<>(TrafficClass.class);
    List<Map.Entry<String, AgentLinkReport.TenantLoad>> loads = new ArrayList<>();
    for (AgentLinkReport report : reports) {
      report.sentBytes().forEach((type, bytes) -> sentBytes.merge(type, bytes, Long::sum));
      loads.addAll(report.backlogs().entrySet());
    }
    // A tenant is caught up once it and every smaller backlog are sent, with their new writes.
    loads.sort(Comparator.comparingLong(entry -> entry.getValue().backlogBytes()));
    Map<String, Backlog> backlogs = new TreeMap<>();
    long bytesAhead = 0;
    for (Map.Entry<String, AgentLinkReport.TenantLoad> entry : loads) {
      bytesAhead += entry.getValue().backlogBytes();
      spareRate -= entry.getValue().writeRate();
      Long etaSeconds = up && spareRate > 0 ? Long.valueOf(bytesAhead / spareRate) : null;
      backlogs.put(entry.getKey(), new Backlog(entry.getValue().backlogBytes(), etaSeconds));
    }
    return new LinkStatus(up, bandwidth, sendRate, sentBytes, backlogs);
  }
}
