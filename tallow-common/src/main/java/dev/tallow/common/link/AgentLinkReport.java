package dev.tallow.common.link;

import dev.tallow.common.store.Storage;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One agent's view of the link, stored at both sites for {@link LinkStatus}. Rates are in bytes per
 * second.
 *
 * @param expiresAt the report is ignored after this time, by the clock of the site that stores it
 * @param sentBytes since the agent started
 * @param liveWriteRate the rate at which caught-up tenants add log
 * @param backlogs the other tenants, by namespace
 * @param capacity null unless this agent waited for the link in the last day
 */
public record AgentLinkReport(
    long expiresAt,
    boolean up,
    long bandwidth,
    long sendRate,
    Map<TrafficClass, Long> sentBytes,
    long liveWriteRate,
    Map<String, TenantLoad> backlogs,
    @Nullable LinkCapacity capacity) {
  static final String DIRECTORY = "status/link";

  /**
   * A tenant's unsent log, which is zero if it is caught up, and the rate at which it grows.
   *
   * @param overdueBytes what must cross before the tenant is inside its target
   * @param dueBytes the same with the margin that {@link Priorities} keeps
   * @param slackSeconds until any of the log is due
   */
  public record TenantLoad(
      long backlogBytes,
      long writeRate,
      int priority,
      long overdueBytes,
      long dueBytes,
      long slackSeconds) {}

  public AgentLinkReport withExpiry(long time) {
    return new AgentLinkReport(
        time, up, bandwidth, sendRate, sentBytes, liveWriteRate, backlogs, capacity);
  }

  public void store(Storage storage, String agent) throws IOException {
    // An agent's name is arbitrary text, and must stay one path component.
    String name = HexFormat.of().formatHex(agent.getBytes(StandardCharsets.UTF_8));
    storage.objects().replace(DIRECTORY + "/" + name, storage.documents().encode(this));
  }
}
