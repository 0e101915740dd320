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
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The log of a promoted copy begins with a gap up to its captured id's time. */
class BranchClockErrorTest {
  private RepositoryFixture fixture;

  @BeforeEach
  void createRepository(@TempDir Path directory) throws IOException {
    fixture = new RepositoryFixture(directory);
  }

  /** A baseline's cut must follow the last gap, so a gap that ends in the future delays it. */
  @Test
  void logEndsWithItsFirstSegment() throws IOException {
    var frames =
        new FrameReceiver(fixture.repository, "server", name -> true, fixture.clock, Runnable::run);
    var receiver =
        new LogReceiver(Site.REMOTE, fixture.repository, frames, fixture.clock, Runnable::run);
    TenantId branch = new TenantId("promoted", fixture.time.get());
    new Branches(fixture.repository).createOriginlessBranch(branch);
    TenantId captured = new TenantId(branch.name(), fixture.time.addAndGet(1_000));
    long sealedTo = fixture.time.addAndGet(60_000);

    new BranchLog(fixture.repository, receiver)
        .receiveShipment(
            new Shipment(captured, 0, List.of(), List.of(Segment.ofIdle(0, sealedTo))),
            new byte[0]);

    assertThat(fixture.repository.open(branch).refresh().logEnd()).isEqualTo(sealedTo);
  }
}
