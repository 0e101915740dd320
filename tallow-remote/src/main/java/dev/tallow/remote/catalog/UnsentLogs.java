package dev.tallow.remote.catalog;

import dev.tallow.common.model.Event;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.Term;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Receives a tenant's {@link UnsentLog}s, and plans their restores. */
public final class UnsentLogs {
  private static final Gap MISSING_RANGE =
      new Gap(Gap.Cause.CAPTURE_LOSS, "the deposed site no longer has this log");

  private UnsentLogs() {}

  /** Expects the log of the site that the term which {@code update} has just forced deposes. */
  public static void openLog(CatalogUpdate update) {
    Term term = update.getState().controls().getPrimary().getTerm();
    Quarantine quarantine = update.getState().getQuarantine();
    List<UnsentLog> logs = new ArrayList<>(quarantine.unsentLogs());
    logs.removeIf(log -> log.segments().isEmpty());
    logs.add(new UnsentLog(term.number(), term.boundaryTime() - 1, List.of()));
    update.setQuarantine(quarantine.withUnsentLogs(logs));
  }

  /** Returns the log of the last forced term. */
  public static Optional<UnsentLog> findNewest(CatalogState state) {
    Fencing.DeposedPrimary deposed = state.controls().getFencing().deposed();
    return state.getQuarantine().unsentLogs().stream()
        .filter(log -> deposed != null && log.termNumber() == deposed.termNumber())
        .findAny();
  }

  /** Returns the log that {@code site} extends, until that reaches its drain or has a gap. */
  public static Optional<UnsentLog> findOpen(CatalogState state, Site site) {
    Fencing.DeposedPrimary deposed = state.controls().getFencing().deposed();
    if (deposed == null
        || deposed.site() != site
        || state.controls().getPrimary().getPrimarySite() == site) {
      return Optional.empty();
    }
    long drainedTime = deposed.drain().drainedTime();
    return findNewest(state)
        .filter(log -> !log.hasGap() && (drainedTime == 0 || log.computeEnd() < drainedTime));
  }

  /** Extends the open log of {@code site}, if it has one. */
  static void appendSegments(CatalogUpdate update, Site site, List<Segment> segments) {
    for (Segment segment : segments) {
      UnsentLog log = findOpen(update.getState(), site).orElse(null);
      if (log != null && segment.to() > log.computeEnd()) {
        appendSegment(update, site, log, segment);
      }
    }
  }

  private static void appendSegment(CatalogUpdate update, Site site, UnsentLog log, Segment next) {
    long end = log.computeEnd();
    Segment segment =
        next.from() > end ? Segment.ofGap(end, next.to(), MISSING_RANGE) : next.trimTo(end);
    update.requireLiveParts(segment);
    update.add(new CatalogChange.AppendUnsent(log.termNumber(), segment));
    if (segment.gap() != null) {
      update.addEvent(
          Event.Type.PRIMARY_CHANGED,
          "any writes of the deposed %s site after %s are only there, because its log has a gap: %s"
              .formatted(site, Instant.ofEpochMilli(end), segment.gap().message()));
    } else if (UnsentLog.isChange(segment) && !log.hasChanges()) {
      update.addEvent(Event.Type.PRIMARY_CHANGED, describeRestore(update.getTenant(), log));
    }
  }

  public static String describeRestore(TenantId tenant, UnsentLog log) {
    return "the deposed site's changes after %s are not at the primary; 'tallow restore %s --backup %s --to-namespace NS' restores its tables with those that have arrived"
        .formatted(Instant.ofEpochMilli(log.from()), tenant.name(), log.formatBackupId(tenant));
  }

  /** Returns the log that {@code backupId} names, if any. */
  public static Optional<UnsentLog> findByBackupId(
      TenantId tenant, CatalogState state, @Nullable String backupId) {
    return state.getQuarantine().unsentLogs().stream()
        .filter(log -> log.formatBackupId(tenant).equals(backupId))
        .findAny();
  }

  /**
   * Plans a restore of the newest cut of {@code log} at which the tables that {@code selection}
   * accepts are exact, or refuses.
   */
  public static RestorePlan planRestore(
      TenantId tenant, CatalogState state, UnsentLog log, Predicate<String> selection) {
    RestorePlan base = Chains.planRestore(tenant, state, log.from(), selection);
    List<Segment> segments = new ArrayList<>(base.log());
    log.segments().stream()
        .takeWhile(
            segment ->
                segment.gap() == null
                    && !segment.lacksProof()
                    && !segment.dropsNamespace()
                    && !invalidatesTable(segment, selection))
        .forEach(segments::add);
    long cut = segments.isEmpty() ? log.from() : segments.get(segments.size() - 1).to();
    return new RestorePlan(tenant, base.anchor(), segments, cut, base.tableFulls());
  }

  private static boolean invalidatesTable(Segment segment, Predicate<String> selection) {
    return segment.operations().stream()
        .anyMatch(
            timed ->
                timed.operation() instanceof Operation.InvalidateTable invalidation
                    && selection.test(invalidation.table()));
  }

  /** Condemns the logs that continue a cut before {@code floor}, which no chain restores. */
  public static void expireBefore(CatalogUpdate update, long floor) {
    Quarantine quarantine = update.getState().getQuarantine();
    List<UnsentLog> kept = new ArrayList<>();
    for (UnsentLog log : quarantine.unsentLogs()) {
      if (log.from() < floor) {
        update.condemn(CatalogUpdate.listPartNames(log.segments()));
      } else {
        kept.add(log);
      }
    }
    update.setQuarantine(quarantine.withUnsentLogs(kept));
  }
}
