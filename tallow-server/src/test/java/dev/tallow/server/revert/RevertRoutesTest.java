package dev.tallow.server.revert;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.remote.revert.Reverts;
import dev.tallow.rpc.api.ApiException;
import dev.tallow.rpc.api.RevertView;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;

class RevertRoutesTest {
  private static final Instant NOW = Instant.parse("2027-01-07T12:00:00Z");
  private static final Duration DELAY = Duration.ofHours(1);

  @Test
  void rangeWithoutAnEndStopsWhenItsRequestArrived() {
    long receivedTime = NOW.minus(DELAY).toEpochMilli();

    assertThat(convertDelayedRequest(nanos -> {}).to())
        .isBetween(receivedTime - DELAY.toMillis() / 2, receivedTime);
  }

  @Test
  void requestThatAPauseDelayedIsRefused() {
    ApiException refusal = new ApiException(ApiException.UNAVAILABLE, "paused");

    assertThatThrownBy(
            () ->
                convertDelayedRequest(
                    nanos -> {
                      throw refusal;
                    }))
        .isSameAs(refusal);
  }

  private static Reverts.Request convertDelayedRequest(LongConsumer pauseCheck) {
    return RevertRoutes.convertRequest(
        new RevertView.Request("acme", "t", Instant.EPOCH, null, "", "", false),
        System.nanoTime() - DELAY.toNanos(),
        InstantSource.fixed(NOW),
        pauseCheck);
  }
}
