package dev.tallow.cli;

import dev.tallow.common.link.SealRequests;
import dev.tallow.common.model.RefusedException;
import dev.tallow.operations.status.RemoteTenant;
import dev.tallow.operations.status.Times;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.rpc.api.ApiClient;
import dev.tallow.rpc.api.ApiException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tallow wait}. */
@Command(description = "Wait until the recovery point or the sync point reaches a time.")
final class WaitCommand extends Subcommand {
  private static final Logger LOG = LoggerFactory.getLogger(WaitCommand.class);
  private static final Duration SEAL_TIMEOUT = Duration.ofSeconds(2);

  @Parameters(paramLabel = "TENANT")
  String tenant;

  @Option(
      names = "--time",
      required = true,
      paramLabel = "T",
      description = "RFC 3339, epoch milliseconds, now, or an offset such as -15m.")
  Instant time;

  @Option(names = "--consumer", paramLabel = "NAME", description = "backup (default) or standby.")
  ConsumerName consumer = ConsumerName.BACKUP;

  @Option(names = "--timeout", paramLabel = "DURATION", description = "Default 5m.")
  Duration timeout = Duration.ofMinutes(5);

  private String position = "does not exist yet";
  private boolean sealRequested;

  enum ConsumerName {
    BACKUP,
    STANDBY
  }

  private record Result(String tenant, ConsumerName consumer, Instant time, Instant watermark) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    TenantLookup lookup = new TenantLookup(getSettings(), tenant);
    String subject =
        (consumer == ConsumerName.BACKUP ? "recovery point" : "sync point")
            + " of tenant "
            + tenant;
    Instant watermark;
    try (ProgressLine progress = new ProgressLine()) {
      watermark =
          new Poller(timeout)
              .poll(
                  () -> {
                    Optional<Instant> current = lookup.findReport().map(this::findWatermark);
                    current.ifPresent(value -> position = "is " + Times.formatTime(value));
                    progress.update("the " + subject + " " + position);
                    if (current.filter(time::isAfter).isPresent()) {
                      maybeRequestSeal();
                    }
                    return current.filter(value -> !value.isBefore(time));
                  },
                  () ->
                      "the %s %s and has not reached %s; run 'tallow explain %s'"
                          .formatted(subject, position, Times.formatTime(time), tenant));
    }
    print(
        new Result(tenant, consumer, time, watermark),
        () -> "The " + subject + " " + position + ".");
    return 0;
  }

  /** Only shortens the wait, so a caller that may not make changes waits for the regular seal. */
  private void maybeRequestSeal() throws InterruptedException {
    if (sealRequested || time.isAfter(Instant.now())) {
      return;
    }
    sealRequested = true;
    try {
      getRemoteApi()
          .post(
              ApiClient.formatPath("/v1/tenants/%s/seal", tenant),
              Map.of(),
              SEAL_TIMEOUT,
              SealRequests.Tenants.class);
    } catch (IOException | ApiException e) {
      LOG.debug("cannot request an early seal of tenant {}", tenant, e);
    }
  }

  private @Nullable Instant findWatermark(RemoteTenant report) {
    if (consumer == ConsumerName.BACKUP) {
      if (report.backfill() != null && report.backfill().containsCut(time.toEpochMilli())) {
        return Instant.ofEpochMilli(report.backfill().getWatermark());
      }
      return report.window() == null ? null : Instant.ofEpochMilli(report.window().to());
    }
    if (report.standby() == null) {
      throw new RefusedException(
          "tenant " + tenant + " has no standby; set policy.standby to true");
    }
    return report.standby().phase() == StandbyState.Phase.NEEDS_BASELINE
        ? null
        : Times.toInstant(report.standby().watermark().time());
  }
}
