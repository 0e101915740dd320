package dev.tallow.source.capture;

import dev.tallow.common.link.BarrierRequests;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Runs the barriers that the remote site has requested from this agent. Not thread-safe. */
public final class RequestedBarriers {
  private final CaptureClock captureClock;
  private final Map<BarrierRequests.Request, CaptureClock.Barrier> barriers = new HashMap<>();

  public RequestedBarriers(CaptureClock captureClock) {
    this.captureClock = captureClock;
  }

  /** Starts one barrier per tenant for the new {@code requests}, and ends those of all others. */
  public void setRequests(Set<BarrierRequests.Request> requests) throws IOException {
    barriers.keySet().retainAll(requests);
    Map<String, CaptureClock.Barrier> startedByTenant = new HashMap<>();
    for (BarrierRequests.Request request : requests) {
      if (!barriers.containsKey(request)) {
        if (!startedByTenant.containsKey(request.tenant())) {
          startedByTenant.put(request.tenant(), captureClock.startBarrier(request.tenant()));
        }
        barriers.put(request, startedByTenant.get(request.tenant()));
      }
    }
  }

  /** Returns the results of the barriers that capture has passed. */
  public BarrierRequests.Poll pollResults() throws IOException {
    List<BarrierRequests.Result> results = new ArrayList<>();
    for (Map.Entry<BarrierRequests.Request, CaptureClock.Barrier> entry : barriers.entrySet()) {
      entry
          .getValue()
          .poll()
          .ifPresent(time -> results.add(new BarrierRequests.Result(entry.getKey(), time)));
    }
    return new BarrierRequests.Poll(results);
  }
}
