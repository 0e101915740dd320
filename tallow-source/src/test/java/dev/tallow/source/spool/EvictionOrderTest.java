package dev.tallow.source.spool;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.config.Settings;
import java.util.Map;
import org.junit.jupiter.api.Test;

class EvictionOrderTest {
  private static final Map<String, Long> BYTES =
      Map.of("largest", 500L, "large", 400L, "small", 60L, "smallest", 40L);

  private static String selectVictim(Map<String, String> settings) {
    return EvictionOrder.selectVictim(BYTES, 1000, new Settings(settings)).orElseThrow();
  }

  @Test
  void largestTenantIsEvictedAmongEquals() {
    assertThat(selectVictim(Map.of())).isEqualTo("largest");
  }

  @Test
  void longerTargetIsEvictedFirst() {
    assertThat(selectVictim(Map.of("tenants.largest.target", "30s"))).isEqualTo("large");
  }

  @Test
  void priorityOverridesTarget() {
    assertThat(selectVictim(Map.of("tenants.large.target", "30s", "tenants.largest.priority", "1")))
        .isEqualTo("large");
  }

  @Test
  void tenantUnderItsShareIsNeverEvicted() {
    assertThat(selectVictim(Map.of("tenants.small.priority", "-100"))).isEqualTo("largest");
  }
}
