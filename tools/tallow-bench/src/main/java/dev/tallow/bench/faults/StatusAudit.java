package dev.tallow.bench.faults;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tallow.devcluster.client.TallowCli;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * Checks the health that {@code tallow status} claims against the times that it reports, which
 * {@link CopyAudit} proves.
 */
record StatusAudit(TallowCli cli, CampaignLog log, Duration clockUncertainty) {
  void sampleStatus() throws IOException, InterruptedException {
    long requestTime = System.currentTimeMillis() - clockUncertainty.toMillis();
    for (JsonNode tenant : cli.runJson("status").path("tenants")) {
      if (tenant.path("state").asText().equals("healthy")) {
        log.increment("healthy states checked");
        long oldestTime = requestTime - tenant.path("target_seconds").asLong() * 1000;
        for (String field : List.of("restorable_to", "sync_point")) {
          if (TallowCli.parseTime(tenant, field) < oldestTime) {
            log.addFinding(field + " is outside the target of a healthy tenant: " + tenant);
          }
        }
      }
    }
  }

  /** After the last fault, no tenant and no job may stay a problem. */
  void waitUntilHealthy(Duration timeout) throws InterruptedException {
    long deadline = System.nanoTime() + timeout.toNanos();
    while (true) {
      try {
        cli.runJson("status", "--check");
        return;
      } catch (IOException e) {
        if (System.nanoTime() > deadline) {
          log.addFinding("not healthy " + timeout + " after the last fault: " + e.getMessage());
          return;
        }
      }
      Thread.sleep(1000);
    }
  }
}
