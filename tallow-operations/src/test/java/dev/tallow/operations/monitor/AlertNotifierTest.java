package dev.tallow.operations.monitor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tallow.common.config.Settings;
import dev.tallow.common.model.Event;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AlertNotifierTest {
  @TempDir Path directory;
  private final FakeRemoteSite site = new FakeRemoteSite();
  private final List<Alert> alerts = new ArrayList<>();
  private long now = 1_800_000_000_000L;
  private boolean isReceiverDown;
  private String rejectedName;

  @Test
  void outageIsOneAlertAcrossARestartAndAShortOneIsNone() throws Exception {
    AlertNotifier notifier = newNotifier();
    site.setLinkUp(false);
    runForSeconds(notifier, 40);
    site.setLinkUp(true);
    runForSeconds(notifier, 40);
    assertThat(alerts).isEmpty();

    site.setLinkUp(false);
    runForSeconds(notifier, 200);
    AlertNotifier restarted = newNotifier();
    runForSeconds(restarted, 200);
    site.setLinkUp(true);
    runForSeconds(restarted, 200);

    assertThat(alerts)
        .extracting(alert -> alert.alert() + " " + alert.state())
        .containsExactly("source_silent FIRING", "source_silent RESOLVED");
  }

  @Test
  void lossesOfManyTenantsAreOneAlertThatOutlastsAFailingReceiver() throws Exception {
    IntStream.range(0, 400)
        .forEach(i -> site.events.add(Event.of(now, Event.Type.CORRUPTION, "t" + i, "damaged")));
    isReceiverDown = true;
    assertThatThrownBy(newNotifier()::runOnce).isInstanceOf(IOException.class);
    now += Duration.ofDays(1).toMillis();
    isReceiverDown = false;
    runForSeconds(newNotifier(), 30);
    site.events.add(Event.of(now, Event.Type.CORRUPTION, "t7", "damaged again"));
    runForSeconds(newNotifier(), 30);

    assertThat(alerts).extracting(alert -> alert.tenants().size()).containsExactly(400, 1);
  }

  @Test
  void outageThatEndsWhileTheReceiverFailsIsStillDelivered() throws Exception {
    AlertNotifier notifier = newNotifier();
    List<Throwable> failures = new ArrayList<>();
    isReceiverDown = true;
    for (boolean isLinkUp : List.of(false, true)) {
      site.setLinkUp(isLinkUp);
      for (int step = 0; step < 20; step++) {
        failures.add(catchThrowable(notifier::runOnce));
        now += 10_000;
      }
    }
    assertThat(failures).hasAtLeastOneElementOfType(IOException.class);
    isReceiverDown = false;
    runForSeconds(newNotifier(), 200);

    assertThat(alerts)
        .extracting(Alert::state)
        .containsExactly(Alert.State.FIRING, Alert.State.RESOLVED);
  }

  @Test
  void rejectedAlertDelaysNoOther() throws Exception {
    rejectedName = "corruption";
    site.events.add(Event.of(now, Event.Type.CORRUPTION, "acme", "damaged"));
    site.events.add(Event.of(now, Event.Type.DRILL_FAILED, "acme", "differs"));
    site.setLinkUp(false);
    AlertNotifier notifier = newNotifier();

    for (int pass = 0; pass < 10; pass++, now += 10_000) {
      assertThatThrownBy(notifier::runOnce).isInstanceOf(IOException.class);
    }
    rejectedName = null;
    notifier.runOnce();

    assertThat(alerts)
        .extracting(Alert::alert)
        .containsExactly("drill_failed", "source_silent", "corruption");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lossFromAClockThatWasAheadHidesNoLaterLoss(boolean sharesClock) throws Exception {
    long leadMillis = Duration.ofHours(12).toMillis();
    AlertNotifier notifier = newNotifier();
    site.events.add(Event.of(now + leadMillis, Event.Type.CORRUPTION, "acme", "first"));
    now += sharesClock ? leadMillis : 0;
    notifier.runOnce();
    now -= sharesClock ? leadMillis : 0;

    site.events.add(Event.of(now, Event.Type.CORRUPTION, "acme", "second"));
    site.events.add(Event.of(now, Event.Type.CORRUPTION, "other", "third"));
    runForSeconds(notifier, 30);
    now += leadMillis;
    runForSeconds(notifier, 30);

    assertThat(alerts)
        .extracting(Alert::tenants)
        .containsExactly(List.of("acme"), List.of("acme", "other"));
  }

  private AlertNotifier newNotifier() throws IOException {
    Settings settings = new Settings(Map.of());
    return new AlertNotifier(
        new AlertSource.Remote(site, () -> new Settings(Map.of())),
        alert -> {
          if (isReceiverDown || alert.alert().equals(rejectedName)) {
            throw new IOException("connection refused");
          }
          alerts.add(alert);
        },
        Storages.open(new FileObjectStore(directory)),
        () -> settings,
        () -> Instant.ofEpochMilli(now));
  }

  private void runForSeconds(AlertNotifier notifier, int seconds) throws Exception {
    for (long end = now + seconds * 1000L; now < end; now += 10_000) {
      notifier.runOnce();
    }
  }
}
