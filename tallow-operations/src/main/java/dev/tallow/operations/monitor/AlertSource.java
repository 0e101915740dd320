package dev.tallow.operations.monitor;

import com.google.common.collect.Maps;
import dev.tallow.common.config.MonitoringSettings;
import dev.tallow.common.config.PolicySettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.config.Units;
import dev.tallow.common.model.Event;
import dev.tallow.common.work.Stall;
import dev.tallow.operations.status.RemoteReport;
import dev.tallow.operations.status.RemoteTenant;
import dev.tallow.operations.status.SiteReader;
import dev.tallow.operations.status.SourceReport;
import dev.tallow.operations.status.SourceTenant;
import dev.tallow.operations.status.StallReports;
import dev.tallow.operations.status.Times;
import dev.tallow.source.spool.SpoolState;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/** What one site alerts on. It reads only that site, so it works with the link down. */
public interface AlertSource {
  String getSite();

  /** Returns the description of each condition that holds now, by name. */
  Map<String, String> readConditions() throws IOException, InterruptedException;

  /** Lists the retained events that this site reports. */
  List<Event> listLosses() throws IOException, InterruptedException;

  /**
   * An outage stalls many jobs and has its own alert, so callers add stalls only while the link is
   * up.
   */
  private static void addStalls(Map<String, String> conditions, List<Stall> stalls) {
    if (!stalls.isEmpty()) {
      conditions.put("job_stalled", String.join(". ", StallReports.describeStalls(stalls)));
    }
  }

  private static void addTimeToCap(
      Map<String, String> conditions, SourceReport report, Settings settings, String remedy) {
    Long seconds = report.estimateSecondsUntilCap();
    if (seconds != null && seconds < settings.get(MonitoringSettings.TIME_TO_CAP).toSeconds()) {
      conditions.put(
          "time_to_cap",
          "the retained log is %s and reaches log.cap %s in %s; %s"
              .formatted(
                  Units.formatSize(report.retainedBytes()),
                  Units.formatSize(report.capBytes()),
                  Times.formatDuration(seconds),
                  remedy));
    }
  }

  /**
   * The spool of the tenants that run at the remote site. Its log accumulates while the repository
   * is full or down, so its alerts must not depend on the repository.
   */
  record RemoteSpool(SiteReader<SourceReport> reader, Supplier<Settings> settings)
      implements AlertSource {
    /** Above the time for which the log waits while the repository accepts it. */
    private static final long MIN_BACKLOG_MILLIS = 30_000;

    @Override
    public String getSite() {
      return "remote";
    }

    @Override
    public Map<String, String> readConditions() throws IOException, InterruptedException {
      SourceReport report = reader.readReport(null);
      Map<String, String> conditions = new TreeMap<>();
      if (report.tenants().stream()
          .anyMatch(
              tenant ->
                  tenant.retainedBytes() > 0
                      && tenant.reportedAt() - tenant.queuedSince() > MIN_BACKLOG_MILLIS)) {
        addTimeToCap(conditions, report, settings.get(), "check the repository, or raise log.cap");
      }
      return conditions;
    }

    /** A loss of capture may be a standby's, so {@link Remote} reports those that become gaps. */
    @Override
    public List<Event> listLosses() throws IOException, InterruptedException {
      return reader.readEvents(null, Integer.MAX_VALUE).stream()
          .filter(event -> event.type() == Event.Type.CAP_BREACH)
          .toList();
    }
  }

  /** The source site reports lost log, stalls, the link and the time until the cap. */
  record Source(SiteReader<SourceReport> reader, Supplier<Settings> settings)
      implements AlertSource {
    @Override
    public String getSite() {
      return "source";
    }

    @Override
    public Map<String, String> readConditions() throws IOException, InterruptedException {
      SourceReport report = reader.readReport(null);
      Map<String, String> conditions = new TreeMap<>();
      if (!report.link().up()) {
        conditions.put(
            "link_down", "no agent reaches a server; check the link and the remote site");
      } else {
        addStalls(conditions, report.stalls());
        List<String> late =
            report.tenants().stream()
                .filter(this::hasLateLog)
                .map(SourceTenant::key)
                .sorted()
                .toList();
        if (!late.isEmpty()) {
          conditions.put(
              "log_unconfirmed",
              "the log of "
                  + StallReports.describeTenants(late)
                  + " has been queued for longer than policy.target; check the repository, and run 'tallow status'");
        }
      }
      if (report.isBacklogged()) {
        addTimeToCap(conditions, report, settings.get(), "raise log.cap or link.bandwidth");
      }
      return conditions;
    }

    /** The {@code releasedTo} of a tenant that was idle precedes its queued writes by far. */
    private boolean hasLateLog(SourceTenant tenant) {
      long queuedMillis = tenant.reportedAt() - Math.max(tenant.releasedTo(), tenant.queuedSince());
      return tenant.mode() == SpoolState.Mode.ACTIVE
          && tenant.retainedBytes() > 0
          && queuedMillis > settings.get().get(PolicySettings.TARGET, tenant.key()).toMillis();
    }

    @Override
    public List<Event> listLosses() throws IOException, InterruptedException {
      return reader.readEvents(null, Integer.MAX_VALUE).stream()
          .filter(
              event ->
                  Set.of(Event.Type.CAP_BREACH, Event.Type.CAPTURE_LOSS).contains(event.type()))
          .toList();
    }
  }

  /**
   * The remote site reports silence, stalls, late standbys, and the losses that the source may not
   * have recorded.
   */
  record Remote(SiteReader<RemoteReport> reader, Supplier<Settings> settings)
      implements AlertSource {
    @Override
    public String getSite() {
      return "remote";
    }

    @Override
    public Map<String, String> readConditions() throws IOException, InterruptedException {
      RemoteReport report = reader.readReport(null);
      Map<String, String> conditions = new TreeMap<>();
      if (report.link().up()) {
        addStalls(conditions, report.stalls());
      } else {
        conditions.put(
            "source_silent", "no server hears an agent; check the link and the source site");
      }
      List<String> late =
          List.copyOf(
              Maps.filterValues(report.selectCurrentTenants(), this::hasLateStandby).keySet());
      if (!late.isEmpty()) {
        conditions.put(
            "standby_behind",
            "the standby of "
                + StallReports.describeTenants(late)
                + " lags by more than policy.target; run 'tallow status'");
      }
      return conditions;
    }

    private boolean hasLateStandby(RemoteTenant tenant) {
      Duration lag = tenant.findStandbyLag();
      return lag != null
          && !tenant.removed()
          && tenant.controls().hold() == null
          && lag.compareTo(settings.get().get(PolicySettings.TARGET, tenant.getId().name())) > 0;
    }

    @Override
    public List<Event> listLosses() throws IOException, InterruptedException {
      return reader.readEvents(null, Integer.MAX_VALUE).stream()
          .filter(
              event ->
                  Set.of(
                              Event.Type.CHAIN_MISMATCH,
                              Event.Type.DRILL_FAILED,
                              Event.Type.STANDBY_DATA_LOSS,
                              Event.Type.CORRUPTION,
                              Event.Type.CAPTURE_LOSS,
                              Event.Type.REBASELINE,
                              Event.Type.REPOSITORY_LOSS)
                          .contains(event.type())
                      || (event.type() == Event.Type.CAP_BREACH
                          && "standby".equals(event.consumer())))
          .toList();
    }
  }
}
