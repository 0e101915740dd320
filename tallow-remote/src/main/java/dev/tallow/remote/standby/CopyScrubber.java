package dev.tallow.remote.standby;

import dev.tallow.common.config.StandbySettings;
import dev.tallow.common.model.Drain;
import dev.tallow.common.model.Event;
import dev.tallow.common.work.Failures;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.catalog.StandbyState.Phase;
import dev.tallow.remote.standby.StandbyCluster.UnreadableFile;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tables of one copy that have an unreadable file, and has them loaded again. Scrubs run
 * beside the applier, which a condemnation stops by revoking its epoch.
 *
 * <p>A damaged file condemns its table at once. A file that is only unavailable does so after
 * {@code standby.unavailable-timeout}, because an outage of DataNodes would otherwise reload every
 * table. Until then it is the standby's error, and the copy is not promoted.
 */
final class CopyScrubber {
  private final StandbyContext context;
  private final NavigableMap<String, Failure> failuresByTable = new ConcurrentSkipListMap<>();

  /** The last {@link WalLossReader#readWalLossTime} after which every table has answered. */
  private long scrubbedWalLossTime;

  private enum Kind {
    /** A region gave no reply. One such scrub is routine when a RegionServer dies. */
    UNANSWERED_ONCE,
    UNANSWERED,
    UNAVAILABLE,
    DAMAGED
  }

  /** The outcome of a table's last scrub, and the time of the first one with that kind. */
  private record Failure(Kind kind, String message, long firstTime) {}

  @FunctionalInterface
  private interface TableProbe {
    Optional<UnreadableFile> findUnreadableFile(String table) throws IOException;
  }

  CopyScrubber(StandbyContext context) {
    this.context = context;
  }

  /** Returns whether each table that counts for the sync point was readable. Thread-safe. */
  boolean scrubTables(StandbyState standby) {
    return scrubTables(standby, this::probeTable);
  }

  private boolean scrubTables(StandbyState standby, TableProbe probe) {
    List<String> tables = listTables(standby);
    failuresByTable.keySet().retainAll(Set.copyOf(tables));
    tables.forEach(table -> scrubTable(table, probe));
    return failuresByTable.isEmpty();
  }

  static List<String> listTables(StandbyState standby) {
    return standby.isFinal()
            || standby.watermark() == 0
            || standby.hasJob(StandbyState.Activity.SWAP)
            || (standby.phase() == Phase.DISABLED && !standby.promotionRequested())
        ? List.of()
        : standby.replica().tables().keySet().stream()
            .filter(table -> standby.replica().staleTables().getOrDefault(table, 1L) > 0)
            .toList();
  }

  private Optional<UnreadableFile> probeTable(String table) throws IOException {
    return context.cluster().scrubTable(context.catalog().getTenant().name(), table);
  }

  private void scrubTable(String table, TableProbe probe) {
    try {
      Optional<UnreadableFile> file = probe.findUnreadableFile(table);
      if (file.isEmpty()) {
        failuresByTable.remove(table);
      } else {
        recordFailure(
            table, file.get().isDamaged() ? Kind.DAMAGED : Kind.UNAVAILABLE, file.get().message());
      }
    } catch (IOException e) {
      recordFailure(
          table,
          failuresByTable.containsKey(table) ? Kind.UNANSWERED : Kind.UNANSWERED_ONCE,
          Failures.describeFailure(e));
    }
  }

  private void recordFailure(String table, Kind kind, String message) {
    failuresByTable.merge(
        table,
        new Failure(kind, message, context.clock().millis()),
        (previous, current) -> previous.kind() == kind ? previous : current);
  }

  /** Describes a table that cannot be read, and that is not condemned yet. */
  Optional<String> findError() {
    return failuresByTable.entrySet().stream()
        .filter(entry -> entry.getValue().kind() != Kind.UNANSWERED_ONCE)
        .findFirst()
        .map(CopyScrubber::describeFailure);
  }

  private static String describeFailure(Map.Entry<String, Failure> entry) {
    return describeTable(entry.getKey(), entry.getValue().message());
  }

