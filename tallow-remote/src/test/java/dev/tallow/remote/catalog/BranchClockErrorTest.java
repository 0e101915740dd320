package dev.tallow.remote.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.link.Shipment;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.Site;
import dev.tallow.remote.branch.BranchLog;
import dev.tallow.remote.branch.Branches;
import dev.tallow.remote.receive.FrameReceiver;
import dev.tallow.remote.receive.LogReceiver;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The log of a promoted copy whose capture was registered while a server's clock was ahead. */
class BranchClockErrorTest {
  private RepositoryFixture fixture;

  @BeforeEach
  void createRepository(@TempDir Path directory) throws IOException {
    fixture = new RepositoryFixture(directory);
  }

  @Test
  void logEndsWithItsFirstSegment() throws IOException {
    assertLogEndsWithFirstSegment(Duration.ZERO);
  }

  @Test
  @ExpectedToFail(
      value = "the first gap ends at the incarnation, which an unverified clock gave",
      withExceptions = AssertionError.class)
  void logEndsWithItsFirstSegmentAfterTheClockIsCorrected() throws IOException {
    assertLogEndsWithFirstSegment(Duration.ofHours(1));
  }

  /** A baseline's cut must follow the last gap, so a gap that ends in the future delays it. */
  private void assertLogEndsWithFirstSegment(Duration clockLead) throws IOException {
    var frames =
        new FrameReceiver(fixture.repository, "server", name -> true, fixture.clock, Runnable::run);
    var receiver =
        new LogReceiver(Site.REMOTE, fixture.repository, frames, fixture.clock, Runnable::run);
    TenantId branch = new TenantId("promoted", fixture.time.get());
    new Branches(fixture.repository).createOriginlessBranch(branch);
    TenantId captured =
        new TenantId(branch.name(), fixture.time.addAndGet(1_000) + clockLead.toMillis());
    long sealedTo = fixture.time.addAndGet(60_000);

    new BranchLog(fixture.repository, receiver)
        .receiveShipment(
            new Shipment(captured, 0, List.of(), List.of(Segment.ofIdle(0, sealedTo))),
            new byte[0]);

    assertThat(fixture.repository.open(branch).refresh().logEnd()).isEqualTo(sealedTo);
  }
}
