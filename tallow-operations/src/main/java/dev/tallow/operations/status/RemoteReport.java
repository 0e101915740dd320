package dev.tallow.operations.status;

import dev.tallow.common.link.LinkStatus;
import dev.tallow.common.primary.Site;
import dev.tallow.common.work.Stall;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The remote site's half of the status.
 *
 * @param lastReceivedAt when any tenant's log last advanced; zero if never
 */
public record RemoteReport(
    LinkStatus link,
    long lastReceivedAt,
    List<String> problems,
    List<Stall> stalls,
    List<RemoteTenant> tenants) {

  /** The report of an earlier release lacks {@code stalls}. */
  public RemoteReport {
    stalls = Objects.requireNonNullElse(stalls, List.of());
  }

  public RemoteReport withProblem(String problem) {
    return new RemoteReport(
        link,
        lastReceivedAt,
        Stream.concat(Stream.of(problem), problems.stream()).toList(),
        stalls,
        tenants);
  }

  /** Returns, by namespace, the deposed primary that may accept writes beside the new one. */
  Map<String, Site> listUnfencedSites() {
    Map<String, Site> sites = new TreeMap<>();
    tenants.forEach(
        tenant ->
            tenant.findUnfencedSite().ifPresent(site -> sites.put(tenant.getId().name(), site)));
    return sites;
  }

  /** Returns, by namespace, the id that holds the tenant's current data. */
  public Map<String, RemoteTenant> selectCurrentTenants() {
    Map<String, RemoteTenant> current = new TreeMap<>();
    for (RemoteTenant tenant : tenants) {
      current.merge(
          tenant.getId().name(),
          tenant,
          (older, newer) ->
              older.controls().isCapturedAtRemote()
                      || older
                          .controls()
                          .replacesLaterId(newer.getId(), newer.controls(), newer.logEnd().time())
                      || (newer.controls().failover() != null && !newer.controls().isActiveBranch())
                  ? older
                  : newer);
    }
    return current;
  }
}
