package dev.tallow.agent.failover;

import dev.tallow.common.full.FailbackRemote;
import dev.tallow.common.link.TrafficClass;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.TenantId;
import dev.tallow.rpc.LinkClient;
import dev.tallow.rpc.RpcMethod;
import dev.tallow.rpc.full.FailoverMethods;
import java.io.IOException;

/** Reaches the servers' side of a failback over the link. */
record LinkFailbackRemote(LinkClient link) implements FailbackRemote {

  @Override
  public Description describeRange(Range range) throws IOException, InterruptedException {
    return call(FailoverMethods.DESCRIBE_RANGE, range.full().tenant(), range);
  }

  @Override
  public Page readSymbols(SymbolRequest request) throws IOException, InterruptedException {
    return call(FailoverMethods.READ_SYMBOLS, request.range().full().tenant(), request);
  }

  @Override
  public Page readRows(RowRequest request) throws IOException, InterruptedException {
    return call(FailoverMethods.READ_ROWS, request.range().full().tenant(), request);
  }

  /** Repeats the request through an outage, so that the step keeps its progress. */
  <Q, R> R call(RpcMethod<Q, R> method, TenantId branch, Q request)
      throws IOException, InterruptedException {
    // A handler waits for link.return-bandwidth, so it must not be one of the log's.
    return link.callWithRetries(
        method, branch.name(), branch.name(), TrafficClass.BASELINE, request, Cell.EMPTY);
  }
}
