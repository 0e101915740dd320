package dev.tallow.core.status;

import dev.tallow.core.link.LinkStatus;
import java.util.List;
import java.util.stream.Stream;

/** The remote site's half of the status. */
public record RemoteReport(LinkStatus link, List<String> problems, List<RemoteTenant> tenants) {
  public RemoteReport withProblem(String problem) {
    return new RemoteReport(
        link, Stream.concat(Stream.of(problem), problems.stream()).toList(), tenants);
  }
}
