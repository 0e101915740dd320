package dev.tallow.remote.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.config.Settings;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.remote.restore.DestructiveOperation;
import dev.tallow.remote.retention.BackupExpiry;
import dev.tallow.remote.schedule.ChainScheduler;
import dev.tallow.remote.verify.Verifier;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How the catalog treats a table that the log cannot reproduce. */
class TableGapTest {
  private static final TenantId TENANT = RepositoryFixture.TENANT;

  private RepositoryFixture fixture;
  private TenantCatalog catalog;
  private Backup anchor;

  @BeforeEach
  void completeAnchor(@TempDir Path directory) throws IOException {
    fixture = new RepositoryFixture(directory);
    catalog = fixture.catalog;
    anchor = fixture.completeFull();
  }

  @Test
  void otherTablesStayRestorableUntilATableFullEndsTheGap() throws IOException {
    long invalidated = invalidateTable("clone");
    long inside = fixture.appendRow();

    CatalogState state = catalog.refresh();
    assertThat(Chains.planLatest(TENANT, state).cut()).isEqualTo(invalidated - 1);
    assertThat(Chains.planLatestTable(TENANT, state, "clone").cut()).isEqualTo(invalidated - 1);
    assertThat(Chains.planLatestTable(TENANT, state, "orders").cut()).isEqualTo(inside);
    assertThatThrownBy(catalog::commitIncremental).hasMessageContaining("[clone]");

    Backup tableFull = completeTableFull("clone");
    long end = fixture.appendRow();

    assertThat(tableFull.state()).isEqualTo(Backup.State.COMPLETE);
    assertThat(Chains.listWindows(catalog.refresh()))
        .containsExactly(
            new Window(anchor.requireCut(), invalidated - 1),
            new Window(tableFull.requireCut(), end));
    assertThatThrownBy(() -> Chains.planRestore(TENANT, catalog.refresh(), inside))
        .hasMessageContaining("gap of table clone");
    assertThat(Chains.planRestore(TENANT, catalog.refresh(), inside, "orders"::equals).tableFulls())
        .isEmpty();
    Backup incremental = catalog.commitIncremental();
    assertThat(incremental.parent()).isEqualTo(tableFull.id());
    RestorePlan plan = Chains.planBackup(TENANT, catalog.refresh(), incremental.id());
    assertThat(plan.anchor().id()).isEqualTo(anchor.id());
    assertThat(plan.tableFulls()).containsExactly(tableFull);
  }

  @Test
  void dropHasARestoreTimeUnlessItsOwnTableHasTheGap() throws IOException {
    invalidateTable("clone");
    List<Long> dropTimes = new ArrayList<>();
    for (String table : List.of("orders", "clone")) {
      long from = catalog.refresh().logEnd();
      long time = fixture.time.addAndGet(1_000);
      var drop = new TimedOperation(time, new Operation.DropTable(table));
      catalog.appendSegments(List.of(new Segment(from, time, List.of(), List.of(drop), null)), 0);
      dropTimes.add(time);
    }

    assertThat(DestructiveOperation.listOperations(fixture.storage, catalog))
        .extracting(DestructiveOperation::restoreTime)
        .containsExactly(dropTimes.get(0) - 1, null);
  }

  @Test
  void oneCauseIsReportedOncePerBaselineOfItsTable() throws IOException {
    long first = invalidateTable("a");
    invalidateTable("a");
    long other = invalidateTable("b");
    completeTableFull("a", "b");
    long repeated = invalidateTable("a");

    assertThat(catalog.refresh().events())
        .filteredOn(event -> event.type() == Event.Type.REBASELINE)
        .extracting(Event::gapFrom)
        .containsExactly(first, other, repeated);
  }

  @Test
  void planHoldsOnlyTheNewestFullOfEachTable() throws IOException {
    invalidateTable("a");
    invalidateTable("b");
    Backup both = completeTableFull("a", "b");
    invalidateTable("a");
    completeTableFull("a");
    invalidateTable("a");
    Backup newest = completeTableFull("a");

    assertThat(Chains.planLatest(TENANT, catalog.refresh()).tableFulls())
        .containsExactly(both, newest);
  }

  @Test
  void tableFullThatLacksAnInvalidatedTableFails() throws IOException {
    invalidateTable("a");
    invalidateTable("b");

    assertThat(completeTableFull("a").state()).isEqualTo(Backup.State.FAILED);
  }

  @Test
  void expiredTableFullStaysUntilItsChainExpires() throws IOException {
    invalidateTable("a");
    Backup tableFull = completeTableFull("a");
    fixture.appendRow();
    Backup incremental = catalog.commitIncremental();

    BackupExpiry.expireBackup(catalog, tableFull.id(), Duration.ZERO);
    assertThat(Chains.planBackup(TENANT, catalog.refresh(), incremental.id()).tableFulls())
        .extracting(Backup::id)
        .containsExactly(tableFull.id());
    assertThat(fixture.getBackup(tableFull.id()).full().collected()).isFalse();

    fixture.completeFull();
    BackupExpiry.expireBackup(catalog, anchor.id(), Duration.ZERO);
    BackupExpiry.expireBackup(catalog, incremental.id(), Duration.ZERO);
    assertThat(fixture.getBackup(tableFull.id()).full().collected()).isTrue();
  }

