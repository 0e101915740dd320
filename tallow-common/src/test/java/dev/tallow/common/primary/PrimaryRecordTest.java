package dev.tallow.common.primary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TenantId;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class PrimaryRecordTest {
  private static final TenantId TENANT = new TenantId("acme", 17);
  private static final PrimaryRecord INITIAL = PrimaryRecord.createInitial(Site.SOURCE);
  private static final PrimaryRecord DRAINING = INITIAL.startDrain(5_000);
  private static final PrimaryRecord SWITCHED = DRAINING.completeDrain(11, 1_000);

  private static List<SiteRole> listRoles(PrimaryRecord record) {
    return List.of(record.getRole(Site.SOURCE), record.getRole(Site.REMOTE));
  }

  private static PrimaryRecord promote(PrimaryRecord record, long number) {
    return record.forceTerm(new Term(number, 99, Site.REMOTE, 2_000, Term.Cause.PROMOTION));
  }

  @Test
  void switchoverFencesThePrimaryAndThenExchangesTheRoles() {
    assertThat(listRoles(INITIAL)).containsExactly(SiteRole.PRIMARY, SiteRole.STANDBY);
    assertThat(listRoles(DRAINING)).containsExactly(SiteRole.FENCED, SiteRole.STANDBY);
    assertThat(listRoles(SWITCHED)).containsExactly(SiteRole.STANDBY, SiteRole.PRIMARY);
    assertThat(SWITCHED.getTerm())
        .isEqualTo(new Term(1, 11, Site.REMOTE, 1_000, Term.Cause.SWITCHOVER));
  }

  @Test
  void deposedSiteMustRejoinBeforeASwitchover() {
    PrimaryRecord promoted = promote(DRAINING, 1).completeActivation();

    assertThat(listRoles(promoted)).containsExactly(SiteRole.FENCED, SiteRole.PRIMARY);
    assertThatThrownBy(() -> promoted.startDrain(1)).hasMessageContaining("source site is fenced");
    assertThat(promoted.rejoinSecondary().startDrain(1).phase())
        .isEqualTo(PrimaryRecord.Phase.DRAINING);
  }

  @Test
  void refusesTransitionsOfOtherPhases() {
    List<Runnable> transitions =
        List.of(
            INITIAL::completeActivation,
            () -> INITIAL.completeDrain(1, 1),
            () -> SWITCHED.cancelDrain(1, 1),
            () -> SWITCHED.startDrain(1),
            () -> SWITCHED.confirmActivation().cancelActivation(1, 1),
            SWITCHED::rejoinSecondary,
            DRAINING::fenceSecondary);

    assertThat(transitions)
        .allSatisfy(
            transition -> assertThatThrownBy(transition::run).isInstanceOf(RefusedException.class));
  }

  @Test
  void logIsCurrentOnlyWhileItsSiteStaysPrimary() {
    PrimaryRecord cancelled = DRAINING.cancelDrain(12, 1_000);
    PrimaryRecord returned = SWITCHED.completeActivation().startDrain(1).completeDrain(13, 2_000);

    assertThat(cancelled.isCurrentLog(Site.SOURCE, 0)).isTrue();
    assertThat(cancelled.isCurrentLog(Site.SOURCE, 2)).isFalse();
    assertThat(SWITCHED.isCurrentLog(Site.SOURCE, 1)).isFalse();
    assertThat(returned.isCurrentLog(Site.SOURCE, 0)).isFalse();
    assertThat(returned.isCurrentLog(Site.SOURCE, 2)).isTrue();
  }

  @Test
  void includesEarlierCopiesButNotLaterOrForkedOnes() {
    SiteRecord switched = SWITCHED.toSiteRecord(TENANT, Site.SOURCE);
    PrimaryRecord forked = DRAINING.cancelDrain(12, 1_000).completeActivation();

    assertThat(SWITCHED.includes(switched)).isTrue();
    assertThat(SWITCHED.includes(DRAINING.toSiteRecord(TENANT, Site.SOURCE))).isTrue();
    assertThat(DRAINING.includes(switched)).isFalse();
    assertThat(forked.includes(switched)).isFalse();
    assertThat(promote(forked, 2).includes(switched)).isTrue();
    assertThat(DRAINING.includes(INITIAL.fenceSecondary().toSiteRecord(TENANT, Site.SOURCE)))
        .isFalse();
  }

  @Test
  void followsOnlyItsOwnHistory() {
    assertThat(DRAINING.follows(INITIAL)).isTrue();
    assertThat(SWITCHED.follows(DRAINING)).isTrue();
    assertThat(DRAINING.follows(DRAINING)).isFalse();
    assertThat(DRAINING.follows(SWITCHED)).isFalse();
    assertThat(promote(DRAINING, 2).follows(SWITCHED.confirmActivation())).isFalse();
    assertThat(SWITCHED.cancelActivation(12, 1_000).follows(SWITCHED)).isTrue();
  }

  @Test
  void lastTermHasAPositiveSequenceIdFloor() {
    assertThat(SWITCHED.getTerm().getSequenceIdFloor()).isEqualTo(1L << 44);
    assertThat(promote(SWITCHED, Term.MAX_NUMBER).getTerm().getSequenceIdFloor()).isPositive();
    assertThatThrownBy(() -> promote(SWITCHED, Term.MAX_NUMBER + 1))
        .isInstanceOf(RefusedException.class);
  }

  @Test
  void siteRecordIsAuthenticOnlyUnchangedAndUnderItsKey() throws IOException {
    MasterKeys keys = MasterKeys.generate();
    SiteRecord copy = SWITCHED.toSiteRecord(TENANT, Site.SOURCE);
    String text = copy.format(keys);

    assertThat(text).startsWith("1:STANDBY:1:REMOTE:acme@17:SOURCE:");
    assertThat(SiteRecord.tryParse(text)).contains(copy);
    assertThat(SiteRecord.isAuthentic(text, MasterKeys.generate().concat(keys))).isTrue();
    assertThat(SiteRecord.isAuthentic(text, MasterKeys.generate())).isFalse();
    assertThat(SiteRecord.isAuthentic(text.replace("STANDBY:1", "STANDBY:2"), keys)).isFalse();
    for (String malformed : List.of("", "?", text + ":", text.replace(":1:", ":-1:"))) {
      assertThat(SiteRecord.tryParse(malformed)).isEmpty();
      assertThat(SiteRecord.isAuthentic(malformed, keys)).isFalse();
    }
  }
}
