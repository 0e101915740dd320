package dev.tallow.bench.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.devcluster.Node;
import dev.tallow.devcluster.Role;
import dev.tallow.devcluster.Site;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class WalPipelinesTest {
  private static final Node FIRST = new Node(Site.SOURCE, Role.DATANODE, 1, "localhost", 11);
  private static final Node SECOND = new Node(Site.SOURCE, Role.DATANODE, 2, "localhost", 12);
  private static final Node THIRD = new Node(Site.SOURCE, Role.DATANODE, 3, "localhost", 13);
  private static final Node SERVER = new Node(Site.SOURCE, Role.REGIONSERVER, 1, "localhost", 20);
  private static final WalPipelines.Wal WAL = new WalPipelines.Wal("localhost,20,5", 1_000);
  private static final EventAudit.Reported TAIL_LOSS =
      createLoss("may lack its last acknowledged writes: its server died");

  private final WalPipelines pipelines = new WalPipelines(List.of(FIRST, SECOND, THIRD, SERVER));

  private static EventAudit.Reported createLoss(String cause) {
    String message =
        "the WAL that %s began at %s %s"
            .formatted(WAL.server(), Instant.ofEpochMilli(WAL.creationTime()), cause);
    return new EventAudit.Reported(2_000, "capture_loss", "acme", 1_500, 1_900, message);
  }

  @Test
  void everyDataNodeOfThePipelineMustEndBetweenTheWalsCreationAndTheEvent() {
    pipelines.recordPipeline(WAL, Set.of(FIRST, SECOND));
    pipelines.recordTermination(FIRST.getName(), 1_500);
    pipelines.recordTermination(THIRD.getName(), 1_500);
    pipelines.recordTermination(SECOND.getName(), 999);
    pipelines.recordTermination(SECOND.getName(), 2_001);
    assertThat(pipelines.justifies(TAIL_LOSS)).isFalse();

    pipelines.recordTermination(SECOND.getName(), 1_600);
    assertThat(pipelines.justifies(TAIL_LOSS)).isTrue();
    assertThat(pipelines.justifies(createLoss("was deleted before capture"))).isFalse();
  }

  @Test
  void walWithoutAKnownPipelineNeedsEveryDataNodeOfItsSite() {
    pipelines.recordTermination(FIRST.getName(), 1_500);
    pipelines.recordTermination(SECOND.getName(), 1_500);
    assertThat(pipelines.justifies(TAIL_LOSS)).isFalse();

    pipelines.recordTermination(THIRD.getName(), 1_500);
    assertThat(pipelines.justifies(TAIL_LOSS)).isTrue();
  }
}
