package dev.tallow.bench.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.devcluster.client.TallowCli;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EventAuditTest {
  private final CampaignLog log = new CampaignLog();
  private final EventAudit audit = new EventAudit(log, new WalPipelines(List.of()));

  private void addLoss(String type, String tenant, long from, long to) {
    audit.addEvent(new EventAudit.Reported(to, type, tenant, from, to, "message"));
  }

  @Test
  void processFaultJustifiesNoArbitraryLoss() {
    long time =
        log.addFault(FaultKind.KILL, "source regionserver", "source-regionserver-1").startTime();
    addLoss("capture_loss", "acme", time, time + 1);
    addLoss("standby_data_loss", "acme", time, time + 1);
    assertThat(log.listFindings()).hasSize(2);
  }

  @Test
  void bitFlipJustifiesCorruptionOfItsTenantOnly() {
    long time = log.addFault(FaultKind.REPOSITORY_BIT_FLIP, "", "acme").startTime();
    addLoss("corruption", "acme", time, time + 1);
    addLoss("corruption", "other", time, time + 1);
    assertThat(log.listFindings()).singleElement().asString().contains("other");
  }

  @Test
  void fullSpoolJustifiesNoLaterLoss() {
    CampaignLog.Fault fault = log.addFault(FaultKind.SPOOL_FULL, "", "");
    fault.markHealed();
    long time = fault.endTime().get();
    addLoss("capture_loss", "during", time, time + 1);
    addLoss("capture_loss", "later", time + 60_000, time + 60_001);
    assertThat(log.listFindings()).singleElement().asString().contains("later");
  }

  @Test
  void olderSpoolJustifiesOnlyTheRebaselinesThatNameIt() {
    CampaignLog.Fault fault = log.addFault(FaultKind.SPOOL_ROLLBACK, "", "");
    fault.markHealed();
    long time = fault.startTime();
    long laterTime = time + 600_000;
    Map.of("acme", time, "later", laterTime)
        .forEach(
            (tenant, resetTime) -> {
              String message = "older copy (detected at " + Instant.ofEpochMilli(resetTime) + ")";
              audit.addEvent(
                  new EventAudit.Reported(
                      laterTime, "rebaseline", tenant, laterTime, laterTime, message));
            });
    addLoss("rebaseline", "other", time, time);
    assertThat(log.listFindings()).hasSize(2).noneMatch(finding -> finding.contains("acme"));
  }

  @Test
  void reportedGapEndsAtTheCutOfTheNextFull() {
    addLoss("capture_loss", "acme", 100, 200);
    List<TallowCli.BackupStatus> backups =
        List.of(new TallowCli.BackupStatus("id", "full", "complete", 400, 300, 500));
    assertThat(
            Stream.of(99L, 150L, 399L, 400L)
                .map(time -> audit.isGapReported("acme", time, backups)))
        .containsExactly(false, true, true, false);
    assertThat(audit.isGapReported("other", 150, backups)).isFalse();
  }
}
