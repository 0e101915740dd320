package dev.tallow.remote.revert;

import com.google.common.collect.Streams;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TableSchema;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.PinLease;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.image.TenantImage;
import dev.tallow.remote.image.TenantImages;
import dev.tallow.remote.restore.JobDeadlines;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;

/** One server's run of a revert, from its next row until it ends, fails or changes its owner. */
final class RevertAttempt {
  private static final int MAX_WRITE_ATTEMPTS = 10;

  /** The source shows a later delete only until a major compaction; the log shows it for good. */
  private static final Duration LOG_REFRESH_INTERVAL = Duration.ofSeconds(20);

  private final RevertContext context;
  private final RevertSpec spec;
  private final PinLease pin;
  private final JobDeadlines deadlines;
  private final TenantCatalog catalog;
  private final RevertTarget target;
  private RevertJob job;

  RevertAttempt(
      RevertContext context, RevertSpec spec, RevertJob job, PinLease pin, JobDeadlines deadlines) {
    this.context = context;
    this.spec = spec;
    this.job = job;
    this.pin = pin;
    this.deadlines = deadlines;
    this.catalog = context.catalog().open(spec.tenant());
    this.target = context.targets().apply(spec);
  }

  void runJob() throws IOException {
    CatalogState state = pin.acquire();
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
          spec.mode() == RevertSpec.Mode.APPLY && !range.clearedFamilies().isEmpty();
      if (changesSchema) {
        target.prepareTable(table.getSchema(), table.getSplitKeys(), range.clearedFamilies());
      }
      if (revertRows(state, table, range)) {
        if (changesSchema) {
          warnings.addAll(target.finishTable(table.getSchema()));
          if (range.dropsTable()) {
            warnings.addAll(target.applyQuotasAndGrants(image.getSettings()));
          }
        }
        commitJob(
            new RevertJob(
                RevertJob.State.COMPLETE,
                job.nextRow(),
                1,
                job.totals(),
                context.clock().millis(),
                warnings,
                null));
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
    // Only a dry run finds the table missing.
    RevertTarget.CurrentTable current =
        target
            .findTable()
            .orElseGet(
                () ->
                    new RevertTarget.CurrentTable(
                        new TableSchema(spec.table(), Cell.EMPTY, List.of()), Long.MAX_VALUE));
    TableSchema families = range.selectFamilies(table.getSchema(), current.schema());
    long refreshTime = context.clock().millis();
    try (ChangedRows rows =
        new ChangedRows(
            context,
            spec,
            state,
            table,
            range.clearedFamilies(),
            spec.rows().intersect(remaining))) {
      List<KeyRange> shares = rows.divideRows();
      for (List<RowHistory> batch = rows.readBatch(); !batch.isEmpty(); batch = rows.readBatch()) {
        // The job may have been cancelled, or continued elsewhere while this server was paused.
        if (!context.ownership().owns(spec.id()) || !context.store().readJob(spec).continues(job)) {
          return false;
        }
        RevertTotals totals = revertBatch(batch, current, families);
        byte[] lastRow = batch.get(batch.size() - 1).row();
        double progress =
            shares.stream().filter(share -> !share.endsAfter(lastRow)).count()
                / (double) shares.size();
        long now = context.clock().millis();
        commitJob(
            new RevertJob(
                RevertJob.State.RUNNING,
                Arrays.copyOf(lastRow, lastRow.length + 1),
                progress,
                totals,
                now,
                List.of(),
                null));
        deadlines.recordStep(spec.id(), RevertRunner.describeStep(spec, job));
        pin.maybeRenew();
        if (now - refreshTime >= LOG_REFRESH_INTERVAL.toMillis()) {
          CatalogState newer = catalog.refresh();
          families =
              RevertRange.analyzeLog(spec, newer, table.getSchema())
                  .selectFamilies(table.getSchema(), current.schema());
          rows.extendLog(newer);
          refreshTime = now;
        }
      }
    }
    return true;
  }

  private RevertTotals revertBatch(
      List<RowHistory> batch, RevertTarget.CurrentTable table, TableSchema families)
      throws IOException {
    RevertTotals totals = job.totals();
    List<RowHistory> pending = batch;
    for (int attemptCount = 0; !pending.isEmpty(); attemptCount++) {
      if (attemptCount == MAX_WRITE_ATTEMPTS) {
        throw new IOException(
            "%d rows of table %s changed during each of %d attempts to revert them"
                .formatted(pending.size(), spec.table(), attemptCount));
      }
      List<RevertTarget.CurrentRow> current =
          table.schema().families().isEmpty()
              ? Collections.nCopies(pending.size(), RevertTarget.CurrentRow.EMPTY)
              : target.readRows(pending, table.schema());
      var bounds =
          new ColumnPlanner.Bounds(spec.to(), context.clock().millis(), table.maxCellBytes());
      List<RowRevert> plans =
          Streams.zip(
                  pending.stream(),
                  current.stream(),
                  (history, row) -> ColumnPlanner.planRow(history, row, families, bounds))
              .toList();
      Iterator<Boolean> written =
          target.writeRows(plans.stream().filter(this::needsWrite).toList()).iterator();
      List<RowHistory> changedMeanwhile = new ArrayList<>();
      for (int index = 0; index < plans.size(); index++) {
        if (!needsWrite(plans.get(index)) || written.next()) {
          totals = totals.addRow(plans.get(index));
        } else {
          changedMeanwhile.add(pending.get(index));
        }
      }
      pending = changedMeanwhile;
    }
    return totals;
  }

  private boolean needsWrite(RowRevert row) {
    return spec.mode() == RevertSpec.Mode.APPLY && row.hasWrites();
  }

  /** If the commit is stale, the check before the next batch ends this attempt. */
  private void commitJob(RevertJob next) throws IOException {
    RevertJob previous = job;
    context.store().commitIf(spec, current -> current.continues(previous), current -> next);
    job = next;
  }
}
