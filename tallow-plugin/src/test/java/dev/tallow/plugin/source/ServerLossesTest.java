package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;

class ServerLossesTest {
  private final ServerLosses losses = new ServerLosses();
  private int lossCount;

  @Test
  void repeatedLossesStayWithTheirTables() {
    LossRecord other = addLoss("other", "t");
    LossRecord single = addLoss("acme", "single");
    LossRecord last = single;
    for (int index = 0; index < 2 * ServerLosses.MAX_COUNT_PER_TENANT; index++) {
      last = addLoss("acme", "t" + index % 10);
    }

    assertThat(losses.listLosses())
        .hasSize(ServerLosses.MAX_COUNT_PER_TENANT + 1)
        .contains(other, single, last)
        .allMatch(loss -> loss.findTable().isPresent());
  }

  @Test
  void lossesOfTooManyTablesBecomeOneOfTheirTenant() {
    LossRecord other = addLoss("other", "t");
    LossRecord last = other;
    for (int index = 0; index <= ServerLosses.MAX_COUNT_PER_TENANT; index++) {
      last = addLoss("acme", "t" + index);
    }

    assertThat(last.tenants()).containsExactly("acme");
    assertThat(last.findTable()).isEmpty();
    assertThat(losses.listLosses()).containsExactlyInAnyOrder(other, last);
  }

  private LossRecord addLoss(String tenant, String table) {
    String id = "server." + ++lossCount + "@" + table;
    return losses.addLoss(new LossRecord(id, "server", Set.of(tenant), false, 1, 1, "cause"));
  }
}
