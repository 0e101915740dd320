package dev.tallow.operations.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.config.Settings;
import dev.tallow.common.link.LinkStatus;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.Failover;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.Switchover;
import dev.tallow.common.work.Stall;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.Window;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a tenant's token sees of the source's id while the tenant is promoted. */
class PromotedScopeTest {
  private static final TenantId TENANT = new TenantId("acme", 1);
  private static final long SYNC_POINT = 500;
  private static final long LOG_END = 900;

  private static RemoteReport readReport(long divergenceEnd) throws Exception {
    return readReport(
        Controls.NONE.withDivergence(
            new Controls.Divergence(new TenantId("acme", 600), SYNC_POINT, divergenceEnd)));
  }

  private static RemoteReport createOperatorsReport(Controls controls) {
    RemoteTenant catalog =
        new RemoteTenant(
            TENANT.toString(),
            LOG_END,
            0,
            false,
            false,
            new Window(100, LOG_END),
            true,
            null,
            new RemoteTenant.Position(LOG_END, LOG_END),
            null,
            new RemoteTenant.Usage(0, 0, 0),
            null,
            controls,
            null,
            null,
            false,
            Set.of());
    LinkStatus link = new LinkStatus(true, 0, 0, Map.of(), Map.of(), null);
    return new RemoteReport(link, LOG_END, List.of(), List.of(), List.of(catalog));
  }

  private static RemoteReport readReport(Controls controls) throws Exception {
    return new TenantScope(TENANT)
        .restrictRemote(
            new SiteReader<>() {
              @Override
              public RemoteReport readReport(String tenant) {
                return createOperatorsReport(controls);
              }

              @Override
              public List<Event> readEvents(String tenant, int limit) {
                return List.of();
              }
            })
        .readReport(null);
  }

  @Test
  void recoveryPointStaysAtThePromotion() throws Exception {
    RemoteReport report = readReport(Long.MAX_VALUE);

    assertThat(report.tenants().get(0).getRecoveryPoint()).isEqualTo(SYNC_POINT);
    assertThat(report.stalls())
        .extracting(Stall::cause)
        .singleElement()
        .asString()
        .contains("promoted");
  }

  @Test
  void primarySiteFollowsThePromotionAndTheFailback() throws Exception {
    Failover promoted =
        new Failover(TENANT, SYNC_POINT, Failover.Phase.PROMOTED, LOG_END, null, 0, null, null);

    assertThat(readPrimarySite(readReport(Controls.NONE))).isEqualTo(Site.SOURCE);
    assertThat(readPrimarySite(readReport(Long.MAX_VALUE))).isEqualTo(Site.REMOTE);
    assertThat(readPrimarySite(readReport(Controls.NONE.withFailover(promoted))))
        .isEqualTo(Site.REMOTE);
    assertThat(readPrimarySite(readReport(700))).isEqualTo(Site.SOURCE);
  }

  private static Site readPrimarySite(RemoteReport report) {
    return StatusMerger.mergeReports(null, report, null, List.of(), new Settings(Map.of()), LOG_END)
        .tenants()
        .get(0)
        .primarySite();
  }

  @Test
  void errorsOfASwitchoverAndAFailbackAreHidden() throws Exception {
    String error = "Call From namenode1 failed";
    Controls controls =
        Controls.NONE
            .withFailover(
                new Failover(
                    TENANT, SYNC_POINT, Failover.Phase.PROMOTED, LOG_END, null, 0, error, null))
            .withSwitchover(new Switchover(Site.REMOTE, false, LOG_END, 0, 0, null, 0, 0, error));

    assertThat(readReport(controls).toString()).doesNotContain(error).contains("has the cause");
  }

  @Test
  void recoveryPointAdvancesAfterTheFailback() throws Exception {
    RemoteReport report = readReport(700);

    assertThat(report.tenants().get(0).getRecoveryPoint()).isEqualTo(LOG_END);
    assertThat(report.stalls()).isEmpty();
  }

  @Test
  void tokenOfAPromotedCopyReportsItsFailback() throws Exception {
    Failover finished =
        new Failover(TENANT, SYNC_POINT, Failover.Phase.COMPLETE, LOG_END, null, 0, null, null);

    assertThat(readReport(Controls.NONE.withFailover(finished)).stalls())
        .extracting(Stall::cause)
        .singleElement()
        .asString()
        .contains("has failed back");
  }

  /** The second divergence is that of a rejoin whose baseline has not ended. */
  @ParameterizedTest
  @ValueSource(longs = {Long.MAX_VALUE, LOG_END + 1})
  void operatorSeesNoRecoveryPointOfTheDeposedSource(long divergenceEnd) {
    TenantId branch = new TenantId("acme", 600);
    RemoteReport report =
        createOperatorsReport(
            Controls.NONE.withDivergence(
                new Controls.Divergence(branch, SYNC_POINT, divergenceEnd)));

    Status.Tenant status =
        StatusMerger.mergeReports(
                null, report, TENANT.toString(), List.of(), new Settings(Map.of()), LOG_END)
            .tenants()
            .get(0);

    assertThat(status.restorableTo()).isEqualTo(Instant.ofEpochMilli(SYNC_POINT));
    if (divergenceEnd == Long.MAX_VALUE) {
      assertThat(status.state()).isEqualTo(Status.State.PAUSED);
      assertThat(status.nextStep()).contains(branch.toString());
    }
  }
}
