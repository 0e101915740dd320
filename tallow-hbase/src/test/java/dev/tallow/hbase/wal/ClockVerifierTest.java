package dev.tallow.hbase.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import dev.tallow.hbase.wal.ClockVerifier.ReferenceClock;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClockVerifierTest {
  private static final long HOUR_MILLIS = 3_600_000;

  private long trueTime = 1_000 * HOUR_MILLIS;
  private long nameNodeOffset;
  private int readCount;
  private final ClockVerifier verifier =
      new ClockVerifier(
          List.of(
              new ReferenceClock(
                  "the NameNode",
                  () -> {
                    readCount++;
                    return trueTime + nameNodeOffset;
                  }),
              new ReferenceClock("the master", () -> trueTime)),
          new Ticker() {
            @Override
            public long read() {
              return TimeUnit.MILLISECONDS.toNanos(trueTime);
            }
          });

  @ParameterizedTest
  @ValueSource(longs = {31_000, -31_000, 2 * HOUR_MILLIS})
  void refusesAStepUntilItIsCorrected(long offset) throws IOException {
    verifier.verifyTime(trueTime);

    assertThatThrownBy(() -> verifier.verifyTime(trueTime + offset))
        .hasMessageContainingAll("the NameNode has", "the master has", "synchronize the clocks");
    assertThatCode(() -> verifier.verifyTime(trueTime)).doesNotThrowAnyException();
  }

  @Test
  void oneWrongReferenceRefusesNothing() {
    nameNodeOffset = -HOUR_MILLIS;

    assertThatCode(() -> verifier.verifyTime(trueTime)).doesNotThrowAnyException();
  }

  @Test
  void readsAReferenceOncePerMinute() throws IOException {
    for (int second = 0; second < 120; second++) {
      verifier.verifyTime(trueTime);
      trueTime += 1_000;
    }

    assertThat(readCount).isEqualTo(2);
  }
}
