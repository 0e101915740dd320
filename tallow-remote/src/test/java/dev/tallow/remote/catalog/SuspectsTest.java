package dev.tallow.remote.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.remote.retention.BackupExpiry;
import dev.tallow.remote.standby.PrimaryScrubber;
import dev.tallow.remote.standby.StandbyCluster;
import dev.tallow.remote.standby.StandbyControl;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SuspectsTest {
  private static final TenantId TENANT = RepositoryFixture.TENANT;

  private RepositoryFixture fixture;
  private Backup oldest;
  private Backup previous;
  private Backup incremental;
  private long provenTo;

  @BeforeEach
  void createChains(@TempDir Path directory) throws IOException {
    fixture = new RepositoryFixture(directory);
    oldest = fixture.completeFull();
    previous = fixture.completeFull();
    provenTo = previous.findStored().orElseThrow().logFrom();
    long logEnd = fixture.appendRow();
    incremental = fixture.catalog.commitIncremental();
    fixture.catalog.updateStandby(
        standby ->
            standby
                .withPhase(StandbyState.Phase.BASELINING)
                .withPhase(StandbyState.Phase.FOLLOWING)
                .withProgress(logEnd, logEnd, standby.replica()));
  }

  @Test
  void mismatchWithdrawsTheCutsSinceTheLastFullBeganFromEveryChainAndTheStandby()
      throws IOException {
    startMismatchingFull();

    CatalogState state = fixture.catalog.refresh();
    assertThat(Chains.listWindows(state))
        .containsExactly(new Window(oldest.requireCut(), provenTo));
    assertThat(fixture.getBackup(incremental.id()).state()).isEqualTo(Backup.State.SUSPECT);
    assertThatThrownBy(() -> Chains.planBackup(TENANT, state, incremental.id()))
        .hasMessageContaining("--allow-suspect");
    assertThatThrownBy(() -> Chains.planRestore(TENANT, state, provenTo + 1))
        .hasMessageContainingAll("table orders", "--allow-suspect");
    assertThatThrownBy(fixture.catalog::commitIncremental).isInstanceOf(RefusedException.class);
    assertThat(state.standby().phase()).isEqualTo(StandbyState.Phase.NEEDS_BASELINE);
    assertThat(state.standby().watermark()).isEqualTo(provenTo);
    assertThat(Suspects.findUnrepairedDisproof(state)).isPresent();
  }

  @Test
  void fullThatFoundTheMismatchStartsAProvenChainAndReportsOnce() throws IOException {
    Backup repair = completeMismatchingFull();
    long logEnd = fixture.appendRow();

    fixture.catalog.reportMismatch(repair.id(), "a paused server's repetition");

    CatalogState state = fixture.catalog.refresh();
    assertThat(Chains.listWindows(state))
        .containsExactly(
            new Window(oldest.requireCut(), provenTo), new Window(repair.requireCut(), logEnd));
    assertThat(state.events()).extracting(Event::type).containsOnlyOnce(Event.Type.CHAIN_MISMATCH);
    assertThat(Suspects.findUnrepairedDisproof(state)).isEmpty();
  }

  @Test
  void suspectDataAndTheLastProvenChainStayUntilTheRetentionPassesTheNextFull() throws IOException {
    fixture.time.addAndGet(600_000);
    completeMismatchingFull();

    fixture.collect(Map.of("policy.retention", "1m"));

    assertThat(fixture.getBackup(previous.id()).state()).isEqualTo(Backup.State.SUSPECT);
    assertThatThrownBy(() -> BackupExpiry.expireBackup(fixture.catalog, oldest.id()))
        .hasMessageContaining("last proven chain");
    CatalogState trusting = Suspects.includeSuspectCuts(fixture.catalog.refresh());
    assertThat(fixture.readLog(Chains.planBackup(TENANT, trusting, incremental.id())))
        .containsExactly(previous.requireCut(), incremental.requireCut());

    fixture.time.addAndGet(120_000);
    fixture.collect(Map.of("policy.retention", "1m"));

    assertThat(fixture.getBackup(incremental.id()).state()).isEqualTo(Backup.State.EXPIRED);
    assertThat(fixture.list("fulls")).hasSize(1);
    assertThat(fixture.catalog.refresh().conditions().disproofs()).isEmpty();
  }

  @Test
  void wrongRestoreOfAFullWithdrawsThatFull() throws IOException {
    fixture.catalog.reportWrongRestore(
        Chains.planBackup(TENANT, fixture.catalog.refresh(), previous.id()), "digests differ");
    fixture.collect(Map.of());

    assertThat(fixture.getBackup(previous.id()).state()).isEqualTo(Backup.State.SUSPECT);
    assertThat(Chains.listWindows(fixture.catalog.refresh()))
        .containsExactly(new Window(oldest.requireCut(), provenTo));
    assertThat(fixture.list("fulls")).hasSize(2);
  }

  @Test
  void promotionWithoutAProvenCutMustAskForTheSuspectCopy() throws IOException {
    BackupExpiry.expireBackup(fixture.catalog, oldest.id());
    startMismatchingFull();

    assertThatThrownBy(() -> StandbyControl.requestPromotion(fixture.catalog))
        .hasMessageContainingAll("suspect", "--keep-copy");
    assertThat(fixture.catalog.refresh().standby().promotionRequested()).isFalse();

    StandbyControl.requestPromotionWithoutLoads(fixture.catalog);
    assertThat(fixture.catalog.refresh().standby().promotionRequested()).isTrue();
  }

  @Test
  void fullOfTheNewPrimaryWithdrawsNoCutBeforeItsSwitchover() throws IOException {
    long boundary = switchOver();

    startMismatchingFull();

    assertThat(Chains.listWindows(fixture.catalog.refresh()))
        .containsExactly(new Window(oldest.requireCut(), boundary));
    assertThat(fixture.getBackup(incremental.id()).state()).isEqualTo(Backup.State.COMPLETE);
  }

  @Test
  void damagedPrimaryNeitherDisprovesNorExpiresBackupsUntilItsRepair() throws IOException {
    switchOver();
    var file = new StandbyCluster.UnreadableFile(true, "store file a is missing");
    assertThat(scrubPrimary(Optional.of(file))).isFalse();
    assertThat(scrubPrimary(Optional.of(file))).isFalse();

    String id = startMismatchingFull();
    fixture.time.addAndGet(600_000);
    fixture.collect(Map.of("policy.retention", "1m"));

    CatalogState state = fixture.catalog.refresh();
    assertThat(fixture.getBackup(id).state()).isEqualTo(Backup.State.FAILED);
    assertThat(Chains.listWindows(state))
        .containsExactly(new Window(oldest.requireCut(), state.logEnd()));
    assertThat(state.events())
        .extracting(Event::type)
        .containsOnlyOnce(Event.Type.STANDBY_DATA_LOSS);
    assertThat(PrimaryScrubber.findStall("acme", state, 0).orElseThrow().cause())
        .contains(file.message());

    assertThat(scrubPrimary(Optional.empty())).isTrue();
    fixture.collect(Map.of("policy.retention", "1m"));
    assertThat(Chains.listWindows(fixture.catalog.refresh()).get(0).from())
        .isGreaterThan(oldest.requireCut());
  }

  /** Returns the boundary, after which the log has another row. */
  private long switchOver() throws IOException {
    long boundary = fixture.appendRow();
    List<UnaryOperator<PrimaryRecord>> steps =
        List.of(
            record -> record.startDrain(0),
            record -> record.completeDrain(1, boundary),
            PrimaryRecord::completeActivation);
    fixture.appendRow();
    for (UnaryOperator<PrimaryRecord> step : steps) {
      fixture.catalog.updateControls(
          controls -> controls.withPrimary(step.apply(controls.getPrimary())));
    }
    return boundary;
  }

  private boolean scrubPrimary(Optional<StandbyCluster.UnreadableFile> file) throws IOException {
    var holder =
        new StandbyCluster.Holder(1, 1, true, Set.of("orders"), 0, StandbyCluster.Target.NONE, 0);
    StandbyCluster cluster =
        Reflection.newProxy(
            StandbyCluster.class,
            (proxy, method, arguments) ->
                method.getName().equals("inspect") ? Optional.of(holder) : file);
    return new PrimaryScrubber(fixture.catalog, Map.of(Site.REMOTE, cluster)::get).runOnce();
  }

  private String startMismatchingFull() throws IOException {
    String id = fixture.catalog.startFull(Backup.Reason.SCHEDULED, false).id();
    fixture.catalog.reportMismatch(id, "table orders");
    return id;
  }

  private Backup completeMismatchingFull() throws IOException {
    String id = startMismatchingFull();
    fixture.storeFull(id, fixture.appendRow(), fixture.appendRow());
    return fixture.getBackup(id);
  }
}
