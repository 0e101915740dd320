package dev.tallow.operations.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimesTest {
  private static final Instant NOW = Instant.parse("2026-03-01T12:15:00Z");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2026-03-01T12:00:00Z",
        "2026-03-01t12:00:00.000z",
        "2026-03-01 14:00:00+02:00",
        "2026-03-01T17:30:00+0530",
        "2026-03-01 17:30:00 +0530",
        "2026-03-01 07:00-05",
        "2026-03-01 12:00:00 UTC",
        "2026-03-01T12:00:00 gmt",
        " 1772366400000 ",
        "-15m",
        "now - 15 min"
      })
  void parsesEveryFormOfOneTime(String text) {
    assertThat(Times.formatTime(Times.parseTime(text, NOW))).isEqualTo("2026-03-01T12:00:00.000Z");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "2026-03-01T12:00:00",
        "2026-03-01",
        "1772366400",
        "-15",
        "15m",
        "yesterday",
        "2026-03-01 12:00:00 IST",
        "2026-02-30T12:00:00Z"
      })
  void refusesAmbiguousTimes(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> Times.parseTime(text, NOW));
  }
}
