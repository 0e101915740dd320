package dev.tallow.remote.catalog;

import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.link.Shipment;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.SiteRecord;
import dev.tallow.common.primary.SiteRole;
import dev.tallow.common.primary.Switchover;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.remote.primary.PrimaryCoordinator;
import dev.tallow.remote.primary.PrimarySite;
import dev.tallow.remote.primary.Switchovers;
import dev.tallow.remote.receive.FrameReceiver;
import dev.tallow.remote.receive.LogReceiver;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A tenant with a standby, and two sites that take every record at once. */
abstract class SiteLogTestBase {
  static final Duration TIMEOUT = Duration.ofMinutes(5);

  final Map<Site, LogReceiver> receivers = new EnumMap<>(Site.class);
  final Map<Site, FakeSite> sites =
      Map.of(Site.SOURCE, new FakeSite(), Site.REMOTE, new FakeSite());
  final MasterKeys keys = MasterKeys.generate();
  RepositoryFixture fixture;

  /** Takes every record at once, and has passed a barrier at the test's time. */
  final class FakeSite implements PrimarySite {
    String text;
    long barrierTime;
    long masterStartTime = 1;
    boolean isDown;
    long clockTime = Long.MAX_VALUE;
    Duration failureDuration = Duration.ofMinutes(1);
    boolean isDamaged;
    long maxSequenceId;
    Runnable onRecord = () -> {};

    @Override
    public State readState(TenantId tenant) throws IOException {
      if (isDown) {
        throw new IOException("it is down");
      }
      return new State(text, masterStartTime, true, 0, clockTime, Set.of());
    }

    @Override
    public StoredBounds readBounds(TenantId tenant) {
      return new StoredBounds(maxSequenceId, -1);
    }

    @Override
    public boolean verifyStandby(TenantId tenant) {
      return !isDamaged;
    }

    @Override
    public long prepareActivation(TenantId tenant, PrimaryRecord record) throws IOException {
      return fixture.catalog.refresh().standby().epoch();
    }

    @Override
    public void applyRecord(TenantId tenant, State expected, String newText) {
      text = newText;
      onRecord.run();
      barrierTime = fixture.time.get() + 1;
    }

    @Override
    public OptionalLong pollBarrier(TenantId tenant, String recordText) {
      return OptionalLong.of(barrierTime);
    }

    @Override
    public Duration getFailureDuration() {
      return isDown ? failureDuration : Duration.ZERO;
    }

    SiteRole getRole() {
      return SiteRecord.tryParse(text).orElseThrow().role();
    }
  }

  @BeforeEach
  void createStandby(@TempDir Path directory) throws IOException {
    fixture = new RepositoryFixture(openObjects(directory));
    long cut = fixture.completeFull().requireCut();
    fixture.catalog.updateStandby(
        standby ->
            standby
                .withPhase(StandbyState.Phase.BASELINING)
                .withPhase(StandbyState.Phase.FOLLOWING)
                .withProgress(cut, cut, StandbyState.Replica.NONE));
    FrameReceiver frames =
        new FrameReceiver(
            fixture.repository, "server", namespace -> true, fixture.clock, Runnable::run);
    for (Site site : Site.values()) {
      receivers.put(
          site, new LogReceiver(site, fixture.repository, frames, fixture.clock, Runnable::run));
    }
  }

  ObjectStore openObjects(Path directory) throws IOException {
    return new FileObjectStore(directory);
  }

  /** Returns the end of the log. */
  long completeSwitchover() throws IOException {
    completeDrain();
    reportIdle(Site.REMOTE);
    assertThat(readRecord().acceptsLog(Site.REMOTE)).isTrue();
    return fixture.catalog.refresh().logEnd();
  }

  void completeDrain() throws IOException {
    startDrain();
    reportIdle(Site.REMOTE);
    reportIdle(Site.SOURCE);
  }

  void startDrain() throws IOException {
    requestSwitchover();
    reportIdle(Site.REMOTE);
    reportIdle(Site.SOURCE);
  }

  void requestSwitchover() throws IOException {
    fixture.catalog.commit(
        update -> Switchovers.requestSwitchover(update, TENANT, Site.REMOTE, TIMEOUT));
    runSteps();
  }

  void reportIdle(Site site) throws IOException {
    receivers
        .get(site)
        .receiveIdleRanges(Map.of(TENANT, Segment.ofIdle(0, fixture.time.addAndGet(1_000))))
        .join();
    runSteps();
  }

  Shipment.Receipt shipSegment(Site site, Segment segment) throws IOException {
    return receivers
        .get(site)
        .receiveShipment(
            new Shipment(TENANT, segment.from(), List.of(), List.of(segment)), new byte[0]);
  }

  void runSteps() throws IOException {
    Switchovers switchovers =
        new Switchovers(
            new PrimaryCoordinator(fixture.catalog, sites::get, () -> keys, () -> 1, fixture.clock),
            site -> {});
    while (switchovers.runOnce().kind() == PrimaryCoordinator.Outcome.Kind.PROGRESSED) {
      fixture.time.incrementAndGet();
    }
  }

  PrimaryRecord readRecord() throws IOException {
    return fixture.catalog.refresh().controls().getPrimary();
  }

  Switchover readRequest() throws IOException {
    return fixture.catalog.refresh().controls().switchover();
  }
}
