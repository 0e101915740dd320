package dev.tallow.hbase.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PingSelectionTest {
  private static final Set<String> NODES =
      IntStream.range(0, 120).mapToObj(index -> "node" + index).collect(Collectors.toSet());

  private final PingSelection selection = new PingSelection();

  @Test
  void roundHasTheNodeThatSlowCallsShareAndOneThatAnswered() {
    selection.recordAnswer("node3");
    NODES.forEach(selection::reportSlowCall);
    selection.reportSlowCall("node77");

    assertThat(selection.selectRound(NODES))
        .contains("node77", "node3")
        .hasSize(PingSelection.MAX_REPORTED_COUNT + 2);
  }

  @Test
  void equallyReportedNodesTakeTurns() {
    Set<String> pinged = new HashSet<>();
    for (int round = 0; round < NODES.size() / PingSelection.MAX_REPORTED_COUNT; round++) {
      NODES.forEach(selection::reportSlowCall);
      pinged.addAll(selection.selectRound(NODES));
    }

    assertThat(pinged).isEqualTo(NODES);
  }
}
