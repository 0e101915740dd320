package dev.tallow.remote.revert;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.RefusedException;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.PinLease;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.image.TenantImage;
import dev.tallow.remote.image.TenantImages;
import dev.tallow.remote.restore.JobDeadlines;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** One server's run of a revert, from its next row until it ends, fails or changes its owner. */
final class RevertAttempt {
  private final LogWait logWait;
  private final RevertContext context;
  private final RevertSpec spec;
  private final PinLease pin;
  private final JobDeadlines deadlines;
  private final BatchLimit batchLimit;
  private final LargeRowQueue largeRows;
  private final TenantCatalog catalog;
  private final RevertTarget target;
  private RevertJob job;

  RevertAttempt(
      LogWait logWait,
      RevertSpec spec,
      RevertJob job,
      PinLease pin,
      JobDeadlines deadlines,
      BatchLimit batchLimit,
      LargeRowQueue largeRows) {
    this.logWait = logWait;
    this.context = logWait.context();
    this.spec = spec;
    this.job = job;
    this.pin = pin;
    this.deadlines = deadlines;
    this.batchLimit = batchLimit;
    this.largeRows = largeRows;
    this.catalog = context.catalog().open(spec.tenant());
    this.target = context.targets().apply(spec);
  }

  void runJob() throws IOException {
    if (largeRows.hasJob(spec.id())) {
      largeRows.requireAdmission(spec.id());
    }
    if (spec.mode() == RevertSpec.Mode.APPLY) {
      // Since the job's last attempt, the table's name may have gone to another table or tenant.
      logWait.waitForCurrentLog(spec);
    }
    CatalogState state = pin.acquire();
    RevertRange.requireSourceTenant(spec.tenant(), state);
    try (TenantImage image =
        TenantImages.open(context.storage(), catalog, RevertRange.planEarlierCut(spec, state))) {
      TenantImage.TableImage table = RevertRange.requireTable(spec, image);
      RevertRange range = RevertRange.analyzeLog(spec, state, table.getSchema());
      List<String> warnings = new ArrayList<>(range.warnings());
      if (target.findTable().isEmpty()) {
        if (!range.dropsTable()) {
          throw new RefusedException(
              "table %s was dropped after the range; pass a later --to to undo that too"
                  .formatted(spec.table()));
        }
        warnings.add(
            "table %s is created again, with its schema at %s"
                .formatted(spec.table(), Instant.ofEpochMilli(spec.from())));
      }
      boolean changesSchema =
          spec.mode() == RevertSpec.Mode.APPLY && !range.listRecreatedFamilies().isEmpty();
      if (changesSchema) {
        target.prepareTable(table.getSchema(), table.getSplitKeys(), range.listRecreatedFamilies());
      }
      if (revertRows(state, table, range)) {
        if (changesSchema) {
          warnings.addAll(target.finishTable(range.dropsTable() ? image.getSettings() : null));
        }
        RevertJob complete =
            new RevertJob(
                RevertJob.State.COMPLETE,
                job.nextRow(),
                1,
                job.totals(),
                context.clock().millis(),
                warnings,
                null,
                false);
        context.store().commitIf(spec, current -> current.continues(job), current -> complete);
      }
    }
  }

  /** Returns whether every row is done. */
  private boolean revertRows(CatalogState state, TenantImage.TableImage table, RevertRange range)
      throws IOException {
    KeyRange remaining = new KeyRange(job.nextRow(), Cell.EMPTY);
    if (!remaining.overlaps(spec.rows())) {
      return true;
    }
    try (ChangedRows rows =
        new ChangedRows(
            context,
            spec,
            state,
            table,
            range.clearedFamilies(),
            spec.rows().intersect(remaining))) {
      RowSlice.HeapGuard guard = () -> largeRows.requireAdmission(spec.id());
      if (rows.hasHugeLogCells()) {
        guard.requireAdmission();
      }
      List<KeyRange> shares = rows.divideRows();
      BatchReverter reverter =
          new BatchReverter(logWait, spec, target, rows, table.getSchema(), range);
      RevertTotals totals = job.totals();
      for (int rowCount = rows.readBatch(batchLimit.getRowCount(), guard);
          rowCount > 0;
          rowCount = rows.readBatch(batchLimit.getRowCount(), guard)) {
        // The job may have been cancelled, or continued elsewhere while this server was paused.
        if (!context.ownership().owns(spec.id()) || !context.store().readJob(spec).continues(job)) {
          return false;
        }
        Optional<RevertTotals> result;
        try {
          result = reverter.revertBatch(rowCount, totals, this::beginWrite);
        } catch (RevertTarget.ThrottledException e) {
          batchLimit.recordThrottling(rowCount);
          throw e;
        }
        batchLimit.recordSuccess();
        if (result.isEmpty()) {
          return false;
        }
        totals = result.get();
        Optional<byte[]> lastRow = rows.findLastRow();
        if (lastRow.isPresent()) {
          commitBatch(lastRow.get(), totals, shares);
          if (largeRows.mustYield(spec.id())) {
            return false;
          }
        }
        deadlines.recordStep(spec.id(), RevertRunner.describeStep(spec, job));
        pin.maybeRenew();
      }
    }
    return true;
  }

  /** A job that was cancelled during the batch gets the batch's counts too. */
  private void commitBatch(byte[] lastRow, RevertTotals totals, List<KeyRange> shares)
      throws IOException {
    double progress =
        shares.stream().filter(share -> !share.endsAfter(lastRow)).count() / (double) shares.size();
    long now = context.clock().millis();
    RevertJob previous = job;
    RevertJob next =
        new RevertJob(
            RevertJob.State.RUNNING,
            Arrays.copyOf(lastRow, lastRow.length + 1),
            progress,
            totals,
            now,
            List.of(),
            null,
            false);
    // If the commit is stale, the check before the next batch ends this attempt.
    context
        .store()
        .commitIf(
            spec,
            current -> current.continues(previous) || current.isCancelledDuringWrite(previous),
            current -> next.withState(current.state(), now, null));
    job = next;
  }

  /** Records that a write follows, so that a cancellation either prevents it or waits for it. */
  private boolean beginWrite() throws IOException {
    return context.ownership().owns(spec.id())
        && context
            .store()
            .commitIf(spec, current -> current.continues(job), current -> current.withWriting(true))
            .continues(job);
  }
}
