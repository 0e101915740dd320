package dev.tallow.rpc.full;

import dev.tallow.common.link.DrainMessages;
import dev.tallow.common.model.Failover;
import dev.tallow.common.model.TenantId;
import dev.tallow.rpc.RpcMethod;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The link requests that fence a source, and confirm the end of a fence. */
public final class FailoverMethods {
  /** An agent that could not read these responses would leave a deposed source writable. */
  public static final int RESPONSE_VERSION = 5;

  public static final RpcMethod<Poll, Tasks> POLL =
      new RpcMethod<>("failover.poll", Poll.class, Tasks.class, RESPONSE_VERSION);
  public static final RpcMethod<DrainMessages.Poll, DrainMessages.Tasks> POLL_DRAINS =
      new RpcMethod<>(
          "failover.drains", DrainMessages.Poll.class, DrainMessages.Tasks.class, RESPONSE_VERSION);
  public static final RpcMethod<FinishedFailback, ReportReply> REPORT_FINISHED =
      new RpcMethod<>(
          "failover.finished", FinishedFailback.class, ReportReply.class, RESPONSE_VERSION);

  /** An agent's question; {@code fences} are the branches for which it has fenced the source. */
  public record Poll(String agent, List<String> agents, Set<TenantId> fences) {}

  /** The branches that need something of the agent. */
  public record Tasks(Map<TenantId, Failover> branches) {}

  /** The source's record that {@code branch}, whose fence it has removed, has failed back. */
  public record FinishedFailback(TenantId branch, long protectedFrom) {}

  /** Whether the step is over; if not, the agent repeats its report. */
  public record ReportReply(boolean ended) {}

  private FailoverMethods() {}
}
