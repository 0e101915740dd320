package dev.tallow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PromotionPollingTest {
  @Test
  void onlyTheFirstRequestIsAnAuditedChange(@TempDir Path directory) throws Exception {
    List<Boolean> dryRuns = new CopyOnWriteArrayList<>();

    int exitCode =
        FakeRemoteApi.executeCommand(
            directory,
            uri -> {
              if (uri.getPath().endsWith("/promote")) {
                dryRuns.add(uri.getQuery().contains("dry_run=true"));
              }
              return Map.of(
                  "tenant", "acme", "promoted", dryRuns.size() == 4, "warnings", List.of());
            },
            "standby",
            "promote",
            "acme");

    assertThat(exitCode).isZero();
    assertThat(dryRuns).containsExactly(false, true, true, true);
  }
}
