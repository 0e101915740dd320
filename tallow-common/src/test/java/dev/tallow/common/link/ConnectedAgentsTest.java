package dev.tallow.common.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Ownership;
import dev.tallow.common.work.Stalls;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConnectedAgentsTest {
  private static final List<String> AGENTS = List.of("a", "b", "earlier-release");

  private long now = 1_000_000;
  private final InstantSource clock = () -> Instant.ofEpochMilli(now);
  private final Stalls stalls = new Stalls(clock);
  private ConnectedAgents first;
  private ConnectedAgents second;

  private record Membership(String getSelf, List<String> getMembers) implements Ownership {}

  @BeforeEach
  void startAgents(@TempDir Path directory) throws IOException {
    Storage spool = Storages.open(new FileObjectStore(directory));
    first = new ConnectedAgents(new Membership("a", AGENTS), spool, clock, new Stalls(clock));
    second = new ConnectedAgents(new Membership("b", AGENTS), spool, clock, stalls);
  }

  @Test
  void disconnectedAgentHasNoKeysAndIsReportedUntilItsLinkReturns() throws IOException {
    Ownership base = new Membership("b", AGENTS);
    List<String> keys =
        IntStream.range(0, 60).mapToObj(index -> "t" + index).filter(base::owns).toList();
    updateAgents(12, true, false);

    for (ConnectedAgents agent : List.of(first, second)) {
      assertThat(keys).map(agent.reassignKeys(base)::getOwner).containsOnly("a");
      assertThat(agent.reassignKeys(base).getMembers()).isEqualTo(AGENTS);
      assertThat(agent.filterMembers().getMembers()).containsExactly("a", "earlier-release");
    }
    assertThat(stalls.listStalls()).hasSize(1);

    updateAgents(2, true, true);
    assertThat(keys).map(first.reassignKeys(base)::getOwner).containsOnly("b");
    assertThat(stalls.listStalls()).isEmpty();
  }

  @Test
  void slowAgentTakesTheKeysIfNoOtherHasALink(@TempDir Path directory) throws IOException {
    record WithSlowAgent(String getSelf, List<String> getMembers, List<String> getSlowMembers)
        implements Ownership {}
    Storage spool = Storages.open(new FileObjectStore(directory));
    Ownership base = new WithSlowAgent("a", List.of("b"), List.of("a"));
    first = new ConnectedAgents(base, spool, clock, new Stalls(clock));
    second =
        new ConnectedAgents(
            new WithSlowAgent("b", List.of("b"), List.of("a")), spool, clock, stalls);
    updateAgents(12, true, false);

    for (ConnectedAgents agent : List.of(first, second)) {
      assertThat(agent.reassignKeys(base).getOwner("tenant")).isEqualTo("a");
      assertThat(agent.filterMembers().getMembers()).containsExactly("a");
    }
  }

  @Test
  void outageOfAllAgentsAndItsEndMoveNothing() throws IOException {
    updateAgents(100, false, false);
    updateAgents(3, true, false);

    assertThat(first.filterMembers().getMembers()).isEqualTo(AGENTS);
    assertThat(stalls.listStalls()).isEmpty();
  }

  private void updateAgents(int roundCount, boolean firstConnected, boolean secondConnected)
      throws IOException {
    for (int round = 0; round < roundCount; round++) {
      now += 5_000;
      first.updateAgents(firstConnected);
      second.updateAgents(secondConnected);
    }
  }
}
