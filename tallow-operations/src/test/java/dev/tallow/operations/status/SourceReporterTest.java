package dev.tallow.operations.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.config.Settings;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.Gap;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.Storage;
import dev.tallow.source.spool.CappedSpool;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SourceReporterTest {
  /** The components implement the methods of {@link SourceProbe}. */
  private record LossProbe(Health readHealth, List<Event> listLossEvents) implements SourceProbe {
    @Override
    public Optional<CaptureProgress> findCaptureProgress(String tenant) {
      return Optional.empty();
    }
  }

  @Test
  void earlierIdHasNoEventsOfItsSuccessor(@TempDir Path directory) throws Exception {
    InstantSource clock = InstantSource.fixed(Instant.ofEpochMilli(9_000));
    Settings settings = new Settings(Map.of("log.cap", "1GiB"));
    Storage storage = Storages.open(new FileObjectStore(directory));
    CappedSpool spool = new CappedSpool(storage, () -> settings, clock);
    spool.open("acme").register(OptionalLong.of(5_000));
    Gap gap = new Gap(Gap.Cause.CAPTURE_LOSS, "a WAL is missing");
    Event earlier = Event.ofGap(3_000, "acme", 2_000, 3_000, gap);
    Event later = Event.ofGap(7_000, "acme", 6_000, 7_000, gap);
    SourceProbe probe = new LossProbe(null, List.of(earlier, later));
    SourceReporter reporter =
        new SourceReporter(storage, spool, probe, () -> settings, clock, Runnable::run);

    assertThat(reporter.readEvents("acme@1000", 10)).containsExactly(earlier);
    assertThat(reporter.readEvents("acme", 10)).containsExactly(earlier, later);
  }

  @Test
  void captureLossAtATenantsStandbyIsAGapWithoutAnEvent(@TempDir Path directory) throws Exception {
    InstantSource clock = InstantSource.fixed(Instant.ofEpochMilli(9_000));
    Settings settings = new Settings(Map.of("log.cap", "1GiB"));
    Storage storage = Storages.open(new FileObjectStore(directory));
    CappedSpool spool = new CappedSpool(storage, () -> settings, clock);
    spool.setStandbyCheck(
        tenant -> {
          if (tenant.equals("unknown")) {
            throw new IOException("the role is unreadable");
          }
          return tenant.equals("standby");
        });
    Gap gap = new Gap(Gap.Cause.CAPTURE_LOSS, "a WAL is missing");
    List<Event> pluginLosses = new ArrayList<>();
    for (String tenant : List.of("primary", "standby", "unknown")) {
      spool.open(tenant).registerWithGap(1_000, gap, 2_000, false);
      pluginLosses.add(Event.ofGap(7_000, tenant, 6_000, 7_000, gap));
    }
    SourceProbe probe = new LossProbe(null, pluginLosses);
    SourceReporter reporter =
        new SourceReporter(storage, spool, probe, () -> settings, clock, Runnable::run);

    assertThat(reporter.readEvents(null, 100))
        .filteredOn(event -> event.type() == Event.Type.CAPTURE_LOSS)
        .extracting(Event::tenant)
        .containsExactlyInAnyOrder("primary", "primary", "unknown", "unknown");
    assertThat(spool.open("standby").getState().queue())
        .singleElement()
        .matches(queued -> queued.segment().gap() != null);
  }
}
