package dev.tallow.tests.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.tests.harness.ClusterFixture;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Random operator commands and faults on real processes. It is not part of the suite. */
class RandomCommandTrial {
  @RegisterExtension
  static final ClusterFixture FIXTURE = new ClusterFixture(ClusterRounds.createSpec().withoutC2());

  @Test
  void outputAgreesWithTheWrites() throws Exception {
    try (ClusterRounds rounds = new ClusterRounds(FIXTURE, Long.getLong("commands.seed", 1))) {
      String names = System.getProperty("commands.faults");
      List<CommandFault> faults =
          names == null
              ? Stream.generate(rounds::drawFault)
                  .limit(Integer.getInteger("commands.rounds", 10))
                  .toList()
              : Stream.of(names.split(",")).map(CommandFault::valueOf).toList();
      for (CommandFault fault : faults) {
        rounds.addTenants(Integer.getInteger("commands.tenants", 12));
        rounds.runRound(fault);
      }

      assertThat(rounds.listViolations()).isEmpty();
    }
  }
}
