package dev.tallow.core.status;

import dev.tallow.core.link.LinkStatus;
import java.util.List;
import java.util.stream.Stream;

/**
 * The remote site's half of the status.
 *
 * @param lastReceivedAt when any tenant's log last advanced; zero if never
 */
public record RemoteReport(
    LinkStatus link, long lastReceivedAt, List<String> problems, List<RemoteTenant> tenants) {
  public RemoteReport withProblem(String problem) {
    return new RemoteReport(
        link,
        lastReceivedAt,
        Stream.concat(Stream.of(problem), problems.stream()).toList(),
        tenants);
  }
}
