package dev.tallow.remote.catalog;

import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.SiteRole;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Storage;
import dev.tallow.remote.branch.Branches;
import dev.tallow.remote.branch.OverflowPromotions;
import dev.tallow.remote.primary.DeposedPrimaries;
import dev.tallow.remote.primary.PrimaryCoordinator;
import dev.tallow.remote.primary.Promotions;
import dev.tallow.remote.primary.Switchovers;
import dev.tallow.remote.standby.StandbyControl;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Promotions of a tenant with a record, while the repository is full. */
class OverflowTermsTest extends SiteLogTestBase {
  private Storage overflow;
  private OverflowPromotions promotions;
  private boolean isFull;

  @Override
  ObjectStore openObjects(Path directory) throws IOException {
    ObjectStore files = super.openObjects(directory);
    return Reflection.newProxy(
        ObjectStore.class,
        (proxy, method, arguments) -> {
          if (isFull && method.getName().startsWith("create")) {
            throw new IOException("No space left on device");
          }
          try {
            return method.invoke(files, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        });
  }

  @BeforeEach
  void openOverflow(@TempDir Path directory) throws IOException {
    overflow = Storages.open(new FileObjectStore(directory));
    promotions = new OverflowPromotions(fixture.repository, overflow);
  }

  @Test
  void boundStaysAndTheDeposedSitesLaterCutsAreRefusedByName() throws IOException {
    completeSwitchover();
    isFull = true;
    requestPromotion(Site.SOURCE);
    long syncPoint = fixture.catalog.refresh().logEnd();
    promotions.openCatalog(TENANT).commit(update -> StandbyControl.recordCopy(update, syncPoint));
    runOverflowSteps();

    assertRoles(Site.SOURCE, SiteRole.FENCED);
    assertThatThrownBy(() -> promotions.requireNoOverflow(TENANT)).hasMessageContaining("full");
    isFull = false;
    long deposedCut = fixture.appendRow();
    recordResult();

    assertRoles(Site.SOURCE, SiteRole.FENCED);
    CatalogState state = fixture.catalog.refresh();
    assertThat(DeposedPrimaries.computeLossBound(state.controls()).syncPoint())
        .isEqualTo(syncPoint);
    Branches.requireNoOfflineWrites(TENANT, state, syncPoint);
    assertThatThrownBy(() -> Branches.requireNoOfflineWrites(TENANT, state, deposedCut))
        .isInstanceOf(RefusedException.class);
  }

  @Test
  @ExpectedToFail(
      value = "the deposed site's log can arrive before the promotion's result",
      withExceptions = AssertionError.class)
  void deposedSitesCutsAreRefusedAsSoonAsThereIsSpace() throws IOException {
    completeSwitchover();
    isFull = true;
    requestPromotion(Site.SOURCE);
    promotions.openCatalog(TENANT).commit(update -> StandbyControl.recordCopy(update, 1));
    runOverflowSteps();
    isFull = false;

    long cut = fixture.appendRow();

    CatalogState state = fixture.catalog.refresh();
    assertThatThrownBy(() -> Branches.requireNoOfflineWrites(TENANT, state, cut))
        .isInstanceOf(RefusedException.class);
  }

  @Test
  void drainedSiteIsPromotedIfTheRepositoryFillsDuringItsDrain() throws IOException {
    startDrain();
    isFull = true;
    assertThat(sites.get(Site.SOURCE).getRole()).isEqualTo(SiteRole.FENCED);

    requestPromotion(Site.SOURCE);

    assertRoles(Site.SOURCE, SiteRole.STANDBY);
    isFull = false;
    recordResult();
    assertRoles(Site.SOURCE, SiteRole.FENCED);
  }

  @Test
  void promotionOfThePrimaryKeepsItsTermAndItsStandby() throws IOException {
    completeSwitchover();
    long termNumber = readRecord().getTerm().number();
    isFull = true;

    requestPromotion(Site.REMOTE);
    isFull = false;
    recordResult();

    assertRoles(Site.REMOTE, SiteRole.STANDBY);
    assertThat(readRecord().getTerm().number()).isEqualTo(termNumber);
  }

  private void requestPromotion(Site target) throws IOException {
    promotions.requestPromotion(
        TENANT,
        catalog ->
            catalog.commit(update -> Promotions.requestPromotion(update, TENANT, target, false)));
    runOverflowSteps();
  }

  /** Runs as another server, which finds the overflow log by its listing. */
  private void runOverflowSteps() throws IOException {
    OverflowPromotions owner = new OverflowPromotions(fixture.repository, overflow);
    owner.synchronizeLogs();
    Switchovers switchovers =
        new Switchovers(
            new PrimaryCoordinator(
                owner.openCatalog(TENANT), sites::get, () -> keys, () -> 2, fixture.clock),
            site -> {});
    while (switchovers.runOnce().kind() == PrimaryCoordinator.Outcome.Kind.PROGRESSED) {
      fixture.time.incrementAndGet();
    }
  }

  private void recordResult() throws IOException {
    promotions.synchronizeLogs();
    runSteps();
    promotions.requireNoOverflow(TENANT);
    assertThat(overflow.objects().list("promotions")).isEmpty();
    assertThat(readRequest().hasEnded()).isTrue();
    assertThat(fixture.catalog.refresh().events())
        .extracting(Event::type)
        .doesNotContain(Event.Type.REPOSITORY_LOSS);
  }

  private void assertRoles(Site primary, SiteRole otherRole) {
    assertThat(sites.get(primary).getRole()).isEqualTo(SiteRole.PRIMARY);
    assertThat(sites.get(primary.getOther()).getRole()).isEqualTo(otherRole);
  }
}
