package dev.tallow.tests.simulation;

import dev.tallow.common.model.Gap;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.SiteRecord;
import dev.tallow.common.primary.SiteRole;
import dev.tallow.common.primary.Term;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.primary.PrimarySite;
import dev.tallow.tests.simulation.PrimaryTable.Change;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;

/** One site's HBase with its plugin and its capture, as {@link PrimarySite} specifies them. */
final class PrimarySiteModel {
  static final String ORDERED_TABLE = "ordered";

  final Site site;
  final List<Sealed> queue = new ArrayList<>();
  final List<String> pastTexts = new ArrayList<>();
  PrimaryTable table = new PrimaryTable();
  String recordText;

  /** The record with which the regions have opened. */
  SiteRecord opened;

  long mark;
  long unreachableUntil;

  /** The marks are deleted. A greater epoch still shows what {@link #mark} is ahead of. */
  boolean isPrepared;

  /** If set, the site reports this in place of its record, and applies none. */
  String falseText;

  private final PrimarySimulation simulation;
  private final Scheduler scheduler;
  private final long skewMillis;
  private final List<String> unsealed = new ArrayList<>();
  private final List<Runnable> pastRequests = new ArrayList<>();
  private final Map<String, Long> barriers = new HashMap<>();
  private long preparationFailsUntil;
  private long sequenceId;
  private long lastTimestamp;
  private long sealedTo;
  private long masterStartTime;
  private String appliedText;

  /** A segment that the repository has not confirmed. */
  record Sealed(long termNumber, Segment segment) {}

  PrimarySiteModel(PrimarySimulation simulation, Site site) {
    this.simulation = simulation;
    this.scheduler = simulation.scheduler;
    this.site = site;
    this.skewMillis = scheduler.drawSkew();
    this.sequenceId = site == Site.SOURCE ? 9_000_000 : 5_000;
    this.opened = parseRecord();
  }

  private SiteRecord parseRecord() {
    return recordText == null
        ? PrimaryRecord.createInitial(Site.SOURCE).toSiteRecord(PrimarySimulation.TENANT, site)
        : SiteRecord.tryParse(recordText).orElseThrow();
  }

  long getClockTime() {
    return scheduler.getTime() + skewMillis;
  }

  boolean isWritable() {
    return opened.role() == SiteRole.PRIMARY;
  }

  boolean isReachable() {
    return scheduler.getTime() >= unreachableUntil;
  }

  /** Applies and logs a client's change, or a compaction. */
  Change write(long id, PrimaryTable.Kind kind, int row, boolean isBackdated) {
    lastTimestamp = Math.max(getClockTime(), lastTimestamp + 1);
    Change change = new Change(id, kind, row, isBackdated ? 1 : lastTimestamp, ++sequenceId);
    table.applyChange(change);
    unsealed.add(simulation.checks.recordEntry(change, table));
    return change;
  }

  void applyAsStandby(Change logged) {
    if (logged.kind() == PrimaryTable.Kind.PURGE
        && simulation.bug == PrimaryBug.STALE_TOMBSTONES_ARE_KEPT) {
      table.writeIds().add(logged.id());
      return;
    }
    Change change = logged.withSequenceId(++sequenceId);
    // The applier finds a purge's tombstones by comparison, not by their sequence ids.
    table.applyChange(
        change.kind() == PrimaryTable.Kind.PURGE ? change.withSequenceId(Long.MAX_VALUE) : change);
    if (simulation.bug == PrimaryBug.APPLIER_IS_CAPTURED) {
      unsealed.add(simulation.checks.recordEntry(change, table));
    }
  }

  void loadImage(PrimaryTable image) {
    table = image;
    isPrepared = false;
    table.cells().replaceAll(cell -> cell.withSequenceId(++sequenceId));
  }

  void logBaseline() {
    unsealed.add(simulation.checks.recordEntry(null, table));
  }

  /** Seals the changes since the last call. A deposed site goes on until it is fenced. */
  void sealLog() {
    if (opened.term().primary() == site) {
      long to = Math.max(Math.max(getClockTime(), lastTimestamp), sealedTo + 1);
      List<TimedOperation> entries =
          unsealed.stream()
              .map(name -> new TimedOperation(to, new Operation.TruncateTable(name)))
              .toList();
      addSegment(new Segment(sealedTo, to, List.of(), entries, null));
    }
  }

  private void addSegment(Segment segment) {
    queue.add(new Sealed(opened.term().number(), segment));
    unsealed.clear();
    sealedTo = segment.to();
  }

  /** Closes the regions, and opens them with the stored record. */
  void reopenRegions() {
    SiteRecord next = parseRecord();
    Term term = next.term();
    if (!term.equals(opened.term()) && term.primary() == site) {
      if (term.cause() != Term.Cause.CANCELLATION) {
        // What an earlier term left unsent is side history.
        queue.clear();
        sealedTo = term.boundaryTime();
        if (opened.role() != SiteRole.STANDBY) {
          unsealed.clear();
        }
      }
      if (simulation.bug != PrimaryBug.NO_SEQUENCE_ID_FLOOR) {
        sequenceId = Math.max(sequenceId, term.getSequenceIdFloor());
      }
    } else if (term.primary() != site && opened.role() != SiteRole.STANDBY) {
      unsealed.clear();
      mark = 0;
      isPrepared = false;
    }
    simulation.checks.checkRoleChange(this, next);
    opened = next;
    appliedText = recordText;
  }

