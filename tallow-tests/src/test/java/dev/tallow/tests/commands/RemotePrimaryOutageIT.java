package dev.tallow.tests.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.primary.Site;
import dev.tallow.tests.commands.CommandOutput.Status;
import dev.tallow.tests.commands.OperatorCommand.Kind;
import dev.tallow.tests.harness.ClusterFixture;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An outage of the whole link while the remote site is primary, for both kinds of tenant. */
class RemotePrimaryOutageIT {
  @RegisterExtension
  static final ClusterFixture FIXTURE = new ClusterFixture(ClusterRounds.createSpec());

  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  @ParameterizedTest
  @ValueSource(strings = {"switched", "rejoined"})
  void backupsContinueAndTheSourceCatchesUp(String tenant) throws Exception {
    ClusterFaults faults = new ClusterFaults(FIXTURE);
    try (ClusterTarget target =
        new ClusterTarget(FIXTURE, faults, ClusterRounds.openClients(FIXTURE), tenant)) {
      target.createTenant();
      CommandSequence sequence = new CommandSequence(target, 1, System.out::println);
      if (tenant.equals("switched")) {
        runCommand(sequence, Kind.SWITCHOVER, Site.REMOTE);
      } else {
        runCommand(sequence, Kind.PROMOTE, Site.REMOTE);
        runCommand(sequence, Kind.REJOIN, Site.SOURCE);
      }

      faults.startFault(CommandFault.LINK_DOWN);
      try {
        long outageTime = target.getTime();
        OperatorCommand switchover =
            OperatorCommand.create(Kind.SWITCHOVER, Site.SOURCE)
                .withTimeout(Duration.ofSeconds(15));
        assertThat(sequence.runCommand(switchover).status()).isNotEqualTo(Status.SUCCEEDED);
        assertThat(target.waitForRecoveryPoint(TIMEOUT).status()).isEqualTo(Status.SUCCEEDED);
        Set<Integer> sourceRows = target.scanRows(Site.SOURCE);
        assertThat(target.listWrites())
            .filteredOn(write -> write.outcome() == CommandTarget.Outcome.ACKNOWLEDGED)
            .filteredOn(write -> write.startTime() > outageTime)
            .isNotEmpty()
            .noneMatch(write -> sourceRows.contains(write.id()));
      } finally {
        faults.endFault(CommandFault.LINK_DOWN);
      }

      sequence.checkRecovery(CommandFault.LINK_DOWN);
      runCommand(sequence, Kind.FAILBACK, Site.SOURCE);
      // A restore to the source reads its HDFS through the link.
      FIXTURE.runJson(
          "restore", tenant, "--latest", "--site", "source", "--to-namespace", tenant + "_copy");
    }
  }

  private static void runCommand(CommandSequence sequence, Kind kind, Site site) throws Exception {
    CommandOutput output =
        sequence.runCommand(OperatorCommand.create(kind, site).withTimeout(TIMEOUT));
    assertThat(output.status()).as("%s", output).isEqualTo(Status.SUCCEEDED);
  }
}