  static String describeTable(String table, String failure) {
    return "standby table %s cannot be read: %s".formatted(table, failure);
  }

  /**
   * Scrubs the copy before its promotion. Returns false after condemning a table, and throws if one
   * cannot be read for now.
   */
  boolean verifyReadable(StandbyState standby) throws IOException {
    Drain drain = standby.drain();
    // A drain began with the complete check, and has stopped the clients since.
    boolean isDraining =
        standby.promotionRequested() && drain != null && !drain.equals(Drain.REQUESTED);
    var check =
        new CopyEligibility.FileCheck(context.cluster(), context.catalog().getTenant().name());
    scrubTables(standby, isDraining ? this::probeTable : check::readTable);
    if (maybeCondemnTables(standby)) {
      return false;
    }
    Map.Entry<String, Failure> failure = failuresByTable.firstEntry();
    if (failure != null) {
      throw new IOException(describeFailure(failure));
    }
    return true;
  }

  /**
   * Scrubs the copy if a region has announced a lost WAL, so that no step reports it as current.
   * Returns whether a table became stale, and throws if one does not answer.
   */
  boolean maybeScrubAfterWalLoss(StandbyState standby, WalLossReader replica) throws IOException {
    long lossTime = replica.readWalLossTime();
    if (lossTime == scrubbedWalLossTime) {
      return false;
    }
    scrubTables(standby);
    if (maybeCondemnTables(standby)) {
      return true;
    }
    for (Map.Entry<String, Failure> failure : failuresByTable.entrySet()) {
      if (failure.getValue().kind() != Kind.UNAVAILABLE) {
        throw new IOException(describeFailure(failure));
      }
    }
    scrubbedWalLossTime = lossTime;
    return false;
  }

  /** Returns whether a table became stale, which leaves the copy without a sync point. */
  boolean maybeCondemnTables(StandbyState standby) throws IOException {
    boolean hasCondemned = false;
    for (String table : failuresByTable.keySet()) {
      if (!listTables(standby).contains(table)) {
        failuresByTable.remove(table);
      } else if (isPermanent(failuresByTable.get(table))) {
        // The applier may have replaced the table since that scrub.
        scrubTable(table, this::probeTable);
        Failure failure = failuresByTable.get(table);
        if (failure != null && isPermanent(failure)) {
          condemnTable(Map.entry(table, failure));
          hasCondemned = true;
        }
      }
    }
    return hasCondemned;
  }

  private boolean isPermanent(@Nullable Failure failure) {
    long timeoutMillis =
        context.settings().get().get(StandbySettings.UNAVAILABLE_TIMEOUT).toMillis();
    return failure != null
        && (failure.kind() == Kind.DAMAGED
            || (failure.kind() == Kind.UNAVAILABLE
                && context.clock().millis() - failure.firstTime() >= timeoutMillis));
  }

  private void condemnTable(Map.Entry<String, Failure> failure) throws IOException {
    StandbyControl.recordEvent(
        context.catalog(),
        context.clock().millis(),
        Event.Type.STANDBY_DATA_LOSS,
        describeFailure(failure) + "; the table will be loaded again from the repository");
    context.catalog().updateStandby(state -> markStale(state, failure.getKey()));
    failuresByTable.remove(failure.getKey());
  }

  /**
   * Revokes the epoch, whose pending step or job would commit the table as current. A baseline
   * replaces every table, so it continues.
   */
  private static StandbyState markStale(StandbyState standby, String table) {
    if (!listTables(standby).contains(table)) {
      return standby;
    }
    Map<String, Long> staleTables = new TreeMap<>(standby.replica().staleTables());
    staleTables.put(table, 0L);
    StandbyState.Progress progress = standby.progress();
    StandbyState marked =
        standby
            .withEpoch(standby.epoch() + 1)
            .withProgress(
                standby.watermark(),
                standby.target(),
                standby.replica().withStaleTables(staleTables).withPartialTable(null));
    return standby.phase() == Phase.BASELINING && progress != null
        ? marked.withJob(progress)
        : marked;
  }
}
