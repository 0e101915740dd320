package dev.tallow.hbase.wal;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SlowReplicasTest {
  private final SlowReplicas replicas = new SlowReplicas();

  private void recordCalls(String address, int millis, int count) {
    for (int index = 0; index < count; index++) {
      replicas.recordLatency(address, Duration.ofMillis(millis).toNanos());
    }
  }

  @Test
  void replicaThatWasSlowLastIsReadLast() {
    recordCalls("fast", 3, 100);
    recordCalls("unlucky", 50, 1);
    recordCalls("slow", 50, 1);

    assertThat(replicas.getRank("unlucky"))
        .isGreaterThan(replicas.getRank("fast"))
        .isLessThan(replicas.getRank("slow"));
  }

  @Test
  void slowProcessDemotesOnlyReplicasThatAreSlowerThanUsual() {
    recordCalls("first", 50, 100);
    recordCalls("usual", 80, 1);
    recordCalls("slow", 400, 1);

    assertThat(replicas.getRank("usual")).isZero();
    assertThat(replicas.getRank("slow")).isPositive();
  }
}
