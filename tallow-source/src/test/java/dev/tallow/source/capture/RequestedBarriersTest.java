package dev.tallow.source.capture;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.link.BarrierRequests.Request;
import dev.tallow.common.link.BarrierRequests.Result;
import java.io.IOException;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RequestedBarriersTest implements CaptureClock {
  private long resolvedTime;

  @Test
  void laterRequestNeitherSharesNorPostponesAnEarlierBarrier() throws IOException {
    RequestedBarriers barriers = new RequestedBarriers(this);
    Request earlier = Request.create("acme");
    Request later = Request.create("acme");

    barriers.setRequests(Set.of(earlier));
    resolvedTime = 1;
    barriers.setRequests(Set.of(earlier, later));
    assertThat(barriers.pollResults().results()).isEmpty();

    resolvedTime = 2;
    assertThat(barriers.pollResults().results()).containsExactly(new Result(earlier, 2));

    resolvedTime = 3;
    barriers.setRequests(Set.of(later));
    assertThat(barriers.pollResults().results()).containsExactly(new Result(later, 3));
  }

  @Override
  public OptionalLong getResolvedTime(String tenant) {
    return OptionalLong.of(resolvedTime);
  }

  @Override
  public Barrier startBarrier(String tenant) {
    long time = resolvedTime + 2;
    return () -> resolvedTime >= time ? OptionalLong.of(time) : OptionalLong.empty();
  }
}
