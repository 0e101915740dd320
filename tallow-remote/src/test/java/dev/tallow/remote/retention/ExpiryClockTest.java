package dev.tallow.remote.retention;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import dev.tallow.common.config.Settings;
import dev.tallow.common.model.Failover;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.Term;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.Garbage;
import dev.tallow.remote.catalog.PinLease;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.RepositoryFixture;
import dev.tallow.remote.catalog.RestorePlan;
import dev.tallow.remote.primary.TermChanges;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExpiryClockTest {
  @ParameterizedTest
  @CsvSource({"true,COMPLETE", "false,EXPIRED"})
  void onlyLogFromTheSourceConfirmsTheServersClock(
      boolean promoted, Backup.State expectedState, @TempDir Path directory) throws IOException {
    RepositoryFixture fixture = new RepositoryFixture(directory);
    Backup oldest = fixture.completeFull();
    fixture.completeFull();
    long now = fixture.time.addAndGet(Duration.ofDays(40).toMillis());
    TenantId other = new TenantId("other", 2);
    Failover failover =
        new Failover(new TenantId("other", 1), 1, Failover.Phase.PROMOTED, 1, null, 0, null, null);
    fixture
        .repository
        .open(other)
        .commit(
            update -> {
              update.setControls(new Controls(null, promoted ? failover : null, List.of(), null));
              update.append(Segment.ofIdle(0, now));
            });
    Settings settings = new Settings(Map.of("policy.retention", "30d"));
    Collector collector = new Collector(fixture.repository, () -> settings, fixture.clock);

    collector.runOnce(other);
    collector.runOnce(RepositoryFixture.TENANT);

    assertThat(
            fixture
                .catalog
                .refresh()
                .findBackup(oldest.id())
                .map(Backup::state)
                .orElse(Backup.State.EXPIRED))
        .isEqualTo(expectedState);
  }

  /** The server restarts after 20 days. A clock that jumps lets no monotonic time pass. */
  @ParameterizedTest
  @CsvSource({"true,COMPLETE", "false,EXPIRED"})
  void remotePrimaryExpiresByMonotonicTimeWithoutTheSource(
      boolean isClockJump, Backup.State expectedState, @TempDir Path directory) throws IOException {
    RepositoryFixture fixture = new RepositoryFixture(directory);
    Backup oldest = fixture.completeFull();
    fixture.completeFull();
    fixture.catalog.commit(
        update -> TermChanges.forceTerm(update, 0, 1, Site.REMOTE, Term.Cause.PROMOTION));
    fixture.completeFull();
    Settings settings = new Settings(Map.of("policy.retention", "30d"));
    AtomicLong nanos = new AtomicLong();

    for (int start = 0; start < 2; start++) {
      Collector collector =
          new Collector(fixture.repository, () -> settings, fixture.clock, createTicker(nanos));
      for (int day = 0; day < 20; day++) {
        long now = fixture.time.addAndGet(Duration.ofDays(1).toMillis());
        nanos.addAndGet(isClockJump ? 0 : Duration.ofDays(1).toNanos());
        fixture.catalog.commit(
            update -> update.append(Segment.ofIdle(update.getState().logEnd(), now)));
        collector.runOnce(RepositoryFixture.TENANT);
      }
    }

    assertThat(
            fixture
                .catalog
                .refresh()
                .findBackup(oldest.id())
                .map(Backup::state)
                .orElse(Backup.State.EXPIRED))
        .isEqualTo(expectedState);
  }

  private static Ticker createTicker(AtomicLong nanos) {
    return new Ticker() {
      @Override
      public long read() {
        return nanos.get();
      }
    };
  }

  @Test
  void clockThatIsAheadRemovesAPinOnlyAfterALeaseWithoutRenewal(@TempDir Path directory)
      throws IOException {
    RepositoryFixture fixture = new RepositoryFixture(directory);
    Backup old = fixture.completeFull();
    fixture.completeFull();
    Duration lease = Duration.ofHours(2);
    RestorePlan plan =
        Chains.planBackup(
            RepositoryFixture.TENANT, fixture.catalog.pin("restore", lease), old.id());
    BackupExpiry.expireBackup(fixture.catalog, old.id());
    InstantSource wrongClock = InstantSource.offset(fixture.clock, Duration.ofDays(3));
    AtomicLong nanos = new AtomicLong();
    Collector collector =
        new Collector(
            new Repository(fixture.storage, wrongClock),
            () -> new Settings(Map.of()),
            wrongClock,
            createTicker(nanos));

    for (int hour = 0; hour < 4; hour++) {
      fixture.time.addAndGet(Duration.ofHours(1).toMillis());
      nanos.addAndGet(Duration.ofHours(1).toNanos());
      fixture.catalog.pin("restore", lease);
      collector.runOnce(RepositoryFixture.TENANT);
      assertThat(fixture.readLog(plan)).containsExactly(old.requireCut());
    }

    nanos.addAndGet(lease.toNanos());
    collector.runOnce(RepositoryFixture.TENANT);
    assertThat(fixture.catalog.refresh().garbage().pins()).isEmpty();
  }

  @Test
  void restartedServerRemovesAPinThatExpiredADayBeforeTheSourcesTime(@TempDir Path directory)
      throws IOException {
    RepositoryFixture fixture = new RepositoryFixture(directory);
    fixture.completeFull();
    fixture.catalog.pin("restore", Duration.ofHours(2));
    fixture.time.addAndGet(Duration.ofHours(26).toMillis());
    fixture.collect(Map.of());
    assertThat(fixture.catalog.refresh().garbage().pins()).containsOnlyKeys("restore");

    fixture.appendRow();
    fixture.collect(Map.of());
    assertThat(fixture.catalog.refresh().garbage().pins()).isEmpty();
  }

  @Test
  void leaseIsRenewedAfterItsClockWentBack(@TempDir Path directory) throws IOException {
    RepositoryFixture fixture = new RepositoryFixture(directory);
    PinLease lease =
        new PinLease(fixture.catalog, "restore", Duration.ofMinutes(10), fixture.clock);
    Garbage before = lease.acquire().garbage();
    fixture.time.addAndGet(-Duration.ofMinutes(11).toMillis());

    lease.maybeRenew();

    assertThat(fixture.catalog.refresh().garbage().pins()).isNotEqualTo(before.pins());
  }
}