  /** Returns an action that puts the site's present state back. */
  Runnable takeSnapshot() {
    PrimaryTable savedTable = table.copy();
    String savedText = recordText;
    String savedAppliedText = appliedText;
    long savedMark = mark;
    boolean wasPrepared = isPrepared;
    long savedSequenceId = sequenceId;
    return () -> {
      SiteRecord lost = opened;
      if (simulation.bug != PrimaryBug.ROLLBACK_KEEPS_MASTER) {
        masterStartTime = scheduler.getTime();
      }
      table = savedTable;
      sequenceId = savedSequenceId;
      queue.clear();
      unsealed.clear();
      barriers.clear();
      mark = savedMark;
      isPrepared = wasPrepared;
      if (simulation.bug != PrimaryBug.RECORD_SURVIVES_ROLLBACK) {
        recordText = savedText;
        appliedText = savedAppliedText;
      }
      opened = parseRecord();
      if (lost.role() == SiteRole.PRIMARY && !lost.term().equals(opened.term())) {
        simulation.checks.lostActivations.add(lost.term());
      }
      if (opened.term().primary() == site) {
        // Capture finds the rollback of a site that it reads.
        long to = Math.max(getClockTime(), sealedTo) + 1;
        addSegment(Segment.ofGap(sealedTo, to, new Gap(Gap.Cause.CAPTURE_LOSS, "rollback")));
      }
      // The network may still hold a duplicate of any request.
      List.copyOf(pastRequests)
          .forEach(request -> scheduler.schedule(scheduler.drawMillis(1), request::run));
    };
  }

  private void replaceText(PrimarySite.State expected, String text) throws IOException {
    boolean isUnchanged =
        Objects.equals(recordText, expected.recordText())
            && (masterStartTime == expected.masterStartTime()
                || simulation.bug == PrimaryBug.REQUEST_OUTLIVES_MASTER);
    if (!isUnchanged && simulation.bug != PrimaryBug.UNCONDITIONAL_RECORD) {
      scheduler.count("refused record");
      throw new IOException("the record has changed");
    }
    if (opened.role() == SiteRole.STANDBY
        && SiteRecord.tryParse(text).orElseThrow().role() == SiteRole.PRIMARY) {
      simulation.maybeScheduleActivationRollback(site);
    }
    recordText = text;
    pastTexts.add(text);
    pastRequests.add(() -> applyLate(expected, text));
  }

  /** Returns the site as {@code process} reaches it. */
  PrimarySite connect(SimulatedProcess process) {
    return new PrimarySite() {
      @Override
      public boolean verifyStandby(TenantId tenant) {
        return true;
      }

      private void beginCall() throws IOException {
        process.injectFault();
        simulation.checks.checkCall(process, site);
        if (!isReachable()) {
          throw new IOException("the " + site + " site is unreachable");
        }
      }

      @Override
      public State readState(TenantId tenant) throws IOException {
        beginCall();
        return new State(
            falseText == null ? recordText : falseText,
            masterStartTime,
            Objects.equals(appliedText, recordText)
                || simulation.bug == PrimaryBug.FENCE_WITHOUT_CLOSE,
            isPrepared ? 0 : mark,
            simulation.bug == PrimaryBug.CLOCK_IS_IGNORED ? Long.MAX_VALUE : getClockTime(),
            simulation.bug == PrimaryBug.ORDERED_TABLE_IS_IGNORED
                ? Set.of()
                : Set.of(ORDERED_TABLE));
      }

      @Override
      public long prepareActivation(TenantId tenant, PrimaryRecord record) throws IOException {
        beginCall();
        CatalogState state = simulation.readCatalog();
        if (!state.controls().getPrimary().equals(record)) {
          throw new IOException("the activation has ended");
        }
        if (scheduler.injectsFaults() && scheduler.drawBoolean(0.2)) {
          preparationFailsUntil = scheduler.getTime() + scheduler.drawMillis(25);
        }
        isPrepared = true;
        if (scheduler.getTime() < preparationFailsUntil) {
          throw new IOException("a region does not load the fence");
        }
        process.injectFault();
        return state.standby().epoch();
      }

      @Override
      public void applyRecord(TenantId tenant, PrimarySite.State expected, String text)
          throws IOException {
        beginCall();
        if (falseText != null) {
          return;
        }
        if (scheduler.injectsFaults() && scheduler.drawBoolean(0.1)) {
          scheduler.schedule(scheduler.drawMillis(15), () -> applyLate(expected, text));
          throw new IOException("the outcome is unknown");
        }
        replaceText(expected, text);
        process.injectFault();
        if (simulation.bug == PrimaryBug.FENCE_WITHOUT_CLOSE && isWritable()) {
          scheduler.schedule(scheduler.drawMillis(6), PrimarySiteModel.this::reopenRegions);
        } else {
          reopenRegions();
        }
      }

      @Override
      public OptionalLong pollBarrier(TenantId tenant, String text) throws IOException {
        beginCall();
        if (barriers.containsKey(text)) {
          return OptionalLong.of(barriers.get(text));
        }
        sealLog();
        barriers.put(text, sealedTo);
        return OptionalLong.empty();
      }
    };
  }

  private void applyLate(PrimarySite.State expected, String text) {
    try {
      replaceText(expected, text);
      reopenRegions();
      scheduler.count("late record");
    } catch (IOException e) {
      scheduler.count("refused late record");
    }
  }
}
