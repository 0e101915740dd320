package dev.tallow.tests.simulation;

import dev.tallow.common.model.Gap;
import dev.tallow.common.model.Segment;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.SiteRole;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.CatalogUpdate;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.primary.TermChanges;
import dev.tallow.tests.simulation.PrimarySiteModel.Sealed;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * Ships either site's log, and applies it to the other. Each step is atomic, because {@link
 * Simulation} covers the faults of the real shipper and applier.
 */
record PrimaryLogModel(PrimarySimulation simulation) {
  void shipLog(PrimarySiteModel model, TenantCatalog catalog) throws IOException {
    CatalogState state = catalog.refresh();
    if (model.queue.isEmpty()
        && model.opened.term().primary() == model.site
        && simulation.checks.findImage(state).isEmpty()) {
      model.logBaseline();
    }
    model.sealLog();
    if (!model.isReachable() || simulation.scheduler.drawBoolean(0.3)) {
      return;
    }
    // Segments reach a server one by one, so that a decision can fall between two.
    while (!model.queue.isEmpty() && !simulation.scheduler.drawBoolean(0.1)) {
      Sealed sealed = model.queue.get(0);
      Segment segment = sealed.segment();
      PrimaryRecord record = state.controls().getPrimary();
      boolean isAccepted =
          (record.acceptsLog(model.site) && record.isCurrentLog(model.site, sealed.termNumber()))
              || (simulation.bug == PrimaryBug.IDLE_RANGE_WITHOUT_TERM && segment.isIdle());
      if (isAccepted) {
        catalog.commit(update -> appendSegment(update, segment));
      } else if (simulation.bug != PrimaryBug.IDLE_RANGE_WITHOUT_TERM || model.isWritable()) {
        simulation.scheduler.count("refused log");
        return;
      }
      model.queue.remove(0);
    }
  }

  private static void appendSegment(CatalogUpdate update, Segment segment) {
    long logEnd = update.getState().logEnd();
    if (segment.from() > logEnd) {
      update.append(
          Segment.ofGap(logEnd, segment.from(), new Gap(Gap.Cause.REPOSITORY_LOSS, "rollback")));
    }
    if (segment.to() > logEnd) {
      update.append(segment);
    } else if (segment.gap() != null) {
      update.append(Segment.ofGap(logEnd, logEnd + 1, segment.gap()));
    }
  }

  void applyLog(TenantCatalog catalog) throws IOException {
    CatalogState state = catalog.refresh();
    PrimaryRecord record = state.controls().getPrimary();
    PrimarySiteModel model = simulation.sites.get(record.getPrimarySite().getOther());
    if (record.phase() == PrimaryRecord.Phase.ACTIVATING
        || record.secondaryRole() != SiteRole.STANDBY
        || !model.isReachable()
        || model.opened.role() != SiteRole.STANDBY
        || !record.listUninterruptedTerms().contains(model.opened.term())) {
      return;
    }
    StandbyState standby = state.standby();
    List<Segment> unapplied = state.listSegments(standby.watermark(), Long.MAX_VALUE);
    if (model.mark > standby.target() && simulation.bug != PrimaryBug.STANDBY_AHEAD_IS_RELOADED) {
      long termId = simulation.scheduler.random.nextLong();
      catalog.commit(update -> TermChanges.fenceStandby(update, termId, "it is ahead"));
      simulation.scheduler.count("standby ahead");
    } else if (standby.phase() != StandbyState.Phase.FOLLOWING) {
      Optional<PrimaryTable> image = simulation.checks.findImage(state);
      if (image.isPresent()) {
        simulation.checks.checkReload(model, state);
        model.loadImage(image.get());
        commitProgress(catalog, model, state.logEnd());
      }
    } else if (model.isPrepared
        || model.mark != standby.replica().mark()
        || unapplied.stream().anyMatch(segment -> segment.gap() != null)) {
      catalog.updateStandby(current -> current.withBaselineRequired(current.watermark()));
    } else if (!unapplied.stream().allMatch(Segment::isIdle)) {
      unapplied.stream()
          .flatMap(segment -> simulation.checks.listEntries(segment).stream())
          .filter(entry -> entry.change() != null)
          .forEach(entry -> model.applyAsStandby(entry.change()));
      commitProgress(catalog, model, state.logEnd());
    }
  }

  private static void commitProgress(TenantCatalog catalog, PrimarySiteModel model, long time)
      throws IOException {
    model.mark = time;
    catalog.updateStandby(
        standby ->
            StandbyState.INITIAL
                .withEpoch(standby.epoch())
                .withPhase(StandbyState.Phase.BASELINING)
                .withPhase(StandbyState.Phase.FOLLOWING)
                .withProgress(
                    time,
                    time,
                    standby.replica().withCompletedWrites(StandbyState.Tombstones.NONE, time, 0)));
  }
}
