package dev.tallow.bench.faults;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.client.TallowCli;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Collects Tallow's events, and requires an injected fault that justifies each reported loss. */
final class EventAudit {
  /** A gap starts at the last resolved time before its fault, which other faults may have held. */
  private static final long SLACK_MILLIS = 30_000;

  /** A RegionServer detects a partial copy of the spool only with every 30th sample. */
  private static final long RESET_DETECTION_MILLIS = 120_000;

  private static final Pattern SPOOL_RESET =
      Pattern.compile("older copy \\(detected at (\\S+Z)\\)");

  private static final Set<String> LOSS_TYPES =
      Set.of(
          "cap_breach",
          "capture_loss",
          "repository_loss",
          "corruption",
          "chain_mismatch",
          "rebaseline",
          "standby_data_loss");

  private final CampaignLog log;
  private final WalPipelines pipelines;
  private final Map<String, Reported> events = new ConcurrentHashMap<>();

  /** One event. Without a range, {@code gapFrom} is 0 and {@code gapTo} is its time. */
  record Reported(long time, String type, String tenant, long gapFrom, long gapTo, String message) {
    boolean isLoss() {
      return LOSS_TYPES.contains(type);
    }

    boolean concerns(String name) {
      return tenant.isEmpty() || tenant.equals(name);
    }
  }

  EventAudit(CampaignLog log, WalPipelines pipelines) {
    this.log = log;
    this.pipelines = pipelines;
  }

  void pollEvents(TallowCli cli) throws IOException, InterruptedException {
    for (JsonNode event : cli.runJson("events")) {
      long time = TallowCli.parseTime(event, "time");
      addEvent(
          new Reported(
              time,
              event.path("type").asText(),
              event.path("tenant").asText(""),
              TallowCli.parseTime(event, "gap_from"),
              event.hasNonNull("gap_to") ? TallowCli.parseTime(event, "gap_to") : time,
              event.path("message").asText()));
    }
  }

  /** Polls until both sites have answered, so that no event up to now stays unchecked. */
  void collectEvents(TallowCli cli) throws IOException, InterruptedException {
    Loops.retryStep(() -> pollEvents(cli));
  }

  void addEvent(Reported event) {
    String key =
        event.type()
            + " "
            + event.tenant()
            + " "
            + (event.gapFrom() > 0 ? event.gapFrom() : event.time());
    if (events.put(key, event) == null) {
      log.increment("events, " + event.type());
      log.print("event " + event);
      if (pipelines.justifies(event)) {
        log.increment("gaps after the end of all DataNodes of a WAL");
      } else if (event.isLoss()
          && log.listFaults().stream().noneMatch(fault -> justifies(fault, event))) {
        log.addFinding("no injected fault justifies " + event);
      }
    }
  }

  Stream<Reported> streamEvents(String tenant) {
    return events.values().stream().filter(event -> event.concerns(tenant));
  }

  /**
   * Tests whether a loss was reported at or before {@code time} that no full had repaired by then.
   */
  boolean isGapReported(String tenant, long time, List<TallowCli.BackupStatus> backups) {
    return streamEvents(tenant)
        .filter(event -> event.isLoss() && event.gapFrom() <= time)
        .anyMatch(
            event ->
                backups.stream()
                    .noneMatch(
                        backup ->
                            backup.isComplete()
                                && backup.type().equals("full")
                                && backup.started() > event.gapTo()
                                && backup.cut() <= time));
  }

  /** A record that a swap brought back is reported only when its region next opens. */
  private static boolean namesSwap(Reported event, CampaignLog.Fault swap) {
    Matcher reset = SPOOL_RESET.matcher(event.message());
    if (!reset.find()) {
      return false;
    }
    long time = Instant.parse(reset.group(1)).toEpochMilli();
    return swap.overlaps(time - RESET_DETECTION_MILLIS, time + SLACK_MILLIS);
  }

  /** That term's gap of 1 ms has the time at which a server found the lost record. */
  private static boolean beginsRecoveryTerm(Reported event, CampaignLog.Fault swap) {
    return event.message().endsWith("according to a record that the repository had lost")
        && event.gapTo() - event.gapFrom() == 1
        && swap.overlaps(event.time() - RESET_DETECTION_MILLIS, event.time());
  }

  private static boolean justifies(CampaignLog.Fault fault, Reported event) {
    boolean isConcurrent =
        fault.overlaps(event.gapFrom() - SLACK_MILLIS, event.gapTo() + SLACK_MILLIS);
    return switch (fault.kind()) {
      case SPOOL_FULL, TALLOW_DOWN -> isConcurrent && event.type().equals("capture_loss");
      case NAMENODE_KILL ->
          isConcurrent
              && event.type().equals("capture_loss")
              && fault.target().startsWith(Site.SOURCE.toString());
      case OUTAGE_OVER_CAP ->
          event.type().equals("cap_breach") && event.tenant().equals(fault.target());
      case SPOOL_BIT_FLIP, REPOSITORY_BIT_FLIP ->
          event.type().equals("corruption") && event.tenant().equals(fault.target());
      case SPOOL_ROLLBACK, SPOOL_EMPTIED ->
          (event.type().equals("capture_loss") && fault.overlaps(event.gapFrom(), event.time()))
              || (event.type().equals("rebaseline") && namesSwap(event, fault));
      case REPOSITORY_ROLLBACK, REPOSITORY_EMPTIED ->
          event.type().equals("repository_loss")
              && (fault.overlaps(event.gapFrom(), event.time())
                  || beginsRecoveryTerm(event, fault));
      default -> false;
    };
  }
}
