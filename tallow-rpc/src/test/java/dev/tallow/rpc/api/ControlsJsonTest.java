package dev.tallow.rpc.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.model.Failover;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.SiteRole;
import dev.tallow.common.primary.Term;
import dev.tallow.remote.catalog.Controls;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class ControlsJsonTest {
  @Test
  void branchThatHasFailedBackIsNotCapturedAtTheRemoteSite() throws IOException {
    Failover ended =
        new Failover(new TenantId("acme", 1), 1, Failover.Phase.COMPLETE, 2, null, 2, null, null);

    byte[] json = ApiJson.MAPPER.writeValueAsBytes(Controls.NONE.withFailover(ended));

    assertThat(ApiJson.MAPPER.readValue(json, Controls.class).isCapturedAtRemote()).isFalse();
  }

  @Test
  void idThatHasRejoinedReplacesALaterOne() throws IOException {
    Term term = new Term(2, 1, Site.SOURCE, 100, Term.Cause.SWITCHOVER);
    Controls rejoined =
        Controls.NONE.withPrimary(
            new PrimaryRecord(
                List.of(term), 1, PrimaryRecord.Phase.ACTIVE, SiteRole.STANDBY, 0, null, null));

    byte[] json = ApiJson.MAPPER.writeValueAsBytes(List.of(rejoined, Controls.NONE));

    Controls[] parsed = ApiJson.MAPPER.readValue(json, Controls[].class);
    assertThat(parsed[0].replacesLaterId(new TenantId("acme", 50), parsed[1], 90)).isTrue();
    assertThat(parsed[0].replacesLaterId(new TenantId("acme", 50), parsed[1], 110)).isFalse();
  }
}
