package dev.tallow.remote.catalog;

import dev.tallow.common.model.Gap;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Extends a tenant's log with a shipment, and with the gaps that the shipment reveals. */
final class ReceivedLog {
  private ReceivedLog() {}

  /**
   * A site's capture also covers the time in which it was not primary. Its losses and master starts
   * of that time say nothing about the log.
   */
  static void appendSiteLog(
      CatalogUpdate update, TenantId tenant, Site site, List<Segment> segments, long releasedTo) {
    PrimaryRecord record = update.getState().controls().getPrimary();
    if (record.acceptsLog(site)) {
      long boundary = record.getLogBoundary();
      appendSegments(
          update,
          tenant,
          segments.stream()
              .filter(segment -> segment.to() > boundary)
              .map(segment -> segment.trimTo(boundary))
              .toList(),
          releasedTo);
    } else {
      UnsentLogs.appendSegments(update, site, segments);
    }
  }

  /** See {@link TenantCatalog#appendSegments}. */
  static void appendSegments(
      CatalogUpdate update, TenantId tenant, List<Segment> segments, long sourceReleasedTo) {
    update.getState().requireDetached();
    if (update.getState().logEnd() < sourceReleasedTo) {
      appendLostRange(
          update, tenant, sourceReleasedTo, segments.isEmpty() ? null : segments.get(0).gap());
    }
    for (Segment segment : segments) {
      SourceRollback.maybeAppendGap(update, segment);
      if (segment.gap() != null) {
        // Cuts in the idle range were reported restorable, so the gap starts after it.
        update.appendIdleRange();
        maybeAppendLateLoss(update, segment, segment.gap());
      } else if (update.canAppend(segment)) {
        update.appendLongIdleRange(segment);
      }
      if (update.canAppend(segment)) {
        update.requireLiveParts(segment);
        update.append(segment);
      }
    }
    FullCompletion.settleFulls(update);
  }

  /**
   * Ends the chains if the log is intact beyond a loss of capture. That log was captured into a
   * spool that an older copy has replaced, so the log that follows need not continue it.
   */
  private static void maybeAppendLateLoss(CatalogUpdate update, Segment loss, Gap gap) {
    CatalogState state = update.getState();
    if (gap.cause() == Gap.Cause.CAPTURE_LOSS
        && loss.to() <= state.logEnd()
        && !state.dropped()
        && state.listSegments(loss.to() - 1, state.logEnd()).stream()
            .allMatch(segment -> segment.gap() == null)) {
      update.append(Segment.ofGap(state.logEnd(), state.logEnd() + 1, gap));
    }
  }

  private static void appendLostRange(
      CatalogUpdate update, TenantId tenant, long sourceReleasedTo, @Nullable Gap nextGap) {
    update.appendIdleRange();
    long logEnd = update.getState().logEnd();
    if (logEnd >= sourceReleasedTo || update.getState().dropped()) {
      return;
    }
    // A namespace that was created again continues its predecessor's commit times.
    if (logEnd == 0 && sourceReleasedTo <= tenant.incarnation()) {
      update.append(Segment.ofIdle(0, sourceReleasedTo));
    } else if (logEnd > 0 && nextGap != null && nextGap.cause() == Gap.Cause.CAPTURE_LOSS) {
      // An older spool can release this range as the log of a dropped namespace with the same name.
      Gap gap =
          new Gap(
              Gap.Cause.CAPTURE_LOSS,
              "the log before a loss of capture is missing too, so an older copy has replaced the spool or the repository");
      update.append(
          Segment.ofGap(logEnd, sourceReleasedTo, gap.assignId(update.getTime(), logEnd)));
    } else {
      String message =
          logEnd == 0
              ? "the repository has none of the log and backups that it had confirmed"
              : "the repository lacks log that it had confirmed, so it was replaced by an older copy";
      // A queue that still has LOST_ID has released no log of this id, so none was confirmed to it.
      Gap gap =
          nextGap != null && nextGap.hasSameReason(Gap.LOST_ID)
              ? nextGap
              : new Gap(Gap.Cause.REPOSITORY_LOSS, message);
      update.append(
          Segment.ofGap(logEnd, sourceReleasedTo, gap.assignId(update.getTime(), logEnd)));
      // The lost commits may have completed these fulls, and an id must never get a second cut.
      update.getState().listRunningFulls().stream()
          .filter(full -> full.cut() == null && full.started() < sourceReleasedTo)
          .forEach(full -> update.abort(full, Backup.State.FAILED, FullRecords.FAILURE_CAUSE));
    }
  }
}
