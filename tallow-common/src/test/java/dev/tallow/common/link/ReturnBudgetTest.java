package dev.tallow.common.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.config.Settings;
import dev.tallow.common.model.RefusedException;
import java.time.InstantSource;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReturnBudgetTest {
  @Test
  void serversShareHalfOfTheLinkUnlessTheReturnBandwidthIsSet() {
    assertThat(getSliceBytes(Map.of("link.bandwidth", "8Mbps"), 2)).isEqualTo(25_000);
    assertThat(
            getSliceBytes(Map.of("link.bandwidth", "8Mbps", "link.return-bandwidth", "80Mbps"), 1))
        .isEqualTo(1_000_000);
    assertThatThrownBy(() -> getSliceBytes(Map.of(), 1))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("link.return-bandwidth");
  }

  private static int getSliceBytes(Map<String, String> values, int serverCount) {
    return new ReturnBudget(() -> new Settings(values), InstantSource.system(), () -> serverCount)
        .getSliceBytes();
  }
}