  @Test
  void damagedTableFullFailsItsDescendantsAndIsTakenAgain() throws IOException {
    long invalidated = invalidateTable("a");
    Backup damaged = completeTableFull("a");
    invalidateTable("b");
    Backup later = completeTableFull("b");
    fixture.storage.objects().delete(catalog.getFullDirectory(damaged.id()) + "/manifest");

    assertThat(new Verifier(fixture.repository).verify(TENANT, Verifier.Depth.CHECKSUM).problems())
        .hasSize(1);

    assertThat(fixture.getBackup(damaged.id()).state()).isEqualTo(Backup.State.FAILED);
    assertThat(fixture.getBackup(later.id()).state()).isEqualTo(Backup.State.FAILED);
    assertThat(Chains.planLatest(TENANT, catalog.refresh()).cut()).isEqualTo(invalidated - 1);
    // The scheduler backs off after failed fulls.
    fixture.time.addAndGet(60_000);
    assertThat(completeTableFull("a", "b").state()).isEqualTo(Backup.State.COMPLETE);
    assertThat(new Verifier(fixture.repository).verify(TENANT, Verifier.Depth.CHECKSUM).problems())
        .isEmpty();
  }

  @Test
  void gapOrOperatorReplacesARunningTableFull() throws IOException {
    invalidateTable("a");
    Backup first = scheduleFull();
    Backup requested = catalog.startFull(Backup.Reason.OPERATOR, false);
    assertThat(requested.isTableFull()).isFalse();
    assertThat(fixture.getBackup(first.id()).state()).isEqualTo(Backup.State.CANCELLED);
    fixture.storeFull(requested.id(), fixture.appendRow(), fixture.appendRow());

    invalidateTable("a");
    Backup second = scheduleFull();
    fixture.appendGap();
    fixture.time.addAndGet(60_000);
    assertThat(fixture.getBackup(second.id()).state()).isEqualTo(Backup.State.FAILED);
    assertThat(scheduleFull().full().reason()).isEqualTo(Backup.Reason.BASELINE);
  }

  private long invalidateTable(String table) throws IOException {
    long time = fixture.time.addAndGet(1_000);
    List<TimedOperation> operations =
        List.of(new TimedOperation(time, new Operation.InvalidateTable(table, "cloned")));
    return catalog.appendSegments(
        List.of(new Segment(catalog.refresh().logEnd(), time, List.of(), operations, null)), 0);
  }

  private Backup scheduleFull() throws IOException {
    new ChainScheduler(fixture.repository, () -> new Settings(Map.of())).runOnce(TENANT);
    return catalog.refresh().findRunningFull().orElseThrow();
  }

  private Backup completeTableFull(String... tables) throws IOException {
    Backup full = scheduleFull();
    assertThat(full.isTableFull()).isTrue();
    fixture.storeFull(
        full.id(),
        new Backup.Stored("manifest", fixture.appendRow(), fixture.appendRow(), Set.of(tables)));
    return fixture.getBackup(full.id());
  }

  @Test
  void tableFullDoesNotWaitForARunningFull() throws IOException {
    catalog.startFull(Backup.Reason.SCHEDULED, false);
    invalidateTable("clone");
    for (int minute = 0; minute < 60; minute++) {
      fixture.time.addAndGet(60_000);
      fixture.appendRow();
      scheduleFull();
    }

    assertThat(catalog.refresh().backups()).anyMatch(Backup::isTableFull);
  }

  @Test
  void olderChainKeepsTheRecoveryPointUntilTheNewAnchorHasItsTableFull() throws IOException {
    Backup full = catalog.startFull(Backup.Reason.SCHEDULED, false);
    long logFrom = fixture.appendRow();
    long cut = fixture.appendRow();
    invalidateTable("clone");
    Backup tableFull = scheduleFull();
    assertThat(catalog.startFull(Backup.Reason.OPERATOR, false).id()).isEqualTo(full.id());
    assertThat(completeTableFull("clone").id()).isEqualTo(tableFull.id());

    fixture.storeFull(full.id(), logFrom, cut);
    long end = fixture.appendRow();

    assertThat(fixture.getBackup(full.id()).state()).isEqualTo(Backup.State.COMPLETE);
    assertThat(Chains.planLatest(TENANT, catalog.refresh()).cut()).isEqualTo(end);
    assertThat(catalog.commitIncremental().anchor()).isEqualTo(anchor.id());
    assertThatThrownBy(() -> BackupExpiry.expireBackup(catalog, anchor.id(), Duration.ZERO))
        .hasMessageContaining("cannot expire");

    assertThat(completeTableFull("clone").anchor()).isEqualTo(full.id());
    assertThat(catalog.commitIncremental().anchor()).isEqualTo(full.id());
    assertThat(BackupExpiry.expireBackup(catalog, anchor.id(), Duration.ZERO).state())
        .isEqualTo(Backup.State.EXPIRED);
  }

  @Test
  void fullWhoseCutPrecedesTheGapIsNoRebaseline() throws IOException {
    Backup full = catalog.startFull(Backup.Reason.SCHEDULED, false);
    Backup.Stored stored = new Backup.Stored("manifest", fixture.appendRow(), fixture.appendRow());
    invalidateTable("clone");

    fixture.storeFull(full.id(), stored);
    Backup tableFull = completeTableFull("clone");

    assertThat(catalog.refresh().events())
        .filteredOn(event -> event.type() == Event.Type.REBASELINE_COMPLETE)
        .singleElement()
        .satisfies(event -> assertThat(event.message()).contains(tableFull.id()));
  }
}
