package dev.tallow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.hbase.FakeSites;
import dev.tallow.hbase.HBaseSite;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Random operator commands under faults, for tenants with and without a record. */
@ExtendWith(SimulationLogging.class)
class CommandSimulationTest {
  private static final int SEED_COUNT = Seeds.COUNT / 20;

  @Test
  void outputAgreesWithTheWrites(@TempDir Path directory) throws Exception {
    try (HBaseSite remoteHBase =
        FakeSites.createSite(
            directory,
            (proxy, method, arguments) ->
                method.getName().equals("getNamespaceDescriptor")
                    ? NamespaceDescriptor.create("acme").build()
                    : List.of())) {
      Map<String, Long> counts =
          Seeds.runSeeds(SEED_COUNT, seed -> new CommandSimulation(seed, remoteHBase).runToEnd());

      if (Seeds.SELECTED_SEED == null) {
        assertThat(counts.keySet())
            .contains(
                "PROMOTE in no record",
                "PROMOTE in branch",
                "PROMOTE in draining",
                "PROMOTE in activating",
                "FAILBACK in branch",
                "PROMOTE SUCCEEDED under REPOSITORY_FULL",
                "PROMOTE SUCCEEDED under LINK_DOWN",
                "PROMOTE_OFFLINE SUCCEEDED under REMOTE_DOWN",
                "FAILBACK SUCCEEDED under REPOSITORY_OLDER");
      }
    }
  }
}
